"""Direct DDL between the trial of a commit and its apply."""

import sqlite3
from contextlib import closing

import psycopg
import pytest

from dejima.backends.connect import get_sqlite_path

SCHEMA = "CREATE TABLE cab (id integer PRIMARY KEY, fare integer); INSERT INTO cab VALUES (1, 10), (2, 20)"


@pytest.mark.xfail(strict=True, reason="The commit stays pending until the member drops the index.")
def test_unique_index_after_the_vote_does_not_stop_the_apply(open_member, monkeypatch):
    member = open_member(SCHEMA)
    trial = member.run_statements("UPDATE cab SET fare = 20 WHERE id = 1")
    path = get_sqlite_path(member.url)
    with closing(sqlite3.connect(path) if path else psycopg.connect(member.url, autocommit=True)) as direct:
        direct.execute("CREATE UNIQUE INDEX cab_fare ON cab (fare)")
    monkeypatch.setattr(  # SQLite's adapter would repeat the apply forever.
        "dejima.backends.sqlite.database.logger.warning", lambda *_, extra: pytest.fail(str(extra))
    )
    member.apply_trial(trial)
    assert member.select_rows("SELECT fare FROM cab") == [(20,), (20,)]
