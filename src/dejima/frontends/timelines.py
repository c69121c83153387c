"""Describes where one write spent its time, and which member it waited for."""

from collections.abc import Iterable, Mapping
from itertools import pairwise

from msgspec import Struct

from dejima.config.group_graph import GroupGraph
from dejima.config.model import Group
from dejima.frontends.http.responses import ErrorBody, describe_refusal
from dejima.model.transactions import MemberReplies, Outcome, Refusal, Status

PHASES = ("queue", "decide", "apply", "confirm")
"""The intervals between the times of `Outcome.timeline`."""


class TransactionRecord(Struct, gc=False):
    """What the peer remembers of an outcome. It has no statement and no result."""

    time: float
    transaction_id: str
    status: Status
    seconds: float
    timeline: tuple[float, ...]
    error: Refusal | None
    replies: MemberReplies | None
    pending_id: str = ""
    """The id with which a client was told `pending` before this outcome."""

    def set_outcome(self, outcome: Outcome, error: Refusal | None, seconds: float) -> None:
        self.pending_id, self.transaction_id = self.transaction_id, outcome.transaction_id
        self.status, self.seconds, self.error = outcome.status, seconds, error
        self.timeline, self.replies = outcome.timeline, outcome.replies


class PhaseBody(Struct):
    name: str
    start_seconds: float
    seconds: float


class MemberBody(Struct):
    """The replies of one member to the write's last attempt. A reply that has not arrived is null."""

    name: str
    vote_seconds: float | None
    """From the start of the attempt to the member's last vote."""
    added_seconds: float | None
    """From the first vote of the member that passed the write on to this member's first vote."""
    confirmation_seconds: float | None
    """From the decision to the member's confirmation of its apply."""


class TimelineBody(Struct):
    transaction_id: str
    pending_id: str
    """The id of an earlier `pending` response to this write, or ""."""
    status: Status
    time: float
    """The Unix time of the first response."""
    seconds: float
    phases: list[PhaseBody]
    members: list[MemberBody]
    """Each member follows the one that passed the write on to it."""
    slowest_member: str | None
    error: ErrorBody | None


def describe_timeline(record: TransactionRecord, groups: Iterable[Group]) -> TimelineBody:
    phases = [
        PhaseBody(name, start - record.timeline[0], max(end - start, 0.0))
        for name, (start, end) in zip(PHASES, pairwise(record.timeline), strict=False)
    ]
    members = _list_members(record.replies, record.transaction_id, groups) if record.replies else []
    slowest = max(members, key=lambda member: _rank_delay(member, record.status), default=None)
    return TimelineBody(
        record.transaction_id,
        record.pending_id,
        record.status,
        record.time,
        record.seconds,
        phases,
        members,
        slowest.name if slowest else None,
        describe_refusal(record.error) if record.error else None,
    )


def _rank_delay(member: MemberBody, status: Status) -> tuple[bool, float]:
    """A member that still owes a reply is the slowest. Of several, the first keeps the others waiting."""
    owes_confirmation = member.confirmation_seconds is None and status is Status.PENDING
    if member.added_seconds is None:
        return True, 1.0
    return owes_confirmation, member.added_seconds + (member.confirmation_seconds or 0.0)


def _list_members(replies: MemberReplies, transaction_id: str, groups: Iterable[Group]) -> list[MemberBody]:
    """A vote with a step mask counts only for the writes of a batch that have reached its sender."""
    step = transaction_id.rpartition(".")[2]
    step_bit = 1 << int(step) if step.isdecimal() and int(step) < 64 else 0
    first_times: dict[str, float | None] = {}
    last_times, step_masks = {}, {}
    for name, time, step_mask in replies.votes:
        first_times.setdefault(name, time)
        last_times[name], step_masks[name] = time, step_mask
    for name, step_mask in step_masks.items():
        if step_mask and step_bit and not step_mask & step_bit:
            del first_times[name]
    first_times = dict.fromkeys(replies.awaited_members) | first_times
    confirmation_times, members = dict(replies.confirmations), []
    for name, sender in _find_senders(replies.coordinator, first_times, groups).items():
        member = MemberBody(name, None, None, None)
        if (first_time := first_times[name]) is not None:
            member.vote_seconds = last_times[name] - replies.start_time
            member.added_seconds = max(first_time - (first_times.get(sender) or replies.start_time), 0.0)
        if name in confirmation_times:
            member.confirmation_seconds = confirmation_times[name] - replies.decision_time
        members.append(member)
    return members


def _find_senders(coordinator: str, members: Mapping[str, object], groups: Iterable[Group]) -> dict[str, str]:
    """Return each member's predecessor on a shortest path of `groups` from `coordinator`, nearest first."""
    names = {coordinator, *members}
    graph = GroupGraph(tuple(filter(names.__contains__, group.members)) for group in groups)
    senders = {name: sender for name, sender, _ in graph.iterate_hops([coordinator])}
    return {name: senders.get(name, coordinator) for name in (*senders, *members) if name in members}
