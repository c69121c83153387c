"""The logged form of a migration, applied to its database and to a copy with the same managed rows."""

import re
from contextlib import closing, contextmanager
from functools import partial

import apsw
import psycopg
import pytest
from msgspec.structs import replace

from dejima.backends.connect import check_migration, get_sqlite_path, open_database
from dejima.backends.sqlite import migration_recording  # noqa: F401 (it copies limits that tests patch)
from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.engine import jobs
from dejima.engine.commits.feed import add_feed_schema, decode_batches, encode_batch, list_schemas
from dejima.engine.interface import Commit
from dejima.engine.migrations import events as migration_events
from dejima.engine.migrations import steps as migration_steps
from dejima.engine.migrations.steps import NewMigration
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.model.transactions import RefusalError
from dejima.sql.catalog import Table
from dejima.sql.definitions import Column

ALLIANCE = Alliance("test", {"a": "main"}, {"main": ()}, {})
SCHEMA = """CREATE TABLE driver (name TEXT PRIMARY KEY, rank BIGINT, rate DOUBLE PRECISION);
CREATE TABLE staging (name TEXT, rank BIGINT);
"""
DRIVERS = "INSERT INTO driver VALUES ('c', 3, 0.1), ('a', 2, 1e-300), ('b', 1, NULL);"
STAGING = "INSERT INTO staging VALUES ('it''s', 7), ('e', 8);"
POSTGRESQL_SCHEMA = """
CREATE TABLE shift (id SERIAL PRIMARY KEY, name TEXT REFERENCES driver, slot INT UNIQUE DEFERRABLE);
INSERT INTO shift (name, slot) VALUES ('c', 1), ('c', 2);
"""


class Member:
    def __init__(self, url, schema):
        self.url, self.config = url, PeerConfig("a", "peer.toml", (), schema, exempt_tables=("staging",))
        open_database(ALLIANCE, self.config, url, durable=False).close()

    @contextmanager
    def connect_directly(self):
        path = get_sqlite_path(self.url)
        with closing(
            apsw.Connection(str(path)) if path else psycopg.connect(self.url, autocommit=True)
        ) as each:
            yield each

    def execute_directly(self, sql):
        with self.connect_directly() as connection:
            connection.execute(sql)

    def query_rows(self, sql):
        with self.connect_directly() as connection:
            return connection.execute(sql).fetchall()

    def check_script(self, script):
        [verdict] = check_migration(self.url, ALLIANCE, replace(self.config, migration_sql=script), [])
        return verdict

    def apply_script(self, commit_type, script, events=()):
        config = replace(self.config, exempt_tables=(), managed_tables="shared", keeps_managed_tables=True)
        with closing(open_database(ALLIANCE, config, self.url, durable=False)) as database:
            database.apply_migration(commit_type("migration", list(events), [], b"", script), 1, 0)


@pytest.fixture
def create_members(request, tmp_path):
    """A function that returns a member, and a copy with another scan order and other unmanaged rows."""

    def create_pair(dialect):
        stale_rows = "INSERT INTO staging VALUES ('stale', 9), ('stale', 9);"
        if dialect == "sqlite":
            return (
                Member(f"sqlite:///{tmp_path}/a.db", SCHEMA + DRIVERS + STAGING),
                Member(
                    f"sqlite:///{tmp_path}/b.db",
                    f"{SCHEMA}{DRIVERS}{stale_rows} CREATE INDEX by_rank ON driver (rank, name)",
                ),
            )
        create_database = request.getfixturevalue("create_postgresql_database")
        schema = SCHEMA + DRIVERS + POSTGRESQL_SCHEMA
        member = Member(create_database(), schema + STAGING)
        copy = Member(create_database(), f"{schema}{stale_rows} CLUSTER driver USING driver_pkey")
        copy.execute_directly(f"ALTER DATABASE {copy.url.rpartition('/')[2]} SET TimeZone = 'Asia/Tokyo'")
        return member, copy

    return create_pair


def migrate_members(member, copy, script):
    """Return the logged script."""
    verdict = member.check_script(script)
    assert verdict.refusal == ""
    member.apply_script(NewMigration, verdict.logged_sql)
    copy.apply_script(Commit, verdict.logged_sql)
    return verdict.logged_sql


COMMON_CASES = [
    (
        "INSERT INTO driver (name, rank) SELECT name, rank FROM staging",
        "SELECT name FROM driver WHERE rank > 3 ORDER BY 1",
        [("e",), ("it's",)],
    ),
    (
        "CREATE TABLE bonus (name TEXT); INSERT INTO bonus SELECT name FROM staging WHERE rank = 9",
        "SELECT name FROM bonus",
        [],
    ),
    (
        "UPDATE driver SET rank = 0 WHERE name IN (SELECT name FROM driver WHERE rank > 0 LIMIT 1)",
        "SELECT name, rank, rate FROM driver ORDER BY 1",
        [("a", 2, 1e-300), ("b", 1, None), ("c", 0, 0.1)],
    ),
    (
        "CREATE TABLE line AS SELECT name, row_number() OVER () AS number FROM driver WHERE rank > 0",
        "SELECT name FROM line ORDER BY number",
        [("c",), ("a",), ("b",)],
    ),
    (
        "CREATE UNIQUE INDEX by_name ON staging (name); ALTER TABLE driver ADD note TEXT DEFAULT 'x'",
        "SELECT DISTINCT note FROM driver",
        [("x",)],
    ),
    (
        """CREATE TEMPORARY TABLE saved AS SELECT name FROM driver; CREATE TABLE kept AS SELECT * FROM saved;
        DROP TABLE saved""",
        "SELECT count(*) FROM kept",
        [(3,)],
    ),
]
SQLITE_CASES = [
    (
        """CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT);
        INSERT INTO new (name) SELECT name FROM driver WHERE rank > 0;
        DROP TABLE driver; ALTER TABLE new RENAME TO driver""",
        "SELECT * FROM driver",
        [(1, "c"), (2, "a"), (3, "b")],
    ),
    (
        """CREATE TABLE tag (name, rank, value, PRIMARY KEY (rank, name)) WITHOUT ROWID;
        INSERT INTO tag SELECT name, rank, x'00' FROM staging;
        SAVEPOINT one; DROP TABLE tag; ROLLBACK TO one; RELEASE one;
        UPDATE tag SET rank = 1, value = 'a' || char(0) WHERE rank = 8""",
        "SELECT * FROM tag",
        [("e", 1, "a\0"), ("it's", 7, b"\0")],
    ),
]
POSTGRESQL_CASES = [
    (
        "ALTER TABLE driver ADD id BIGSERIAL",
        "SELECT name, id, pg_sequence_last_value('driver_id_seq') FROM driver ORDER BY id",
        [("c", 1, 3), ("a", 2, 3), ("b", 3, 3)],
    ),
    (
        """DO $$ DECLARE each record; number int = 0; BEGIN ALTER TABLE driver ADD id int;
        FOR each IN SELECT name FROM driver LOOP
            number = number + 1; UPDATE driver SET id = number WHERE name = each.name;
        END LOOP; END $$""",
        "SELECT name FROM driver ORDER BY id",
        [("c",), ("a",), ("b",)],
    ),
    (
        "ALTER TABLE driver ADD zone text DEFAULT current_setting('TimeZone')",
        "SELECT DISTINCT zone FROM driver",
        [("UTC",)],
    ),
    (
        """DO $$ BEGIN DELETE FROM staging WHERE rank = 8;
        UPDATE driver SET rank = 0 WHERE EXISTS (SELECT FROM staging WHERE rank = 9); END $$""",
        "SELECT min(rank) FROM driver",
        [(1,)],
    ),
    (
        """SET search_path = '';
        SELECT pg_catalog.setval('public.shift_id_seq', last_value + 10) FROM public.shift_id_seq""",
        "SELECT nextval('shift_id_seq')",
        [(13,)],
    ),
    (
        """ALTER TABLE shift DISABLE TRIGGER USER; DELETE FROM shift WHERE id = 1;
        ALTER TABLE shift ENABLE TRIGGER USER""",
        "SELECT id FROM shift",
        [(2,)],
    ),
]


@pytest.mark.parametrize(
    ("dialect", "script", "query", "expected_rows"),
    [("sqlite", *case) for case in COMMON_CASES + SQLITE_CASES]
    + [("postgres", *case) for case in COMMON_CASES + POSTGRESQL_CASES],
)
def test_copy_gets_the_rows_of_the_first_run(create_members, dialect, script, query, expected_rows):
    member, copy = create_members(dialect)
    migrate_members(member, copy, script)
    assert member.query_rows(query) == copy.query_rows(query) == expected_rows


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
def test_copy_may_lack_an_unmanaged_table(create_members, dialect):
    member, copy = create_members(dialect)
    copy.execute_directly("DROP TABLE staging")
    script = "ALTER TABLE staging ADD note TEXT; UPDATE staging SET note = 'x'; UPDATE driver SET rank = 5"
    migrate_members(member, copy, script)
    assert member.query_rows("SELECT DISTINCT note FROM staging") == [("x",)]
    assert copy.query_rows("SELECT DISTINCT rank FROM driver") == [(5,)]


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
def test_copy_keeps_an_unmanaged_table_that_it_cannot_migrate(create_members, dialect):
    member, copy = create_members(dialect)
    migrate_members(member, copy, "CREATE UNIQUE INDEX by_name ON staging (name); DELETE FROM staging")
    assert [each.query_rows("SELECT count(*) FROM staging") for each in (member, copy)] == [[(0,)], [(2,)]]


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
def test_many_rows_are_logged_as_a_repeatable_statement_or_refused(create_members, dialect, monkeypatch):
    monkeypatch.setattr(migration_steps, "MAX_REPEATABLE_ROWS_LENGTH", 0)
    monkeypatch.setattr(migration_steps, "MAX_ROWS_LENGTH", 0)
    member, copy = create_members(dialect)
    verdict = member.check_script("CREATE TABLE line AS SELECT name FROM driver LIMIT 2")
    assert "too many rows of table line" in verdict.refusal

    script = """CREATE TABLE line (name TEXT); INSERT INTO line SELECT upper(name) FROM driver WHERE rank > 0;
    UPDATE line SET name = name || '!'"""
    assert "C!" not in migrate_members(member, copy, script)
    query = f"SELECT name FROM line ORDER BY {'rowid' if dialect == 'sqlite' else 'name'}"
    assert member.query_rows(query) == copy.query_rows(query)
    assert sorted(copy.query_rows(query)) == [("A!",), ("B!",), ("C!",)]


@pytest.mark.parametrize(
    ("dialect", "script", "expected_refusal"),
    [
        ("sqlite", "BEGIN; DELETE FROM driver; ROLLBACK;", "cannot contain ROLLBACK"),
        ("sqlite", "CREATE TABLE line AS SELECT * FROM staging", "unmanaged table staging"),
        ("postgres", "CREATE TABLE line AS SELECT * FROM staging", "unmanaged table staging"),
        ("postgres", "DELETE FROM staging; CREATE TABLE line (LIKE staging)", "unmanaged table staging"),
        ("postgres", "DROP TABLE shift, staging", "staging"),
        ("postgres", "DELETE FROM driver WHERE name = 'c'", "foreign key of table shift"),
        ("postgres", "UPDATE shift SET name = 'missing'", "foreign key of table shift"),
        ("postgres", "UPDATE shift SET slot = 1", "shift_slot_key"),
    ],
)
def test_script_is_refused(create_members, dialect, script, expected_refusal):
    member, _ = create_members(dialect)
    assert expected_refusal in member.check_script(script).refusal


@pytest.mark.parametrize("sequence", ["'shift_id_seq'", "pg_get_serial_sequence('shift', 'id')"])
def test_check_leaves_sequences_unchanged(create_members, sequence):
    member, _ = create_members("postgres")
    assert member.check_script(f"SELECT setval({sequence}, 1, false)").refusal == ""
    assert member.query_rows("SELECT nextval('shift_id_seq')") == [(3,)]


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
def test_plain_script_of_an_earlier_release_is_replayed(create_members, dialect):
    _, copy = create_members(dialect)
    copy.apply_script(Commit, "/* 1 */ ALTER TABLE driver ADD note TEXT; UPDATE driver SET note = name")
    assert copy.query_rows("SELECT note FROM driver ORDER BY 1") == [("a",), ("b",), ("c",)]


def read_feed(member, verdict):
    """Apply `verdict`, and return the changes that a consumer of all tables gets."""
    member.apply_script(NewMigration, verdict.logged_sql, verdict.events)
    database = open_database(ALLIANCE, member.config, member.url, durable=False)
    with closing(database), closing(database.open_reader()) as reader:
        [commit] = reader.read_changes(0, 10)
    return commit.transactions["migration"]


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
def test_feed_has_the_differences_of_a_replaced_table(create_members, dialect):
    member, _ = create_members(dialect)
    script = """CREATE TABLE new (name TEXT PRIMARY KEY, rank BIGINT);
    INSERT INTO new SELECT name, rank FROM driver WHERE name <> 'a';
    ALTER TABLE driver RENAME TO old; ALTER TABLE new RENAME TO driver"""
    assert read_feed(member, member.check_script(script)) == [("driver", {"name": "a", "rank": 2}, None)]


def test_cursor_expires_at_a_migration_of_a_table_that_is_too_large_to_compare(create_members, monkeypatch):
    monkeypatch.setattr(migration_events, "MAX_COMPARED_ROW_COUNT", 2)
    member, _ = create_members("sqlite")
    with pytest.raises(RefusalError, match="changes too much of driver"):
        read_feed(member, member.check_script("UPDATE driver SET rank = 0"))


def test_feed_continues_across_many_migrations():
    encoded = b""
    for position in range(2, 202):
        table = Table("report", (Column(f"column_{position}", "TEXT"),), ())
        encoded = add_feed_schema(encoded, position, [table])
    entry, _ = encode_batch([Commit("write", [("report", None, ("value",))], [])])
    [commit] = decode_batches([(1, entry)], 0, list_schemas(encoded, []), frozenset())
    assert commit.transactions == {"write": [("report", None, {"column_2": "value"})]}


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
def test_script_must_satisfy_the_datalog_constraints(request, tmp_path, dialect):
    url = f"sqlite:///{tmp_path}/a.db" if dialect == "sqlite" else request.getfixturevalue("postgresql_url")
    rules = """source cab('ID':int). source ban('ID':int). view item('ID':int).
    item(I) :- cab(I). +cab(I) :- item(I), not cab(I). -cab(I) :- cab(I), not item(I).
    _|_ :- item(I), ban(I)."""
    schema = "CREATE TABLE cab (id INT PRIMARY KEY); CREATE TABLE ban (id INT); INSERT INTO cab VALUES (1)"
    group = Group(("a", "b"), {"item": SharedTable(("id",), {"id": ColumnType.INTEGER})})
    alliance = replace(ALLIANCE, groups={"g": group})
    config = PeerConfig(
        "a", "peer.toml", (Share("g", "item", datalog="item.dl", datalog_text=rules),), schema
    )
    open_database(alliance, config, url, durable=False).close()

    scripts = (f"INSERT INTO ban VALUES ({key})" for key in (1, 2))
    verdicts = [
        next(check_migration(url, alliance, replace(config, migration_sql=sql), [])) for sql in scripts
    ]
    assert [each.refusal for each in verdicts] == ["it would violate the constraint on line 3 of g.item", ""]


@contextmanager
def open_running_database(member):
    database = ManagedDatabase(partial(open_database, database_url=member.url), ALLIANCE, member.config)
    database.url = member.url
    with closing(database.open_handle()):
        yield database


def reserve_tables(database, verdict):
    return database.run_job(jobs.ReserveTables(list(verdict.unmanaged_oids), verdict.logged_sql))


def test_server_would_end_the_silent_connections_of_a_migration(create_members):
    member, _ = create_members("postgres")
    member.execute_directly("""CREATE FUNCTION require_timeout(value int8) RETURNS int8 IMMUTABLE AS $$
        BEGIN ASSERT current_setting('tcp_user_timeout')::int > 0; RETURN value; END $$ LANGUAGE plpgsql""")

    verdict = member.check_script(
        "CREATE INDEX ON staging (require_timeout(rank)); UPDATE driver SET rank = 0"
    )

    assert verdict.refusal == ""
    with open_running_database(member) as database:
        assert reserve_tables(database, verdict) == ""


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
def test_unmanaged_rows_stay_as_checked_until_the_apply(create_members, dialect):
    member, _ = create_members(dialect)
    verdict = member.check_script("CREATE UNIQUE INDEX by_rank ON staging (rank); UPDATE driver SET rank = 0")
    assert verdict.unmanaged_oids
    insert_sql = (
        "SET lock_timeout = 100; " * (dialect == "postgres") + "INSERT INTO staging VALUES ('late', 7)"
    )
    with open_running_database(member) as database:
        member.execute_directly(insert_sql)
        assert re.search(
            "could not create unique index|UNIQUE constraint failed", reserve_tables(database, verdict)
        )

        member.execute_directly("DELETE FROM staging WHERE name = 'late'")
        assert reserve_tables(database, verdict) == ""
        database.run_job(jobs.CheckServer())
        with pytest.raises((apsw.BusyError, psycopg.errors.LockNotAvailable)):
            member.execute_directly(insert_sql)
        database.run_job(jobs.Apply([NewMigration("migration", [], [], b"", verdict.logged_sql)], 1, 0))
        with pytest.raises((apsw.ConstraintError, psycopg.errors.UniqueViolation)):
            member.execute_directly(insert_sql)
        assert database.get_applied_position() == 1


@pytest.mark.parametrize("dialect", ["sqlite", "postgres"])
@pytest.mark.parametrize(
    "script",
    [
        "UPDATE staging SET rank = 0; INSERT INTO driver (name) SELECT name FROM staging WHERE rank = 0",
        """ALTER TABLE staging RENAME TO copied; CREATE TABLE staging (name TEXT, rank BIGINT);
        INSERT INTO driver (name) SELECT name FROM copied""",
    ],
    ids=["update", "rename"],
)
def test_copy_of_a_changed_table_misses_no_direct_write(create_members, dialect, script):
    member, _ = create_members(dialect)
    with open_running_database(member) as database:
        verdict = member.check_script(script)
        member.execute_directly("INSERT INTO staging VALUES ('late', 9)")
        assert migration_steps.CONFLICT_CAUSE in reserve_tables(database, verdict)

        verdict = member.check_script(script)
        assert verdict.refusal == reserve_tables(database, verdict) == ""
        database.run_job(jobs.Apply([NewMigration("migration", [], [], b"", verdict.logged_sql)], 1, 0))
    assert member.query_rows("SELECT count(*) FROM driver WHERE rank IS NULL") == [(3,)]
