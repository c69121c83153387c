"""The wait of an ordered claim that could not follow the holders of its range at once.

It runs again like a first trial, which skips the rows of other claims. Many such trials share a database job,
so a backlog drains faster than it grows. Trials on a base would advance by one claim per job.
"""

from dejima.model.spans import HAS_SPANS
from dejima.protocol.attempts import pipeline
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.trial_runner import Evaluation, Wait

MAX_CLAIM_TRIAL_COUNT = 32
"""After this many, the claim waits like any other lock request, which cannot starve."""
MAX_CLAIM_BACKLOG = 96
MAX_ADMITTED_COUNT = pipeline.MAX_PREDECESSOR_COUNT * 3 // 4
"""A claim runs again once fewer than this many holders and older waiters are ahead of it."""


def wait_for_range(participation: ParticipantState, locks: LockTable) -> Evaluation[None]:
    participation.may_follow = True
    while not _admit_claim(participation, locks):
        yield Wait.RESUME
    participation.may_follow = False


def _admit_claim(claim: ParticipantState, locks: LockTable) -> bool:
    """Return whether `claim` and all older waiting claims may run again, which they then do together.

    A claim can skip the rows of other claims. Any other write of its range must be applied first, unless a
    claim already follows it.
    """
    if claim.may_be_overtaken:
        return True
    if len(claim.blockers) >= MAX_ADMITTED_COUNT:
        return False
    holders = []
    for blocker in claim.blockers:
        successors = blocker.successors if isinstance(blocker, ParticipantState) else ()
        if any(HAS_SPANS in each.held_locks for each in (blocker, *successors)):
            holders.append(blocker)
        elif not (
            isinstance(blocker, ParticipantState) and blocker.is_claiming and _admit_claim(blocker, locks)
        ):
            return False
    claim.may_be_overtaken = pipeline.extend_predecessors(claim, holders) is not None
    if claim.may_be_overtaken:
        locks.woken.extend(waiter for waiter in (claim, *claim.waiters) if waiter.is_claiming)
    return claim.may_be_overtaken
