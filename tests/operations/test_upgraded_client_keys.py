"""An idempotency key that the Python client of 683fc72 committed, and that the current client repeats."""

from datetime import datetime
from decimal import Decimal

import pytest

from dejima.client import Client, InvalidError
from tests.support.alliances import create_item_alliance

PICKUP = "2024-03-01T09:00:00+02:00"
changes_request = pytest.mark.xfail(
    strict=True, raises=InvalidError, reason="the current client sends another request for the same call"
)


@pytest.mark.parametrize(
    ("postgresql_peers", "column", "text", "value"),
    [
        pytest.param((), "fare", "1.50", Decimal("1.50"), id="sqlite-decimal"),
        pytest.param(("a",), "fare", "1.50", Decimal("1.50"), id="postgresql-decimal", marks=changes_request),
        pytest.param(
            (), "pickup", PICKUP, datetime.fromisoformat(PICKUP), id="sqlite-offset", marks=changes_request
        ),
    ],
    indirect=["postgresql_peers"],
)
def test_upgraded_client_gets_the_outcome_of_its_key(start_alliance, postgresql_peers, column, text, value):
    """The client of 683fc72 sent `value` as `text`, without `parameter_types`."""
    alliance = create_item_alliance("ab")
    alliance.schemas["a"] += "CREATE TABLE ride (id INTEGER PRIMARY KEY, fare NUMERIC, pickup TIMESTAMP);"
    cluster = start_alliance(alliance)
    peer, sql = cluster.manifest.peers["a"], f"INSERT INTO ride (id, {column}) VALUES (1, :value)"
    with Client(peer.http_url, peer.token) as client:
        first = client.execute_statement(sql, {"value": text}, idempotency_key="booking")
        assert client.get_outcome("booking").transaction_id == first.transaction_id
        second = client.execute_statement(sql, {"value": value}, idempotency_key="booking")
    assert second.transaction_id == first.transaction_id
