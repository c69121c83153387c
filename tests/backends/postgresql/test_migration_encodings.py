"""A transaction with DDL stores the bytes that its client sent, or is refused."""

import psycopg
import pytest

from dejima.tools import postgresql
from tests.support.alliances import create_item_alliance

CREATE_TABLE = "CREATE TABLE city (name text); "


@pytest.fixture(scope="module")
def url(start_module_alliance, create_postgresql_database):
    url, alliance = create_postgresql_database(), create_item_alliance("ab")
    name = url.rpartition("/")[2]
    postgresql.run_script(url, f"CREATE DATABASE {name}_euc TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C'")
    alliance.peers["b"].update(database=f"{url}_euc", managed_tables="all")
    return start_module_alliance(alliance).manifest.peers["b"].sql_url


@pytest.mark.parametrize(
    "script",
    [
        CREATE_TABLE + "INSERT INTO city VALUES ('{}')",
        "CREATE TABLE city AS SELECT '{}' AS name",
        "CREATE TABLE city (name text DEFAULT '{}')",
    ],
)
def test_migration_keeps_or_refuses_euc_jp_text(url, script):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS city")
        with pytest.raises(psycopg.errors.UntranslatableCharacter), connection.transaction():
            connection.execute(script.format("\u2116"))  # Python and the server encode it differently.
        with connection.transaction():
            connection.execute(script.format("\u9577\u5d0e"))
        connection.execute("INSERT INTO city DEFAULT VALUES")
        assert connection.execute("SELECT 1 FROM city WHERE name = %s", ["\u9577\u5d0e"]).rowcount == 1
