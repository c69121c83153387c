"""The applier: a process that takes over the writer's connection, and runs the jobs that use it."""

import asyncio
import socket
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec import Raw, msgpack

from dejima.engine.interface import Operations
from dejima.engine.jobs import Apply, CheckServer, Job, Sync
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.runtime.jobs import JobRunner
from dejima.server.layouts.forks import CallbackChannel, exit_with_error, fork_child

_SEQUENCE_VALUES = "values"
_DECODERS = {each.__name__: msgpack.Decoder(each).decode for each in (Apply, Sync, CheckServer)}


class RemoteApplier:
    """Replaces the apply lane of `runner`. No job may be running."""

    def __init__(self, database: ManagedDatabase, runner: JobRunner) -> None:
        self._database = database
        self._callbacks: dict[int, tuple[Job, Callable[[Any], None]]] = {}
        self._job_count = 0
        self._values: list[Any] = []
        self._start_local_job, runner.start_job = runner.start_job, self.start_job  # type: ignore[method-assign]
        store = database.adapter.store  # type: ignore[attr-defined]
        self._socket = fork_child(partial(_run_applier, database), [store.connection.libpq.socket])
        store.sequences.record_values = self.record_sequence_values

    async def connect(self) -> None:
        self._channel = await CallbackChannel(msgpack.decode, self._handle_results).connect(self._socket)

    def record_sequence_values(self, operations: Operations) -> None:
        self._values += operations

    def start_job(self, job: Job, on_result: Callable[[Any], None]) -> None:
        if (name := type(job).__name__) not in _DECODERS:
            return self._start_local_job(job, on_result)
        if self._values:
            self._channel.send_message((0, _SEQUENCE_VALUES, self._values))
            self._values = []
        self._job_count += 1
        self._callbacks[self._job_count] = job, on_result
        self._channel.send_message((self._job_count, name, job))
        self._channel.flush_messages()

    def _handle_results(self, batch: list[Any]) -> None:
        for job_id, result in batch:
            job, on_result = self._callbacks.pop(job_id)
            if type(job) is Apply:
                self._database.position = job.position
            on_result(result)


async def _run_applier(database: ManagedDatabase, channel_socket: socket.socket) -> None:
    adapter: Any = database.adapter
    inherited_runners, adapter.pool.runners, adapter.pool._last_released_runner = (
        adapter.pool.runners,
        [],
        None,
    )
    adapter.store.is_recovering, adapter.store.connection.on_wait = False, lambda seconds: None
    database.on_schema_checked = lambda: None
    runner, loop = JobRunner(database, exit_with_error), asyncio.get_running_loop()

    def send_result(job_id: int, result: Any) -> None:
        channel.send_message((job_id, result))
        channel.flush_messages()

    def start_jobs(batch: list[tuple[int, str, Raw]]) -> None:
        for job_id, name, payload in batch:
            if name == _SEQUENCE_VALUES:
                adapter.store.sequences.record_values(msgpack.decode(payload))
            else:
                runner.start_job(_DECODERS[name](payload), partial(send_result, job_id))

    decode_batch = msgpack.Decoder(list[tuple[int, str, Raw]]).decode
    channel = CallbackChannel(decode_batch, partial(loop.call_soon, start_jobs))
    await channel.connect(channel_socket)
    await channel.closed.wait()
    del inherited_runners
