"""A restored backup gets the indexes that the SQL port built or dropped concurrently."""

import psycopg

from tests.support.alliances import create_note_alliance
from tests.support.storage import list_storage_parts


def test_replay_repeats_concurrent_index_commands(start_alliance, postgresql_url, tmp_path):
    alliance = create_note_alliance("ab", database=postgresql_url)
    alliance.schemas["a"] += "CREATE INDEX by_body ON note (body);"
    cluster = start_alliance(alliance)
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        for sql in (
            "CREATE INDEX CONCURRENTLY inverse ON note ((1 / id))",
            "DROP INDEX CONCURRENTLY inverse",
            "INSERT INTO note VALUES (0, 'body')",
            "DROP INDEX CONCURRENTLY by_body",
            "CREATE INDEX CONCURRENTLY ON note (lower(body))",
        ):
            connection.execute(sql)

    cluster.stop_node("a")
    database.restore_copy(dump)
    cluster.start_node("a")
    query = "SELECT indexname FROM pg_indexes WHERE tablename = 'note' ORDER BY 1"
    assert cluster.query_database("a", query) == [("note_lower_idx",), ("note_pkey",)]
    assert cluster.query_rows("a", "SELECT id FROM note") == [(0,)]
