"""Chooses how each trial of a job runs: on cached rows, interleaved with others, or alone."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import nullcontext
from itertools import chain
from operator import itemgetter

from dejima.backends.postgresql.backend import PostgresqlBackend
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.errors import translate_error
from dejima.backends.postgresql.trials.column_copies import (
    CopyRunner,
    Plans,
    exclude_checked_steps,
    has_repeated_rows,
)
from dejima.backends.postgresql.trials.pool import RunnerPool, current_check
from dejima.backends.postgresql.trials.scheduling import StepScheduler
from dejima.backends.postgresql.trials.transaction import TableCheck
from dejima.engine.claims import runner as claims
from dejima.engine.claims.detection import has_skipping_claim
from dejima.engine.interface import Refused, Step, Trial, TrialRequest
from dejima.engine.jobs import PARTITIONS_CHANGED
from dejima.engine.refusals import StepError
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.prediction import Predictor
from dejima.engine.steps.runner import StepRunner
from dejima.errors import StorageError
from dejima.model.changes import LockSet
from dejima.model.transactions import Status

_get_table = itemgetter(0)


class RequestRunner:
    def __init__(
        self,
        peer: str,
        backend: PostgresqlBackend,
        pool: RunnerPool,
        runner: StepRunner,
        executor: SqlExecutor,
        predictor: Predictor,
        tables: Mapping[str, StoredTable],
    ) -> None:
        self._peer, self._backend, self._pool = peer, backend, pool
        self._runner, self._executor = runner, executor
        self._table_names = frozenset(backend.layouts)
        self._scheduler = StepScheduler(backend, runner, executor)
        needs_server_write = pool.monitor.needs_server_write
        self.copies = CopyRunner(
            peer, backend, runner, executor, predictor, tables, self._scheduler, needs_server_write
        )

    def run_requests(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        """Run `requests`, and find the direct changes of the tables that they change without the server.

        That `TableCheck` joins their first round trip. They run again if its result affects them.
        """
        if not (tables := self._list_unwritten_tables(requests)):
            return self._run_as_sql(requests, {})
        monitor, check = self._pool.monitor, TableCheck(self._pool.get_lock_sql(tables))
        known_count = len(monitor.tables_with_new_checks)
        token = current_check.set(check)
        try:
            trials = self._run_trials(requests)
        finally:
            current_check.reset(token)
        locked_tables = set()
        if not (check.has_succeeded or self._pool.try_table_locks(tables)):
            locked_tables = {name for name in tables if not self._pool.try_table_locks(frozenset([name]))}
        self.check_schema_if_noticed()
        monitor.locked_tables = monitor.locked_tables - tables | locked_tables
        has_failed = locked_tables or (check.was_queued and not check.has_succeeded)
        if has_failed or len(monitor.tables_with_new_checks) > known_count:
            return self._run_trials(requests)
        return trials

    def _run_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        """Try cached rows first, then one transaction for all remaining trials, and then one for each."""
        plans: dict[int, Plans] = {}
        copies, copy_requests = self.copies, []
        for request in requests:
            is_batch = len(request.steps) > 1  # As SQL, a single step and its rules take one round trip.
            if any(step_plans := [copies.find_plan(step, is_batch) for step in request.steps]):
                plans[id(request)] = step_plans
                copy_requests += [request] if all(step_plans) else []
        if not copy_requests:
            return self._run_as_sql(requests, plans)
        copies.load_rows(
            chain.from_iterable([each.steps for each in copy_requests]),
            chain.from_iterable([plans[id(each)] for each in copy_requests]),
        )
        trials = {
            id(each): copies.run_trial(each.steps, plans[id(each)], each.base) for each in copy_requests
        }
        remaining = [each for each in requests if not trials.get(id(each))]
        sql_trials = iter(self._run_as_sql(remaining, plans) if remaining else ())
        return [trials.get(id(each)) or next(sql_trials) for each in requests]

    def _list_unwritten_tables(self, requests: Sequence[TrialRequest]) -> frozenset[str]:
        """Return the tables that `requests` may change without a write at the server."""
        tables: set[str] = set()
        for request in requests:
            for step in request.steps:
                if step.replay:
                    tables.update(map(_get_table, step.replay))
                elif plan := self.copies.find_candidate_plan(step):
                    tables.add(plan.table)
        return self._table_names & tables

    def check_schema_if_noticed(self) -> None:
        """Raise `StepError` if the server has reported a change after which the peer must not write."""
        if self._pool.monitor.needs_check():
            try:
                with self._pool.use_connection() as connection:
                    self.check_schema(connection)
            except StorageError as error:
                raise translate_error(error, is_client_sql=False) from None
            self._backend.check_writability()
            if self._pool.monitor.has_unlogged_partitions:
                message = "the peer is logging a direct change of partitions"
                raise StepError(PARTITIONS_CHANGED, message, status=Status.UNAVAILABLE)

    def check_schema(self, connection: Connection) -> None:
        self._pool.monitor.check_schema(connection)
        self.copies.remove_plans(self._pool.monitor.tables_with_new_checks)

    def may_be_copy(self, step: Step) -> bool:
        """Return whether `step` probably runs on a cached row, which costs less than sending it elsewhere."""
        plan = self.copies.find_candidate_plan(step) if step.incoming else None
        return plan is not None and not plan.view.reject_checks

    def has_claim(self, steps: Sequence[Step], *, is_ordered: bool = False) -> bool:
        """Return whether `steps` probably claim rows with SKIP LOCKED and, if `is_ordered`, with ORDER BY."""
        if not self._executor.claims.key_names:
            return False
        texts = (each.sql.lower() for step in steps for each in step.statements)
        if any("locked" in text and ("order" in text or not is_ordered) for text in texts):
            return True
        return has_skipping_claim(steps, self._runner.views, self._executor, is_ordered=is_ordered)

    def build_refused_trial(self, request: TrialRequest, error: StepError, locks: LockSet) -> Trial:
        refusal = error.build_refusal(self._peer)
        return Trial([Refused(refusal) for _ in request.steps], locks)

    def end_trial(self, locks: LockSet) -> None:
        self._backend.end_trial()
        self._executor.add_intention_locks(locks)
        for totals in self._runner.totals:
            totals.follow_trial()

    def _may_switch_role(self, request: TrialRequest) -> bool:
        """Return whether a write of `request` probably follows a replay with triggers off."""
        needs_replica_role = self._backend.store.replayer.needs_replica_role
        for step in request.steps:
            if step.replay and (step.incoming or step.statements) and needs_replica_role(step.replay):
                return True
        return bool(request.base) and needs_replica_role(request.base)

    def _run_as_sql(self, requests: Sequence[TrialRequest], plans: Mapping[int, Plans]) -> list[Trial]:
        """`plans` has those of the requests with some column copy, by `id`."""
        if not any(switches := list(map(self._may_switch_role, requests))):
            return self._run_on_connection(requests, plans)
        trials = {}
        for switches_role in sorted(set(switches)):
            selected = [each for each, flag in zip(requests, switches, strict=True) if flag is switches_role]
            with self._pool.expect_role_switch() if switches_role else nullcontext():
                trials[switches_role] = iter(self._run_on_connection(selected, plans))
        return [next(trials[flag]) for flag in switches]

    def _run_on_connection(self, requests: Sequence[TrialRequest], plans: Mapping[int, Plans]) -> list[Trial]:
        if len(requests) == 1:
            return [self._run_request(requests[0], plans.get(id(requests[0])))]
        self._wait_for_other_claims(requests)
        trials = self._scheduler.run_independent_trials(
            {index: each for index, each in enumerate(requests) if id(each) not in plans}
        )
        return [
            trials.get(index) or self._run_request(each, plans.get(id(each)))
            for index, each in enumerate(requests)
        ]

    def _wait_for_other_claims(self, requests: Iterable[TrialRequest]) -> None:
        if self._executor.claims.pending_count and any(self.has_claim(each.steps) for each in requests):
            self._executor.claims.wait_for_pending_claims()

    def _run_request(self, request: TrialRequest, plans: Plans | None) -> Trial:
        locks = self._executor.locks = {}
        claims.current_request.set(request)
        plans = plans and exclude_checked_steps(request.steps, plans)
        if is_hot := bool(plans and has_repeated_rows(request.steps, plans)):
            self.copies.load_rows(request.steps, plans or ())
        if self._executor.claims.pending_count:
            self._wait_for_other_claims([request])
        try:
            self._backend.begin_trial(request.base)
            if request.steps and request.steps[0].is_partial:
                self._backend.get_runner().extend_timeout()
            if not (plans and any(plans)):
                return Trial(self._scheduler.run_steps(request.steps, ends_trial=True), locks)
            return Trial(self.copies.run_mixed_steps(request.steps, plans, request.base, is_hot), locks)
        except StepError as error:
            return self.build_refused_trial(request, error, locks)
        finally:
            self.end_trial(locks)
