"""Runs the peer's trial jobs on a worker's attached adapter."""

import pickle
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from dejima.backends.postgresql.attachment import Attachment
from dejima.backends.postgresql.database import PostgresqlDatabase
from dejima.engine.jobs import RunTrials, TrialJob
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.model.changes import WRITE, LockKey
from dejima.runtime.jobs import JobRunner
from dejima.server.workers import messages
from dejima.server.workers.adapter_link import AdapterLink
from dejima.server.workers.channel import Channel


class LinkToPeer(AdapterLink):
    def __init__(
        self,
        channel: Channel,
        adapter: PostgresqlDatabase,
        attachment: Attachment,
        on_failure: Callable[[Exception], None],
    ) -> None:
        super().__init__(channel, adapter)
        self.is_expired = False
        self.database = ManagedDatabase(lambda *_: adapter, attachment.alliance, attachment.config)
        self.database.adapter = adapter
        self.job_runner = JobRunner(self.database, self._report_failure)
        self._on_failure = on_failure
        self._excluded_keys: dict[int, set[LockKey]] = {}
        """By running job."""
        self._result_count = 0
        self._claimed_keys: deque[tuple[int, list[LockKey]]] = deque()
        """By the number of a result, the keys that the peer may not have locked when it sent a job."""
        self.on_expired: Callable[[], None] = lambda: None
        adapter.pool.on_open = self.send_backend_pids
        adapter.on_trials_blocked = lambda: channel.send_message(messages.TrialsBlocked())

    def expire_adapter(self) -> None:
        """The peer's adapter has closed. Running jobs roll back, and the peer repeats them."""
        self.is_expired = True
        self.adapter.sessions.close()
        self.on_expired()

    def close(self) -> None:
        self.job_runner.close()
        self.adapter.close()

    def send_backend_pids(self) -> None:
        self.channel.send_message(messages.BackendPids(self.adapter.pool.list_backend_pids()))

    def send_observations(self) -> None:
        """Call this before sending the operations of a trial."""
        if operations := self.adapter.store.sequences.take_new_values():
            self.channel.send_message(messages.SequenceValues(operations))
        self.send_names()

    def update_adapter(self, update: messages.AdapterUpdate) -> None:
        adapter = self.adapter
        if update.pickled_operations is None:
            adapter.row_cache.add_committed_operations(None)
        for pickled_operations in update.pickled_operations or ():
            adapter.row_cache.add_committed_operations(pickle.loads(pickled_operations))
        adapter.store.sequences.pending_values = update.pending_sequence_values
        adapter.executor.claims.stripe_owner = update.stripe_owner

    def start_job(self, message: messages.StartJob) -> None:
        """A socket callback must not call this, because it starts a lane."""
        if self.is_expired:
            return
        job, excluded_keys = pickle.loads(message.pickled_job)
        claimed_keys = self._claimed_keys
        while claimed_keys and claimed_keys[0][0] <= message.received_count:
            claimed_keys.popleft()
        for _, keys in claimed_keys:
            excluded_keys.update(keys)
        self._excluded_keys[message.job_id] = excluded_keys
        self.job_runner.start_job(job, partial(self._send_result, message.job_id, job))

    def _report_failure(self, error: Exception) -> None:
        if not self.is_expired:
            self._on_failure(error)

    def _send_result(self, job_id: int, job: TrialJob, result: Any) -> None:
        if self.is_expired:
            return
        del self._excluded_keys[job_id]
        self._result_count += 1
        if (names := self.adapter.executor.claims.key_names) and type(job) is RunTrials:
            keys = [
                key for each in result for key, mode in each.locks.items() if key[0] in names and mode & WRITE
            ]
            self._claimed_keys.append((self._result_count, keys))
            for excluded_keys in self._excluded_keys.values():
                excluded_keys.update(keys)
        self.send_observations()
        self.channel.send_message(messages.JobResult(job_id, pickle.dumps(result)))
        self.channel.flush_messages()
