"""A restore repeats the changes of partitions that other connections made after the backup."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.storage import list_storage_parts

SCHEMA = """CREATE TABLE trip (id int PRIMARY KEY, fare int) PARTITION BY RANGE (id);
CREATE TABLE trip_1 PARTITION OF trip FOR VALUES FROM (10) TO (20);
CREATE TABLE trip_2 PARTITION OF trip FOR VALUES FROM (20) TO (30);
CREATE TABLE trip_3 PARTITION OF trip FOR VALUES FROM (30) TO (40);
CREATE TABLE other_trip PARTITION OF trip DEFAULT;
INSERT INTO trip VALUES (11, 0), (21, 0), (31, 0), (99, 0);
CREATE TABLE staging (fare int, id int PRIMARY KEY); INSERT INTO staging VALUES (0, 77);"""
ATTACH = """DELETE FROM staging; INSERT INTO staging VALUES (0, 1);
ALTER TABLE trip ATTACH PARTITION staging FOR VALUES FROM (0) TO (10)"""
CHANGES = [
    ATTACH,
    "DROP TABLE trip_1",
    "CREATE TABLE trip_4 PARTITION OF trip FOR VALUES FROM (40) TO (50)",
    """ALTER TABLE trip DETACH PARTITION trip_2; ALTER TABLE trip_2 RENAME TO archive;
    CREATE TABLE trip_2 (LIKE trip); INSERT INTO trip_2 VALUES (22, 0);
    ALTER TABLE trip ATTACH PARTITION trip_2 FOR VALUES FROM (20) TO (30)""",
    """ALTER TABLE trip DETACH PARTITION trip_3; UPDATE trip_3 SET id = 32;
    ALTER TABLE trip ATTACH PARTITION trip_3 FOR VALUES FROM (30) TO (40)""",
    """ALTER TABLE trip_4 RENAME TO "100% Trip"; CREATE TABLE trip_4 (LIKE trip) PARTITION BY HASH (id);
    CREATE TABLE even PARTITION OF trip_4 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF trip_4 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO trip_4 SELECT generate_series(50, 55), 0;
    ALTER TABLE trip ATTACH PARTITION trip_4 FOR VALUES FROM (50) TO (60)""",
    "ALTER TABLE trip_4 DETACH PARTITION odd CONCURRENTLY",
]
INCREMENT = "UPDATE trip SET fare = fare + 1"
QUERY = "SELECT tableoid::regclass::text, id, fare FROM trip ORDER BY id"
ONLINE_DEFINITIONS = f"""CREATE TABLE trip_4 PARTITION OF trip (CONSTRAINT valid_fare CHECK (fare % 5 >= 0))
    FOR VALUES FROM (40) TO (50);
CREATE INDEX by_fare ON trip_4 (fare) WHERE fare > 0;
CREATE TABLE trip_5 PARTITION OF trip (CHECK (fare < 9)) FOR VALUES FROM (50) TO (60) PARTITION BY RANGE (id);
CREATE TABLE trip_5a PARTITION OF trip_5 DEFAULT; CREATE INDEX ON trip_5 (fare);
CREATE INDEX ON trip_5a (fare, id); CREATE INDEX ON staging (fare); {ATTACH};
ALTER TABLE staging ADD CHECK (fare > 0) NOT VALID;"""
OFFLINE_DEFINITIONS = """CREATE UNIQUE INDEX unique_fare ON trip_4 (fare);
ALTER TABLE trip_4 ALTER fare SET NOT NULL; ALTER TABLE trip_5 ADD UNIQUE (id, fare);
ALTER TABLE trip_5 ADD FOREIGN KEY (fare) REFERENCES trip (id);"""
DEFINITIONS_QUERY = """SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
UNION ALL SELECT concat_ws(' ', conrelid::regclass, conname, pg_get_constraintdef(oid)) FROM pg_constraint
WHERE connamespace = 'public'::regnamespace AND conparentid = 0 AND contype <> 't'
UNION ALL SELECT concat_ws(' ', table_name, column_name, is_nullable) FROM information_schema.columns
WHERE table_schema = 'public' ORDER BY 1"""


@pytest.fixture
def start_member(start_alliance, tmp_path):
    """A function that returns the cluster, and a function that restores a's first backup and compares it."""

    def start_cluster(schema=SCHEMA, **peer_keys):
        alliance = create_note_alliance(
            "ab", database="postgresql", **{"managed_tables": ["trip"]} | peer_keys
        )
        alliance.schemas["a"] += schema
        cluster = start_alliance(alliance)
        database = list_storage_parts(cluster, "a")["database"]
        dump = database.save_copy(tmp_path / "dump")

        def check_restore():
            cluster.stop_node("a")
            expected_rows = cluster.query_database("a", QUERY)
            with cluster.connect_database("a") as direct:
                direct.execute("DROP SCHEMA IF EXISTS recent CASCADE")  # restore_copy drops only public.
            database.restore_copy(dump)
            cluster.start_node("a")
            assert cluster.query_database("a", QUERY) == expected_rows

        return cluster, check_restore

    return start_cluster


@pytest.mark.parametrize(
    ("client", "peer_keys"),
    [
        ("http", {"trial_workers": 0}),
        ("sql", {"http_workers": 0}),
        ("http", {"trial_workers": 1}),
        ("sql", {"http_workers": 1}),
    ],
)
def test_restore_repeats_direct_changes_between_writes(start_member, client, peer_keys):
    cluster, check_restore = start_member(**peer_keys)
    with (
        cluster.connect_database("a") as direct,
        psycopg.connect(cluster.manifest.peers["a"].sql_url) as port,
    ):
        for sql in CHANGES:
            direct.execute(sql)
            if client == "http":
                cluster.commit_transaction("a", INCREMENT)
            else:
                port.execute(INCREMENT)
                port.commit()
    check_restore()
    assert cluster.query_database("a", "SELECT id, fare, to_regclass('trip_1') FROM archive") == [
        (21, 3, None)
    ]

    position = cluster.get_status("a")["position"]
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.get_status("a")["position"] == position + 1


def test_restore_has_the_direct_writes_of_a_detached_partition_that_became_managed(start_member):
    cluster, check_restore = start_member()
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TABLE trip DETACH PARTITION trip_1")
        cluster.commit_transaction("a", INCREMENT)
        direct.execute("UPDATE trip_1 SET id = 12")
    file = cluster.directory / "peers/a/peer.toml"
    file.write_text(file.read_text().replace('"trip"', '"trip", "trip_1"'))
    run_command("reconfigure", cluster.directory).check_returncode()
    cluster.commit_when_available("a", "INSERT INTO trip_1 VALUES (13, 0)")

    check_restore()

    assert cluster.query_database("a", "SELECT id FROM trip_1 ORDER BY id") == [(12,), (13,)]


@pytest.mark.parametrize("peer_keys", [{}, {"managed_tables": "all"}])
def test_restore_repeats_the_changes_of_a_stopped_peer(start_member, peer_keys):
    cluster, check_restore = start_member(**peer_keys)
    cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        for sql in CHANGES[1:-1]:  # With "all", staging is guarded, and a replay cannot create odd.
            direct.execute(sql)
    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)
    check_restore()


def test_idle_peer_logs_a_direct_change(start_member):
    cluster, check_restore = start_member()
    position = cluster.get_status("a")["position"]
    with cluster.connect_database("a") as direct:
        direct.execute(ATTACH)
    wait_until(lambda: cluster.get_status("a")["position"] > position)
    check_restore()


def test_restore_orders_direct_changes_and_migrations(start_member):
    cluster, check_restore = start_member()
    with cluster.connect_database("a") as direct:
        direct.execute(ATTACH)
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as port:
        for sql in (
            f"ALTER TABLE trip ADD tip int; {INCREMENT}",
            "DROP TABLE trip_1; CREATE TABLE trip_1 PARTITION OF trip FOR VALUES FROM (10) TO (20);"
            "INSERT INTO trip VALUES (12, 0)",
            "ALTER TABLE trip DETACH PARTITION trip_2",
            INCREMENT,
        ):
            port.execute(sql)
            port.commit()
    check_restore()


def test_writes_stop_until_an_oversized_partition_is_detached(start_member, tmp_path, monkeypatch):
    module = "import dejima.engine.copies.table_images as images; images.MAX_IMAGE_BYTES = 1"
    (tmp_path / "sitecustomize.py").write_text(module)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster, _ = start_member()
    with cluster.connect_database("a") as direct:
        direct.execute(ATTACH)
        assert cluster.submit_transaction("a", INCREMENT)["status"] == "unavailable"
        wait_until(lambda: "detach them" in cluster.get_status("a")["database_problem"])
        direct.execute("ALTER TABLE trip DETACH PARTITION staging")
    cluster.commit_when_available("a", INCREMENT)


def test_restore_creates_the_schema_of_a_new_partition(start_member):
    cluster, check_restore = start_member()
    with cluster.connect_database("a") as direct:
        direct.execute("CREATE SCHEMA recent")
        direct.execute("CREATE TABLE recent.trip_4 PARTITION OF trip FOR VALUES FROM (40) TO (50)")
    cluster.commit_transaction("a", "INSERT INTO trip VALUES (41, 0)")
    check_restore()


@pytest.mark.parametrize("is_stopped", [False, True])
def test_restore_creates_the_indexes_and_constraints_of_a_new_partition(start_member, is_stopped):
    cluster, check_restore = start_member()
    if is_stopped:
        cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(ONLINE_DEFINITIONS + (OFFLINE_DEFINITIONS if is_stopped else ""))
    if is_stopped:
        cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (41, 0)")
    expected_definitions = cluster.query_database("a", DEFINITIONS_QUERY)
    check_restore()

    assert cluster.query_database("a", DEFINITIONS_QUERY) == expected_definitions


@pytest.mark.parametrize("sql", ["DROP TABLE trip_1", "ALTER TABLE trip DETACH PARTITION trip_1"])
def test_restore_keeps_a_row_that_a_pending_write_stored_in_the_default_partition(start_member, sql):
    cluster, check_restore = start_member()
    cluster.pause_node("b")
    with ThreadPoolExecutor() as executor, cluster.connect_database("a") as direct:
        statements = "INSERT INTO trip VALUES (12, 0)", "INSERT INTO item (id) VALUES (12)"
        write = executor.submit(cluster.commit_transaction, "a", *statements)
        time.sleep(0.2)  # No interface shows that a has run its trial.
        direct.execute(sql)
        cluster.resume_node("b")
        write.result()
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (98, 0)")

    check_restore()

    assert cluster.query_database("a", "SELECT id FROM other_trip ORDER BY id") == [(12,), (98,), (99,)]


def test_writes_continue_after_the_removal_of_a_bound_with_a_renamed_enum_label(start_member):
    cluster, _ = start_member("""CREATE TYPE zone AS ENUM ('east', 'west');
        CREATE TABLE trip (id zone PRIMARY KEY, fare int) PARTITION BY LIST (id);
        CREATE TABLE trip_1 PARTITION OF trip FOR VALUES IN ('east');
        CREATE TABLE other_trip PARTITION OF trip DEFAULT;""")
    cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TYPE zone RENAME VALUE 'east' TO 'north'; DROP TABLE trip_1")
    cluster.start_node("a")

    cluster.commit_when_available("a", "INSERT INTO trip VALUES ('north', 0)")

    assert cluster.query_database("a", QUERY) == [("other_trip", "north", 0)]


def run_migration(cluster, sql, client="file"):
    if client == "sql":
        with psycopg.connect(cluster.manifest.peers["a"].sql_url) as port:
            port.execute(sql)
    else:
        (cluster.directory / "peers/a/migration.sql").write_text(sql)
        result = run_command("reconfigure", cluster.directory)
        assert result.returncode == 0, result


@pytest.mark.parametrize(
    ("last_rename", "migration"),
    [
        ("", "DROP TABLE trip_1"),
        ("", "ALTER TABLE trip ADD tip int; UPDATE trip SET fare = 7 WHERE id > 20"),
        ("ALTER TABLE trip_0 RENAME TO trip_2", "DROP TABLE trip_1"),
        ("CREATE SCHEMA recent; ALTER TABLE trip_1 SET SCHEMA recent", "DROP TABLE recent.trip_1"),
    ],
    ids=["drop", "update", "exchange", "schema"],
)
def test_restore_repeats_direct_renames_before_a_migration(start_member, last_rename, migration):
    cluster, check_restore = start_member()
    with cluster.connect_database("a") as direct:
        direct.execute(
            f"ALTER TABLE trip_1 RENAME TO trip_0; ALTER TABLE trip_2 RENAME TO trip_1; {last_rename}"
        )
    run_migration(cluster, migration)
    cluster.commit_when_available("a", INCREMENT)
    check_restore()

    position = cluster.get_status("a")["position"]
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.get_status("a")["position"] == position + 1


def test_restore_stops_while_another_table_has_the_new_name_of_a_partition(start_member):
    cluster, check_restore = start_member()
    with cluster.connect_database("a") as direct:
        direct.execute("DROP TABLE staging; ALTER TABLE trip_1 RENAME TO staging")
    cluster.commit_transaction("a", INCREMENT)
    expected_rows = cluster.query_database("a", QUERY)

    with pytest.raises(DejimaError, match=r"rename or drop public\.staging"):
        check_restore()
    with cluster.connect_database("a") as direct:
        direct.execute("DROP TABLE staging")
    cluster.start_node("a")

    assert cluster.query_database("a", QUERY) == expected_rows


@pytest.mark.parametrize("managed_tables", [["trip"], "all"], ids=["listed", "all"])
@pytest.mark.parametrize("client", ["file", "sql"])
def test_restore_has_the_direct_writes_of_a_partition_that_a_migration_attached_again(
    start_member, client, managed_tables
):
    cluster, check_restore = start_member(managed_tables=managed_tables)
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TABLE trip DETACH PARTITION trip_1")
        cluster.commit_transaction("a", INCREMENT)
        direct.execute("UPDATE trip_1 SET id = 12")
    run_migration(cluster, "ALTER TABLE trip ATTACH PARTITION trip_1 FOR VALUES FROM (10) TO (20)", client)
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (13, 0)")
    check_restore()


@pytest.mark.parametrize("managed_tables", [["trip"], "all"], ids=["listed", "all"])
@pytest.mark.parametrize("client", ["file", "sql"])
def test_migration_writes_and_drops_directly_detached_partitions(start_member, client, managed_tables):
    cluster, check_restore = start_member(managed_tables=managed_tables)
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TABLE trip DETACH PARTITION trip_1; ALTER TABLE trip DETACH PARTITION trip_2")
    cluster.commit_transaction("a", INCREMENT)
    run_migration(
        cluster, "ALTER TABLE trip ADD tip int; UPDATE trip_1 SET fare = 7; DROP TABLE trip_2", client
    )
    cluster.commit_when_available("a", INCREMENT)
    check_restore()

    assert cluster.query_database("a", "SELECT id, fare, to_regclass('trip_2') FROM trip_1") == [
        (11, 7, None)
    ]


def test_restore_creates_the_trigger_of_a_new_partition(start_member):
    cluster, check_restore = start_member(f"""{SCHEMA} CREATE FUNCTION raise_fare() RETURNS trigger
        LANGUAGE plpgsql AS 'BEGIN NEW.fare = NEW.fare + 1; RETURN NEW; END';
        CREATE TRIGGER inherited BEFORE INSERT ON trip FOR EACH ROW EXECUTE FUNCTION raise_fare();""")
    cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute("""CREATE TABLE trip_4 PARTITION OF trip FOR VALUES FROM (40) TO (50);
            CREATE TRIGGER own BEFORE INSERT ON trip_4 FOR EACH ROW EXECUTE FUNCTION raise_fare();
            CREATE TRIGGER disabled BEFORE INSERT ON trip_4 FOR EACH ROW EXECUTE FUNCTION raise_fare();
            ALTER TABLE trip_4 DISABLE TRIGGER disabled""")
    cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (41, 0)")
    check_restore()
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (42, 0)")

    assert cluster.query_rows("a", "SELECT fare FROM trip WHERE id IN (41, 42)") == [(2,), (2,)]


def test_restore_has_the_rows_that_a_migration_copied_from_a_detached_partition(start_member):
    cluster, check_restore = start_member()
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TABLE trip DETACH PARTITION trip_1")
        direct.execute("INSERT INTO trip_1 SELECT generate_series(1000000, 1020000), 1000000")
    run_migration(cluster, "INSERT INTO trip SELECT id, fare FROM trip_1")
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (22, 0)")
    check_restore()
