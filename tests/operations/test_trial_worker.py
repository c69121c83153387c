"""A PostgreSQL peer whose trials run in a worker process."""

from concurrent.futures import ThreadPoolExecutor, wait

import psutil
import pytest

from tests.support.alliances import create_item_alliance
from tests.support.clusters import reset_items, run_command, wait_until

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"
CLAIM = """UPDATE job SET is_taken = true
WHERE id = (SELECT id FROM job WHERE NOT is_taken LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"""
JOB_SCHEMA = """CREATE TABLE job (id int PRIMARY KEY, is_taken bool NOT NULL DEFAULT false);
INSERT INTO job SELECT generate_series(1, 10);"""


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance, create_postgresql_database):
    alliance = create_item_alliance("ab")
    for peer in "ab":
        alliance.get_share(peer, "ab")["delegate"] = True
    alliance.schemas["a"] += JOB_SCHEMA
    alliance.peers["a"].update(database=create_postgresql_database(), trial_workers=2)
    return start_module_alliance(alliance)


@pytest.fixture
def cluster(module_cluster):
    wait_for_workers(module_cluster)
    return reset_items(module_cluster)


def list_events(cluster, name):
    return [entry for entry in cluster.read_log("a") if entry["event"] == name]


def wait_for_workers(cluster):
    def list_running_pids():
        return set(
            filter(psutil.pid_exists, (each["pid"] for each in list_events(cluster, "trial_worker_ready")))
        )

    wait_until(lambda: len(list_running_pids()) == 2)
    return list(map(psutil.Process, list_running_pids()))


def suspend_workers(cluster):
    workers = wait_for_workers(cluster)
    for worker in workers:
        worker.suspend()
    return workers


def test_hot_row_counts_every_write_of_both_origins(cluster):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda origin: cluster.commit_transaction(origin, INCREMENT), "ab" * 30))

    assert cluster.query_all_peers(SELECT_VALUE) == {"a": [(60,)], "b": [(60,)]}


def test_claim_skips_a_row_that_an_undecided_attempt_holds(cluster):
    with ThreadPoolExecutor() as executor:
        cluster.pause_node("b")
        try:
            shared = executor.submit(cluster.commit_transaction, "a", CLAIM, INCREMENT)
            wait_until(lambda: cluster.get_status("a")["undecided_attempts"])
            local = cluster.commit_transaction("a", CLAIM)
        finally:
            cluster.resume_node("b")

    assert local["results"][0]["rows"] != shared.result()["results"][0]["rows"]


def test_job_of_a_killed_worker_commits_once(cluster):
    workers = suspend_workers(cluster)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(cluster.commit_transaction, "a", INCREMENT)
        assert wait([write], timeout=0.2).not_done
        for worker in workers:
            worker.kill()

    assert write.result()["status"] == "committed"
    assert cluster.query_all_peers(SELECT_VALUE) == {"a": [(1,)], "b": [(1,)]}
    assert set(wait_for_workers(cluster)).isdisjoint(workers)


def test_stalled_worker_is_replaced(cluster):
    suspend_workers(cluster)

    cluster.commit_transaction("a", INCREMENT)

    assert list_events(cluster, "trial_worker_lost")[-1]["cause"] == "it has stalled"


def test_worker_follows_a_migration(cluster):
    (cluster.directory / "peers/a/migration.sql").write_text("CREATE TABLE note (id serial PRIMARY KEY)")
    ready_count = len(list_events(cluster, "trial_worker_ready"))
    run_command("reconfigure", cluster.directory)
    wait_until(lambda: len(list_events(cluster, "trial_worker_ready")) >= ready_count + 2)

    outcome = cluster.commit_transaction("a", "INSERT INTO note DEFAULT VALUES RETURNING id")

    assert outcome["results"][0]["rows"] == [[1]]
    assert not list_events(cluster, "trial_worker_failed")
