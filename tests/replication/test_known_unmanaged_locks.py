"""Locks that a session of a paused primary holds in the PostgreSQL database."""

import psycopg
import pytest

from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.LockNotAvailable,
    reason="A takeover finds sessions only by their locks on managed tables",
)
def test_takeover_ends_a_session_that_wrote_only_unmanaged_rows(start_alliance, postgresql_url):
    cluster = start_alliance(create_replicated_alliance(database=postgresql_url, managed_tables="shared"))
    primary = wait_until_in_sync(cluster)
    with psycopg.connect(cluster.manifest.nodes[primary].sql_url, autocommit=True) as session:
        session.execute("BEGIN; INSERT INTO note VALUES (1)")
        cluster.pause_node(primary)
        try:
            find_primary(cluster, [name for name in REPLICAS if name != primary])
            with psycopg.connect(postgresql_url, options="-c lock_timeout=1s") as direct:
                direct.execute("INSERT INTO note VALUES (1)")
        finally:
            session.close()
            cluster.kill_node(primary)
