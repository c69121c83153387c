"""Removing any one rule between a worker and its sequencer makes the simulator report a violation."""

import pytest

from dejima.protocol.peer import Peer
from dejima.protocol.workers.remote_attempts import WorkerLink
from dejima.protocol.workers.requests import RequestServer
from dejima.protocol.workers.worker import AttemptWorker
from dejima.verification.simulation.run import run_seed
from dejima.verification.simulation.scheduler import ViolationError
from tests.protocol import test_workers
from tests.protocol.test_mutations import MAX_SEED_COUNT, SAFETY, replace_method, return_constant


@replace_method(RequestServer, "_handle_lock")
def skip_validation(original, server, link, attempt, request):
    request.snapshot_position = server._history.position
    original(server, link, attempt, request)


@replace_method(RequestServer, "_handle_prepare")
def vote_before_sync(original, server, link, attempt, request):
    server._outbox.call_when_durable = lambda function, *arguments: function(*arguments)
    original(server, link, attempt, request)
    del server._outbox.call_when_durable
    server._outbox.request_sync()


@replace_method(RequestServer, "_adopt_attempt")
def discard_adopted_attempts(original, server, attempt, notice):
    attempt.detach(notice)
    if not attempt.is_decided:
        server._consensus.instances.pop(attempt.attempt_id, None)
        server._attempts.discard_attempt(attempt)


@replace_method(RequestServer, "close_link")
def keep_pins(original, server, link):
    link.pinned_latches.clear()
    original(server, link, has_failed=True)


SCRIPTED_CASES = {
    "sequencer_validates_trials": (
        skip_validation,
        test_workers.test_trial_of_a_worker_that_a_local_commit_overtakes_runs_again,
    ),
    "vote_follows_sync": (
        vote_before_sync,
        test_workers.test_vote_of_a_worker_survives_a_power_loss_right_after_it_is_sent,
    ),
    "adopted_attempt_keeps_its_revisions": (
        discard_adopted_attempts,
        test_workers.test_vote_of_a_lost_worker_still_commits,
    ),
    "lost_worker_keeps_no_pin": (
        keep_pins,
        test_workers.test_loss_of_a_worker_releases_the_predecessors_that_it_has_pinned,
    ),
}


@pytest.fixture(autouse=True)
def skip_invariants(monkeypatch):
    """Only the checks of what clients and databases show count."""
    for each in (Peer, AttemptWorker):
        monkeypatch.setattr(*return_constant(each, "validate_state"))


def test_random_seeds_detect_that_locks_of_different_processes_do_not_conflict(monkeypatch):
    monkeypatch.setattr(*return_constant(WorkerLink, "__contains__", True))
    with pytest.raises(ViolationError, match=SAFETY):
        for seed in range(MAX_SEED_COUNT):
            print("seed", seed)
            run_seed(seed, has_workers=True)


@pytest.mark.parametrize("rule", SCRIPTED_CASES)
def test_scripted_schedule_detects_the_removal_of_a_rule(rule, monkeypatch):
    mutation, run_schedule = SCRIPTED_CASES[rule]
    monkeypatch.setattr(*mutation)
    with pytest.raises((AssertionError, ViolationError)):
        run_schedule()
