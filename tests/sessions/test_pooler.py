"""Member a reaches its server through PgBouncer in session mode."""

import psycopg
import pytest

from tests.sessions.member import create_session_alliance, get_values, pause_witnesses
from tests.support.clusters import wait_until
from tests.support.poolers import run_pooler

UPDATE = "UPDATE item SET value = 1 WHERE id = 1"


@pytest.fixture(scope="module")
def alliance_directory(worker_count, create_postgresql_database, tmp_path_factory):
    alliance = create_session_alliance()
    with run_pooler(create_postgresql_database(), pooled_clerk="password") as url:
        alliance.peers["a"].update(database=url, http_workers=worker_count)
        yield alliance.write_directory(tmp_path_factory.mktemp("pooler"))


def test_reader_that_blocks_a_decided_commit_is_terminated(cluster):
    with cluster.connect_database("a") as reader:
        with pause_witnesses(cluster):
            assert cluster.submit_transaction("a", UPDATE, timeout_ms=1000)["status"] == "pending"
            reader.execute("BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE")
        wait_until(lambda: get_values(cluster) == (1, 1, 1), 20)
        with pytest.raises(psycopg.OperationalError):
            reader.execute("SELECT 1")
