"""A SQLite member shortens its change feed before the disk is full."""

import shutil
from contextlib import closing

import pytest

from dejima.backends.sqlite import expiry
from dejima.config.model import Retention
from dejima.engine.interface import Commit
from dejima.model.transactions import RefusalError
from tests.support.members import Member

START_TIME = 10**6
END_TIME = START_TIME + 2 * expiry.MIN_FEED_SECONDS
ROW_BYTES = 100_000


def expire_all_rows(member, now):
    while member.database.expire_rows(now, Retention.from_files(member.alliance.settings, member.config)):
        pass


def set_free_bytes(monkeypatch, byte_count):
    usage = shutil.disk_usage(".")._replace(free=byte_count)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)


@pytest.fixture
def member(sqlite_url):
    """It has ten commits, of which only the last is recent at `END_TIME`."""
    with closing(Member(sqlite_url, "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT)")) as member:
        for position in range(1, 11):
            commit = Commit(
                f"id{position}",
                [("note", None, [position, "x" * ROW_BYTES])],
                [(f"key{position}", b"result")],
            )
            member.database.apply_commits([commit], position, END_TIME if position == 10 else START_TIME)
        yield member


def test_full_disk_removes_only_old_feed_entries(member, monkeypatch, caplog):
    set_free_bytes(monkeypatch, 0)

    expire_all_rows(member, END_TIME)

    with pytest.raises(RefusalError, match="no longer retained"):
        member.reader.read_changes(8, 1)
    assert [commit.position for commit in member.reader.read_changes(9, 10)] == [10]
    assert member.database.get_result("key1") == b"result"
    assert caplog.messages == ["feed_retention_shortened"]


@pytest.mark.parametrize(("missing_bytes", "first_position"), [(0, 0), (2.5 * ROW_BYTES, 4)])
def test_deletion_stops_once_the_free_pages_suffice(member, monkeypatch, missing_bytes, first_position):
    monkeypatch.setattr("dejima.engine.commits.expiry.MIN_EXPIRY_ROW_COUNT", 2)
    member.database.expire_rows(START_TIME, Retention.from_files(member.alliance.settings, member.config))
    set_free_bytes(monkeypatch, expiry.MIN_AVAILABLE_BYTES - missing_bytes)

    expire_all_rows(member, END_TIME)

    assert member.reader.read_changes(first_position, 1)[0].position == first_position + 1
