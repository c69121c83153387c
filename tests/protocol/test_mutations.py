"""Removing any one of these rules from the protocol makes the simulator report a violation."""

import math

import pytest

from dejima.model.changes import READ
from dejima.protocol import trial_runner
from dejima.protocol.attempts import participant
from dejima.protocol.attempts.cascade import Cascade
from dejima.protocol.attempts.client_run import ClientRun
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.logged_table import LoggedAttemptTable
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.resolver import Resolver
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.watches import WatchQuorum
from dejima.protocol.consensus.witness import Witness
from dejima.protocol.consensus.witness_store import WitnessStore
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.messages import Floor, Vote
from dejima.protocol.outbox import Outbox
from dejima.protocol.peer import Peer
from dejima.protocol.sequencer.apply_queue import ApplyQueue
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.table import TransactionTable
from dejima.verification.simulation.run import run_seed
from dejima.verification.simulation.scheduler import ViolationError
from tests.protocol import (
    test_asynchronous_trials,
    test_commit,
    test_conditional_votes,
    test_contention,
    test_disk_loss,
    test_hints,
    test_ordering,
    test_propagation,
    test_stragglers,
)

MAX_SEED_COUNT = 400
SAFETY = "^P[1-5]:"


def return_constant(owner, name, value=None):
    return owner, name, lambda *arguments: value


def replace_method(owner, name):
    """Make a mutation of a function that takes the original method, and then that method's arguments."""
    original = getattr(owner, name)
    return lambda function: (owner, name, lambda *arguments, **_: function(original, *arguments))


@replace_method(Outbox, "call_when_durable")
def vote_before_sync(original, outbox, function, *arguments):
    if arguments and isinstance(arguments[-1], Vote):
        function(*arguments)
        original(outbox, lambda: None)
    else:
        original(outbox, function, *arguments)


@replace_method(ApplyQueue, "_select_batch")
def apply_before_sync(original, applier):
    outbox = applier._outbox
    durable_count, outbox.durable_count = outbox.durable_count, math.inf
    entries = original(applier)
    outbox.durable_count = durable_count
    return entries


@replace_method(Coordinator, "_record_vote")
def ignore_checksums(original, coordinator, attempt, sender, vote):
    vote.checksums = dict.fromkeys(vote.checksums, 0)
    original(coordinator, attempt, sender, vote)
    for group in list(attempt.unbalanced_groups):
        if set(coordinator._groups[group].members) <= attempt.votes.keys():
            del attempt.unbalanced_groups[group]


@replace_method(TimestampOrder, "add_proposal")
def apply_in_decision_order(original, order, attempt_id, proposal):
    original(order, attempt_id, math.inf)


@replace_method(Coordinator, "handle_floor_request")
def forget_floor(original, coordinator, sender, request):
    coordinator._outbox.send(sender, Floor(request.number, request.timestamp))


@replace_method(LockTable, "acquire")
def omit_read_locks(original, table, owner, locks, *arguments):
    return original(table, owner, {key: mode for key, mode in locks.items() if mode != READ}, *arguments)


@replace_method(LoggedAttemptTable, "restore_attempt")
def forget_prepared_attempts(original, ledger, records):
    ledger._fencing.unresolved.clear()


@replace_method(Delivery, "handle_confirm")
def acknowledge_after_own_apply(original, delivery, sender, confirm):
    original(delivery, sender, confirm)
    if sender == delivery._membership_view.name:
        delivery._attempts._transactions.acknowledge_attempt((sender, confirm.number))


@replace_method(Resolver, "_seal_attempt")
def presume_abort(original, self, participation):
    self._handle_sealed(participation.attempt_id, None)


@replace_method(TransactionTable, "find_key")
def ignore_stored_results(original, transactions, key, on_found, timeout_seconds, on_timeout):
    on_found(transactions.by_key.get(key))


@replace_method(Witness, "_handle_trim")
def trim_unconfirmed_records(original, witness, sender, trim):
    trim.retained = frozenset()
    original(witness, sender, trim)


@replace_method(Fencing, "fence_peer")
def register_old_log(original, fencing, reason):
    fencing._unchecked_witnesses.clear()
    fencing.is_approved = True
    fencing.complete_registration()


@replace_method(WatchQuorum, "add_reply")
def ignore_watched_timestamp(original, quorum, sender, reply, view):
    reply.timestamp = 1
    original(quorum, sender, reply, view)


RANDOM_CASES = {
    "checksums_must_agree": (ignore_checksums, SAFETY),
    "apply_follows_timestamp_order": (apply_in_decision_order, "^P3"),
    "coordinator_keeps_its_floor": (forget_floor, "^P3"),
    "restart_restores_prepared_attempts": (forget_prepared_attempts, SAFETY),
    "acknowledgement_follows_all_confirmations": (acknowledge_after_own_apply, "^P1"),
    "participant_seals_before_it_aborts": (presume_abort, SAFETY),
    "repeated_key_returns_its_result": (ignore_stored_results, SAFETY),
    "votes_omit_error_text": ((participant, "remove_detail", lambda refusal: refusal), "^P6"),
    "wounds_break_deadlocks": (return_constant(Coordinator, "handle_wound"), "^progress"),
}

SCRIPTED_CASES = {
    "vote_follows_sync": (
        vote_before_sync,
        test_commit.test_vote_survives_a_power_loss_right_after_it_is_sent,
    ),
    "apply_follows_sync": (
        apply_before_sync,
        test_commit.test_local_write_is_in_the_durable_log_once_it_is_visible,
    ),
    "replayed_step_has_read_no_returned_change": (
        return_constant(ClientRun, "is_replay_valid", True),
        test_contention.test_step_of_a_batch_sees_the_change_that_returned_to_an_earlier_step,
    ),
    "refusal_follows_a_recheck": (
        return_constant(Coordinator, "_recheck_votes", True),
        test_commit.test_refusal_of_a_delta_whose_sender_has_released_its_locks_is_not_reported,
    ),
    "reads_take_locks": (
        omit_read_locks,
        test_ordering.test_writes_that_read_each_others_rows_are_serializable,
    ),
    "blocked_apply_requests_a_floor": (
        return_constant(TimestampOrder, "_request_floors"),
        test_ordering.test_hazard_13_floor_resolves_a_cycle_of_lock_wait_and_apply_wait,
    ),
    "new_revision_aborts_pipelined_successors": (
        return_constant(AttemptTable, "_fail_successors"),
        test_contention.test_hazard_14_pipelined_attempt_does_not_commit_on_a_replaced_revision,
    ),
    "trial_is_validated": (
        return_constant(CommitHistory, "is_stale", False),
        test_asynchronous_trials.test_hazard_39_trial_that_a_commit_overtakes_runs_again,
    ),
    "stale_trials_escalate": (
        (trial_runner, "_MAX_STALE_COUNT", 1000),
        test_asynchronous_trials.test_hazard_41_trial_that_picks_another_row_each_time_does_not_starve,
    ),
    "proposal_exceeds_predecessors": (
        return_constant(AttemptTable, "get_min_proposal", 0),
        test_stragglers.test_hazard_62_successor_commits_after_its_decided_but_unreleased_predecessor,
    ),
    "later_revision_keeps_the_first_proposal": (
        return_constant(AttemptTable, "get_min_proposal", 0),
        test_ordering.test_later_revision_does_not_commit_below_the_first_proposal_after_a_lead,
    ),
    "peers_adopt_the_fastest_clock": (
        return_constant(TimestampOrder, "observe_clock"),
        test_stragglers.test_hazard_63_fast_clock_of_a_participant_delays_no_write,
    ),
    "released_peer_may_repeat_its_hint": (
        ("dejima.protocol.attempts.coordinator._MAX_HINT_REPETITIONS", 1),
        test_hints.test_peer_that_was_released_before_its_source_repeats_its_hint,
    ),
    "vote_names_its_conditions": (
        return_constant(ParticipantState, "list_conditions", ()),
        test_conditional_votes.test_successor_waits_while_only_a_minority_has_accepted_its_predecessor,
    ),
    "watch_needs_a_majority": (
        (
            WatchQuorum,
            "add_reply",
            lambda quorum, _, reply, view: setattr(quorum, "timestamp", reply.timestamp),
        ),
        test_conditional_votes.test_successor_waits_while_only_a_minority_has_accepted_its_predecessor,
    ),
    "successor_exceeds_the_watched_timestamp": (
        ignore_watched_timestamp,
        test_conditional_votes.test_successor_is_applied_after_a_predecessor_with_an_unknown_floor,
    ),
    "old_log_is_fenced": (
        register_old_log,
        test_disk_loss.test_peer_that_lost_a_commit_is_fenced_until_it_resynchronizes,
    ),
    "echo_justifies_nothing": (
        return_constant(Cascade, "list_echoed_outputs", ()),
        test_propagation.test_hazard_02_echo_does_not_sustain_a_withdrawn_change,
    ),
    "trim_keeps_unconfirmed_records": (
        trim_unconfirmed_records,
        test_commit.test_hazard_09_record_is_not_trimmed_while_a_participant_is_down,
    ),
    "superseded_incarnation_does_not_count": (
        return_constant(WitnessView, "is_valid", True),
        test_disk_loss.test_hazard_17_acknowledgement_from_a_lost_witness_disk_does_not_count,
    ),
    "lost_revision_is_void": (
        return_constant(WitnessStore, "names_lost_revision", False),
        test_disk_loss.test_hazard_19_vote_that_an_old_disk_lacks_does_not_commit,
    ),
}
"""Rules that matter only in schedules that few random seeds produce."""


@pytest.mark.parametrize("rule", RANDOM_CASES)
def test_random_seeds_detect_the_removal_of_a_rule(rule, monkeypatch):
    mutation, expected_violation = RANDOM_CASES[rule]
    monkeypatch.setattr(*mutation)

    with pytest.raises(ViolationError, match=expected_violation):
        for seed in range(MAX_SEED_COUNT):
            print("seed", seed)
            run_seed(seed)


@pytest.mark.parametrize("rule", SCRIPTED_CASES)
def test_scripted_schedule_detects_the_removal_of_a_rule(rule, monkeypatch):
    mutation, run_schedule = SCRIPTED_CASES[rule]
    monkeypatch.setattr(*mutation)
    monkeypatch.setattr(*return_constant(Peer, "validate_state"))  # Only the test's own checks count.

    with pytest.raises((AssertionError, ViolationError)):
        run_schedule()
