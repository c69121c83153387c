import json
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from openapi_spec_validator import validate
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from dejima.cli.main import app
from dejima.model.transactions import Outcome, Status
from tests.frontends.stub_peer import READ_TOKEN, create_refusal

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def blocked_peer(peer, http):
    peer.outcomes.append(Outcome(Status.COMMITTED, "t1", timeline=(10.0, 10.125, 10.375, 10.875, 11.0)))
    peer.outcomes.append(create_refusal(Status.REJECTED, message=MARKUP))
    while peer.outcomes:
        http.post("/v1/transactions", json={"statements": [{"sql": "UPDATE cab"}]})
    peer.status.unreachable_nodes = ["dispatcher"]
    peer.status.undecided_attempts = [("t2", "dispatcher", 4.0)]
    peer.status.lock_waits = [("t3", ["t2"])]
    peer.status.hot_keys = [(MARKUP, "dispatcher")]
    peer.status.slow_nodes, peer.status.database_problem = {"witness_1": 0.2}, "it is read-only"
    peer.status.certificate_expiry_time = 86_400
    return peer


def test_metrics_report_outcomes_phases_waits_and_reachability(blocked_peer, http):
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(http.get("/metrics").text)
        for sample in family.samples
    }

    expected_samples = {
        ("dejima_transactions_total", "committed"): 1,
        ("dejima_transaction_seconds_count", "rejected"): 1,
        ("dejima_phase_seconds_sum", "apply"): 0.5,
        ("dejima_lock_waits",): 1,
        ("dejima_database_writable",): 0,
        ("dejima_certificate_expiry_timestamp_seconds",): 86_400,
        ("dejima_node_slow", "witness_1"): 1,
        ("dejima_oldest_undecided_vote_seconds",): 4,
        ("dejima_node_reachable", "dispatcher"): 0,
        ("dejima_node_reachable", "witness_1"): 1,
    }
    assert {key: samples[key] for key in expected_samples} == expected_samples
    assert all(name.startswith("dejima_") for name, *_ in samples)


def test_timings_have_the_phases_of_own_writes_and_of_attempts(blocked_peer, http):
    histograms = http.get("/v1/timings").json()["histograms"]

    assert histograms["participant"] == {"locks": {"1000": 2}}
    [(microseconds, count)] = histograms["origin"]["apply"].items()
    assert (int(microseconds), count) == (pytest.approx(500_000, rel=0.032), 1)


def test_health_reports_a_database_problem_without_its_text(blocked_peer, http):
    response = http.get("/health")

    assert (response.status_code, "read-only" in response.text) == (503, False)


def test_status_command_says_who_blocks_what(blocked_peer):
    result = CliRunner().invoke(app, ["status", "--url", blocked_peer.url], env={"DEJIMA_TOKEN": READ_TOKEN})

    assert result.exit_code == 1
    assert "t3 waits for a lock held by t2" in result.output
    assert "t2 has waited 4.0 s for the decision of dispatcher" in result.output
    assert "witness_1 is slow, with a round trip of 200 ms" in result.output
    assert "the database takes no writes: it is read-only" in result.output
    assert "the certificate expires on 1970-01-02" in result.output
    assert "dispatcher is unreachable from" in result.output


def test_published_openapi_description_is_valid_and_current(http):
    description = http.get("/openapi.json").json()

    validate(description)
    assert json.loads((Path(__file__).parents[2] / "docs/openapi.json").read_text()) == description


@pytest.mark.parametrize(
    ("query", "expected_probe_count"), [("", 1), ("?probe=true", 1), ("?probe=false", 0)]
)
def test_status_request_pings_neighbors_unless_probe_is_false(peer, http, query, expected_probe_count):
    peer.probe_nodes = AsyncMock()

    assert http.get(f"/v1/status{query}").json()["state"] == "ready"
    assert peer.probe_nodes.await_count == expected_probe_count
