"""A participant's attempts from prepare to apply: prepare records, decisions and the release of locks."""

from dataclasses import dataclass
from functools import partial

import msgspec

from dejima.database.chunks import iterate_operations
from dejima.database.interface import Commit, Database, Refused
from dejima.protocol.apply.ordering import TimestampOrder
from dejima.protocol.apply.queue import ApplyQueue
from dejima.protocol.attempts.participant_state import ParticipantState, Revision
from dejima.protocol.attempts.pipeline import Pipeline
from dejima.protocol.clock import Clock
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.identifiers import AttemptId, format_attempt_id
from dejima.protocol.locks import LockTable
from dejima.protocol.messages import Confirm, Decision, Finished, Header
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.records import Discarded, Prepared
from dejima.protocol.transactions.table import StoredResult, Transaction, TransactionTable, decode_result
from dejima.transactions import Outcome, Status


@dataclass(eq=False)
class AttemptTable:
    _clock: Clock
    _outbox: Outbox
    _fencing: Fencing
    _locks: LockTable
    _order: TimestampOrder
    _apply_queue: ApplyQueue
    _requests: TransactionTable

    def __post_init__(self) -> None:
        self.create_timestamp = self._order.create_timestamp
        self.participations: dict[AttemptId, ParticipantState] = {}
        self.finished: RecentMap[AttemptId, bool] = RecentMap(4096)
        """Saves running a late delta of a finished attempt, which its coordinator would only discard."""
        self.runnable: dict[ParticipantState, None] = {}
        """Participations that owe their coordinator a new vote."""
        self.pipeline = Pipeline(self.runnable)

    def restore_attempt(self, records: dict[int, Prepared], database: Database) -> None:
        """Take back the locks, keys and proposals of an attempt that an earlier boot prepared."""
        first = next(iter(records.values()))
        participation = ParticipantState(Header(*first.attempt_id, 0, first.incarnations), {}, self._clock)
        self.participations[first.attempt_id] = participation
        for record in records.values():
            outcomes = {}
            for key, encoded in record.commit.results:
                stored = decode_result(encoded)
                request = self._requests.by_key.get(key)
                if request is None:
                    request = self._requests.restore_request(key, stored)
                    participation.requests[len(participation.requests)] = request
                outcomes[request] = stored.outcome
            participation.revisions[record.revision] = Revision(record, outcomes)
            self._locks.grant(participation, record.locks)
            self._order.add_proposal(record.attempt_id, record.proposal)
            for operations in iterate_operations(record.commit):
                database.reserve_keys(operations)

    def prepare_revision(self, participation: ParticipantState) -> None:
        """Log the current execution. The vote must wait until the record is durable."""
        attempt_id = participation.attempt_id
        self._order.observe_timestamp(participation.header.timestamp)
        commit, outcomes = self._build_commit(participation, attempt_id)
        proposal = self._order.create_proposal(participation.header.timestamp)
        for earlier in participation.revisions.values():
            proposal = max(proposal, earlier.record.proposal)  # Commits below it may have been released.
        record = Prepared(
            attempt_id,
            self._fencing.create_identifier(),
            proposal,
            participation.header.incarnations,
            participation.held_locks,
            commit,
        )
        participation.revision = participation.revisions[record.revision] = Revision(record, outcomes)
        self._order.add_proposal(attempt_id, record.proposal)
        self._outbox.log(record)

    def commit_locally(self, participation: ParticipantState) -> None:
        """Finish an attempt that changes no shared table, without any other node."""
        participation.is_decided = True
        commit, outcomes = self._build_commit(participation, None)
        for request, outcome in outcomes.items():
            request.outcome = outcome
        if commit.operations or commit.results or commit.chunks:
            self._apply_queue.enqueue_local(commit, partial(self._report_local, participation))
        else:
            self._report_local(participation)

    def commit_revision(
        self, participation: ParticipantState, timestamp: int, revision_id: int | None
    ) -> None:
        """Act on a commit decision that names `revision_id` for this peer."""
        revision = participation.revisions.get(revision_id or 0)
        if revision is None:
            self.discard_attempt(participation)
            return
        if participation.header.batch is not None:
            self.pipeline.handle_decision(participation, revision is participation.revision)
        participation.is_decided = True
        participation.revision = revision
        self._order.add_decision(participation.attempt_id, timestamp)
        for request in participation.requests.values():
            request.outcome = revision.outcomes.get(request, request.outcome)
            if request.outcome is None:
                self._unbind_request(participation, request)
        if revision.outcomes:
            for request, outcome in revision.outcomes.items():
                outcome.timeline = (request.arrival_time, participation.start_time, self._clock.now)
            self._requests.unacknowledged[participation.attempt_id] = list(revision.outcomes)

    def discard_attempt(self, participation: ParticipantState) -> None:
        participation.is_decided = True
        if participation.revisions:
            self._order.remove_proposal(participation.attempt_id)
            self._outbox.log(Discarded(participation.attempt_id))
        if participation.header.batch is not None:
            self.pipeline.handle_decision(participation, False)
        for request in participation.requests.values():
            self._unbind_request(participation, request)
        self._remove(participation)

    def apply_decided(self) -> None:
        for timestamp, attempt_id in self._order.take_ready():
            participation = self.participations[attempt_id]
            assert participation.revision is not None
            record = participation.revision.record
            participation.revisions = {}
            on_applied = partial(self._confirm_applied, participation)
            self._apply_queue.enqueue_shared(record, timestamp, participation.commit_record, on_applied)
        self._apply_queue.apply_ready()

    def handle_decision(self, sender: str, decision: Decision) -> None:
        if not self._fencing.is_registered:
            return
        participation = self.participations.get((sender, decision.number))
        if participation is None:
            if self._fencing.verify_revision(sender, decision.revision):
                self._send_confirmation(sender, decision.number)
        elif not participation.is_decided:
            self.commit_revision(participation, decision.timestamp, decision.revision)

    def handle_finished(self, sender: str, message: Finished) -> None:
        attempt_id = (sender, message.number)
        participation = self.participations.get(attempt_id)
        if participation is None:
            self.finished.put(attempt_id, True)
            self._requests.acknowledge_attempt(attempt_id)
        # An earlier boot may have applied and confirmed it on a disk that is now lost: ask the witnesses.
        elif not participation.is_decided and attempt_id not in self._fencing.unresolved:
            self.discard_attempt(participation)

    def list_prepared(self) -> list[Prepared]:
        return [
            revision.record
            for participation in self.participations.values()
            for revision in participation.revisions.values()
        ]

    def _build_commit(
        self, participation: ParticipantState, shared_attempt_id: AttemptId | None
    ) -> tuple[Commit, dict[Transaction, Outcome]]:
        assert participation.execution is not None
        results, operations, chunks = participation.execution
        batch = participation.header.batch
        commit = Commit(format_attempt_id(participation.attempt_id), operations, [], chunks=chunks)
        if batch is not None:
            commit.step_sizes = {
                index: len(result.operations) for index, result in results.items() if result.operations
            }
        outcomes = {}
        for index, request in participation.requests.items():
            if isinstance(result := results[index], Refused) or (batch is not None and index in batch.probes):
                continue
            transaction_id = commit.format_step_id(index)
            result = (participation.client_result if index == 0 else None) or result
            outcome = outcomes[request] = Outcome(Status.COMMITTED, transaction_id, result.results)
            if request.key is not None:
                stored = StoredResult(request.fingerprint, shared_attempt_id, outcome)
                commit.results.append((request.key, msgspec.msgpack.encode(stored)))
        return commit, outcomes

    def _unbind_request(self, participation: ParticipantState, request: Transaction) -> None:
        """Let a write that this attempt does not commit run again. Its scheduler decides how."""
        if request.attempt_id == participation.attempt_id:
            request.attempt_id = None
            if participation.attempt_id in self._fencing.unresolved:
                self._requests.runnable.append(request)

    def _report_local(self, participation: ParticipantState) -> None:
        self._remove(participation)
        refusals = participation.refusals or {}
        for index, request in participation.requests.items():
            if index in refusals:
                self._requests.refuse_request(request, refusals[index])
            elif request.outcome is None:
                self._requests.schedule_unbatched(request)
            else:
                self._requests.finish_request(request)

    def _confirm_applied(self, participation: ParticipantState) -> None:
        assert participation.revision is not None
        for outcome in participation.revision.outcomes.values():
            outcome.timeline += (self._clock.now,)
        participation.is_applied = True
        self._remove(participation)
        self._send_confirmation(*participation.attempt_id)

    def _send_confirmation(self, coordinator: str, number: int) -> None:
        """A peer that may not yet report its position stays silent, and the coordinator asks again."""
        fencing = self._fencing
        if fencing.is_position_verified:
            self._outbox.send(
                coordinator, Confirm(number, self._apply_queue.position + fencing.position_offset)
            )

    def _remove(self, participation: ParticipantState) -> None:
        del self.participations[participation.attempt_id]
        self.finished.put(participation.attempt_id, True)
        if self._fencing.unresolved:
            self._fencing.resolve_attempt(participation.attempt_id)
        self._locks.release(participation)
        if participation.header.batch is not None:
            self.pipeline.remove_attempt(participation)
