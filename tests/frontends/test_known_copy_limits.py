"""COPY at a SQLite member, within its documented limits."""

import psycopg
import pytest

from dejima.frontends.limits import MAX_STATEMENT_COUNT
from dejima.frontends.sqlite_sessions.copy_in import VALUES_PER_INSERT
from tests.support.alliances import create_item_alliance


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.ProgramLimitExceeded,
    reason="Each batch counts as a client's statement",
)
def test_copy_into_a_wide_table_has_no_limit_on_statements(start_alliance):
    alliance, column_count = create_item_alliance("ab"), VALUES_PER_INSERT // 2
    columns = ", ".join(f"value_{index} INTEGER" for index in range(column_count))
    alliance.schemas["a"] += f"CREATE TABLE sample (id INTEGER PRIMARY KEY, {columns});"
    url = start_alliance(alliance).manifest.peers["a"].sql_url
    with (
        psycopg.connect(url, autocommit=True) as connection,
        connection.cursor().copy("COPY sample FROM STDIN (FORMAT csv)") as copy,
    ):
        copy.write("".join(f"{key}{',' * column_count}\n" for key in range(MAX_STATEMENT_COUNT + 1)))
