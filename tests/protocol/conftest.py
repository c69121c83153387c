import pytest

from dejima.protocol.peer import Peer
from tests.protocol.scenarios import Scenario


@pytest.fixture(autouse=True)
def set_worker_count(pytestconfig, monkeypatch):
    monkeypatch.setattr(Scenario, "worker_count", pytestconfig.getoption("attempt_workers"))


@pytest.fixture
def skip_state_validation(monkeypatch):
    """The simulator validates every open attempt after each event, which is quadratic in a backlog."""
    monkeypatch.setattr(Peer, "validate_state", lambda _: None)
