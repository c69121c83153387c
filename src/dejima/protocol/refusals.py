"""The refusals that several components of the protocol give."""

from collections.abc import Iterable

from msgspec import structs

from dejima.model.transactions import Refusal, Status

MEMBER_SUSPENDED = "member_suspended"
NON_CONVERGENT = "non_convergent"
NOT_TRANSFERABLE = "not_transferable"
ROW_CONSTRAINT_CODES = ("check_violation", "not_null_violation")
"""Contradicting deltas do not cause these by themselves, so they take precedence over `NON_CONVERGENT`."""
RULE_CODES = (
    *ROW_CONSTRAINT_CODES,
    "rule_rejected",
    "constraint_violation",
    "unique_violation",
    "foreign_key_violation",
)
"""These take precedence too, if the refusing member has no contradiction or refuses one delta by itself."""


def create_non_convergence_refusal(peer: str, groups: Iterable[str]) -> Refusal:
    message = f"the rules of groups {', '.join(sorted(groups))} do not converge on one value per shared row"
    return Refusal(Status.REJECTED, NON_CONVERGENT, message, peer)


def create_witness_refusal(peer: str) -> Refusal:
    message = f"peer {peer} cannot reach a majority of its witnesses"
    return Refusal(Status.UNAVAILABLE, "witnesses_unreachable", message, peer)


def create_unreachable_refusal(node: str) -> Refusal:
    return Refusal(Status.UNAVAILABLE, "peer_unreachable", f"peer {node} is unreachable", node)


def create_suspension_refusal(member: str, subject: str = "the write") -> Refusal:
    message = f"{subject} needs member {member}, which is suspended"
    return Refusal(Status.UNAVAILABLE, MEMBER_SUSPENDED, message, member)


def create_overload_refusal(peer: str) -> Refusal:
    return Refusal(Status.OVERLOADED, "queue_full", f"peer {peer} gets more writes than it can run", peer)


def create_conflict_refusal(peer: str) -> Refusal:
    message = "the transaction lost a conflict with another one; run it again"
    return Refusal(Status.OVERLOADED, "conflict", message, peer)


def create_transfer_refusal(peer: str) -> Refusal:
    message = "the origin must run the write in an attempt of its own"
    return Refusal(Status.OVERLOADED, NOT_TRANSFERABLE, message, peer)


def remove_detail(refusal: Refusal) -> Refusal:
    """Return the part of `refusal` that may leave this peer."""
    return structs.replace(refusal, detail="")
