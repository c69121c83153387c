"""A read-only token at a SQLite member cannot reach an isolation level that takes locks."""

import psycopg
import pytest

from tests.api.stub_peer import READ_TOKEN


@pytest.mark.parametrize("opening", ["BEGIN", "SELECT 1"])
@pytest.mark.parametrize(
    "setting",
    [
        "SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "default_transaction_isolation = 'repeatable read'",
    ],
)
def test_default_for_later_transactions_is_refused(peer, opening, setting):
    with psycopg.connect(peer.sql_url, password=READ_TOKEN, autocommit=True) as connection:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"{opening}; SET {setting}")
        connection.execute("COMMIT")
        assert connection.execute("SHOW transaction_isolation").fetchall() == [("read committed",)]
    assert peer.requests == []
