import logging
from contextlib import closing

import httpx
import pytest

from tests.frontends.stub_peer import WAIT_SECONDS, WRITE_TOKEN, StubPeer


@pytest.fixture
def peer(caplog):
    with closing(StubPeer()) as peer:
        yield peer
    assert [record for record in caplog.get_records("call") if record.levelno >= logging.ERROR] == []


@pytest.fixture
def http(peer):
    headers = {"Authorization": f"Bearer {WRITE_TOKEN}"}
    with httpx.Client(base_url=peer.url, headers=headers, timeout=WAIT_SECONDS, trust_env=False) as client:
        yield client
