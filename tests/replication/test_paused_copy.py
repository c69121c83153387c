"""A standby that stops during a copy of direct changes does not delay those of the others."""

from pathlib import Path

from tests.support.clusters import wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, wait_until_in_sync
from tests.support.storage import SQLITE_PREFIX


def test_standby_gets_direct_changes_while_another_is_paused_in_a_copy(start_alliance):
    alliance = create_replicated_alliance(exempt_tables=["ledger"])
    alliance.schemas["a"] += "CREATE TABLE ledger (id INTEGER PRIMARY KEY, body BLOB);"
    cluster = start_alliance(alliance)
    primary = wait_until_in_sync(cluster)
    paused, healthy = (name for name in REPLICAS if name != primary)
    staging_path = Path(cluster.manifest.nodes[paused].database_url.removeprefix(SQLITE_PREFIX) + ".staging")

    cluster.query_database(primary, "INSERT INTO ledger VALUES (1, zeroblob(40000000))")
    wait_until(lambda: staging_path.exists() or cluster.query_database(paused, "SELECT id FROM ledger"))
    cluster.pause_node(paused)
    cluster.query_database(primary, "INSERT INTO ledger VALUES (2, NULL)")

    wait_until(lambda: cluster.query_database(healthy, "SELECT id FROM ledger") == [(1,), (2,)])
    cluster.resume_node(paused)
    wait_until(lambda: cluster.query_database(paused, "SELECT id FROM ledger") == [(1,), (2,)])
