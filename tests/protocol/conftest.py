import pytest

from dejima.protocol.peer import Peer


@pytest.fixture
def skip_state_validation(monkeypatch):
    """The simulator validates every open attempt after each event, which is quadratic in a backlog."""
    monkeypatch.setattr(Peer, "validate_state", lambda _: None)
