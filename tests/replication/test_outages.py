"""A replica without a current primary expires neither idempotency keys nor cursors."""

import time
from contextlib import closing, suppress
from http.client import HTTPConnection
from itertools import islice

from dejima.client import Client
from tests.support.clusters import TIMEOUT_SECONDS, wait_until
from tests.support.replicas import (
    INCREMENT,
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    wait_until_in_sync,
)

RETENTION_SECONDS = 15


def test_standby_keeps_a_key_while_no_primary_runs(start_alliance):
    alliance = create_replicated_alliance(standby_count=1, min_log_copies=2)
    alliance.document["settings"]["idempotency_retention_seconds"] = RETENTION_SECONDS
    cluster = start_alliance(alliance)
    primary = wait_until_in_sync(cluster, REPLICAS[:2])
    [standby] = set(REPLICAS[:2]) - {primary}
    cluster.commit_when_available(primary, INCREMENT.format(1), idempotency_key="payment")
    cluster.commit_transaction(primary, INCREMENT.format(2))
    count_sql = "SELECT sum(results NOTNULL) + (SELECT count(*) FROM dejima_results) FROM dejima_commits"
    wait_until(lambda: cluster.query_database(standby, count_sql)[0][0])
    for name in (*list(cluster.manifest.witnesses)[:2], primary):
        cluster.kill_node(name)
    time.sleep(RETENTION_SECONDS + 4)
    assert cluster.query_database(standby, count_sql)[0][0]


def test_replaced_primary_does_not_expire_a_cursor_of_its_successor(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    former = wait_until_in_sync(cluster)
    cluster.pause_node(former)
    successor = find_primary(cluster, [name for name in REPLICAS if name != former])
    cluster.commit_when_available(successor, INCREMENT.format(1))
    entry = cluster.manifest.peers["a"]
    urls = dict(zip(REPLICAS, [entry.http_url, *(each.http_url for each in entry.standbys)], strict=True))
    with Client(urls[successor], entry.token) as client:
        [event] = islice(client.stream_changes(0), 1)
    with closing(HTTPConnection(urls[former].removeprefix("http://"), timeout=TIMEOUT_SECONDS)) as connection:
        headers = {"Authorization": f"Bearer {entry.token}"}
        connection.request("GET", f"/v1/changes?cursor={event.cursor}", headers=headers)
        cluster.resume_node(former)
        with suppress(ConnectionError):  # It may close its connections first.
            assert connection.getresponse().status == 503
