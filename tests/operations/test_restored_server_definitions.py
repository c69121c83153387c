"""The replay onto a PostgreSQL dump stops at direct DDL that the dump lacks, and at no other difference."""

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command
from tests.support.storage import list_storage_parts

FUNCTION_SQL = "CREATE OR REPLACE FUNCTION check_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {}; END';"
VIEW_SQL = "CREATE OR REPLACE VIEW visible AS SELECT id, value FROM item WHERE {};"
SCHEMA = f"""CREATE TABLE driver (id int PRIMARY KEY, name varchar(9), CONSTRAINT small_id CHECK (id < 99));
{FUNCTION_SQL.format("RETURN new")} {VIEW_SQL.format("id < 999")}
CREATE TRIGGER check_update BEFORE UPDATE ON driver FOR EACH ROW EXECUTE FUNCTION check_row();"""
# A dump changes the casts of these lists, and the parentheses around BETWEEN.
CHANGES = f"""CREATE UNIQUE INDEX ON driver (name) WHERE name IN ('a', 'b');
ALTER TABLE driver DROP CONSTRAINT small_id, ALTER name SET NOT NULL,
    ADD CHECK (id BETWEEN 0 AND 9 AND name IN ('a', 'b'));
CREATE TRIGGER check_delete AFTER DELETE ON driver FOR EACH ROW EXECUTE FUNCTION check_row();
{FUNCTION_SQL.format("RETURN old")} {VIEW_SQL.format("id::varchar NOT IN ('98', '99')")}"""
INSTRUCTIONS = [
    "add to table driver: CREATE UNIQUE INDEX ON public.driver",
    "add to table driver: CHECK",
    "add to table driver: name NOT NULL",
    "add to table driver: CREATE TRIGGER check_delete",
    "remove from table driver: CHECK ((id < 99))",
    "run: CREATE OR REPLACE FUNCTION public.check_row",
    "run: CREATE OR REPLACE VIEW public.visible",
]
TRIP_SQL = "CREATE TABLE trip (id int PRIMARY KEY, fare int) PARTITION BY RANGE (id);"
INSERT_DRIVER = "INSERT INTO driver VALUES (1, 'a')"


@pytest.fixture
def cluster(start_alliance):
    alliance = create_note_alliance("ab", database="postgresql", managed_tables="all")
    alliance.schemas["a"] += SCHEMA
    alliance.get_share("a", "ab")["view"] = "SELECT id, value FROM visible"
    return start_alliance(alliance)


def run_migration(cluster, sql):
    (cluster.directory / "peers/a/migration.sql").write_text(sql)
    run_command("reconfigure", cluster.directory).check_returncode()


@pytest.mark.parametrize("is_stopped", [False, True])
def test_replay_stops_until_direct_ddl_is_repeated(cluster, tmp_path, is_stopped):
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    if is_stopped:
        cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(CHANGES)
    if is_stopped:
        cluster.start_node("a")
    else:
        run_migration(cluster, "ALTER TABLE note ADD title text")
    cluster.commit_when_available("a", INSERT_DRIVER)
    cluster.stop_node("a")

    database.restore_copy(dump)
    with pytest.raises(DejimaError) as error:
        cluster.start_node("a")
    assert [each for each in INSTRUCTIONS if each not in str(error.value)] == []
    with cluster.connect_database("a") as direct:
        direct.execute(CHANGES)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT name FROM driver") == [("a",)]


def test_partition_keeps_its_primary_key_when_it_loses_a_check(cluster, tmp_path):
    run_migration(
        cluster,
        "CREATE TABLE ride (id int, day int) PARTITION BY RANGE (day);"
        "CREATE TABLE ride_1 PARTITION OF ride (CONSTRAINT early CHECK (day < 9)) DEFAULT",
    )
    run_migration(cluster, "ALTER TABLE ride_1 ADD PRIMARY KEY (id)")
    cluster.commit_when_available("a", "INSERT INTO ride VALUES (1, 1)")
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TABLE ride_1 DROP CONSTRAINT early")
    cluster.commit_when_available("a", "INSERT INTO ride VALUES (2, 20)")
    cluster.stop_node("a")

    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM ride ORDER BY id") == [(1,), (2,)]


def test_dumps_before_and_after_a_migration_need_no_operator(cluster, tmp_path):
    database = list_storage_parts(cluster, "a")["database"]
    dumps = [database.save_copy(tmp_path / "before")]
    run_migration(cluster, CHANGES)
    dumps.append(database.save_copy(tmp_path / "after"))
    cluster.commit_when_available("a", INSERT_DRIVER)

    for note_id, dump in enumerate(dumps * 2):  # Each start logs the text of its own database.
        cluster.stop_node("a")
        database.restore_copy(dump)
        cluster.start_node("a")
        cluster.commit_when_available("a", f"INSERT INTO note (id) VALUES ({note_id})")

    assert cluster.query_rows("a", "SELECT count(*) FROM driver, note") == [(4,)]


@pytest.mark.parametrize(
    ("sql", "expected_error"),
    [
        ("ALTER TABLE note RENAME TO old_note; CREATE TABLE note (LIKE old_note INCLUDING ALL)", "old_note"),
        (
            "ALTER TABLE note RENAME TO t; ALTER TABLE draft RENAME TO note; ALTER TABLE t RENAME TO draft",
            "rename table draft to note; rename table note to draft",
        ),
        ("ALTER TABLE note DROP body, ADD body text DEFAULT 'reset'", "body DEFAULT 'reset'"),
    ],
    ids=["rotation", "exchange", "default"],
)
def test_restore_keeps_a_direct_change_that_leaves_the_same_columns(cluster, tmp_path, sql, expected_error):
    def run_as_owner():
        with cluster.connect_database("a") as direct:
            [owner] = direct.execute("SELECT tableowner FROM pg_tables WHERE tablename = 'item'").fetchone()
            direct.execute(f"GRANT {owner} TO SESSION_USER; SET ROLE {owner}; {sql}")

    run_migration(cluster, "CREATE TABLE draft (LIKE note INCLUDING ALL)")
    cluster.commit_when_available(
        "a", "INSERT INTO note VALUES (1, 'old')", "INSERT INTO draft VALUES (2, 'new')"
    )
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    cluster.stop_node("a")
    run_as_owner()
    cluster.start_node("a")
    cluster.commit_when_available("a", INSERT_DRIVER)
    expected_rows = cluster.query_rows("a", "SELECT * FROM note")
    cluster.stop_node("a")

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match=expected_error):
        cluster.start_node("a")
    run_as_owner()
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT * FROM note") == expected_rows


def test_replay_stops_at_a_later_constraint_of_a_partition(cluster, tmp_path):
    run_migration(
        cluster,
        "CREATE TABLE trip (id int PRIMARY KEY, fare int) PARTITION BY RANGE (id);"
        "CREATE TABLE trip_1 PARTITION OF trip DEFAULT",
    )
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    with cluster.connect_database("a") as direct:
        direct.execute("CREATE UNIQUE INDEX ON trip_1 (fare)")
    cluster.start_node("a")
    cluster.commit_when_available("a", INSERT_DRIVER)
    cluster.stop_node("a")

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match="trip_1"):
        cluster.start_node("a")


def test_restore_keeps_the_direct_removal_of_a_migrations_trigger(cluster, tmp_path):
    def drop_trigger():
        with cluster.connect_database("a") as direct:
            direct.execute("DROP TRIGGER check_insert ON driver")

    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    run_migration(
        cluster,
        "CREATE TRIGGER check_insert BEFORE INSERT ON driver FOR EACH ROW EXECUTE FUNCTION check_row()",
    )
    cluster.stop_node("a")
    drop_trigger()
    cluster.start_node("a")
    cluster.commit_when_available("a", INSERT_DRIVER)
    cluster.stop_node("a")

    database.restore_copy(dump)
    try:
        cluster.start_node("a")
    except DejimaError as error:
        if "check_insert" not in str(error):
            raise
        drop_trigger()
        cluster.start_node("a")

    assert cluster.query_database("a", "SELECT 1 FROM pg_trigger WHERE tgname = 'check_insert'") == []


def run_direct_sql(cluster, sql):
    with cluster.connect_database("a") as direct:
        direct.execute(sql)


def test_replay_stops_at_changed_grouping_and_qualifiers(cluster, tmp_path):
    function_sql = FUNCTION_SQL.format("new.name = lower({}.name); RETURN new")
    run_migration(cluster, VIEW_SQL.format("id > 0 AND id < 9 OR id < 99") + function_sql.format("old"))
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    run_direct_sql(cluster, VIEW_SQL.format("id > 0 AND (id < 9 OR id < 99)") + function_sql.format("new"))
    cluster.start_node("a")
    cluster.commit_when_available("a", INSERT_DRIVER)
    cluster.stop_node("a")

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match=r"(?s)FUNCTION public\.check_row.*VIEW public\.visible"):
        cluster.start_node("a")


def test_replay_accepts_casts_that_a_dump_rewrites(cluster, tmp_path):
    condition = "rank = ANY (ARRAY['1', '2']::text[]::smallint[])"
    run_migration(
        cluster,
        f"""ALTER TABLE driver ADD rank smallint CHECK ({condition}), ADD EXCLUDE (name WITH =)
            WHERE (rank BETWEEN 0 AND 9 AND id > 0),
            ADD ranks smallint[] DEFAULT ARRAY['1']::text[]::smallint[];
        CREATE UNIQUE INDEX ON driver (rank) WHERE name IN ('a', 'b');
        CREATE TRIGGER check_rank BEFORE INSERT ON driver FOR EACH ROW WHEN (new.{condition})
            EXECUTE FUNCTION check_row()""",
    )
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    run_migration(
        cluster, "ALTER TABLE driver RENAME rank TO grade; ALTER TABLE driver RENAME ranks TO grades"
    )
    cluster.commit_when_available("a", INSERT_DRIVER)
    cluster.stop_node("a")

    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT name, grade FROM driver") == [("a", None)]


def test_replay_accepts_a_concurrently_detached_partition(cluster, tmp_path):
    run_migration(cluster, f"{TRIP_SQL} CREATE TABLE trip_1 PARTITION OF trip FOR VALUES FROM (0) TO (9)")
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (1, 1)")
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    run_direct_sql(cluster, "ALTER TABLE trip DETACH PARTITION trip_1 CONCURRENTLY")
    cluster.commit_when_available("a", INSERT_DRIVER)
    cluster.stop_node("a")
    cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO trip_1 VALUES (2, 1)")
    cluster.stop_node("a")

    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM trip_1 ORDER BY id") == [(1,), (2,)]


def test_replay_drops_and_replaces_the_constraints_of_a_partition(cluster, tmp_path):
    run_migration(cluster, TRIP_SQL)
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    constraints = "fare NOT NULL, CONSTRAINT low CHECK (fare > 0), CONSTRAINT high CHECK (fare < 9)"
    steps = {
        f"CREATE TABLE trip_1 PARTITION OF trip ({constraints}, CONSTRAINT small CHECK (id < 9)) DEFAULT": 1,
        "ALTER TABLE trip_1 RENAME CONSTRAINT small TO small_id": 1,
        "ALTER TABLE trip_1 DROP CONSTRAINT low": 0,
        "ALTER TABLE trip_1 DROP CONSTRAINT high, ADD CONSTRAINT high CHECK (fare < 99)": 50,
        "ALTER TABLE trip_1 ALTER fare DROP NOT NULL": "NULL",
    }
    for trip_id, (sql, fare) in enumerate(steps.items()):
        run_direct_sql(cluster, sql)
        cluster.commit_when_available("a", f"INSERT INTO trip VALUES ({trip_id}, {fare})")
    query = (
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'trip_1'::regclass ORDER BY 1"
    )
    expected_constraints = cluster.query_database("a", query)
    cluster.stop_node("a")

    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT count(*) FROM trip") == [(len(steps),)]
    assert cluster.query_database("a", query) == expected_constraints
