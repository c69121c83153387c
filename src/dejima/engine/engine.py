"""A member's database: its compiled shares on top of a backend."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from dejima.config.model import Alliance, PeerConfig, Retention, SharedTable
from dejima.engine.absent_members import names_absent_members
from dejima.engine.backend import Backend, SupportsSerialChunks
from dejima.engine.chunks.encoding import ChunkList, PackedEffects, SupportsSpilling, iterate_operations
from dejima.engine.chunks.final_changes import FinalChangeAnalysis
from dejima.engine.chunks.serial_chunks import SerialChunkRunner
from dejima.engine.claims.detection import find_claimed_range
from dejima.engine.claims.runner import current_request
from dejima.engine.copies.row_batches import RowBatchReader
from dejima.engine.interface import Accepted, Commit, Operations, Reader, Refused, Step, Trial, TrialRequest
from dejima.engine.refusals import StepError
from dejima.engine.shares import compile_shares
from dejima.engine.steps.prediction import Predictor
from dejima.engine.steps.runner import StepRunner
from dejima.engine.views import audit
from dejima.engine.waiting import yield_if_due
from dejima.errors import ConfigurationError
from dejima.model.changes import LockKey, LockSet, Row, RowUpdate
from dejima.model.transactions import RefusalError, Statement
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table
from dejima.sql.text import quote_names


class Engine:
    """Implements `Database`, together with a subclass of `Adapter`."""

    trial_connection_count = 0
    needs_sync = True

    def __init__(self, backend: Backend, alliance: Alliance, config: PeerConfig) -> None:
        backend.set_memory_limit(alliance.settings.max_transaction_bytes)
        views, self._executor = compile_shares(backend, alliance, config)
        self.views, self.executor = views, self._executor
        self._backend = backend
        self._store = backend.store
        self._config = config
        self._chunk_rows = alliance.settings.chunk_rows
        self._predictor = Predictor(views, config.shares, self._executor)
        self._runner = StepRunner(config.name, views, self._executor, self._predictor, alliance.settings)
        self._row_reader = RowBatchReader(backend, self._runner.views)
        self._execute_steps = self._runner.run_steps
        self.joins = self._runner.maintainer.joins
        self._totals = self._runner.totals

    def analyze_shares(self) -> None:
        """Run now the analyses that would otherwise delay the first write of each share."""
        for view in self.views.values():
            self._predictor.partial_inputs.analyze_putback(view)

    def run_trial(self, steps: Sequence[Step], base: Sequence[Any] = ()) -> Trial:
        backend = self._backend
        locks = self._executor.locks = {}
        try:
            backend.begin_trial(base)
            results = self._execute_steps(steps)
            return Trial(results, locks)
        except StepError as error:
            refusal = error.build_refusal(self._config.name)
            return Trial([Refused(refusal) for _ in steps], locks)
        finally:
            backend.end_trial()
            self._executor.add_intention_locks(locks)
            for totals in self._totals:
                totals.follow_trial()

    def run_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        return self._executor.claims.run_batch(requests, self._run_requests)

    def _run_requests(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        trials = []
        for request in requests:
            current_request.set(request)
            trials.append(self.run_trial(request.steps, request.base))
        return trials

    def audit_trial(self, request: TrialRequest, trial: Trial) -> None:
        """Recompute the deltas of `trial` from whole views. Only tests and simulations can afford this."""
        audit.audit_trial(self._backend, self.views.values(), request.steps, request.base, trial)

    def run_serial_trial(
        self, list_steps: Callable[[], Iterable[Step]], effects: PackedEffects
    ) -> Trial | None:
        backend, refusal = self._backend, None
        if not isinstance(backend, SupportsSerialChunks):
            return None
        locks = self._executor.locks = {}
        try:
            backend.begin_trial(())
            if not SerialChunkRunner(self._runner, backend, effects).run_chunks(list_steps):
                return None
        except StepError as error:
            refusal = error.build_refusal(self._config.name)
        finally:
            backend.end_trial()
            for totals in self._totals:
                totals.forget_operations()
                totals.forget_groups()
        self._executor.add_intention_locks(locks)
        return Trial([Refused(refusal) if refusal else Accepted([], {})], locks)

    def capture_statements(self, statements: Sequence[Statement]) -> Trial:
        return self._capture_statements(statements, ChunkList(self._chunk_rows))

    def _capture_statements(self, statements: Sequence[Statement], operations: ChunkList) -> Trial:
        backend, steps = self._backend, [Step(statements=statements, is_partial=True)]
        with self._executor.allow_spilling():
            if isinstance(backend, SupportsSpilling) and not self._names_shared_table(statements):
                with backend.spill_operations(operations):
                    trial, spilled_count = self.run_trial(steps), backend.get_spilled_count()
            else:
                trial, spilled_count = self.run_trial(steps), 0
        self._executor.lock_chunks(statements, operations.chunks, trial.locks)
        if isinstance(result := trial.steps[0], Accepted):
            operations.on_chunk = yield_if_due
            operations.add_rows(result.operations[spilled_count:])
            trial.steps = [Accepted([], {}, result.results, chunks=tuple(operations.chunks))]
        return trial

    def list_final_tables(self, group: str | None, chunks: Sequence[bytes]) -> list[tuple[str, str]]:
        analysis = FinalChangeAnalysis(self.views.values(), self._runner.maintainer, self._executor)
        return analysis.list_final_tables(group, chunks)

    def stage_chunks(self, stage_id: int, chunks: Sequence[bytes], chunk_count: int) -> bool:
        """A database with a single writer cannot."""
        return False

    def discard_stage(self, stage_id: int) -> None:
        """No stage exists."""

    def _names_shared_table(self, statements: Sequence[Statement]) -> bool:
        """Only a write of a shared table runs putbacks, which may be undone."""
        return any(name in text for text in (each.sql.lower() for each in statements) for name in self.views)

    def estimate_locks(self, statements: Sequence[Statement]) -> LockSet:
        return self._executor.estimate_locks(statements, self._predictor.visible_tables)

    def estimate_read_locks(self, statements: Sequence[Statement]) -> LockSet:
        return self._executor.estimate_read_locks(statements)

    def coarsen_locks(self, locks: LockSet, max_key_count: int) -> LockSet:
        return self._executor.coarsen_locks(locks, max_key_count)

    def add_intention_locks(self, locks: LockSet) -> None:
        self._executor.add_intention_locks(locks)

    def lock_replaced_operations(self, removed: Operations, added: Operations) -> LockSet:
        return self._executor.planner.lock_replaced_operations(removed, added)

    def list_missing_locks(self, locks: LockSet, commit: Commit) -> LockSet:
        return self._executor.planner.list_missing_locks(locks, iterate_operations(commit))

    def find_claimed_range(self, steps: Iterable[Step]) -> LockKey | None:
        return find_claimed_range(steps, self._runner.views, self._executor)

    def reads_absent_members(self) -> bool:
        catalog = self._backend.catalog
        triggers = [table.triggers for table in catalog.tables.values()]
        return names_absent_members(repr((self._config.shares, triggers, list(catalog.views.values()))))

    def predict_updates(
        self, source: Sequence[Statement] | RowUpdate, groups: Iterable[str] | None = None
    ) -> list[RowUpdate]:
        return self._predictor.predict_updates(source, groups)

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]:
        """Raise `ConfigurationError` if the existing data has a duplicate key or a value of a wrong type."""
        view = self._runner.views[group, table]
        try:
            if not view.plan.has_unique_key:
                key = quote_names(view.shared_table.key)
                sql = f"SELECT {key} FROM ({view.plan.scan_sql}) AS s GROUP BY {key} HAVING count(*) > 1"
                if duplicates := list(self._backend.stream_rows(f"{sql} LIMIT 1")):
                    raise view.build_duplicate_error(duplicates[0])
            for raw_row in self._backend.stream_rows(view.plan.scan_sql):
                yield view.convert_row(raw_row)[1]
        except StepError as error:
            fix = "correct the existing rows, or make the view convert or exclude them"
            raise ConfigurationError(
                self._config.file, f"shares[{view.label}].view", str(error), fix
            ) from None

    def read_shared_rows(self, group: str, keys: Sequence[tuple[str, Row]]) -> list[Row | None]:
        self._executor.locks = {}
        try:
            self._backend.begin_trial(())
            return self._row_reader.read_rows(group, keys)
        except StepError as error:
            raise RefusalError(error.build_refusal(self._config.name)) from None
        finally:
            self._backend.end_trial()

    def describe_shared_table(self, group: str, table: str) -> tuple[str, SharedTable]:
        view = self._runner.views[group, table]
        return view.plan.scan_sql, view.shared_table

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        for totals in self._totals:
            totals.begin_apply()
        self._store.apply_commits(commits, position, now)
        for totals in self._totals:
            totals.end_apply(commits)

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        self._store.apply_migration(commit, position, now)

    def expire_rows(self, now: float, retention: Retention) -> bool:
        return self._store.expire_rows(now, retention)

    def sync_commits(self) -> None:
        self._store.sync_commits()

    def get_applied_position(self) -> int:
        return self._store.get_applied_position()

    def get_applied_time(self) -> float:
        return self._store.get_applied_time()

    def get_result(self, idempotency_key: str) -> bytes | None:
        return self._store.get_result(idempotency_key)

    def get_results(self, idempotency_keys: Sequence[str]) -> list[bytes | None]:
        return [self._store.get_result(key) for key in idempotency_keys]

    def list_schema_warnings(self) -> Sequence[str]:
        return self.executor.backend.catalog.warnings

    def get_catalog(self) -> Catalog:
        return self.executor.backend.catalog

    def get_problem(self) -> str:
        return ""

    def get_metadata(self, name: str) -> bytes:
        return self._store.get_metadata(name)

    def set_metadata(self, name: str, value: bytes) -> None:
        self._store.set_metadata(name, value)

    def list_tables(self) -> list[Table]:
        return self._store.list_tables()

    def change_schema(self, change: Callable[[], None]) -> None:
        change()

    def reserve_keys(self, operations: Operations) -> None:
        self._store.reserve_keys(operations)

    def check_server(self) -> None:
        """An embedded database has none."""

    def open_reader(self) -> Reader:
        return self._backend.open_reader()

    def close(self) -> None:
        self._store.close()
