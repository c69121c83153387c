"""A large event is encoded and sent in parts. The encoder holds the interpreter lock during a call."""

import json
import tracemalloc

import pytest

from dejima.engine.commits.feed import decode_batches, encode_batch
from dejima.engine.interface import Commit, CommittedChanges
from dejima.frontends.http import changes
from dejima.model.transactions import Refusal, RefusalError, Status

ROW_COUNT = 20 * changes.PART_ROW_COUNT + 1


@pytest.fixture(autouse=True)
def add_commits(peer):
    rows = [("cab", None, {"id": index}) for index in range(ROW_COUNT)]
    peer.commits.append(CommittedChanges(1, {"before": rows[:1], "large": rows, "after": rows[:2]}))


def test_large_event_is_encoded_in_parts_that_no_heartbeat_separates(http, monkeypatch):
    byte_counts, encode_json = [], changes.encode_json

    def record_encoding(body):
        byte_counts.append(len(encoded := encode_json(body)))
        return encoded

    monkeypatch.setattr(changes, "encode_json", record_encoding)
    monkeypatch.setattr(changes, "HEARTBEAT_INTERVAL_SECONDS", 0.001)

    with http.stream("GET", "/v1/changes?cursor=0") as response:
        lines = (line for line in response.iter_lines() if line.startswith("data:"))
        events = [json.loads(next(lines)[5:]) for _ in range(3)]

    ids = [[change["new"]["id"] for change in event["changes"]] for event in events]
    assert ids == [[0], list(range(ROW_COUNT)), [0, 1]]
    assert max(byte_counts) < sum(byte_counts) / 10


def test_error_does_not_complete_a_partial_event(http, monkeypatch):
    encode_changes = changes._encode_changes

    def encode_first_part(rows, start):
        if start:
            raise RefusalError(Refusal(Status.UNAVAILABLE, "not_ready", "not ready", "fleet"))
        return encode_changes(rows, start)

    monkeypatch.setattr(changes, "_encode_changes", encode_first_part)

    *complete_events, rest = http.get("/v1/changes?cursor=0").text.split("\n\n")

    assert '"before"' in complete_events[-1]
    assert '"large"' in rest


def test_large_commit_stays_encoded_until_its_rows_are_used():
    names = [f"column_{index}" for index in range(20)]
    operations = [("cab", None, [index, *["value"] * 19]) for index in range(ROW_COUNT)]
    entry, _ = encode_batch([Commit("large", [("other", None, [0]), *operations], [])])

    tracemalloc.start()
    [commit] = decode_batches([(1, entry)], 0, [[2, {"cab": names, "other": ["id"]}]], frozenset(["cab"]))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()

    assert peak_bytes < len(entry)
    assert [new["column_0"] for _, _, new in commit.transactions["large"]] == list(range(ROW_COUNT))
