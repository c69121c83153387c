"""A replay reads only its rows and locks only their partitions, whatever plan the statistics suggest."""

from contextlib import closing

import pytest

from dejima.backends.postgresql.connection import build_call
from tests.support.members import Member

SKEWED_ROWS = """INSERT INTO coupon SELECT n, n, 0 FROM generate_series(2001, 12000) AS n;
INSERT INTO coupon SELECT n, 1, 0 FROM generate_series(1, 1000) AS n;
CREATE INDEX ON coupon (campaign); CREATE INDEX ON coupon (campaign, amount);"""
SKEWED_TABLES = {
    "primary key": "CREATE TABLE coupon (rider int, campaign int, amount int, PRIMARY KEY (rider, campaign))",
    "other order": """CREATE TABLE coupon (rider text NOT NULL, campaign int NOT NULL, amount int);
        CREATE UNIQUE INDEX ON coupon (rider COLLATE "POSIX" DESC, campaign NULLS FIRST)""",
    "operator class": """CREATE TABLE coupon (rider varchar NOT NULL, campaign int NOT NULL, amount int);
        CREATE UNIQUE INDEX ON coupon (rider text_pattern_ops, campaign)""",
    "partitions": """CREATE TABLE coupon (rider int, campaign int, amount int, PRIMARY KEY (rider, campaign))
            PARTITION BY HASH (rider);
        CREATE TABLE coupon_0 PARTITION OF coupon FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE coupon_1 PARTITION OF coupon FOR VALUES WITH (MODULUS 2, REMAINDER 1)""",
}
READ_COUNT_SQL = """SELECT sum(pg_stat_get_xact_tuples_returned(oid))::bigint FROM pg_class
WHERE relname LIKE 'coupon%'"""
PARTITION_COUNT = 40
DAY_RANGE = """FROM ('2030-01-01 UTC'::timestamptz + {0} * interval '24h')
    TO ('2030-01-02 UTC'::timestamptz + {0} * interval '24h')"""
PARTITIONED_TABLES = {
    "list": (", PRIMARY KEY (day, id)", "LIST (day)", "IN ({0})"),
    "range": (", PRIMARY KEY (id, at)", "RANGE (at)", DAY_RANGE),
    "hash": (", PRIMARY KEY (day)", "HASH (day)", f"WITH (MODULUS {PARTITION_COUNT}, REMAINDER {{0}})"),
    "two columns": (
        ", PRIMARY KEY (day, id)",
        "HASH (day, id)",
        f"WITH (MODULUS {PARTITION_COUNT}, REMAINDER {{0}})",
    ),
    "text": (', PRIMARY KEY ("100% day")', 'LIST ("100% day")', "IN ('it''s {0}%')"),
    "no key": ("", "RANGE (at)", DAY_RANGE),
    "null": ("", "LIST (nullif(day, 5))", "IN (nullif({0}, 5))"),
    "expressions": ("", "RANGE ((day % 100), greatest(id, 0))", "FROM ({0}, 0) TO ({0}, 9)"),
}
LOCKED_PARTITIONS_SQL = """SELECT count(DISTINCT relation) FROM pg_locks JOIN pg_class ON oid = relation
WHERE pid = pg_backend_pid() AND relispartition AND relkind = 'r'"""


def measure_replay(member, trial, sql):
    """Return the increase in the number that `sql` selects, over a replay that is then rolled back."""
    store = member.database.store
    connection = store.connection
    statements = store.replayer.list_statements(trial.operations)
    connection.queue.append(build_call("BEGIN"))
    [(before,)] = connection.fetch_rows(sql)
    connection.queue += [(connection.get_command(text), [rows]) for text, rows in statements]
    [(after,)] = connection.fetch_rows(sql)
    connection.execute_command(*build_call("ROLLBACK"))
    return after - before


@pytest.mark.parametrize("table_sql", SKEWED_TABLES.values(), ids=SKEWED_TABLES)
def test_replay_reads_only_its_rows_beside_an_index_on_skewed_values(postgresql_url, table_sql):
    with closing(Member(postgresql_url, f"{table_sql}; {SKEWED_ROWS}")) as member:
        for sql, row_count in (
            ("UPDATE coupon SET amount = 5 WHERE campaign = 1 AND rider::int = 1000", 1),
            ("UPDATE coupon SET amount = 6 WHERE campaign = 1 AND rider::int > 950", 50),
            ("DELETE FROM coupon WHERE campaign = 1 AND rider::int > 990", 10),
        ):
            trial = member.run_statements(sql)
            assert len(trial.operations) == row_count
            assert measure_replay(member, trial, READ_COUNT_SQL) <= 5 * row_count
            member.apply_trial(trial)
        assert member.select_rows("SELECT count(*), sum(amount) FROM coupon") == [(10_990, 240)]


@pytest.mark.parametrize("layout", PARTITIONED_TABLES)
def test_replay_locks_only_the_partitions_of_its_rows(postgresql_url, layout):
    key_sql, strategy_sql, bound_sql = PARTITIONED_TABLES[layout]
    statements = [
        f'CREATE TABLE trip (day int, id int, at timestamptz, "100% day" text, is_deleted bool{key_sql}) '
        f"PARTITION BY {strategy_sql}",
        *(
            f"CREATE TABLE trip_{day} PARTITION OF trip FOR VALUES {bound_sql.format(day)}"
            for day in range(PARTITION_COUNT)
        ),
        "INSERT INTO trip SELECT n, 1, '2030-01-01 UTC'::timestamptz + n * interval '24h', "
        f"'it''s ' || n || '%', false FROM generate_series(0, {PARTITION_COUNT - 1}) AS n",
    ]
    with closing(Member(postgresql_url, ";".join(statements))) as member:
        for sql, row_count in (
            ("UPDATE trip SET is_deleted = true WHERE day = 5", 1),
            ("UPDATE trip SET is_deleted = true WHERE day IN (0, 5, 17, 39)", 4),
            ("DELETE FROM trip WHERE day IN (5, 6, 30)", 3),
            ("DELETE FROM trip WHERE day = 7", 1),
        ):
            trial = member.run_statements(sql)
            assert 1 <= measure_replay(member, trial, LOCKED_PARTITIONS_SQL) <= row_count + 1
            member.apply_trial(trial)
        assert member.select_rows("SELECT day FROM trip WHERE is_deleted ORDER BY 1") == [(0,), (17,), (39,)]
        assert member.select_rows("SELECT count(*) FROM trip") == [(PARTITION_COUNT - 4,)]
