"""A cursor names one position in the feed, whichever tables a consumer selects."""

import re

import pytest

from dejima.engine.interface import CommittedChanges


def read_events(http, query):
    """Return the cursor of each event up to that of transaction `d`, by transaction id."""
    cursors = {}
    with http.stream("GET", f"/v1/changes?{query}") as response:
        for line in response.iter_lines():
            if match := re.match(r'data: \{"cursor":"(.+?)","transaction_id":"(.+?)"', line):
                cursors[match[2]] = match[1]
            if "d" in cursors:
                return cursors


@pytest.fixture
def peer(peer, monkeypatch):
    def read_changes(_, after_position, limit, tables):
        transactions = {
            name: [(table, None, {"id": 1})] if table in tables or not tables else []
            for name, table in zip("abcd", ["cab", "ride", "ride", "ride"], strict=True)
        }
        return [CommittedChanges(1, transactions)][after_position:]

    peer.commit_row({})
    monkeypatch.setattr("tests.frontends.stub_peer.StubReader.read_changes", read_changes)
    return peer


def test_cursor_inside_a_commit_holds_under_another_selection(http):
    assert list(read_events(http, f"cursor={read_events(http, 'cursor=0')['b']}&table=ride")) == ["c", "d"]
    assert list(read_events(http, f"cursor={read_events(http, 'cursor=0&table=ride')['b']}")) == ["c", "d"]


def test_cursor_of_an_earlier_release_counts_the_selected_events(http):
    assert list(read_events(http, "cursor=0-1&table=ride")) == ["c", "d"]
