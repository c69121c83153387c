"""An alliance whose peer a has standbys, and a load that checks its own results."""

import operator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from threading import Event

import httpx

from dejima.client import Client
from tests.support.alliances import create_note_alliance
from tests.support.clusters import TIMEOUT_SECONDS, wait_until

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = {}"
REPLICAS = ("a", "a.standby1", "a.standby2")


def create_replicated_alliance(standby_count=2, **peer_keys):
    alliance = create_note_alliance("ab", **peer_keys)
    alliance.document["peers"]["a"]["standby_count"] = standby_count
    alliance.document["settings"] |= {"unreachable_timeout_ms": 2000, "seal_timeout_ms": 500}
    return alliance


def open_client(cluster, peer="a"):
    entry = cluster.manifest.peers[peer]
    urls = [entry.http_url, *(standby.http_url for standby in entry.standbys)]
    return Client(urls, entry.token, timeout_seconds=TIMEOUT_SECONDS)


def find_primary(cluster, replicas=REPLICAS, timeout_seconds=TIMEOUT_SECONDS):
    def is_healthy(name):
        with suppress(httpx.TransportError):
            return cluster.send_request(name, "GET", "/health").is_success

    return wait_until(lambda: next(filter(is_healthy, replicas), None), timeout_seconds)


def wait_until_in_sync(cluster, replicas=REPLICAS):
    """Return the primary once all other `replicas` could take over."""

    def has_all_standbys(name):
        with suppress(httpx.TransportError):
            status = cluster.get_status(name)
            roles = [replica["role"] for replica in status.get("replicas", ())]
            return (
                roles.count("in_sync") == len(replicas) - 1
                and cluster.send_request(name, "GET", "/health").is_success
            )

    return wait_until(lambda: next(filter(has_all_standbys, replicas), None))


@contextmanager
def write_continuously(cluster, *, allows_refusals=False):
    """Write at both peers and read at every replica. Yields a function that waits for more writes.

    Each write must be applied once, and no read may lack an acknowledged write.
    """
    stop_event, counts = Event(), [0, 0, 0]
    select_counts = "SELECT max(value) FILTER (WHERE id = 1), max(value) FILTER (WHERE id = 2), "
    select_counts += "(SELECT count(*) FROM note) FROM item"

    def repeat_write(index, write):
        while not stop_event.wait(0.005):
            write()
            counts[index] += 1

    def repeat_read(replica):
        while not stop_event.wait(0.05):
            min_counts = counts.copy()
            with suppress(httpx.TransportError):
                body = cluster.send_request(replica, "POST", "/v1/query", json={"sql": select_counts}).json()
                [row] = body.get("rows", [min_counts])
                assert all(map(operator.ge, row, min_counts)), (
                    f"{replica} answers {row}; expected {min_counts}"
                )

    def wait_for_writes():
        earlier_counts = counts.copy()
        wait_until(
            lambda: (
                any(task.done() for task in tasks)
                or all(count > earlier + 2 for count, earlier in zip(counts, earlier_counts, strict=True))
            )
        )

    with open_client(cluster) as client, open_client(cluster, "b") as neighbor, ThreadPoolExecutor(6) as pool:
        commit_at_neighbor = (
            neighbor.execute_statement if allows_refusals else partial(cluster.commit_transaction, "b")
        )
        counts[:] = client.execute_query(select_counts).rows[0]
        writes = [
            lambda: client.execute_statement(INCREMENT.format(1)),
            lambda: commit_at_neighbor(INCREMENT.format(2)),
            lambda: client.execute_statement(
                f"INSERT INTO note VALUES ({counts[2]}, :body)", {"body": "x" * 9000}
            ),
        ]
        tasks = [pool.submit(repeat_write, *entry) for entry in enumerate(writes)]
        tasks += [pool.submit(repeat_read, name) for name in REPLICAS if name in cluster.manifest.nodes]
        try:
            wait_for_writes()
            yield wait_for_writes
            wait_for_writes()
        finally:
            stop_event.set()
        for task in tasks:
            task.result()
        assert list(client.execute_query(select_counts).rows[0]) == counts
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id < 3 ORDER BY id") == [
        (counts[0],),
        (counts[1],),
    ]
