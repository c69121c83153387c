"""The Python client says "not applied" only where that is known, and survives canceled calls."""

import asyncio

import pytest

from dejima import client as api
from dejima.client.operations import POOL_SIZE
from dejima.model.transactions import Outcome, Status
from dejima.tools.ports import allocate_ports
from tests.frontends.stub_peer import WRITE_TOKEN, create_refusal


@pytest.mark.parametrize(
    ("code", "key", "error_type"),
    [
        ("not_ready", "key", api.PendingError),
        ("not_primary", "key", api.PendingError),
        ("not_ready", None, api.UnavailableError),
        ("peer_unreachable", "key", api.UnavailableError),
    ],
)
def test_refusal_before_the_lookup_of_a_given_key_is_no_outcome(peer, code, key, error_type):
    peer.outcomes.extend([create_refusal(Status.UNAVAILABLE, code)] * 100)
    with api.Client(peer.url, WRITE_TOKEN, timeout_seconds=0.3) as client, pytest.raises(error_type):
        client.execute_statement("UPDATE cab", idempotency_key=key)


@pytest.mark.parametrize(
    ("earlier_outcomes", "key", "error_type"),
    [
        ([], None, api.UnavailableError),
        ([], "key", api.PendingError),
        ([Outcome(Status.PENDING)], None, api.PendingError),
    ],
)
def test_unknown_key_history_is_a_refusal_only_for_a_fresh_key(peer, earlier_outcomes, key, error_type):
    peer.outcomes.extend(earlier_outcomes + [create_refusal(Status.PENDING, "key_history_unknown")] * 100)
    with api.Client(peer.url, WRITE_TOKEN, timeout_seconds=1) as client, pytest.raises(error_type):
        client.execute_statement("UPDATE cab", idempotency_key=key)


def test_unreachable_peer_gives_no_outcome_for_a_given_key():
    url = f"http://127.0.0.1:{allocate_ports(1)[0]}"
    with api.Client(url, WRITE_TOKEN, timeout_seconds=0.3) as client, pytest.raises(api.PendingError):
        client.execute_statement("UPDATE cab", idempotency_key="key")


def test_standby_gives_no_outcome(peer, monkeypatch):
    async def refuse_lookup(_):
        return create_refusal(Status.UNAVAILABLE, "not_primary")

    monkeypatch.setattr(peer, "get_outcome", refuse_lookup)
    with api.Client(peer.url, WRITE_TOKEN, timeout_seconds=0.3) as client, pytest.raises(api.PendingError):
        client.get_outcome("key")


def test_async_client_works_after_many_cancellations(peer):
    async def cancel_and_query():
        async with api.AsyncClient(peer.url, WRITE_TOKEN, timeout_seconds=30) as client:
            for step_count in list(range(1, 16)) * 3:  # Cancels at each await of a request.
                tasks = [asyncio.create_task(client.execute_query("SELECT")) for _ in range(2 * POOL_SIZE)]
                for _ in range(step_count):
                    await asyncio.sleep(0)
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)
            return await client.execute_query("SELECT", {"a": 1})

    assert asyncio.run(cancel_and_query()).rows == [(1,)]
