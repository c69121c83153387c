"""Consumers at the same cursor share the reads of the change feed."""

import json
from contextlib import ExitStack
from itertools import islice

from tests.frontends.stub_peer import StubReader

CONSUMER_COUNT = 20


def read_row_ids(lines, count):
    events = (json.loads(line.removeprefix("data:")) for line in lines if line.startswith("data:"))
    return [event["changes"][0]["new"]["id"] for event in islice(events, count)]


def test_consumers_that_began_at_different_cursors_share_one_read(peer, http, monkeypatch):
    for row_id in range(CONSUMER_COUNT):
        peer.commit_row({"id": row_id})
    read_positions, read_changes = [], StubReader.read_changes

    def record_read(reader, after_position, *arguments):
        read_positions.append(after_position)
        return read_changes(reader, after_position, *arguments)

    with ExitStack() as stack:
        streams = [
            stack.enter_context(http.stream("GET", f"/v1/changes?cursor={cursor}")).iter_lines()
            for cursor in range(CONSUMER_COUNT)
        ]
        for cursor, lines in enumerate(streams):
            assert read_row_ids(lines, CONSUMER_COUNT - cursor) == list(range(cursor, CONSUMER_COUNT))
        monkeypatch.setattr(StubReader, "read_changes", record_read)

        peer.commit_row({"id": 100})

        assert [read_row_ids(lines, 1) for lines in streams] == [[100]] * CONSUMER_COUNT
    assert read_positions == [CONSUMER_COUNT]
