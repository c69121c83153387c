"""The wait of an ordered claim that could not follow the holders of its range at once.

It runs again like a first trial, which skips the rows of other claims. Many such trials share a database job,
so a backlog drains faster than it grows. Trials on a base would advance by one claim per job.
"""

from dejima.protocol.attempts import pipeline
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.locks import LockTable
from dejima.protocol.trial_runner import Evaluation, Wait
from dejima.spans import HAS_SPANS

MAX_CLAIM_TRIAL_COUNT = 8
"""After this many, the claim waits like any other lock request, which cannot starve."""
MAX_CLAIM_BACKLOG = 96
MAX_ADMITTED_COUNT = pipeline.MAX_PREDECESSOR_COUNT * 3 // 4
"""A claim runs again once fewer than this many holders and older waiters are ahead of it."""


def wait_for_range(participation: ParticipantState, locks: LockTable) -> Evaluation[None]:
    participation.may_follow = True
    while not _can_claim(participation):
        yield Wait.RESUME
    participation.may_follow, participation.may_be_overtaken = False, True
    locks.woken.extend(waiter for waiter in participation.waiters if waiter.is_claiming)
    # The claims of running jobs have assumed the failed one. Assuming those in turn would fail without end.
    yield Wait.IDLE


def _can_claim(participation: ParticipantState) -> bool:
    """A claim can skip the rows of other claims. Any other write of its range must be applied first."""
    blockers = participation.blockers
    if len(blockers) >= MAX_ADMITTED_COUNT:
        return False
    others = [blocker for blocker in blockers if blocker.held_locks or not blocker.is_claiming]
    are_claims = all(HAS_SPANS in other.held_locks for other in others)
    return are_claims and pipeline.extend_predecessors(participation, others) is not None
