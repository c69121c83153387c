"""The sequence of a shared key never makes a write fail on a key that another member has inserted."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import ITEM_VIEW, AllianceBuilder

INSERT = "INSERT INTO item (value) SELECT generate_series(1, {})"
DRAW_KEYS = "SELECT nextval('item_id_seq') FROM generate_series(1, {})"


def create_alliance(extra_schema=""):
    alliance = AllianceBuilder()
    schema = "CREATE TABLE item (id serial PRIMARY KEY, value bigint); CREATE TABLE visit (item_id int)"
    alliance.add_peer("a", f"{schema}; {extra_schema}", database="postgresql", exempt_tables=["visit"])
    alliance.add_peer("b", "CREATE TABLE item (id INTEGER PRIMARY KEY, value BIGINT)")
    alliance.add_group("ab", dict.fromkeys("ab", ITEM_VIEW))
    return alliance


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    return start_module_alliance(create_alliance())


@pytest.fixture
def connection(cluster):
    with closing(psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True)) as connection:
        yield connection


def generate_key(cluster):
    return cluster.commit_transaction("a", f"{INSERT.format(1)} RETURNING id")["results"][0]["rows"][0][0]


def insert_distant_keys(cluster, distances):
    """Have b insert keys at `distances` from the sequence of a, which must keep to its own range."""
    last_key = generate_key(cluster)
    cluster.commit_transaction(
        "b", f"INSERT INTO item (id) VALUES ({'), ('.join(str(last_key + each) for each in distances)})"
    )
    assert generate_key(cluster) == last_key + 1


@pytest.mark.parametrize("distances", [[300], [*range(300, 700), 1000]], ids=["one_key", "two_runs"])
@pytest.mark.parametrize(("port", "row_count"), [("http", 700), ("sql", 700), ("http", 12_000)])
def test_one_statement_passes_distant_keys(cluster, connection, port, row_count, distances):
    insert_distant_keys(cluster, [each + row_count - 700 for each in distances])
    [(old_count,)] = cluster.query_rows("b", "SELECT count(*) FROM item")

    if port == "http":
        cluster.commit_transaction("a", INSERT.format(row_count))
    else:
        connection.execute(INSERT.format(row_count))

    assert cluster.query_rows("b", "SELECT count(*) FROM item") == [(old_count + row_count,)]


def test_interactive_transactions_pass_distant_keys(cluster, connection):
    insert_distant_keys(cluster, range(400, 900, 7))
    for _ in range(20):
        with connection.transaction():
            assert get_result(connection, f"{INSERT.format(50)} ON CONFLICT DO NOTHING") == "INSERT 0 50"


def test_explicit_duplicate_is_still_refused(cluster, connection):
    sql = f"INSERT INTO item VALUES ({generate_key(cluster)}, 0)"
    assert cluster.submit_transaction("a", sql)["error"]["code"] == "unique_violation"
    assert get_result(connection, sql) == "23505"
    connection.execute("BEGIN")
    assert get_result(connection, sql) == "23505"


def test_insert_under_a_table_lock_commits(connection):
    with connection.transaction():
        connection.execute("LOCK item")
        assert get_result(connection, INSERT.format(100)) == "INSERT 0 100"


def test_large_interactive_transaction_passes_a_distant_key(cluster, connection):
    insert_distant_keys(cluster, [300])
    for expected in ("40001", "INSERT 0 700"):
        connection.execute("BEGIN")
        assert get_result(connection, INSERT.format(700)) == expected
        connection.execute("ROLLBACK")


@pytest.mark.parametrize("action", ["NOTHING", "UPDATE SET value = excluded.value"])
def test_large_upsert_passes_a_distant_key(cluster, connection, action):
    insert_distant_keys(cluster, [300])
    [(old_count,)] = cluster.query_rows("b", "SELECT count(*) FROM item")
    connection.execute(f"{INSERT.format(350)} ON CONFLICT (id) DO {action}")
    assert cluster.query_rows("b", "SELECT count(*) FROM item") == [(old_count + 350,)]


@pytest.mark.parametrize("port", ["http", "sql", "interactive"])
@pytest.mark.parametrize("order", ["", "ORDER BY key DESC"])
def test_explicit_nextval_keeps_its_value_in_all_columns(cluster, connection, port, order):
    insert_distant_keys(cluster, [300, 310])
    count_sql = "SELECT count(*) FILTER (WHERE id = -value), count(*) FILTER (WHERE value IS NULL) FROM item"
    [(own_count, partner_count)] = cluster.query_rows("b", count_sql)
    sql = f"""INSERT INTO item SELECT key, -key
        FROM (SELECT nextval('item_id_seq') AS key FROM generate_series(1, 350)) AS keys {order}
        ON CONFLICT (id) DO UPDATE SET value = excluded.value"""

    if port == "http":
        cluster.commit_transaction("a", sql)
    elif port == "sql":
        connection.execute(sql)
    else:
        with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
            connection.execute(sql)
        with connection.transaction():
            connection.execute(sql)

    assert cluster.query_rows("b", count_sql) == [(own_count + 350, partner_count)]


def test_large_serializable_transaction_passes_a_distant_key(cluster, connection):
    insert_distant_keys(cluster, [300])
    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert get_result(connection, INSERT.format(350)) == "40001"
    connection.execute("ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert [get_result(connection, INSERT.format(50)) for _ in range(7)] == ["INSERT 0 50"] * 7


def test_keys_of_an_earlier_statement_pass_a_distant_key(cluster, connection):
    insert_distant_keys(cluster, [300])
    [(keys,)] = connection.execute("SELECT array_agg(nextval('item_id_seq')) FROM generate_series(1, 350)")
    sql = "INSERT INTO item SELECT unnest(%s::int[]), 0 ON CONFLICT DO NOTHING"
    assert connection.execute(sql, [keys]).rowcount == 350


def insert_drawn_keys(connection, rows):
    sql = "INSERT INTO item SELECT unnest(%s::int[]), 0 ON CONFLICT DO NOTHING"
    return connection.execute(sql, [[key for (key,) in rows]]).rowcount


def test_transaction_draws_single_keys_past_distant_keys(cluster, connection):
    insert_distant_keys(cluster, [300, 301, 340])
    with connection.transaction():
        rows = [connection.execute("SELECT nextval('item_id_seq')").fetchone() for _ in range(350)]
        assert connection.execute("SELECT lastval()").fetchone() == rows[-1]
        assert insert_drawn_keys(connection, rows) == 350


def test_transaction_that_draws_a_stored_key_can_run_again(cluster, connection):
    insert_distant_keys(cluster, range(300, 900))
    with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute(DRAW_KEYS.format(350))
    with connection.transaction():
        assert insert_drawn_keys(connection, connection.execute(DRAW_KEYS.format(350))) == 350


def test_unused_sequence_skips_only_the_keys_that_clients_reach(start_alliance):
    cluster = start_alliance(create_alliance())
    cluster.commit_transaction("b", "INSERT INTO item (id) VALUES (300), (1000000)")
    url = cluster.manifest.peers["a"].sql_url

    def insert_rows(key_count):
        with psycopg.connect(url, autocommit=True) as connection:
            with connection.transaction():
                rows = connection.execute(DRAW_KEYS.format(key_count)).fetchall()
            connection.execute(f"INSERT INTO visit {DRAW_KEYS.format(1)}")
            return insert_drawn_keys(connection, rows)

    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor(4) as pool:
        assert insert_drawn_keys(connection, connection.execute(DRAW_KEYS.format(350))) == 350
        assert list(pool.map(insert_rows, [3] * 12)) == [3] * 12
        with connection.transaction():
            connection.execute("LOCK item")
            assert connection.execute(DRAW_KEYS.format(1)).fetchall() == [(700 + 4 * 12 + 1,)]
        assert connection.execute("TABLE visit").rowcount == 12


def test_keys_drawn_under_a_table_lock_pass_a_distant_key(cluster, connection):
    insert_distant_keys(cluster, [300])
    connection.execute("BEGIN; LOCK item")
    assert get_result(connection, DRAW_KEYS.format(350)) == "40001"
    connection.execute("ROLLBACK")
    with connection.transaction():
        connection.execute("LOCK item")
        rows = connection.execute(DRAW_KEYS.format(350)).fetchall()
    assert insert_drawn_keys(connection, rows) == 350


def test_keys_of_an_http_transaction_pass_a_distant_key(cluster, connection):
    insert_distant_keys(cluster, [300])
    [result] = cluster.commit_transaction("a", DRAW_KEYS.format(350))["results"]
    assert insert_drawn_keys(connection, result["rows"]) == 350


@pytest.mark.parametrize("argument", ["pg_get_serial_sequence('item', %s)", "'item_' || %s || '_seq'"])
def test_computed_sequence_passes_a_distant_key(cluster, connection, argument):
    insert_distant_keys(cluster, [300])
    rows = connection.execute(f"SELECT nextval({argument}) FROM generate_series(1, 350)", ["id"])
    assert insert_drawn_keys(connection, rows) == 350


def test_currval_is_the_key_of_the_inserted_row(cluster, connection):
    insert_distant_keys(cluster, [300, 301])
    connection.execute("SELECT nextval('item_id_seq') FROM generate_series(1, 295)")
    with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute(f"{INSERT.format(10)} ON CONFLICT DO NOTHING")
    with connection.transaction():
        for _ in range(10):
            [(key,)] = connection.execute(f"{INSERT.format(1)} ON CONFLICT DO NOTHING RETURNING id")
            assert connection.execute("SELECT currval('item_id_seq'), lastval()").fetchone() == (key, key)


def test_upsert_of_the_last_generated_key_updates_its_row(connection):
    [(key,)] = connection.execute(f"{INSERT.format(1)} RETURNING id")
    sql = "INSERT INTO item VALUES {} ON CONFLICT DO NOTHING"
    assert get_result(connection, sql.format(f"({key}, 0)")) == "INSERT 0 0"
    assert get_result(connection, sql.format(f"({key}, 0), (DEFAULT, 0), ({key + 1}, 0)")) == "INSERT 0 1"


def test_copy_passes_a_distant_key(cluster, connection):
    insert_distant_keys(cluster, [300])

    def copy_rows():
        with connection.transaction(), connection.cursor().copy("COPY item (value) FROM STDIN") as copy:
            copy.write("1000000\n" * 350)

    with pytest.raises(psycopg.errors.SerializationFailure):
        copy_rows()
    copy_rows()
    assert cluster.query_rows("b", "SELECT count(*) FROM item WHERE value = 1000000") == [(350,)]


@pytest.mark.parametrize(
    "sql", ["SELECT 1", "SELECT pg_advisory_xact_lock_shared(1)", "INSERT INTO visit VALUES (1)"]
)
def test_serializable_inserts_do_not_conflict(cluster, sql):
    with ExitStack() as stack:
        connections = [
            stack.enter_context(closing(psycopg.connect(cluster.manifest.peers["a"].sql_url)))
            for _ in range(3)
        ]
        for connection in connections:
            connection.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
            connection.execute(INSERT.format(1))
            connection.execute(sql)
        assert [each.execute("COMMIT").statusmessage for each in connections] == ["COMMIT"] * 3


@pytest.mark.parametrize(
    "ddl",
    [
        "ALTER SEQUENCE item_id_seq RENAME TO item_keys",
        "ALTER TABLE item RENAME id TO key",
    ],
)
def test_insert_follows_ddl_on_its_key(connection, ddl):
    with connection.transaction():
        connection.execute(INSERT.format(1))
    with connection.transaction(force_rollback=True):
        connection.execute(ddl)
        assert get_result(connection, INSERT.format(2)) == "INSERT 0 2"
    with connection.transaction():
        assert get_result(connection, INSERT.format(2)) == "INSERT 0 2"


def commit_keyed_transaction_twice(connection, call):
    results = []
    for _ in range(2):
        connection.execute("SELECT set_config('dejima.idempotency_key', %s, false)", [call])
        for sql in ("BEGIN", INSERT.format(1), f"SELECT {call}"):
            connection.execute(sql)
        results.append(get_result(connection, "COMMIT"))
    return results


@pytest.mark.parametrize("call", ["currval('item_id_seq')", "lastval()"])
def test_keyed_retry_does_not_commit_after_reading_another_key(connection, call):
    assert commit_keyed_transaction_twice(connection, call) == ["COMMIT", "42000"]


def test_keyed_retry_does_not_commit_after_reading_another_key_indirectly(start_alliance):
    cluster = start_alliance(
        create_alliance("""CREATE VIEW last_item AS SELECT currval('item_id_seq');
        CREATE FUNCTION get_last_key() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT lastval()'""")
    )
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        for call in ("(TABLE last_item)", "get_last_key()"):
            assert commit_keyed_transaction_twice(connection, call) == ["COMMIT", "42000"]


@pytest.mark.parametrize("clause", ["", "RETURNING id"])
def test_lastval_is_undefined_after_a_keyed_retry(connection, clause):
    results = []
    for _ in range(2):
        connection.execute(f"SET dejima.idempotency_key = 'insert{clause}'")
        connection.execute(f"{INSERT.format(1)} {clause}")
        results.append(get_result(connection, "SELECT lastval()"))
    assert results[0] != results[1] == "55000"


def test_cyclic_sequence_generates_free_keys_after_the_wraparound(start_alliance):
    schema = """CREATE TABLE item (
            id int GENERATED BY DEFAULT AS IDENTITY (MAXVALUE 300 CYCLE) PRIMARY KEY, value bigint);
        CREATE TABLE note (id serial PRIMARY KEY, value bigint)"""
    alliance = AllianceBuilder()
    alliance.add_peer("a", schema, database="postgresql")
    columns = "id INTEGER PRIMARY KEY, value BIGINT"
    alliance.add_peer("b", f"CREATE TABLE item ({columns}); CREATE TABLE note ({columns})")
    alliance.add_group("ab", dict.fromkeys("ab", ITEM_VIEW))
    alliance.add_group("notes", dict.fromkeys("ab", "SELECT id, value FROM note"))
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", INSERT.format(300))
    cluster.commit_transaction("a", "DELETE FROM item WHERE id <= 100")
    assert [generate_key(cluster) for _ in range(3)] == [1, 2, 3]

    cluster.commit_transaction("b", "INSERT INTO note VALUES (10, 0)")  # It advances the sequence of note.

    assert generate_key(cluster) == 4


def test_first_draw_without_the_select_privilege_passes_incoming_keys(start_alliance):
    cluster = start_alliance(create_alliance("REVOKE SELECT ON SEQUENCE item_id_seq FROM CURRENT_USER"))
    cluster.commit_transaction("b", "INSERT INTO item (id) VALUES (300)")

    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        assert get_result(connection, "SELECT has_sequence_privilege('item_id_seq', 'SELECT')") == [(False,)]
        assert insert_drawn_keys(connection, connection.execute(DRAW_KEYS.format(350))) == 350
