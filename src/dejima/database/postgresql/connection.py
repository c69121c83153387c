"""A connection that sends any number of prepared commands in one round trip."""

import re
import select
import time
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import count
from typing import Any

import psycopg
from msgspec import Struct
from psycopg import pq
from psycopg.conninfo import conninfo_to_dict
from psycopg.rows import namedtuple_row

from dejima.changes import Row
from dejima.database.postgresql.errors import INDETERMINATE_DATATYPE, ServerError
from dejima.database.postgresql.values import TEXT_OID, Decoder, get_decoder
from dejima.database.refusals import StepError
from dejima.errors import DatabaseUnavailableError

Session = psycopg.Connection[Any]
Arguments = Sequence[bytes | None] | None
NoticeHandler = Callable[[pq.abc.PGresult], None]
RowCollector = Callable[[Iterator[Row]], list[Row]]

_CONNECTION_DEFAULTS = {
    "application_name": "dejima",
    "target_session_attrs": "read-write",
    "connect_timeout": 3,
    "keepalives_idle": 2,
    "keepalives_interval": 1,
    "tcp_user_timeout": 10_000,
}
_SESSION_SETTINGS = {
    "bytea_output": "hex",
    "client_min_messages": "error",
    "DateStyle": "ISO",
    "default_transaction_isolation": "read committed",
    "extra_float_digits": "1",
    "idle_in_transaction_session_timeout": "0",
    "idle_session_timeout": "0",
    "IntervalStyle": "postgres",
    "jit": "off",
    "lock_timeout": "0",
    "row_security": "off",
    "standard_conforming_strings": "on",
    "statement_timeout": "0",
    # The server must release the locks of a peer whose machine is gone.
    "tcp_keepalives_idle": "5",
    "tcp_keepalives_interval": "1",
    "tcp_keepalives_count": "5",
}
_MAX_COMMAND_COUNT = 2048
_CHUNK_ROW_COUNT = 64
_WAIT_INTERVAL_MS = 20
_FATAL_ERROR = int(pq.ExecStatus.FATAL_ERROR)
_PIPELINE_SYNC = int(pq.ExecStatus.PIPELINE_SYNC)


class Command(Struct, gc=False):
    """A prepared statement."""

    name: bytes
    columns: list[str]
    type_oids: list[int]
    decoders: list[tuple[int, Decoder]]


Call = tuple[Command, Arguments]
Result = tuple[Command, list[Row], int]
"""A command, its rows and its row count."""


class Connection:
    """A failed command raises `ServerError`, and a lost connection `DatabaseUnavailableError`."""

    def __init__(self, url: str) -> None:
        parameters: dict[str, Any] = _CONNECTION_DEFAULTS | conninfo_to_dict(url, client_encoding="UTF8")
        try:
            self._session: Session = psycopg.connect(
                autocommit=True, prepare_threshold=None, row_factory=namedtuple_row, **parameters
            )
        except psycopg.OperationalError as error:
            raise DatabaseUnavailableError(str(error)) from None
        self.libpq = self._session.pgconn
        self.libpq.notice_handler = None
        self.libpq.enter_pipeline_mode()
        self.libpq.nonblocking = 0
        self.queue: list[Call] = []
        """Calls that precede the next executed one. Their results are discarded."""
        self.on_wait: Callable[[float], None] = lambda elapsed_seconds: None
        """Called periodically during a round trip, with its duration so far."""
        self.round_trip_count = 0
        self._poller = select.poll()
        self._poller.register(self.libpq.socket, select.POLLIN)
        self._commands: dict[tuple[str, tuple[int, ...]], Command] = {}
        self._command_numbers = count()
        self._unread_sync_count = 0
        self._send_time = self._canceled_send_time = 0.0
        self._row_count = 0
        self._queued_error: ServerError | None = None
        self.change_settings(_SESSION_SETTINGS)

    @contextmanager
    def open_session(self) -> Iterator[Session]:
        """Yield psycopg's own interface, for work outside the commit path."""
        try:
            self._discard_results()
            self.libpq.exit_pipeline_mode()
            try:
                yield self._session
            finally:
                if not self._session.closed:
                    self.libpq.enter_pipeline_mode()
        except psycopg.Error as error:
            if self._session.closed:
                raise DatabaseUnavailableError(str(error)) from None
            raise

    def change_settings(self, settings: Mapping[str, str]) -> None:
        sql = "SELECT set_config(name, value, false) FROM unnest(%s::text[], %s::text[]) AS s (name, value)"
        with self.open_session() as session:
            session.execute(sql, (list(settings), list(settings.values())))

    def get_command(self, sql: str, type_oids: tuple[int, ...] = ()) -> Command:
        """Return a cached command, which is valid until `trim_commands`."""
        command = self._commands.get((sql, type_oids))
        if command is None:
            command = self._commands[sql, type_oids] = self.prepare_command(sql, type_oids)
        return command

    def trim_commands(self, max_count: int = _MAX_COMMAND_COUNT) -> None:
        """Deallocate the oldest cached commands. No transaction may be open."""
        while len(self._commands) > max_count:
            command = self._commands.pop(next(iter(self._commands)))
            with self.open_session() as session:
                session.execute(b"DEALLOCATE " + command.name)

    def prepare_command(self, sql: str, type_oids: Sequence[int] = ()) -> Command:
        """Prepare `sql`. A parameter whose type the server cannot infer is text, as a literal would be."""
        self.execute_queue()
        name, types = b"dejima_%d" % next(self._command_numbers), list(type_oids)
        with self.open_session() as session:
            while True:
                try:
                    with session.transaction():  # A savepoint, if a trial is open.
                        _check_result(self.libpq.prepare(name, sql.encode(errors="surrogatepass"), types))
                        return _describe_command(name, _check_result(self.libpq.describe_prepared(name)))
                except ServerError as error:
                    if session.closed:
                        raise DatabaseUnavailableError(str(error)) from None
                    number = re.search(r"\$(\d+)", error.primary_message)
                    if error.sqlstate != INDETERMINATE_DATATYPE or not number or int(number[1]) > len(types):
                        raise
                    types[int(number[1]) - 1] = TEXT_OID

    def execute_queue(self) -> None:
        if self.queue:
            try:
                self.execute_command(*self.queue.pop())
            except ServerError as error:
                error.was_queued = True
                raise

    def execute_command(
        self, command: Command, arguments: Arguments = None, collect_rows: RowCollector = list
    ) -> tuple[list[Row], int]:
        """Run the queue and `command` in one transaction. Return its rows and its row count."""
        [result] = self.execute_calls([(command, arguments)], collect_rows)
        return result[1:]

    def execute_calls(
        self, calls: Sequence[Call], collect_rows: RowCollector, notice_handler: NoticeHandler | None = None
    ) -> Generator[Result, None, None]:
        """Run the queue and `calls`, and yield the result of each call as it arrives."""
        queued_count = len(self.queue)
        self.queue += calls
        try:
            self.send_queue()
            self.round_trip_count += 1
            try:
                if self._unread_sync_count > 1:
                    self._discard_results(1)
                for _ in range(queued_count):
                    while (result := self._read_result()) is not None:
                        if result.status == _FATAL_ERROR:
                            raise ServerError(result, was_queued=True)
                self.libpq.notice_handler = notice_handler
                for command, _ in calls:
                    if command.decoders:
                        self.libpq.set_chunked_rows_mode(_CHUNK_ROW_COUNT)
                        yield command, collect_rows(self._read_rows(command)), self._row_count
                    else:
                        while (result := self._read_result()) is not None:
                            self._row_count = _check_result(result).command_tuples or 0
                        yield command, [], self._row_count
            except StepError:
                self.cancel_command()
                raise
            finally:
                self.libpq.notice_handler = None
                self._discard_results()
        except psycopg.OperationalError as error:
            raise DatabaseUnavailableError(str(error)) from None

    def send_queue(self) -> None:
        """Send the queued calls without waiting for them."""
        try:
            for command, arguments in self.queue:
                self.libpq.send_query_prepared(command.name, arguments)
            self.libpq.pipeline_sync()
        except psycopg.OperationalError as error:
            raise DatabaseUnavailableError(str(error)) from None
        finally:
            self.queue.clear()
        self._unread_sync_count += 1
        self._send_time = time.monotonic()

    def collect_results(self, *, blocks: bool, results: list[pq.abc.PGresult] | None = None) -> bool:
        """Return whether the calls of `send_queue` have ended. If one of them failed, raise its error.

        The result of each call is appended to `results`.
        """
        libpq = self.libpq
        try:
            libpq.consume_input()
            while self._unread_sync_count:
                if not blocks and libpq.is_busy():
                    self.on_wait(time.monotonic() - self._send_time)
                    return False
                if (result := self._skip_result()) is None:
                    continue
                if results is not None:
                    results.append(result)
                if result.status == _FATAL_ERROR:
                    self._queued_error = self._queued_error or ServerError(result, was_queued=True)
        except psycopg.OperationalError as error:
            raise DatabaseUnavailableError(str(error)) from None
        self.round_trip_count += 1
        queued_error, self._queued_error = self._queued_error, None
        if queued_error is not None:
            raise queued_error
        return True

    def _read_rows(self, command: Command) -> Iterator[Row]:
        while (result := self._read_result()) is not None:
            self._row_count = _check_result(result).command_tuples or 0
            yield from decode_rows(command, result)

    def _read_result(self) -> pq.abc.PGresult | None:
        libpq = self.libpq
        while libpq.is_busy():
            if self._poller.poll(_WAIT_INTERVAL_MS):
                libpq.consume_input()
            self.on_wait(time.monotonic() - self._send_time)
        return libpq.get_result()

    def _discard_results(self, remaining_sync_count: int = 0) -> None:
        while self._unread_sync_count > remaining_sync_count:
            self._skip_result()

    def _skip_result(self) -> pq.abc.PGresult | None:
        result = self._read_result()
        if result is not None and result.status == _PIPELINE_SYNC:
            self._unread_sync_count -= 1
        elif self.libpq.status:
            raise psycopg.OperationalError("the server closed the connection")
        return result

    def cancel_command(self) -> None:
        """Cancel the running round trip, unless that was already done."""
        if self._canceled_send_time != self._send_time:
            self._canceled_send_time = self._send_time
            self._session.cancel_safe()

    def close(self) -> None:
        self._session.close()


def decode_rows(command: Command, result: pq.abc.PGresult) -> Iterator[Row]:
    for row_index in range(result.ntuples):
        yield tuple(
            [
                None if (text := result.get_value(row_index, index)) is None else decode(text)
                for index, decode in command.decoders
            ]
        )


def _check_result(result: pq.abc.PGresult) -> pq.abc.PGresult:
    if result.status == _FATAL_ERROR:
        raise ServerError(result, was_queued=False)
    return result


def _describe_command(name: bytes, description: pq.abc.PGresult) -> Command:
    columns = [(description.fname(index) or b"").decode() for index in range(description.nfields)]
    type_oids = list(map(description.ftype, range(description.nfields)))
    return Command(name, columns, type_oids, list(enumerate(map(get_decoder, type_oids))))
