"""A SQL client with a fixed pool of connections, at an origin whose trials become slow."""

from collections import Counter, deque

import pytest

from dejima.model.transactions import Status
from dejima.protocol.transactions import pool_limiter
from tests.protocol import open_loop
from tests.protocol.open_loop import InsertRow, create_chain
from tests.protocol.scenarios import SqlAction

pytestmark = pytest.mark.usefixtures("skip_state_validation")

CONNECTION_COUNT = 12
RATE = 40
SLOW_JOB_SECONDS = 0.06


class ClientPool:
    """Runs each session on a free connection, in the order of arrival."""

    def __init__(self, scenario):
        self.scenario, self.waiting, self.running = scenario, deque(), []
        scenario.nodes["a"].get_node().set_connection_counter(lambda: CONNECTION_COUNT)
        scenario.clients.reply_listeners.append(self._handle_reply)

    def submit_session(self, action):
        session = self.scenario.clients.create_transaction("a", [action])
        self.waiting.append(session)
        self._start_sessions()
        return session

    def run_open_loop(self, seconds):
        sessions = []
        for _ in range(RATE * seconds):
            sessions.append(self.submit_session(InsertRow()))
            self.scenario.run_for(1 / RATE)
        return sessions

    def _handle_reply(self, session):
        self.running.remove(session)
        self._start_sessions()

    def _start_sessions(self):
        while self.waiting and len(self.running) < CONNECTION_COUNT:
            self.running.append(session := self.waiting.popleft())
            self.scenario.clients.start_session(session, None, 0.001)


@pytest.fixture
def pool(monkeypatch):
    monkeypatch.setattr(pool_limiter, "_MIN_SPARE_COMMIT_COUNT", RATE)
    monkeypatch.setattr(
        open_loop, "SCHEMA", f"{open_loop.SCHEMA}; CREATE TABLE memo (id INTEGER PRIMARY KEY)"
    )
    return ClientPool(create_chain("ab", 0.0025))


def delay_jobs(scenario, peer, seconds):
    scheduler = scenario.cluster.scheduler
    scenario.nodes[peer].deliver_result = lambda _, deliver: scheduler.schedule(seconds, deliver)


def count_errors(sessions):
    errors = (session.replies[-1].outcome.error for session in sessions if session.replies)
    return Counter(error.code for error in errors if error)


def test_slow_origin_refuses_the_excess_and_its_pool_has_no_backlog(pool):
    pool.run_open_loop(3)
    delay_jobs(pool.scenario, "a", SLOW_JOB_SECONDS)
    assert count_errors(pool.run_open_loop(4)) == {}
    assert len(pool.waiting) > RATE / 2
    pool.run_open_loop(4)

    sessions = pool.run_open_loop(3)

    assert not pool.waiting
    assert count_errors(sessions).keys() == {"queue_full"}
    assert sum(session.status is Status.COMMITTED for session in sessions) >= len(sessions) / 5


def test_limit_spares_local_sessions_and_ends_with_the_slowdown(pool):
    pool.run_open_loop(3)
    delay_jobs(pool.scenario, "a", SLOW_JOB_SECONDS)
    pool.run_open_loop(7)

    local_sessions = [pool.submit_session(SqlAction(f"INSERT INTO memo VALUES ({key})")) for key in range(8)]
    assert count_errors(pool.run_open_loop(1))["queue_full"] > 0
    delay_jobs(pool.scenario, "a", 0.0)
    pool.run_open_loop(6)
    burst = [pool.submit_session(InsertRow()) for _ in range(3 * CONNECTION_COUNT)]
    pool.scenario.wait_until(lambda: not pool.running)

    assert {each.status for each in local_sessions + burst} == {Status.COMMITTED}


def test_closed_loop_is_not_refused(pool):
    delay_jobs(pool.scenario, "a", SLOW_JOB_SECONDS)
    sessions = [pool.submit_session(InsertRow()) for _ in range(RATE * 8)]

    pool.scenario.run_for(8)

    assert pool.waiting
    assert count_errors(sessions) == {}


def test_pool_that_waits_for_another_member_is_not_refused(pool):
    pool.run_open_loop(3)
    delay_jobs(pool.scenario, "b", 3 * SLOW_JOB_SECONDS)

    sessions = pool.run_open_loop(8)

    assert pool.waiting
    assert count_errors(sessions) == {}
