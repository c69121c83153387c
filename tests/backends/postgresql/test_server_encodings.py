"""A member refuses text that its server encoding does not restore from UTF-8."""

import psycopg
import pytest

from dejima.errors import DejimaError
from tests.backends.postgresql.test_adapter import CAB_SCHEMA

pytestmark = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)


@pytest.fixture
def create_database(database_url):
    def create_with_encoding(encoding):
        name = database_url.rpartition("/")[2]
        with psycopg.connect(database_url, autocommit=True) as connection:
            connection.execute(
                f"CREATE DATABASE {name}_encoded ENCODING {encoding} LOCALE 'C' TEMPLATE template0"
            )
        return f"{database_url}_encoded"

    return create_with_encoding


def test_text_that_changes_through_utf8_is_refused_before_the_vote(open_member, create_database):
    member = open_member(CAB_SCHEMA, url=create_database("EUC_JP"))
    sql = "UPDATE cab SET plate = convert_from(decode('{}', 'hex'), 'EUC_JP') WHERE id = 1"
    assert member.run_statements(sql.format("8fa2f1")).steps[0].refusal
    member.commit_statements(sql.format("ade2"))


@pytest.mark.parametrize(("encoding", "hex_bytes"), [("EUC_JP", "8fa2f1"), ("WIN1252", "81")])
def test_such_text_is_refused_at_the_first_start(open_member, create_database, encoding, hex_bytes):
    sql = f"UPDATE cab SET plate = convert_from(decode('{hex_bytes}', 'hex'), '{encoding}') WHERE id = 1"
    with pytest.raises(DejimaError, match="table cab has text"):
        open_member(f"{CAB_SCHEMA} {sql}", url=create_database(encoding))
