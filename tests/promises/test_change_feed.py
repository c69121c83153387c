"""The change feed of real processes under concurrent writes."""

from concurrent.futures import ThreadPoolExecutor
from itertools import islice

from dejima.client import Client
from tests.support.alliances import WITH_AND_WITHOUT_MYSQL, create_item_alliance
from tests.support.clusters import TIMEOUT_SECONDS


@WITH_AND_WITHOUT_MYSQL
def test_batched_writes_have_one_resumable_event_each(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", "bc"))

    def commit_increment(index):
        item_id = 1 if index % 3 else 2 + index % 9
        sql = f"UPDATE item SET value = value + 1 WHERE id = {item_id} RETURNING id, value"
        outcome = cluster.commit_transaction("ac"[index % 2], sql)
        return outcome["transaction_id"], outcome["results"][0]["rows"]

    with ThreadPoolExecutor(24) as pool:
        expected_rows = dict(pool.map(commit_increment, range(240)))

    for entry in cluster.manifest.peers.values():
        with Client(entry.http_url, entry.token, timeout_seconds=TIMEOUT_SECONDS) as client:
            events = list(islice(client.stream_changes(0), len(expected_rows)))
            assert {
                event.transaction_id: [list(change.new.values()) for change in event.changes]
                for event in events
            } == expected_rows
            index = next(index for index, event in enumerate(events) if "-" in event.cursor)
            expected_events = events[index + 1 :]
            feed = client.stream_changes(events[index].cursor)
            assert list(islice(feed, len(expected_events))) == expected_events
