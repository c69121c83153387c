"""The connections on which trials run."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from functools import lru_cache

from dejima.backends.postgresql.apply.store import PostgresqlStore, check_writer_session
from dejima.backends.postgresql.attachment import Attachment
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.catalog.schema_monitor import SchemaMonitor
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.reader import SharedViews
from dejima.backends.postgresql.schema.installation import LOCK_HOLDER_SETTINGS
from dejima.backends.postgresql.schema.triggers import CONFIRMATION_SECRET
from dejima.backends.postgresql.statements import create_shared_view
from dejima.backends.postgresql.trials.audit import Auditor
from dejima.backends.postgresql.trials.capture import Capture
from dejima.backends.postgresql.trials.notifications import build_notify_settings
from dejima.backends.postgresql.trials.runner import TrialRunner, build_trial_settings
from dejima.backends.postgresql.trials.transaction import TableCheck, TrialTransaction
from dejima.engine.chunks.memory import MemoryBudget
from dejima.errors import DatabaseUnavailableError, StorageError

MAX_CONNECTION_COUNT = 4
_LOCK_SQL_CACHE_SIZE = 256
_DISABLED_TIMEOUTS = {"lock_timeout": "0", "statement_timeout": "0"}
_PINNED_SETTINGS_SQL = (
    "SELECT name, current_setting(name) FROM unnest('{search_path,TimeZone}'::text[]) AS name"
)
"""The compiled rules depend on these, so a later change of the server's defaults must not affect them."""

_switches_role = ContextVar("switches_role", default=False)
current_check: ContextVar[TableCheck | None] = ContextVar("current_check", default=None)
"""It joins the first round trip of the trials that run in this context."""


def build_trial_timeouts() -> dict[str, str]:
    """Return the settings that `RunnerPool.disable_timeouts` suspends."""
    settings = build_trial_settings()
    return {name: settings[name] for name in _DISABLED_TIMEOUTS}


class RunnerPool:
    """Opens a connection when all others are in use or lost."""

    def __init__(
        self,
        url: str,
        schema: MemberSchema,
        store: PostgresqlStore,
        max_changed_rows: int,
        view_sql: str,
        attachment: Attachment | None,
    ) -> None:
        """`view_sql` is the text of all shared views."""
        self.shared_views: SharedViews = {}
        self.auditor = Auditor(schema, self.shared_views)
        self.auditor.refresh_code(store.connection)
        if attachment is None:
            function_names = self.auditor.list_reachable_functions(view_sql)
            self.monitor = SchemaMonitor(store.connection, schema, function_names)
            self.confirmation_secret = CONFIRMATION_SECRET
        else:
            self.monitor, self.confirmation_secret = attachment.monitor, attachment.confirmation_secret
            self.auditor.initial_views = attachment.initial_views
        self.on_open: Callable[[], None] = lambda: None
        """Called when `runners` has gained a connection."""
        self.runners: list[TrialRunner] = []
        self._used_runners: set[TrialRunner] = set()
        self._last_released_runner: TrialRunner | None = None
        self._needs_views = False
        self._has_timeouts = True
        self._view_type_oids: dict[str, list[int]] = {}
        self._pinned_settings: dict[str, str] = dict(store.connection.fetch_rows(_PINNED_SETTINGS_SQL))
        store.connection.change_settings(self._pinned_settings)
        self.get_lock_sql = lru_cache(_LOCK_SQL_CACHE_SIZE)(self._build_lock_sql)
        self._url = url
        self._schema = schema
        self._store = store
        self._max_changed_rows = max_changed_rows
        self.max_transaction_bytes = 0
        """The backend sets it before the first connection opens."""

    def create_capture(self, *, needs_confirmation: bool) -> Capture:
        return Capture(
            self._schema.tables,
            self._view_type_oids,
            self._max_changed_rows,
            MemoryBudget(self.max_transaction_bytes),
            self.confirmation_secret,
            needs_confirmation=needs_confirmation,
        )

    @contextmanager
    def disable_timeouts(self) -> Iterator[None]:
        """Let the opening of the database wait for locks. Unlike a trial, nothing repeats it."""
        self._has_timeouts = False
        for runner in self.runners:
            runner.connection.change_settings(_DISABLED_TIMEOUTS)
        yield
        self._has_timeouts = True
        for runner in self.runners:
            runner.connection.change_settings(build_trial_timeouts())

    def define_shared_view(
        self, name: str, columns: list[str], select_sql: str, type_oids: list[int]
    ) -> None:
        for runner in self.runners:
            create_shared_view(runner.connection, name, columns, select_sql, has_timeout=self._has_timeouts)
        self.shared_views[name], self._view_type_oids[name] = (columns, select_sql), type_oids

    def declare_shared_view(
        self, name: str, columns: list[str], select_sql: str, type_oids: list[int]
    ) -> None:
        """Like `define_shared_view`, but a connection gets the view once a trial needs any."""
        for runner in self.runners:
            runner.lacks_views = True
        self.shared_views[name], self._view_type_oids[name] = (columns, select_sql), type_oids

    def acquire_runner(self) -> TrialRunner:
        """Return the oldest unused runner, whose caches are the warmest."""
        switches_role, last_runner = _switches_role.get(), self._last_released_runner
        if last_runner and last_runner.switches_role is not switches_role and not self._used_runners:
            self._wait_for_rollback(last_runner)
        for runner in self.runners:
            if runner.switches_role is switches_role and runner not in self._used_runners:
                break
        else:
            runner = self._find_other_runner(switches_role)
        self._used_runners.add(runner)
        check = current_check.get()
        runner.transaction.table_check = None if check is None or check.has_succeeded else check
        if runner.lacks_views and (self._needs_views or self.auditor.has_complex_code()):
            with ExitStack() as cleanup:
                cleanup.callback(self.release_runner, runner)
                for name, definition in self.shared_views.items():
                    create_shared_view(runner.connection, name, *definition, has_timeout=self._has_timeouts)
                runner.lacks_views = False
                cleanup.pop_all()
        return runner

    def _find_other_runner(self, switches_role: bool) -> TrialRunner:
        """Return a new runner or, at `MAX_CONNECTION_COUNT`, an unused one of the other kind."""
        unused = [runner for runner in self.runners if runner not in self._used_runners]
        if unused and len(self.runners) >= MAX_CONNECTION_COUNT:
            return unused[0]
        self.runners.append(runner := self._open_runner())
        runner.switches_role, runner.lacks_views = switches_role, bool(self.shared_views)
        self.on_open()
        return runner

    def _wait_for_rollback(self, runner: TrialRunner) -> None:
        """Keep a trial from meeting the row locks of its predecessor on the other kind of connection."""
        if not runner.connection.has_unread_results():
            return
        self._used_runners.add(runner)
        try:
            with suppress(DatabaseUnavailableError):
                runner.connection.finish_calls()
        finally:
            self.release_runner(runner)

    @contextmanager
    def expect_role_switch(self) -> Iterator[None]:
        """Give the enclosed trials connections of their own, so that the others keep their cached plans."""
        token = _switches_role.set(True)
        try:
            yield
        finally:
            _switches_role.reset(token)

    def run_sentinel(self, min_time: float) -> None:
        """Make `monitor` notice every change before `min_time`. A finished trial may already have."""
        for runner in self.runners:
            if runner.transaction.begin_time > min_time and runner not in self._used_runners:
                return
        with self.use_connection() as connection:
            connection.fetch_rows(self.monitor.sentinel_sql)

    def _build_lock_sql(self, tables: frozenset[str]) -> str:
        names = ", ".join(f"ONLY {self._schema.tables[name].sql_name}" for name in sorted(tables))
        return f"LOCK {names} IN ROW EXCLUSIVE MODE"

    def try_table_locks(self, tables: frozenset[str]) -> bool:
        """Run the `TableCheck` of `tables` in a round trip of its own. Return whether it has succeeded."""
        runner = None
        try:
            runner = self.acquire_runner()
            runner.transaction.table_check = TableCheck(self.get_lock_sql(tables))
            runner.transaction.queue_begin()
            try:
                runner.start_calls([], rolls_back=True)
            finally:
                runner.connection.finish_calls()
            runner.transaction.record_rollback()
            return True
        except StorageError:
            return False
        finally:
            if runner:
                self.release_runner(runner)

    def list_backend_pids(self) -> list[int]:
        return [runner.connection.backend_pid for runner in self.runners]

    def require_shared_views(self) -> bool:
        """Define the views on each connection from now on. Return whether a used connection lacks them."""
        self._needs_views = True
        return any(runner.lacks_views for runner in self._used_runners)

    def release_runner(self, runner: TrialRunner) -> None:
        try:
            if not (is_closed := runner.connection.is_closed()):
                runner.end_trial()
                runner.connection.trim_commands()
        except DatabaseUnavailableError:
            is_closed = runner.connection.is_closed()
        self._used_runners.remove(runner)
        self._last_released_runner = runner
        if is_closed:
            self.close_unused_runners()

    @contextmanager
    def use_connection(self) -> Iterator[Connection]:
        runner = self.acquire_runner()
        try:
            yield runner.connection
        finally:
            self.release_runner(runner)

    def _open_runner(self) -> TrialRunner:
        settings = {**self._pinned_settings, **build_trial_settings(), **LOCK_HOLDER_SETTINGS}
        settings |= build_notify_settings(settings["search_path"], calls_notify=self._schema.calls_notify)
        connection = Connection(self._url, settings if self._has_timeouts else settings | _DISABLED_TIMEOUTS)
        with ExitStack() as cleanup:
            cleanup.callback(connection.close)
            check_writer_session(connection, self._store.session_key)
            transaction = TrialTransaction(connection, self._store.replayer, self.monitor, self.auditor)
            cleanup.pop_all()
        return TrialRunner(
            connection, transaction, self.create_capture(needs_confirmation=False), self.auditor, self.monitor
        )

    def close_unused_runners(self) -> None:
        for runner in [runner for runner in self.runners if runner not in self._used_runners]:
            runner.connection.close()
            self.runners.remove(runner)
