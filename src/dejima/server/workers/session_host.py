"""Forwards the calls of the peer's adapter to the workers that own the SQL port's sessions."""

import pickle
from collections.abc import Callable, Collection, Sequence, Set
from typing import Any

from msgspec.structs import replace

from dejima.backends.postgresql.apply.store import Statement
from dejima.backends.postgresql.database import PostgresqlDatabase
from dejima.engine import waiting
from dejima.engine.interface import Commit, OpenCommit, Trial, TrialRequest
from dejima.model.transactions import Refusal
from dejima.server.workers.peer_side import ChannelToWorker
from dejima.server.workers.port_requests import PortRequests


class WorkerSessionHost:
    """Implements `SessionHost` for the sessions of `adapter` and of all workers."""

    def __init__(self, adapter: PostgresqlDatabase, channels: Collection[ChannelToWorker]) -> None:
        self._local_host = adapter.sessions
        self._select_keys = adapter.executor.claims.select_keys
        self._channels = channels

    def run_trial(self, request: TrialRequest) -> Trial | None:
        keys = request.excluded_keys
        copied_keys = self._select_keys(keys) if isinstance(keys, Set) else keys
        copy = replace(request, excluded_keys=copied_keys, held_locks=self._select_keys(request.held_locks))
        trial: Trial | None = self._call_hosts("run_trial", copy)
        return trial

    def commit_in_session(self, commit: OpenCommit, statements: Sequence[Statement]) -> bool:
        return bool(self._call_hosts("commit_in_session", commit, statements))

    def prepare_session(self, connection_id: int, commit: Commit) -> Refusal | bool | None:
        result: Refusal | bool | None = self._call_hosts("prepare_session", connection_id, commit)
        return result

    def abort_session(self, process_id: int) -> bool:
        return bool(self._call_hosts("abort_session", process_id))

    def abort_transactions(self) -> None:
        self._notify_hosts("abort_transactions")

    def abort_waiting_writers(self) -> None:
        self._notify_hosts("abort_waiting_writers")

    def _notify_hosts(self, method_name: str) -> None:
        getattr(self._local_host, method_name)()
        for host in self._list_worker_hosts():
            host.call_session_host(method_name, pickle.dumps(()), lambda _: None)

    def _call_hosts(self, method_name: str, *arguments: object) -> Any:
        """Wait for the first true result. Return None if no host has one, or its worker exits."""
        result = getattr(self._local_host, method_name)(*arguments)
        if result or not (hosts := self._list_worker_hosts()):
            return result
        results = []

        def call_workers(resume: Callable[[Any], object]) -> None:
            def add_result(worker_result: Any) -> None:
                results.append(worker_result)
                if not any(results[:-1]) and (worker_result or len(results) == len(hosts)):
                    resume(worker_result)

            pickled_arguments = pickle.dumps(arguments)
            for host in hosts:
                host.call_session_host(method_name, pickled_arguments, add_result)

        return waiting.wait_for_callback(call_workers)

    def _list_worker_hosts(self) -> list[PortRequests]:
        return [each.ports for each in self._channels if each.ports is not None and each.link is not None]
