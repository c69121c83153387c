"""A witness's durable state: Paxos ballots per attempt, and a high-water mark per peer."""

from collections import defaultdict
from operator import itemgetter

from msgspec.structs import replace

from dejima.protocol.consensus.witness_messages import Ballots, CommitRecord, DecisionLog, PeerMark
from dejima.protocol.records import BallotCast, LogTrimmed, PeerMarked, Record, WitnessCheckpoint
from dejima.protocol.sequencer.positions import upgrade_position


def is_forgotten(log: DecisionLog, number: int) -> bool:
    return number < log.watermark and number not in log.retained


def _copy_logs(logs: dict[str, DecisionLog]) -> dict[str, DecisionLog]:
    return {
        coordinator: replace(log, ballots={number: replace(entry) for number, entry in log.ballots.items()})
        for coordinator, log in logs.items()
    }


class WitnessStore:
    def __init__(self) -> None:
        self.logs: defaultdict[str, DecisionLog] = defaultdict(DecisionLog)
        self.marks: defaultdict[str, PeerMark] = defaultdict(PeerMark)
        self._lost_revisions: dict[str, list[tuple[int, int]]] = {}

    def add_record(self, record: Record) -> None:
        match record:
            case BallotCast():
                self.cast_ballot(record)
            case LogTrimmed(coordinator, trim):
                self._trim_log(coordinator, DecisionLog({}, trim.watermark, trim.retained))
                for peer, position in trim.positions.items():
                    self._merge_mark(peer, PeerMark(position=position))
            case PeerMarked(peer, mark, lost_revisions):
                self._merge_mark(peer, mark)
                if lost_revisions and lost_revisions not in self._lost_revisions.get(peer, ()):
                    ranges = [*self._lost_revisions.get(peer, ()), lost_revisions]
                    self._lost_revisions[peer] = sorted(ranges, key=itemgetter(1))
            case WitnessCheckpoint(logs, marks, lost_revisions_by_peer):
                self.logs = defaultdict(DecisionLog, _copy_logs(logs))
                self.marks = defaultdict(PeerMark, {peer: replace(mark) for peer, mark in marks.items()})
                self._lost_revisions = dict(lost_revisions_by_peer)

    def cast_ballot(self, cast: BallotCast) -> Ballots:
        entry = self.logs[cast.coordinator].ballots.setdefault(cast.number, Ballots())
        entry.promised = cast.ballot
        if cast.is_accepted:
            entry.accepted, entry.record, entry.is_copied = cast.ballot, cast.record, False
        if cast.record is not None:
            for peer, revision in cast.record.revisions.items():
                mark = self.marks[peer]
                if revision > mark.last_revision:
                    mark.last_revision = revision
        return entry

    def names_lost_revision(self, record: CommitRecord) -> bool:
        for peer, revision in record.revisions.items():
            ranges = self._lost_revisions.get(peer)
            if ranges and revision < ranges[-1][1] and any(low < revision < high for low, high in ranges):
                return True
        return False

    def list_unknown_losses(
        self, lost_revisions: dict[str, list[tuple[int, int]]]
    ) -> list[tuple[str, tuple[int, int]]]:
        """Return each (peer, interval) of `lost_revisions` that this witness has not stored."""
        return [
            (peer, interval)
            for peer, intervals in lost_revisions.items()
            for interval in set(intervals).difference(self._lost_revisions.get(peer, ()))
        ]

    def has_record_within(self, peer: str, interval: tuple[int, int]) -> bool:
        """Return whether an accepted commit record names a revision of `peer` in the open `interval`."""
        records = (entry.record for log in self.logs.values() for entry in log.ballots.values())
        return any(record and interval[0] < record.revisions.get(peer, 0) < interval[1] for record in records)

    def merge_state(self, logs: dict[str, DecisionLog], marks: dict[str, PeerMark]) -> None:
        """Take on another witness's promises and values, which may replace ones that this disk lost."""
        for peer, mark in marks.items():
            self._merge_mark(peer, mark)
        for coordinator, other_log in logs.items():
            log = self._trim_log(coordinator, other_log)
            for number, other in other_log.ballots.items():
                if is_forgotten(log, number):
                    continue
                entry = log.ballots.setdefault(number, Ballots())
                entry.promised = max(entry.promised, other.promised)
                # A value that was accepted during this recovery may have broken a promise that the disk lost.
                entry.is_copied |= 0 <= entry.accepted < other.promised
                is_void = other.record is not None and self.names_lost_revision(other.record)
                if other.accepted > entry.accepted and not is_void:
                    entry.accepted, entry.record, entry.is_copied = other.accepted, other.record, True

    def create_checkpoint(self) -> WitnessCheckpoint:
        marks = {peer: replace(mark) for peer, mark in self.marks.items()}
        return WitnessCheckpoint(_copy_logs(self.logs), marks, dict(self._lost_revisions))

    def _trim_log(self, coordinator: str, other: DecisionLog) -> DecisionLog:
        """Forget what `other` has forgotten. The order of trims does not matter."""
        log = self.logs[coordinator]
        log.retained = frozenset(
            number
            for number in log.retained | other.retained
            if not is_forgotten(log, number) and not is_forgotten(other, number)
        )
        log.watermark = max(log.watermark, other.watermark)
        log.ballots = {
            number: entry for number, entry in log.ballots.items() if not is_forgotten(log, number)
        }
        return log

    def _merge_mark(self, peer: str, other: PeerMark) -> None:
        mark = self.marks[peer]
        if other.boot > mark.boot:
            mark.boot, mark.nonce = other.boot, other.nonce
        mark.last_revision = max(mark.last_revision, other.last_revision)
        mark.position = max(upgrade_position(mark.position), upgrade_position(other.position))
        if other.replicas is not None:
            registers = (other.replicas, mark.replicas or other.replicas)
            latest = max(registers, key=lambda register: register.accepted)
            mark.replicas = replace(latest, promised=max(register.promised for register in registers))
        if other.witness_sets:
            mark.witness_sets = tuple(sorted({*mark.witness_sets, *other.witness_sets}))
