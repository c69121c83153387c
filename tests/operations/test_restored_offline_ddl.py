"""The replay onto a PostgreSQL dump stops at direct DDL that changed values, but no column's name or type."""

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command
from tests.support.storage import list_storage_parts

SCHEMA = """CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TYPE zone AS ENUM ('east', 'west');
CREATE DOMAIN route AS zone[]; CREATE TABLE ride (id int PRIMARY KEY, state state, route route, remark text);
INSERT INTO ride VALUES (1, 'closed', '{east}', 'erased');"""
RENAME = "ALTER TYPE state RENAME VALUE 'closed' TO 'canceled'"
EXCHANGE = """ALTER TYPE zone RENAME VALUE 'east' TO 'other'; ALTER TYPE zone RENAME VALUE 'west' TO 'east';
ALTER TYPE zone RENAME VALUE 'other' TO 'west'"""
TRIGGER = """CREATE TRIGGER skip BEFORE UPDATE ON {}
FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();"""
SCHEMA += f"""CREATE TABLE trip (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE p0 PARTITION OF trip FOR VALUES FROM (0) TO (10); {TRIGGER.format("trip")}"""
NEW_PARTITION = "CREATE TABLE p1 PARTITION OF trip FOR VALUES FROM (10) TO (20);"
DISABLE = "ALTER TABLE {} DISABLE TRIGGER skip;"
TRIGGERS_QUERY = """SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger
WHERE tgname ~ '^skip' ORDER BY 1, 2"""
REPLACE_COLUMN = "ALTER TABLE ride DROP remark; ALTER TABLE ride ADD remark text"
INSERT = "INSERT INTO ride (id) VALUES (2)"
QUERY = "SELECT ride::text FROM ride ORDER BY id"


@pytest.fixture
def cluster(start_alliance):
    alliance = create_note_alliance("ab", database="postgresql", managed_tables="all")
    alliance.schemas["a"] += SCHEMA
    return start_alliance(alliance)


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(RENAME, id="renamed_label"),
        pytest.param(EXCHANGE, id="exchanged_labels"),
        pytest.param(REPLACE_COLUMN, id="replaced_column"),
    ],
)
def test_replay_stops_until_offline_ddl_is_repeated(cluster, tmp_path, sql):
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(sql)
    cluster.start_node("a")
    cluster.commit_when_available("a", INSERT)
    cluster.stop_node("a")
    expected_rows = cluster.query_database("a", QUERY)

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match=r"type public\.(state|zone)|table ride"):
        cluster.start_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(sql)
    cluster.start_node("a")

    assert cluster.query_database("a", QUERY) == expected_rows


def test_new_labels_and_a_migrated_rename_need_no_operator(cluster, tmp_path):
    database = list_storage_parts(cluster, "a")["database"]
    dumps = [database.save_copy(tmp_path / "before")]
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TYPE state ADD VALUE 'paid' BEFORE 'closed'")
        direct.execute("ALTER TYPE zone ADD VALUE 'north' BEFORE 'west'")
    (cluster.directory / "peers/a/migration.sql").write_text(RENAME)
    run_command("reconfigure", cluster.directory).check_returncode()
    dumps.append(database.save_copy(tmp_path / "after"))
    cluster.commit_when_available("a", INSERT)

    for dump in dumps:
        cluster.stop_node("a")
        database.restore_copy(dump)
        cluster.start_node("a")
        assert cluster.query_rows("a", "SELECT state FROM ride ORDER BY id") == [("canceled",), (None,)]


def execute_offline(cluster, sql):
    cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(sql)
    cluster.start_node("a")
    cluster.commit_when_available("a", "UPDATE item SET value = value + 1")


@pytest.mark.parametrize(
    ("earlier_sql", "sql", "message"),
    [
        pytest.param("ALTER TYPE state ADD VALUE 'paid'", RENAME, "type public.state", id="label"),
        pytest.param("ALTER TYPE zone ADD VALUE 'north'", EXCHANGE, "type public.zone", id="labels"),
        pytest.param("SELECT", DISABLE.format("trip"), "add to table trip: DISABLE TRIGGER skip", id="root"),
        pytest.param("SELECT", DISABLE.format("p0"), "add to table p0 .*: DISABLE TRIGGER skip", id="leaf"),
        pytest.param(
            NEW_PARTITION + TRIGGER.format("p1").replace("skip", "skip_own"),
            "ALTER TABLE p1 DISABLE TRIGGER skip_own",
            "add to table p1 .*: DISABLE TRIGGER skip_own",
            id="later_partition",
        ),
    ],
)
def test_replay_stops_at_the_second_offline_ddl(cluster, tmp_path, earlier_sql, sql, message):
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    execute_offline(cluster, earlier_sql)
    execute_offline(cluster, sql)
    cluster.stop_node("a")
    expected_rows = [cluster.query_database("a", query) for query in (QUERY, TRIGGERS_QUERY)]

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match=message):
        cluster.start_node("a")
    execute_offline(cluster, sql)

    assert [cluster.query_database("a", query) for query in (QUERY, TRIGGERS_QUERY)] == expected_rows


def test_replay_stops_at_an_enabled_trigger(cluster, tmp_path):
    execute_offline(cluster, DISABLE.format("trip"))
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    execute_offline(cluster, "ALTER TABLE trip ENABLE TRIGGER skip")
    cluster.stop_node("a")

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match="remove from table trip: DISABLE TRIGGER skip"):
        cluster.start_node("a")
    execute_offline(cluster, "ALTER TABLE trip ENABLE TRIGGER skip")


@pytest.mark.parametrize("table", ["trip", "ONLY trip", "p0"])
def test_migration_that_disables_a_trigger_needs_no_operator(cluster, tmp_path, table):
    database = list_storage_parts(cluster, "a")["database"]
    dumps = [database.save_copy(tmp_path / "before")]
    (cluster.directory / "peers/a/migration.sql").write_text(DISABLE.format(table))
    run_command("reconfigure", cluster.directory).check_returncode()
    dumps.append(database.save_copy(tmp_path / "after"))
    execute_offline(cluster, NEW_PARTITION)
    expected_rows = cluster.query_database("a", TRIGGERS_QUERY)

    for dump in dumps:
        cluster.stop_node("a")
        database.restore_copy(dump)
        cluster.start_node("a")
        assert cluster.query_database("a", TRIGGERS_QUERY) == expected_rows


def test_replay_stops_at_a_replaced_column_unless_the_dump_has_it(cluster, tmp_path):
    execute_offline(cluster, "ALTER TABLE trip ADD at timestamptz")
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (1, '2020-01-01')")
    database = list_storage_parts(cluster, "a")["database"]
    cluster.stop_node("a")
    earlier_dump = database.save_copy(tmp_path / "earlier")
    sql = "ALTER TABLE trip DROP at; ALTER TABLE trip ADD at timestamptz DEFAULT '2021-01-01 00:00+00'"
    with cluster.connect_database("a") as direct:
        direct.execute(sql)
    dumps = [database.save_copy(tmp_path / "before_start")]
    cluster.start_node("a")
    execute_offline(cluster, "CREATE UNIQUE INDEX ON ride (id, state)")  # No commit follows the first header.
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (2, '2022-01-01')")
    dumps.append(database.save_copy(tmp_path / "later"))
    cluster.stop_node("a")
    expected_rows = cluster.query_database("a", "TABLE trip ORDER BY id")

    for dump in (earlier_dump, *dumps):
        database.restore_copy(dump)
        with cluster.connect_database("a") as direct:
            direct.execute("CREATE UNIQUE INDEX IF NOT EXISTS ride_id_state_idx ON ride (id, state)")
        if dump is earlier_dump:
            with pytest.raises(DejimaError, match=r"drop column at of table trip, .* '2021-01-01"):
                cluster.start_node("a")
            with cluster.connect_database("a") as direct:
                direct.execute(sql)
        cluster.start_node("a")
        cluster.stop_node("a")
        assert cluster.query_database("a", "TABLE trip ORDER BY id") == expected_rows


def test_migration_that_replaces_a_column_needs_no_operator(cluster, tmp_path):
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    (cluster.directory / "peers/a/migration.sql").write_text(REPLACE_COLUMN)
    run_command("reconfigure", cluster.directory).check_returncode()
    cluster.commit_when_available("a", "UPDATE ride SET remark = 'new'")
    execute_offline(cluster, "SELECT")
    cluster.stop_node("a")

    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT remark FROM ride") == [("new",)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a restore renumbers the columns")
def test_replay_stops_at_a_column_that_was_replaced_after_a_restore(cluster, tmp_path):
    cluster.commit_when_available("a", "UPDATE ride SET remark = 'erased'")
    database = list_storage_parts(cluster, "a")["database"]
    cluster.stop_node("a")
    dump = database.save_copy(tmp_path / "dump")
    database.restore_copy(dump)
    with cluster.connect_database("a") as direct:
        direct.execute(REPLACE_COLUMN)
    cluster.start_node("a")
    cluster.commit_when_available("a", INSERT)
    cluster.stop_node("a")

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match="drop column remark of table ride"):
        cluster.start_node("a")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the replay skips the first header")
def test_replay_stops_at_a_column_that_was_replaced_in_two_stops(cluster, tmp_path):
    cluster.commit_when_available("a", "UPDATE ride SET remark = 'erased'")
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    for sql in REPLACE_COLUMN.split(";"):
        cluster.stop_node("a")
        with cluster.connect_database("a") as direct:
            direct.execute(sql)
        cluster.start_node("a")
    cluster.commit_when_available("a", INSERT)
    cluster.stop_node("a")

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match="table ride"):
        cluster.start_node("a")
