"""What a primary may say only after it has confirmed its epoch: anything that no durable record backs."""

from typing import Any

from dejima.model.transactions import Outcome
from dejima.protocol import messages, recovery_messages
from dejima.protocol.interface import ReplyCallback
from dejima.replication.primary import Primary

_STATE_REPORTS = (
    messages.DelegateReply,
    messages.GroupOffer,
    messages.CopyChunk,
    messages.VerifyReply,
    messages.ReleaseReply,
    recovery_messages.VouchReply,
    recovery_messages.KeyDigestReply,
)


def reports_state(message: Any) -> bool:
    """Return whether `message` could be false from a replaced primary, and waits for no log record."""
    return type(message) in _STATE_REPORTS or (type(message) is messages.Vote and bool(message.refusals))


def confirm_outcome(primary: Primary, reply: ReplyCallback, unconfirmed: Outcome, outcome: Outcome) -> None:
    """Reply with `outcome`, or with `unconfirmed` if it is unlogged and `primary` may be replaced."""
    if outcome.timeline or (outcome.error and outcome.error is unconfirmed.error):
        return reply(outcome)
    primary.confirm_epoch(lambda is_confirmed: reply(outcome if is_confirmed else unconfirmed))
