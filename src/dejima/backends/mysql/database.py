"""Opens a member's MySQL or MariaDB database."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import ExitStack, closing, suppress

from dejima.backends.mysql import installation, table_images
from dejima.backends.mysql.backend import MysqlBackend
from dejima.backends.mysql.catalog import MemberSchema
from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.dialect import MYSQL_DIALECT
from dejima.backends.mysql.errors import LOCK_ERRORS, ServerError
from dejima.config.model import Alliance, PeerConfig, SharedTable
from dejima.engine.adapter import Adapter, ServerWriter
from dejima.engine.copies.table_images import ImagePart, TableImage, decompress_parts
from dejima.engine.definitions import DefinitionTracker
from dejima.engine.interface import Refused, Trial, TrialRequest
from dejima.engine.jobs import UNREADABLE_RESULT, ReserveTables
from dejima.engine.table_definitions import TableDefinitionTracker
from dejima.errors import (
    ConfigurationError,
    DatabaseUnavailableError,
    DejimaError,
    LogGapError,
    StorageError,
    TablesLockedError,
)

PRIVILEGES = "SELECT, INSERT, UPDATE, DELETE, CREATE, TRIGGER, EXECUTE, SHOW VIEW"


class MysqlDatabase(Adapter):
    """One connection runs the trials and applies the commits."""

    needs_sync = False

    def __init__(
        self, connection: Connection, schema: MemberSchema, alliance: Alliance, config: PeerConfig
    ) -> None:
        self.schema = schema
        self.backend = MysqlBackend(connection, schema, config, alliance.settings.max_changed_rows)
        self.store = self.backend.store
        try:
            super().__init__(self.backend, alliance, config)
        except BaseException:
            self.backend.monitor.close()
            raise
        finally:
            self.backend.end_trial()

    def run_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        """The writes of a session stay in the server until other work needs the connection."""
        if not requests:
            self.store.release_trial()
        if not requests or requests[-1].connection_id is None:
            return super().run_trials(requests)
        trials = super().run_trials(requests[:-1])
        self.backend.keeps_trial_open = True
        try:
            trials += super().run_trials(requests[-1:])
        finally:
            self.backend.keeps_trial_open = False
        if any(isinstance(step, Refused) for step in trials[-1].steps):  # Its base may be incomplete.
            self.store.release_trial()
        return trials

    def check_server(self) -> None:
        self.store.repeats_failures = True
        if self.store.check_connection():
            self.store.problem = ""
            self.backend.monitor.start_check()
            with suppress(StorageError):  # The next check repeats it.
                self.store.key_filter.sweep_range()

    def get_problem(self) -> str:
        return self.store.problem or self.backend.monitor.problem

    def get_outside_version(self) -> str:
        monitor = self.backend.monitor
        return f"{monitor.version} {monitor.rebuild_count} {monitor.problem}"

    def get_server_writer(self) -> ServerWriter:
        return self.store

    def get_results(self, idempotency_keys: Sequence[str]) -> list[bytes | None]:
        try:
            return self.store.read_results(idempotency_keys)
        except StorageError:
            return [UNREADABLE_RESULT] * len(idempotency_keys)

    def store_absent_members(self, reasons: Mapping[str, str]) -> bool:
        return self.store.store_absent_members(reasons)

    def describe_shared_table(self, group: str, table: str) -> tuple[str, SharedTable]:
        sql, definition = super().describe_shared_table(group, table)
        return self.backend.prepare_client_statement(sql).texts[0], definition

    def create_definition_tracker(self) -> DefinitionTracker:
        views = {name: [sql] for name, sql in self.schema.views.items()}
        return TableDefinitionTracker(MYSQL_DIALECT, self.list_tables(), lambda: views, _refuse_view_changes)

    def has_current_schema(self) -> bool:
        return not self.backend.monitor.problem

    def take_over(self) -> bool:
        return False

    def read_image_parts(self, url: str, names: Collection[str]) -> Iterable[ImagePart]:
        return table_images.read_tables(url, [self.schema.tables[name] for name in sorted(names)])

    def install_image(self, url: str, image: TableImage) -> None:
        table_images.write_tables(url, decompress_parts(image))

    def reserve_tables(self, url: str, config: PeerConfig, job: ReserveTables) -> None:
        raise DejimaError("a MySQL member cannot run a migration")

    def close(self) -> None:
        self.backend.monitor.close()
        super().close()


def _refuse_view_changes(views: Mapping[str, list[str]]) -> None:
    changes = (
        f"define view {name} as {sql[0]}" if sql else f"drop view {name}" for name, sql in views.items()
    )
    raise LogGapError(f"the database has older views than the log: {'; '.join(changes)}")


def list_prerequisite_errors(url: str, config: PeerConfig) -> list[ConfigurationError]:
    """Return all that `open_mysql_database` would refuse before it compiles the shares."""
    try:
        with closing(Connection(url)) as connection:
            errors = installation.list_server_errors(connection, config.file, durable=True)
            is_empty = not installation.list_table_names(connection)
            return errors if errors or is_empty else MemberSchema(connection, config).list_errors()
    except StorageError as error:
        return [
            ConfigurationError(config.file, "database", str(error), "correct the URL, or start the server")
        ]
    except ConfigurationError as error:
        return [error]


def open_mysql_database(
    alliance: Alliance, config: PeerConfig, url: str, *, durable: bool, is_writer: bool
) -> MysqlDatabase:
    """Unless `is_writer`, the database is neither locked nor changed, and the result can only read."""
    with ExitStack() as cleanup:
        connection = cleanup.enter_context(
            closing((installation.connect_writer if is_writer else Connection)(url))
        )
        try:
            for error in installation.list_server_errors(connection, config.file, durable=durable):
                raise error
            if is_writer:
                installation.create_schema(connection, config)
            schema = MemberSchema(connection, config)
            for error in schema.list_errors():
                raise error
            if is_writer:
                installation.create_own_tables(connection)
                installation.install_triggers(connection, schema, config.name)
            database = MysqlDatabase(connection, schema, alliance, config)
        except ServerError as error:
            if error.number in LOCK_ERRORS and config.is_serving:
                raise TablesLockedError.from_file(config.file) from None
            if error.number in LOCK_ERRORS:
                raise DatabaseUnavailableError(
                    "another connection has a transaction on a managed table"
                ) from None
            fix = f"give the peer's account the privileges {PRIVILEGES} on the database"
            raise ConfigurationError(config.file, "database", str(error), fix) from None
        except ConfigurationError as error:
            if connection.is_closed:  # The rules are not the cause.
                raise DatabaseUnavailableError(error.cause) from None
            raise
        cleanup.pop_all()
    return database
