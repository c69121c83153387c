"""Sessions of many members share a few rows fairly, and rarely conflict if they lock them first."""

import pytest

from benchmarks.row_races import (
    APPS,
    HUB,
    INCREMENT_SQL,
    PRIVATE_INCREMENT_SQL,
    READ_SQL,
    create_star,
    run_race,
)
from dejima.model.transactions import Statement, Status
from dejima.protocol.reservation_messages import (
    ReservationEnd,
    ReservationGrant,
    ReservationNotice,
    ReservationRequest,
)
from dejima.verification.simulation.faults import FaultInjector
from tests.protocol.scenarios import SqlAction

LOCKING_APPS = dict.fromkeys(APPS[:4], "for_update")
LOCK_SQL = f"{READ_SQL} FOR UPDATE"


def run_contended_race(row_count=1):
    """Return an idle scenario in which row 0 has a queue, and the host of that queue."""
    scenario = create_star(row_count)
    run_race(scenario, LOCKING_APPS, 1, 1, 0.5)
    host = scenario.list_messages(ReservationNotice)[-1].host
    scenario.wait_until_idle()
    return scenario, host


def check_increments(scenario):
    """No two committed transactions have read the same value, and the row counts all of them."""
    scenario.run_for(2.0)
    scenario.heal_and_check()  # It repeats each session that a restart has ended, as one request.
    transactions = scenario.clients.transactions.values()
    committed = [each for each in transactions if each.status is Status.COMMITTED]
    assert scenario.select_rows(HUB, "SELECT value FROM entry") == [(len(committed),)]
    results = [each.replies[-1].outcome.results or each.session_results for each in committed]
    assert sorted(each[0].rows[0][0] for each in results) == list(range(len(committed)))


class Session:
    """Runs one statement at a time, without waiting for its outcome."""

    def __init__(self, scenario, app):
        self._process, self.outcomes = scenario.nodes[app], []
        self._process.call_node(lambda peer, now: setattr(self, "_id", peer.begin_session(now)))
        scenario.run_for(0.001)

    def execute_statement(self, sql, row_id, lock_timeout_seconds=None):
        statement = Statement(sql, {"id": row_id})
        self._process.call_node(
            lambda peer, now: peer.execute_in_session(
                self._id, statement, self.outcomes.append, now, lock_timeout_seconds
            )
        )

    def commit(self):
        self._process.call_node(
            lambda peer, now: peer.commit_session(self._id, None, None, self.outcomes.append, now)
        )

    def close(self):
        self._process.call_node(lambda peer, now: peer.close_session(self._id, now))


def lock_row(scenario, app, row_id=0):
    session = Session(scenario, app)
    session.execute_statement(LOCK_SQL, row_id)
    scenario.wait_until(lambda: session.outcomes)
    assert session.outcomes.pop().results
    return session


@pytest.mark.parametrize(
    ("patterns", "row_count"),
    [
        (["for_update"], 1),
        (["for_update"], 3),
        (["plain_read"], 1),
        (["two_rows"], 3),
        (["autocommit"], 1),
        (["autocommit", "for_update"], 1),
    ],
)
def test_each_app_gets_at_least_half_of_an_equal_share(patterns, row_count):
    app_patterns = {app: patterns[index % len(patterns)] for index, app in enumerate(APPS)}
    commits = run_race(create_star(row_count), app_patterns, row_count, 2, 2.0).commits

    assert commits.total() >= 40
    assert min(commits[app] for app in APPS) >= commits.total() / len(APPS) / 2


def test_sessions_that_lock_a_contended_row_have_no_conflict():
    scenario, _ = run_contended_race()
    result = run_race(scenario, dict.fromkeys(APPS, "for_update"), 1, 3, 1.0)

    assert result.commits.keys() == set(APPS)
    assert not result.failures
    check_increments(scenario)


def test_app_with_many_sessions_delays_another_by_at_most_three_commits():
    scenario, _ = run_contended_race()
    [(initial_value,)] = scenario.select_rows("b", "SELECT value FROM entry")
    for _ in range(30):
        transaction = scenario.clients.create_transaction(
            "a", [SqlAction(sql, {"id": 0}) for sql in (LOCK_SQL, INCREMENT_SQL)]
        )
        scenario.clients.start_session(transaction, None, 0.0002)
    scenario.run_for(0.01)
    lock_row(scenario, "b")

    assert scenario.select_rows("b", "SELECT value FROM entry")[0][0] <= initial_value + 3


@pytest.mark.parametrize("message_type", [ReservationRequest, ReservationGrant, ReservationEnd])
def test_lost_messages_only_delay_the_queue(message_type):
    scenario, _ = run_contended_race()
    held = scenario.hold_messages(message_type)
    scenario.cluster.scheduler.schedule(0.1, lambda: scenario.release_messages(held, drop=True))
    result = run_race(scenario, LOCKING_APPS, 1, 1, 1.0)

    assert min(result.commits[app] for app in LOCKING_APPS) >= 3
    assert not result.failures
    check_increments(scenario)


@pytest.mark.parametrize("is_host", [True, False])
@pytest.mark.parametrize("delay_seconds", [0.1, 0.107, 0.114, 0.121])
def test_race_continues_after_a_restart(is_host, delay_seconds):
    scenario, host = run_contended_race()
    name = host if is_host else next(app for app in LOCKING_APPS if app != host)
    scenario.cluster.scheduler.schedule(delay_seconds, scenario.restart_node, name)
    result = run_race(scenario, LOCKING_APPS, 1, 2, 1.5)

    assert min(result.commits[app] for app in LOCKING_APPS if app != name) >= 5
    check_increments(scenario)


@pytest.mark.parametrize("seed", range(8))
def test_race_under_random_faults_loses_no_increment(seed):
    scenario = create_star(1, seed)
    run_race(scenario, LOCKING_APPS, 1, 1, 0.3)
    faults = FaultInjector(scenario.cluster)
    faults.schedule_faults(0.5)
    run_race(scenario, LOCKING_APPS, 1, 2, 0.6)
    faults.heal_cluster()
    check_increments(scenario)

    assert run_race(scenario, LOCKING_APPS, 1, 1, 1.0).commits.keys() == LOCKING_APPS.keys()
    assert scenario.get_counter("reservations") > 0


def test_row_can_be_locked_while_the_host_is_down():
    scenario, host = run_contended_race()
    scenario.nodes[host].crash()
    start_time = scenario.cluster.scheduler.now
    lock_row(scenario, next(app for app in APPS if app != host))

    assert scenario.cluster.scheduler.now - start_time < 0.5


def test_idle_holder_loses_its_reservation():
    scenario, _ = run_contended_race()
    lock_row(scenario, "a")
    start_time = scenario.cluster.scheduler.now
    lock_row(scenario, "b")

    assert 0.9 < scenario.cluster.scheduler.now - start_time < 1.5


def test_rollback_passes_the_reservation_on():
    scenario, _ = run_contended_race()
    lock_row(scenario, "a").close()
    start_time = scenario.cluster.scheduler.now
    lock_row(scenario, "b")

    assert scenario.cluster.scheduler.now - start_time < 0.02


@pytest.mark.parametrize("lock_timeout_seconds", [0.0, 0.05])
def test_lock_timeout_does_not_refuse_a_row_that_is_only_reserved(lock_timeout_seconds):
    scenario, _ = run_contended_race()
    lock_row(scenario, "a")
    session = Session(scenario, "b")
    session.execute_statement(LOCK_SQL, 0, lock_timeout_seconds)
    scenario.run_for(lock_timeout_seconds + 0.15)

    assert [outcome.error for outcome in session.outcomes] == [None]


def test_session_that_blocks_the_holder_stops_waiting_for_it():
    scenario, _ = run_contended_race(row_count=2)
    holder, waiter = lock_row(scenario, "a"), lock_row(scenario, "b", row_id=1)
    waiter.execute_statement(LOCK_SQL, 0)
    holder.execute_statement(INCREMENT_SQL, 1)
    scenario.run_for(0.02)
    assert not waiter.outcomes
    holder.commit()
    scenario.run_for(0.1)

    assert waiter.outcomes


def test_queue_ends_with_the_contention():
    scenario, _ = run_contended_race()
    for _ in range(11):
        run_race(scenario, {"a": "for_update"}, 1, 2, 0.05)
        scenario.run_for(1.0)
    count = scenario.get_counter("reservations")
    lock_row(scenario, "a")

    assert scenario.get_counter("reservations") == count


def test_repeated_idempotency_key_passes_the_reservation_on():
    scenario, _ = run_contended_race()
    committed = next(
        each for each in scenario.clients.transactions.values() if each.status is Status.COMMITTED
    )
    reply_count = len(committed.replies)
    scenario.clients.start_session(committed, None, 0.0002)
    scenario.wait_until(lambda: len(committed.replies) > reply_count)
    start_time = scenario.cluster.scheduler.now
    lock_row(scenario, "h")

    assert scenario.cluster.scheduler.now - start_time < 0.02


@pytest.mark.parametrize("condition", ["id = :id", "id <= :id"])
@pytest.mark.parametrize(("app", "row_count"), [("a", 0), ("b", 1)])
def test_skip_locked_waits_for_neither_a_lock_nor_a_reservation(condition, app, row_count):
    scenario, _ = run_contended_race()
    lock_row(scenario, "a")
    session = Session(scenario, app)
    session.execute_statement(f"SELECT value FROM entry WHERE {condition} FOR UPDATE SKIP LOCKED", 0)
    scenario.run_for(0.02)

    assert [len(outcome.results[0].rows) for outcome in session.outcomes] == [row_count]


def start_private_writes(scenario, app, session_count):
    """Return the transactions of sessions that each lock row 0, write only its private column and commit."""
    statements = [SqlAction(sql, {"id": 0}) for sql in (LOCK_SQL, PRIVATE_INCREMENT_SQL)]
    transactions = [scenario.clients.create_transaction(app, statements) for _ in range(session_count)]
    for transaction in transactions:
        scenario.clients.start_session(transaction, None, 0.0002)
    return transactions


def test_private_writes_wait_for_the_idle_sessions_of_another_member_only_once():
    scenario, _ = run_contended_race()
    lock_row(scenario, "a")
    transactions = start_private_writes(scenario, "b", 3)
    scenario.run_for(0.02)
    for _ in range(3):
        Session(scenario, "a").execute_statement(LOCK_SQL, 0)
    scenario.run_for(1.5)
    transactions += start_private_writes(scenario, "b", 1)
    scenario.run_for(0.1)

    assert [transaction.status for transaction in transactions] == [Status.COMMITTED] * 4


def test_member_with_private_writes_reserves_again_after_a_conflict():
    scenario, _ = run_contended_race()
    holder = lock_row(scenario, "a")
    [transaction] = start_private_writes(scenario, "b", 1)
    scenario.wait_until(lambda: transaction.status is Status.COMMITTED)
    holder.close()
    run_race(scenario, LOCKING_APPS, 1, 1, 0.5)
    scenario.wait_until_idle()
    result = run_race(scenario, LOCKING_APPS, 1, 1, 0.5)

    assert result.commits.keys() == LOCKING_APPS.keys()
    assert not result.failures
