"""Opens a member's PostgreSQL database."""

import logging
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from typing import Any

import psycopg

from dejima.config.model import Alliance, PeerConfig
from dejima.config.peer import NO_MIRROR
from dejima.database import refusals
from dejima.database.engine import Engine
from dejima.database.interface import Commit, Step, Trial, exclude_committed
from dejima.database.postgresql import installation, queries
from dejima.database.postgresql.backend import PostgresqlBackend
from dejima.database.postgresql.capture import Capture
from dejima.database.postgresql.column_copies import CachedCopyRunner
from dejima.database.postgresql.connection import Connection
from dejima.database.postgresql.errors import ServerError
from dejima.database.postgresql.lookahead import Lookahead
from dejima.database.postgresql.schema import MemberSchema
from dejima.database.postgresql.store import PostgresqlStore
from dejima.database.postgresql.trials import LOCK_TIMEOUT_SECONDS
from dejima.errors import ConfigurationError
from dejima.transactions import Statement

FIRST_LOCK_TIMEOUT_SECONDS = 0.003
"""It ends a trial's deadlock with a running apply, which the server would detect only after a second."""

MAX_APPLY_DELAY_SECONDS = 0.25
"""A session that blocks a decided commit for this long is terminated, as on a hot standby."""

LARGE_STATEMENT_TIMEOUT_SECONDS = 120.0
"""The time of a statement includes that of its capture trigger for each row."""

_MIN_SERVER_VERSION = 15_00_00
_TERMINATE_BLOCKERS_SQL = """SELECT pid, pg_terminate_backend(pid) FROM unnest(pg_blocking_pids($1)) AS pid
WHERE pid <> pg_backend_pid() AND EXISTS (SELECT FROM pg_stat_activity AS writer
    WHERE writer.pid = $1 AND wait_event IN ('relation', 'transactionid', 'tuple'))"""

logger = logging.getLogger(__name__)


def _may_be_caused_by_apply(code: str, start_time: float) -> bool:
    """These are a lock timeout, a failed replay, and a cancellation before the statement timeout is due."""
    if code == "statement_timeout":
        return time.monotonic() - start_time < refusals.STATEMENT_TIMEOUT_SECONDS
    return code in ("database_busy", "conflict")


class PostgresqlDatabase(Engine):
    """One connection runs trials with triggers on, and another applies commits with triggers off."""

    def __init__(
        self, url: str, connections: tuple[Connection, Connection], alliance: Alliance, config: PeerConfig
    ) -> None:
        self.trial_connection, self.apply_connection = connections
        with self.apply_connection.open_session() as session:
            installation.lock_database(session)
            installation.create_schema(session, url, config)
            schema = self.schema = MemberSchema(session, config)
            session.execute("SET session_replication_role = origin")  # Tests the privilege before installing.
            installation.install_objects(session, schema, config.name)
        settings = alliance.settings
        store = PostgresqlStore(self.apply_connection, schema.tables, settings.idempotency_retention_seconds)
        self._postgresql = PostgresqlBackend(
            url, config.name, self.trial_connection, schema, store, settings.max_changed_rows
        )
        super().__init__(self._postgresql, alliance, config)
        if self._postgresql.can_run_ahead:
            lookahead = Lookahead(self._runner.views, self._executor, self._predictor.evaluate_update)
            self._postgresql.runner.lookahead = lookahead
        self._copies = CachedCopyRunner(
            self._runner, self._executor, self._predictor, schema.tables, self._postgresql.runner
        )
        self._table_oids = b"{%s}" % b",".join(b"%d" % table.oid for table in schema.tables.values())
        self._fingerprint = self._read_fingerprint()
        self._next_termination_time = 0.0
        self._running_commits: Sequence[Commit] = ()
        self.apply_connection.on_wait = self._terminate_blockers
        self.trial_connection.change_settings({"lock_timeout": f"{FIRST_LOCK_TIMEOUT_SECONDS}s"})

    def run_trial(self, steps: Sequence[Step], base: Sequence[Any] = ()) -> Trial:
        store, start_time = self._postgresql.store, time.monotonic()
        store.is_recovering = False
        plans = list(map(self._copies.find_plan, steps))
        if not self._postgresql.has_schema_changed:
            with suppress(refusals.StepError):
                if trial := self._copies.run_trial(steps, plans, base):
                    return trial
        self._execute_steps = partial(self._copies.run_mixed_steps, plans=plans, base=base)
        if base and len(remainder := exclude_committed(base, self._running_commits)) < len(base):
            store.collect_commits(blocks=True)
            self.prefetch_trials(())
            base = remainder
        trial = self._run_steps(steps, base)
        if any(
            step.refusal and _may_be_caused_by_apply(step.refusal.code, start_time) for step in trial.steps
        ):
            store.collect_commits(blocks=True)
            with self._change_timeout("lock_timeout", LOCK_TIMEOUT_SECONDS, FIRST_LOCK_TIMEOUT_SECONDS):
                return self._run_steps(steps, base)
        return trial

    def create_capture(self) -> Capture:
        """Return the capture of a client's own connection, which must have `CAPTURE_SETTINGS`."""
        runner = self._postgresql.runner
        return Capture(
            self.schema.tables,
            runner.view_type_oids,
            runner.capture.max_changed_rows,
            needs_confirmation=True,
        )

    def _run_steps(self, steps: Sequence[Step], base: Sequence[Any]) -> Trial:
        backend = self._postgresql
        backend.remaining_statement_count = len(steps[0].statements) if len(steps) == 1 else -1
        return super().run_trial(steps, base)

    def capture_statements(self, statements: Sequence[Statement]) -> Trial:
        with self._change_timeout(
            "statement_timeout", LARGE_STATEMENT_TIMEOUT_SECONDS, refusals.STATEMENT_TIMEOUT_SECONDS
        ):
            return super().capture_statements(statements)

    @contextmanager
    def _change_timeout(self, name: str, seconds: float, default_seconds: float) -> Iterator[None]:
        self.prefetch_trials(())
        self.trial_connection.change_settings({name: f"{seconds}s"})
        try:
            yield
        finally:
            self.trial_connection.change_settings({name: f"{default_seconds}s"})

    def prefetch_trials(self, trials: Iterable[Sequence[Step]]) -> None:
        sql_trials = []
        copy_steps: list[Step] = []
        copy_plans = []
        for steps in trials:
            if all(plans := list(map(self._copies.find_plan, steps))):
                copy_steps += steps
                copy_plans += plans
            else:
                sql_trials.append(steps)
        if copy_steps:
            self._copies.load_rows(copy_steps, copy_plans)
        self._postgresql.runner.prefetch_trials(sql_trials)

    def start_apply(self, commits: Sequence[Commit], position: int, now: float) -> bool:
        """The totals of grouped views must change at the same moment as the rows, so they rule this out."""
        if self._totals:
            return False
        self._postgresql.store.send_commits(commits, position, now)
        self._running_commits = commits
        return True

    def is_apply_running(self) -> bool:
        return not self._postgresql.store.collect_commits(blocks=False)

    def get_apply_socket(self) -> int | None:
        return self.apply_connection.libpq.socket if self._running_commits else None

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        self.prefetch_trials(())
        super().apply_commits(commits, position, now)
        self._running_commits = ()
        self._copies.cache.add_commits(commits)

    def check_server(self) -> None:
        self._copies.cache.images.clear()  # Bounds how long a change that bypasses the guards goes unnoticed.
        self._postgresql.store.collect_commits(blocks=True)
        self._postgresql.store.key_filter.sweep_range()
        self._postgresql.has_schema_changed = self._read_fingerprint() != self._fingerprint

    def _read_fingerprint(self) -> object:
        connection = self.apply_connection
        return connection.execute_command(connection.get_command(queries.FINGERPRINT), [self._table_oids])[0]

    def _terminate_blockers(self, elapsed_seconds: float) -> None:
        if elapsed_seconds < MAX_APPLY_DELAY_SECONDS or time.monotonic() < self._next_termination_time:
            return
        self._next_termination_time = time.monotonic() + MAX_APPLY_DELAY_SECONDS
        self.prefetch_trials(())
        connection, arguments = self.trial_connection, [b"%d" % self.apply_connection.libpq.backend_pid]
        try:
            for pid, _ in connection.execute_command(
                connection.get_command(_TERMINATE_BLOCKERS_SQL), arguments
            )[0]:
                logger.warning("blocking_session_terminated", extra={"backend_pid": pid})
        except ServerError as error:
            logger.warning("apply_blocked", extra={"cause": error.primary_message})

    def close(self) -> None:
        self.trial_connection.close()
        super().close()


def open_postgresql_database(
    alliance: Alliance, config: PeerConfig, url: str, *, durable: bool
) -> PostgresqlDatabase:
    try:
        with ExitStack() as cleanup:
            trial_connection, apply_connection = (
                cleanup.enter_context(closing(Connection(url))) for _ in range(2)
            )
            if (version := apply_connection.libpq.server_version) < _MIN_SERVER_VERSION:
                cause = f"the server has version {version // 10_000}"
                raise ConfigurationError(config.file, "database", cause, "use PostgreSQL 15 or later")
            _set_durability(apply_connection, durable=durable, has_mirror=config.mirror != NO_MIRROR)
            database = PostgresqlDatabase(url, (trial_connection, apply_connection), alliance, config)
            cleanup.pop_all()
        return database
    except psycopg.Error as error:
        fix = "correct the URL, or grant its role the privileges in docs/postgresql.md"
        raise ConfigurationError(config.file, "database", str(error), fix) from None


def _set_durability(connection: Connection, *, durable: bool, has_mirror: bool) -> None:
    """Keep the member's `synchronous_commit`. Only a mirrored log makes "off" durable."""
    with connection.open_session() as session:
        [(level,)] = session.execute("SHOW synchronous_commit")
    if not durable or (level == "off" and not has_mirror):
        connection.change_settings({"synchronous_commit": "on" if durable else "off"})
