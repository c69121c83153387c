"""Rebuilds the shared tables of a peer that has lost its log and its mirror, from its neighbours.

The witnesses first void every revision of the peer that they have not accepted. From then on its groups
cannot change, except by attempts that its neighbours already know, so a copy read after those is final.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from dejima.protocol.apply.ordering import TimestampOrder
from dejima.protocol.apply.queue import ApplyQueue
from dejima.protocol.decision.consensus import Consensus
from dejima.protocol.decision.delivery import Delivery
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.copy_receiver import CopyReceiver, Receivers
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.key_recovery import KeyRecovery
from dejima.protocol.membership.roster import Roster
from dejima.protocol.membership.tracking import COPY_ID, TrackedCopy, Tracker
from dejima.protocol.messages import CopyState, Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Identity, PeerCheckpoint, Record

RESYNCHRONIZATION_ID = COPY_ID


def create_resynchronization_log(
    position: int, *, may_lose_keys: bool = False, position_key: bytes = b""
) -> list[Record]:
    """Return the records of a new log with which a peer resynchronizes a database at `position`.

    Only the former `position_key` finds the blocks of neighbors' key digests in that database.
    """
    return [
        PeerCheckpoint(position, 0, {}, []),
        Identity(is_resynchronizing=True, position_key=position_key, may_lose_keys=may_lose_keys),
    ]


@dataclass(eq=False)
class Resynchronizer:
    """Copies one group at a time, in rounds, until a round finds the digests of all groups equal."""

    _roster: Roster
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _consensus: Consensus
    _groups: Groups
    _order: TimestampOrder
    _apply_queue: ApplyQueue
    _delivery: Delivery
    _tracker: Tracker
    _receivers: Receivers
    _key_recovery: KeyRecovery

    def __post_init__(self) -> None:
        self._remaining_groups: list[str] | None = None
        self._declining_members: set[str] = set()
        """Of the group that is being copied."""
        self._difference_counts = [0]
        """Of each round."""
        self._refusal = ""
        self._sources: set[str] = set()

    def advance_repair(self) -> bool:
        """Return True when the peer has finished and is registered."""
        fencing = self._fencing
        while fencing.lost_attempts:
            attempt_id = (self._roster.name, fencing.lost_attempts.pop())
            self._consensus.decide_attempt(attempt_id, (), None, self._delivery.adopt_decision)
        if self._consensus.instances or self._apply_queue.queue:
            return False
        if self._remaining_groups is None:
            self._remaining_groups = self._list_groups()
        if self._remaining_groups:
            self._copy_group(self._remaining_groups)
            return False
        *previous_counts, difference_count = self._difference_counts
        if difference_count == 0:
            if has_all_keys := self._fetch_keys():
                self._finish_repair()
            return has_all_keys
        if difference_count in previous_counts:
            cause = self._refusal or "the putbacks of its groups undo each other"
            fencing.fence_peer(f"resynchronization failed: {cause}; restore a newer backup and repeat it")
        self._remaining_groups = None
        self._difference_counts.append(0)
        return False

    def handle_tick(self) -> None:
        for receiver in self._receivers.by_group.values():
            self._detector.probe_node(receiver.source)

    def _fetch_keys(self) -> bool:
        """Return whether the sources of the copies, and all other reachable neighbors, have sent theirs.

        Unless one of those has all digests of a group, its unreachable members are needed too.
        """
        members = {member for name in self._list_groups() for member in self._groups.states[name].others}
        for neighbor in sorted(self._roster.listed_peers & members):
            is_needed = neighbor in self._sources or not self._detector.is_unreachable(neighbor)
            if is_needed and not self._key_recovery.fetch_digests(neighbor):
                self._detector.probe_node(neighbor)
                return False
        for name in self._list_groups():
            others = sorted(self._roster.listed_peers & set(self._groups.states[name].others))
            if not self._key_recovery.check_group(name, others):
                for neighbor in others:
                    if not self._key_recovery.fetch_digests(neighbor):
                        self._detector.probe_node(neighbor)
                return False
        return True

    def _list_groups(self) -> list[str]:
        records = self._groups.records
        return [name for name in self._groups.states if records[name].stage is not Stage.JOINING]

    def _get_copy(self, name: str) -> TrackedCopy:
        return self._tracker.track_copy(name, self._groups.records[name].definition.tables)

    def _copy_group(self, remaining_groups: list[str]) -> None:
        name = remaining_groups[-1]
        state, receiver = self._groups.states[name], self._receivers.by_group.get(name)
        sources = [member for member in state.others if member in self._roster.listed_peers]
        sources = [member for member in sources if member not in self._declining_members]
        if not sources:
            # This peer had not been admitted yet, or all other members are evicted.
            if receiver is not None:
                self._end_pass(name, receiver)
            self._groups.set_stage(remaining_groups.pop(), Stage.JOINING)
            self._declining_members.clear()
            return
        source = min(sources, key=self._detector.is_unreachable)
        if receiver is None:
            if (copy := self._get_copy(name)).digests is not None:
                self._receivers.start_copy(name, state.fingerprint, copy, source, is_proposed=False)
        elif ambiguity := receiver.writer.key_updates.ambiguity:
            self._end_pass(name, receiver)
            remedy = "restore the backup again, give that row its current key there, and repeat it"
            self._fencing.fence_peer(f"resynchronization failed: {ambiguity}; {remedy}")
        elif receiver.were_digests_equal or receiver.is_caught_up:
            self._end_pass(remaining_groups.pop(), receiver)
            self._difference_counts[-1] += not receiver.were_digests_equal
            self._sources.add(receiver.source)
            self._declining_members.clear()
        elif receiver.has_ended() or self._is_better_source(source, receiver.source):
            self._end_pass(name, receiver)
            if receiver.chunk is not None and receiver.chunk.state is CopyState.DECLINED:
                self._declining_members.add(receiver.source)
            elif receiver.chunk is not None and receiver.chunk.state is CopyState.MISMATCHED:
                self._handle_mismatch(name, receiver.source, receiver.chunk.members)
        else:
            receiver.advance_copy()

    def _is_better_source(self, candidate: str, current: str) -> bool:
        if current not in self._roster.listed_peers:
            return True
        return self._detector.is_unreachable(current) and not self._detector.is_unreachable(candidate)

    def _handle_mismatch(self, name: str, source: str, members: tuple[str, ...]) -> None:
        """Adopt `members` if the files lack only evicted ones. Their eviction needs this peer's vote."""
        record = self._groups.records[name]
        known = set(record.definition.members)
        if known < set(members) and known.issuperset(self._roster.listed_peers & members):
            self._groups.set_record(replace(record, definition=replace(record.definition, members=members)))
        else:
            cause = f"{source} has another definition of group {name} in effect"
            self._fencing.fence_peer(f"resynchronization failed: {cause}; install that and repeat it")

    def _end_pass(self, name: str, receiver: CopyReceiver) -> None:
        self._receivers.stop_copy(name)
        self._difference_counts[-1] += receiver.writer.written_count + receiver.writer.refused_count
        self._refusal = receiver.writer.refusal_cause or self._refusal
        if receiver.chunk is not None:
            self._order.skip_commits(receiver.chunk.timestamp)

    def _finish_repair(self) -> None:
        for name in self._list_groups():
            self._groups.set_stage(name, Stage.STARTED, self._get_copy(name).compute_checksum())
        unreleased = self._delivery.list_unreleased()
        self._outbox.log(
            PeerCheckpoint(self._apply_queue.position, self._order.released_timestamp, unreleased, [])
        )
        self._fencing.recent_commits.timestamp = self._order.released_timestamp
        self._outbox.log(self._fencing.recent_commits.create_record())
        self._fencing.complete_registration()
        self._delivery.schedule_trim()
