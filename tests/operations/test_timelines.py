"""A database, log or cursor of another history or schema never passes for the current one."""

import httpx
import psycopg
import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.deployments import invoke_command
from tests.support.storage import list_storage_parts

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
MIGRATION = "ALTER TABLE note ADD COLUMN title TEXT; ALTER TABLE note DROP COLUMN body"


def execute_directly(cluster, sql):
    with cluster.connect_database("a") as connection:
        connection.execute(sql)


def open_feed(cluster, **parameters):
    """Return the first event id, or the HTTP status of a refusal."""
    entry = cluster.manifest.peers["a"]
    options = {
        "params": parameters,
        "headers": {"Authorization": f"Bearer {entry.token}"},
        "trust_env": False,
    }
    with httpx.stream("GET", f"{entry.http_url}/v1/changes", **options) as response:
        return (
            next(response.iter_lines()).removeprefix("id: ") if response.is_success else response.status_code
        )


def test_replay_onto_a_dump_stops_at_each_offline_migration(start_alliance, postgresql_url, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", database=postgresql_url))
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'body')")
    cluster.stop_node("a")
    execute_directly(cluster, MIGRATION)
    cluster.start_node("a")
    cluster.commit_transaction("a", "INSERT INTO note VALUES (2, 'title')")
    assert open_feed(cluster, cursor=0) == 410
    cluster.kill_node("a")

    database.restore_copy(dump)
    for _ in range(2):
        with pytest.raises(DejimaError, match=r"position=1, .* other columns in table note"):
            cluster.start_node("a")
    assert cluster.query_database("a", "SELECT id, body FROM note") == [(1, "body")]

    execute_directly(cluster, MIGRATION)
    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT id, title FROM note ORDER BY id") == [(1, None), (2, "title")]


def test_replay_restores_unique_indexes_after_unlogged_index_commands(
    start_alliance, postgresql_url, tmp_path
):
    alliance = create_note_alliance("ab", database=postgresql_url)
    alliance.schemas["a"] += """CREATE INDEX by_body ON note (body); CREATE INDEX "It's {x}" ON note (id);"""
    cluster = start_alliance(alliance)
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute("INSERT INTO note VALUES (1, 'body')")
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute("CREATE INDEX CONCURRENTLY failed ON note ((1 / (id - 1)))")
        for sql in (
            "DROP INDEX failed",
            "DROP INDEX CONCURRENTLY by_body",
            "CREATE UNIQUE INDEX IF NOT EXISTS BY_BODY ON note (body)",
            "CREATE INDEX CONCURRENTLY ON note (lower(body))",
            "CREATE UNIQUE INDEX ON note (lower(body))",
            "DROP INDEX note_lower_idx",
            "CREATE INDEX CONCURRENTLY new_index ON item (value)",
            "ALTER INDEX new_index RENAME TO by_value",
            """DROP INDEX CONCURRENTLY "It's {x}";""",
        ):
            connection.execute(sql)
    script = """CREATE UNIQUE INDEX IF NOT EXISTS "It's {x}" ON note (id, body)"""
    (cluster.directory / "peers" / "a" / "migration.sql").write_text(script)
    invoke_command("reconfigure", cluster.directory)
    query = "SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1"
    expected_indexes = dict(cluster.query_database("a", query))
    assert all("UNIQUE" in expected_indexes[name] for name in ("by_body", "note_lower_idx1", "It's {x}"))

    cluster.stop_node("a")
    database.restore_copy(dump)
    cluster.start_node("a")

    assert dict(cluster.query_database("a", query)) == expected_indexes
    outcome = cluster.submit_transaction("a", "INSERT INTO note VALUES (2, 'body')")
    assert outcome["error"]["code"] == "unique_violation"


@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], ids=["sqlite", "postgresql"], indirect=True)
def test_uninstalled_database_is_kept_until_a_resynchronization(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"))
    cluster.commit_transaction("a", INCREMENT, "INSERT INTO note VALUES (1, 'logged')")
    cluster.stop_node("a")
    invoke_command("peer", "uninstall", cluster.directory, "a")
    execute_directly(cluster, "UPDATE note SET body = 'direct'")

    with pytest.raises(DejimaError, match="uninstalled"):
        cluster.start_node("a")

    execute_directly(cluster, "UPDATE item SET value = 9")
    invoke_command("peer", "resynchronize", cluster.directory, "a")
    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT value, body FROM item JOIN note USING (id)") == [(1, "direct")]


def test_copies_and_cursors_of_an_abandoned_timeline_are_not_used(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab"))
    parts = list_storage_parts(cluster, "a")
    copies, cursors = [], []
    for body in ("first", "second", "third"):
        cluster.kill_node("a")
        copies.append({name: part.save_copy(tmp_path / body / name) for name, part in parts.items()})
        if cursors:
            for name, part in parts.items():
                part.restore_copy(copies[0][name])
            with pytest.raises(DejimaError, match="a is fenced"):
                cluster.start_node("a")
            cluster.stop_node("a")
            invoke_command("peer", "resynchronize", cluster.directory, "a")
        cluster.start_node("a")
        for _ in range(20 if body == "second" else 1):
            cluster.commit_transaction("a", f"INSERT INTO note (body) VALUES ('{body}')")
        cursors.append(open_feed(cluster))

    cluster.kill_node("a")
    for name in ("database", "log"):
        parts[name].restore_copy(copies[2][name])
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT body FROM note") == [("third",)]
    assert [open_feed(cluster, cursor=cursor) for cursor in cursors] == [410, 410, cursors[2]]
    positions = [cursor.partition(".")[0] for cursor in cursors]
    assert [open_feed(cluster, cursor=position) for position in positions] == [410, 410, cursors[2]]
    assert open_feed(cluster, cursor=f"{positions[2]}.1") == 410


def test_mirror_that_is_found_after_fenced_starts_restores_the_peer(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", exempt_tables=["note"]))
    parts = list_storage_parts(cluster, "a")
    cluster.commit_transaction("a", INCREMENT)
    cluster.kill_node("a")
    mirror = parts["mirror"].save_copy(tmp_path)
    for part in parts.values():
        part.restore_copy(None)
    for _ in range(6):  # The new log gets more frames than the mirror has.
        with pytest.raises(DejimaError, match="a is fenced"):
            cluster.start_node("a")
    cluster.stop_node("a")

    parts["mirror"].restore_copy(mirror)
    for _ in range(2):
        with pytest.raises(DejimaError, match="only old rows of the unmanaged tables note"):
            cluster.start_node("a")
    assert cluster.query_database("a", "SELECT 1 FROM sqlite_schema WHERE name = 'note'") == []
    cluster.query_database("a", "ALTER TABLE note_dejima_outdated RENAME TO note")
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT value FROM item WHERE id = 1") == [(1,)]
