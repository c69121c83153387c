"""The limit on a statement's size at a SQLite member's SQL port."""

import psycopg
import pytest

from dejima.sql.templates import MAX_SQL_LENGTH
from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_item_alliance


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    return start_module_alliance(create_item_alliance("ab"))


@pytest.fixture
def connection(cluster):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        yield connection


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("prefix", ["SELECT", "UPDATE item SET value = value WHERE 0 <"])
def test_statement_over_the_size_limit_is_54000(connection, prefix, is_prepared):
    sql = f"{prefix} length('{{}}')"
    text = "x" * (MAX_SQL_LENGTH - len(sql.format("")))
    connection.execute(sql.format(text), prepare=is_prepared)

    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match=f"sql_length={MAX_SQL_LENGTH + 1}"):
        connection.execute(sql.format(f"{text}x"), prepare=is_prepared)

    assert get_result(connection, "SELECT 1") == [(1,)]
