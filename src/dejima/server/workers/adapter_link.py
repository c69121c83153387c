"""What the peer's adapter and the attached adapter of one worker tell each other."""

import pickle
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from dejima.engine.claims.stripes import StripeOwner
from dejima.engine.interface import Step, TrialRequest
from dejima.engine.jobs import RunTrials, TrialJob
from dejima.model.changes import LockKey
from dejima.server.workers import messages
from dejima.server.workers.channel import Channel

if TYPE_CHECKING:
    from dejima.backends.postgresql.database import PostgresqlDatabase

MAX_UNSENT_OPERATION_BYTES = 256 << 10
COLD_JOB_COUNT = 32
"""A worker's first jobs compile statements and fill the caches of new connections, for up to 50 ms each."""

OnResult = Callable[[Any], None]


class AdapterLink:
    """One end of the link. It lasts until either adapter closes."""

    def __init__(self, channel: Channel, adapter: "PostgresqlDatabase") -> None:
        self.channel = channel
        self.adapter = adapter
        self._name_sets = adapter.store.sequences.logged_names, adapter.executor.claims.key_names
        self._sent_name_count = 0

    def send_names(self) -> None:
        """Send what `adapter` has learned from client SQL. Those sets only grow."""
        sequence_names, claim_key_names = self._name_sets
        if (name_count := len(sequence_names) + len(claim_key_names)) > self._sent_name_count:
            self._sent_name_count = name_count
            self.channel.send_message(messages.ObservedNames(sequence_names, claim_key_names))

    def add_names(self, message: messages.ObservedNames) -> None:
        self._name_sets[0].update(message.sequence_names)
        self._name_sets[1].update(message.claim_key_names)


class LinkToWorker(AdapterLink):
    def __init__(self, channel: Channel, adapter: "PostgresqlDatabase") -> None:
        super().__init__(channel, adapter)
        self.running_jobs: dict[int, tuple[TrialJob, OnResult]] = {}
        self._sent_count = self._received_count = 0
        self.stripe_owner = StripeOwner()
        self._pickled_operations: list[bytes] | None = []
        self._operation_bytes = 0

    def can_take_job(self) -> bool:
        """A cold worker gets one job at a time, so that no queue forms behind a slow one."""
        return self._received_count >= COLD_JOB_COUNT or not self.running_jobs

    def add_applied_operations(self, pickled_operations: bytes | None) -> None:
        """Keep a result of `RowCache.select_operations` for the next `AdapterUpdate`."""
        if (
            pickled_operations is None
            or self._pickled_operations is None
            or self._operation_bytes > MAX_UNSENT_OPERATION_BYTES
        ):
            self._pickled_operations = None
        else:
            self._pickled_operations.append(pickled_operations)
            self._operation_bytes += len(pickled_operations)

    def take_adapter_update(self) -> messages.AdapterUpdate:
        """The caller must send it next."""
        self.send_names()
        operations, self._pickled_operations, self._operation_bytes = self._pickled_operations, [], 0
        return messages.AdapterUpdate(
            operations, self.adapter.store.sequences.pending_values, self.stripe_owner
        )

    def send_job(self, job: TrialJob, steps: list[Step], on_result: OnResult) -> None:
        self.adapter.prepare_attached_trials(steps)
        self._sent_count += 1
        self.running_jobs[self._sent_count] = job, on_result
        excluded_keys: set[LockKey] = set()
        if type(job) is RunTrials:
            job = RunTrials(self._copy_requests(job.requests, excluded_keys))
        pickled_job, update = pickle.dumps((job, excluded_keys)), self.take_adapter_update()
        self.channel.send_message(
            messages.StartJob(self._sent_count, pickled_job, self._received_count, update)
        )
        self.channel.flush_messages()

    def handle_message(self, message: messages.AdapterReport) -> None:
        match message:
            case messages.JobResult(job_id, pickled_result):
                self._received_count += 1
                self.running_jobs.pop(job_id)[1](pickle.loads(pickled_result))
            case messages.SequenceValues(operations):
                self.adapter.store.sequences.record_values(operations)
            case messages.ObservedNames():
                self.add_names(message)
            case messages.TrialsBlocked():
                self.adapter.on_trials_blocked()

    def _copy_requests(self, requests: list[TrialRequest], excluded_keys: set[LockKey]) -> list[TrialRequest]:
        """Reduce the views of the lock table to the keys that claims look up. Fill `excluded_keys`."""
        select_keys = self.adapter.executor.claims.select_keys
        for view in {id(each.excluded_keys): each.excluded_keys for each in requests}.values():
            excluded_keys |= select_keys(view)
        return [
            replace(
                each,
                excluded_keys=() if each.excluded_keys == () else excluded_keys,
                held_locks=select_keys(each.held_locks) if each.held_locks else (),
            )
            for each in requests
        ]
