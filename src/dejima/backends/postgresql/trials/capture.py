"""Turns the notices of the capture triggers into row operations."""

import re
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from functools import cache
from itertools import compress, count, islice

from psycopg import pq

from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.schema.triggers import (
    CONFIRMATION_NOTICE,
    CONFIRMATION_SQL,
    NOTICE_CODES,
    ROW_NOTICE,
    VIEW_NOTICE,
    define_capture_trigger,
)
from dejima.backends.postgresql.trials.notifications import parse_trace
from dejima.backends.postgresql.values import TEXT_OID, Decoder, get_decoder
from dejima.engine.backend import Operation
from dejima.engine.chunks.encoding import MAX_UNPACKED_COUNT, ChunkList, OperationLog
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.refusals import TRANSACTION_TOO_LARGE, StepError, build_row_limit_error
from dejima.model.transactions import Status
from dejima.rules.codegen import build_function, format_tuple
from dejima.sql.catalog import NOTIFICATION_TABLE
from dejima.sql.text import quote_name

UNCAPTURED_EFFECT = "uncaptured_effect"

_MAX_ROW_BYTES = 128 * 2**20
"""Replay passes the images of a row as jsonb, which holds at most 256 MiB."""
_NOTICE_OVERHEAD_BYTES, _FIELD_OVERHEAD_BYTES = 192, 32
_EVENTS = {ord(name[0]): (name,) for name in ("INSERT", "UPDATE", "DELETE")} | {
    ord("M"): ("DELETE", "INSERT")
}
_NOTIFICATION_TABLE = NOTIFICATION_TABLE.encode()
_ROW_ID_SEPARATOR = b"+"
_QUOTE = ord('"')
_UNESCAPE_CODE = "".join(f".replace({2 * character!r}, {character!r})" for character in (b'"', b"\\"))
_SQLSTATE, _TABLE, _MESSAGE, _DETAIL = (
    int(pq.DiagnosticField[name]) for name in ("SQLSTATE", "TABLE_NAME", "MESSAGE_PRIMARY", "MESSAGE_DETAIL")
)
_FIELD_PATTERN = re.compile(rb'[(,]((?:"[^"]*+")++|[^,)]*+)')


def build_schema_error(detail: str = "") -> StepError:
    message = "another connection changed the database schema: restart the peer"
    return StepError("schema_changed", message, detail, Status.UNAVAILABLE)


def build_effect_error(detail: str) -> StepError:
    message = "a statement has an effect other than changing rows of managed tables"
    return StepError(UNCAPTURED_EFFECT, message, detail, Status.INVALID)


def _format_decoding(field: str, index: int, decode: Decoder) -> str:
    unquoted = f"{field}[1:-1]{_UNESCAPE_CODE}"
    text = field if decode is int else f"{unquoted} if {field}[0] == {_QUOTE} else {field}"
    return f"(decode_{index}({text}) if {field} else None)"


class _ChangeDecoder:
    """A change is the initial of its event, followed by record literals. M is a move between partitions."""

    def __init__(self, name: str, type_oids: Sequence[int], sequence_count: int = 0) -> None:
        self.width = width = len(type_oids)
        decoders: list[Decoder] = [*map(get_decoder, type_oids), *[int] * sequence_count]
        names = {f"decode_{index}": decode for index, decode in enumerate(decoders)}
        old, new = ([f"{prefix}_{index}" for index in range(len(decoders))] for prefix in ("old", "new"))
        old_values, new_values = (
            list(map(_format_decoding, fields, count(), decoders)) for fields in (old, new)
        )
        padding = ["None"] * sequence_count
        old_image = format_tuple(old_values[:width] + padding)
        updated_values = [
            f"old[{index}] if new_{index} == old_{index} else {new_values[index]}" for index in range(width)
        ]
        cases = {
            "I": (new, f"None, {format_tuple(new_values)}"),
            "U": (
                old[:width] + new[:width],
                f"(old := {old_image}), {format_tuple(updated_values + padding)}",
            ),
            "D": (old[:width], f"{old_image}, None"),
            "M": (old[:width] + new, f"{old_image}, {format_tuple(new_values[:width] + padding)}"),
        }
        self._functions: dict[int, Callable[[list[bytes]], Operation]] = {
            ord(event): build_function(
                "fields", [f"{format_tuple(fields or ['_'])} = fields", f"return {name!r}, {images}"], names
            )
            for event, (fields, images) in cases.items()
        }

    def decode_change(self, change: bytes) -> Operation:
        fields = (
            _FIELD_PATTERN.findall(change)
            if _QUOTE in change
            else change[2:-1].replace(b")(", b",").split(b",")
        )
        try:
            return self._functions[change[0]](fields)
        except UnicodeError:
            raise StepError("invalid_value", "a row has text that is not valid UTF-8") from None
        except (ValueError, LookupError):
            raise build_schema_error() from None


class Spill:
    """All operations of a trial, compressed. Those that `operations` also has are copied in order."""

    def __init__(self, chunks: ChunkList) -> None:
        self.chunks = chunks
        self.operations: Sequence[Operation] = ()
        self.copied_count = 0

    def add_operations(self, operations: Sequence[Operation]) -> None:
        self.chunks.add_rows([*self.operations[self.copied_count :], *operations])
        self.copied_count = len(self.operations)


class Capture:
    """Collects the notices of one connection.

    The operations of `move_operations` are provisional: a subtransaction may have undone them, and code that
    the peer has not analyzed may have forged them. For the actual ones, set `needs_confirmation` before the
    statements, run `build_confirmation` after them, and then call `take_confirmed_operations`.
    """

    def __init__(
        self,
        tables: Mapping[str, StoredTable],
        view_type_oids: Mapping[str, Sequence[int]],
        max_changed_rows: int,
        budget: MemoryBudget,
        confirmation_secret: bytes,
        *,
        needs_confirmation: bool,
    ) -> None:
        self.needs_confirmation = needs_confirmation
        self.confirmation_secret = confirmation_secret
        self.max_changed_rows = self.row_limit = max_changed_rows
        self.budget = budget
        """Counts every change. A trial replaces it with that of each step."""
        self.spill: Spill | None = None
        """If set, operations that need no confirmation go there, in chunks."""
        self.is_over_limit = False
        """The running statement will be refused, so the caller should cancel it."""
        self.get_handler_functions: Callable[[], Set[str]] | None = None
        """Is set while notifications are captured. Returns the functions that have exception handlers."""
        self._tables = tables
        self._view_type_oids = view_type_oids
        self._get_decoder = cache(self._build_decoder)
        self._get_trigger_name = cache(self._build_trigger_name)
        self._row_notices: list[tuple[bytes, bytes, bytes]] = []
        self._view_notices: list[tuple[bytes, bytes, bytes]] = []
        self._limit_error: StepError | None = None
        self._spilled_count = 0
        self._provisional_operations = OperationLog()
        self._row_ids: list[bytes] = []
        """One for each of `_provisional_operations`."""
        self._taken_count = 0
        """The number of `_provisional_operations` before those of the running statement."""
        self.packs_operations = False
        """Large statements compress their provisional operations, which then do not count in `budget`."""
        self._confirmed_row_ids: set[bytes] = set()
        self._traced_row_ids: list[bytes] = []
        """Those of NOTIFY statements, which the server does not confirm."""
        self._trigger_names: set[str] = set()

    def _build_decoder(self, code: bytes, encoded_name: bytes) -> _ChangeDecoder:
        name = encoded_name.decode(errors="replace")
        if code == VIEW_NOTICE and name in self._view_type_oids:
            return _ChangeDecoder(name, self._view_type_oids[name])
        if name == NOTIFICATION_TABLE:
            return _ChangeDecoder(name, (TEXT_OID, TEXT_OID))
        if (table := self._tables.get(name)) is None:
            raise build_schema_error()
        if not table.columns:  # An empty image cannot be told from a missing one.
            message = f"table {name} has no columns, so its rows cannot be written; add a column"
            raise StepError("unsupported_feature", message, status=Status.INVALID)
        type_oids = [column.type_oid for column in table.columns.values()]
        return _ChangeDecoder(name, type_oids, len(table.sequences))

    def _build_trigger_name(self, table_name: str, event: str) -> str:
        table = self._tables[table_name]
        return f"{quote_name(table.schema_name)}.{define_capture_trigger(table, event).get_name()}"

    def handle_notice(self, notice: pq.abc.PGresult) -> bool:
        """Return whether `notice` has one of `NOTICE_CODES`."""
        get_field = notice.error_field
        if (code := get_field(_SQLSTATE)) not in NOTICE_CODES:
            self.add_trace(get_field(_MESSAGE) or b"", get_field(pq.DiagnosticField.CONTEXT) or b"")
            return False
        self.add_notice(code, get_field(_TABLE) or b"", get_field(_DETAIL) or b"", get_field(_MESSAGE) or b"")
        return True

    def add_trace(self, message: bytes, call_stack: bytes) -> None:
        """Record the NOTIFY statement that a debug `message` reports, if any."""
        if self.get_handler_functions is None:
            return
        try:
            change = parse_trace(message.decode(), call_stack.decode(), self.get_handler_functions())
        except ValueError as error:
            self._limit_error, self.is_over_limit = build_effect_error(str(error)), True
            return
        if change:
            row_id = b"N%d" % len(self._traced_row_ids)
            if self.needs_confirmation:
                self._traced_row_ids.append(row_id)
            self.add_notice(ROW_NOTICE, _NOTIFICATION_TABLE, row_id, change)

    def count_rows(self) -> int:
        """Return the number of rows that the running statement has changed."""
        return self._spilled_count + len(self._row_notices) + len(self._view_notices)

    def add_notice(self, code: bytes, table: bytes, detail: bytes, message: bytes) -> None:
        """Record the fields of a notice whose SQLSTATE `code` is one of `NOTICE_CODES`."""
        if code == CONFIRMATION_NOTICE:
            if len(self._confirmed_row_ids) <= 2 * self.max_changed_rows:  # A move has two.
                self._confirmed_row_ids.add(detail)
            return
        notices = self._row_notices if code == ROW_NOTICE else self._view_notices
        if self.is_over_limit or (table == _NOTIFICATION_TABLE and not self.get_handler_functions):
            return
        try:
            if message.startswith(b"M"):
                self._merge_move(table, message[1:])
                return
            if (self.spill or self.packs_operations) and not self._may_continue_move(table, message):
                self._pack_notices()
            notices.append((table, detail, message))
            self.budget.byte_count += self._estimate_bytes(code, table, message)
            self._check_limits()
        except StepError as error:
            self._limit_error, self.is_over_limit = error, True

    def _pack_notices(self) -> None:
        if (
            self.spill
            and len(self._row_notices) >= self.spill.chunks.rows_per_chunk
            and not self.needs_confirmation
        ):
            self._spill_notices(self.spill)
        elif self.packs_operations and len(self._row_notices) > MAX_UNPACKED_COUNT:
            self._release_budget()
            self._decode_notices()

    def _may_continue_move(self, table: bytes, message: bytes) -> bool:
        last_table, _, last_message = self._row_notices[-1] if self._row_notices else (b"", b"", b"")
        return last_table == table and (last_message[:1], message[:1]) == (b"D", b"I")

    def _merge_move(self, table: bytes, old_image: bytes) -> None:
        """Make one update of the deletion and the insertion that have moved a row to another partition."""
        notices = self._row_notices
        indexes = list(islice((n for n in reversed(range(len(notices))) if notices[n][0] == table), 2))
        changes = [notices[index][2] for index in indexes]
        if changes[1:] != [b"D" + old_image] or not changes[0].startswith(b"I"):
            raise build_effect_error("a trigger writes other rows while a row moves to another partition")
        (_, new_row_id, new), (_, old_row_id, old) = map(notices.pop, indexes)
        notices.append((table, old_row_id + _ROW_ID_SEPARATOR + new_row_id, b"M" + old[1:] + new[1:]))

    def _estimate_bytes(self, code: bytes, table: bytes, change: bytes) -> int:
        if len(change) > _MAX_ROW_BYTES:
            message = f"a changed row exceeds the limit of {_MAX_ROW_BYTES} bytes"
            raise StepError(TRANSACTION_TOO_LARGE, message, status=Status.INVALID)
        field_count = self._get_decoder(code, table).width * (2 if change.startswith((b"U", b"M")) else 1)
        return _NOTICE_OVERHEAD_BYTES + _FIELD_OVERHEAD_BYTES * field_count + len(change)

    def _spill_notices(self, spill: Spill) -> None:
        self._release_budget()
        spill.add_operations(self._decode_notices())

    def _release_budget(self) -> None:
        """Record that the row notices are about to be compressed."""
        self._spilled_count += len(self._row_notices)
        for table, _, change in self._row_notices:
            self.budget.byte_count -= self._estimate_bytes(ROW_NOTICE, table, change)

    def _decode_notices(self) -> list[Operation]:
        """Turn the row notices into operations, which are provisional if they need confirmation."""
        notices = self._row_notices
        operations = [self._get_decoder(ROW_NOTICE, table).decode_change(text) for table, _, text in notices]
        if self.needs_confirmation:
            for operation, (_, row_id, text) in zip(operations, notices, strict=True):
                if operation[0] != NOTIFICATION_TABLE:
                    for event in _EVENTS[text[0]]:
                        self._trigger_names.add(self._get_trigger_name(operation[0], event))
                self._row_ids.append(row_id)
            self._provisional_operations.extend(operations)
        notices.clear()
        return operations

    def take_packed_operations(self) -> Iterator[list[Operation]]:
        """Yield the first operations of a large statement in parts. `move_operations` then omits them."""
        while self._taken_count < len(self._row_ids):
            operations = self._provisional_operations[
                self._taken_count : self._taken_count + MAX_UNPACKED_COUNT
            ]
            self._taken_count += len(operations)
            yield operations

    def move_operations(self, operations: list[Operation]) -> list[Operation]:
        """Append the statement's row operations to `operations`, and return its writes to shared tables."""
        if not (self._row_notices or self._view_notices or self._spilled_count or self.is_over_limit):
            return []
        try:
            self._check_limits()
            if self.spill and not self.needs_confirmation:
                self._spill_notices(self.spill)
            for part in self.take_packed_operations() if self._spilled_count else ():
                operations += part
            operations += self._decode_notices()
            self._taken_count = len(self._row_ids)
            if not self._view_notices:
                return []
            return [
                self._get_decoder(VIEW_NOTICE, view).decode_change(change)
                for view, _, change in self._view_notices
            ]
        finally:
            self.clear_changes()

    def _check_limits(self) -> None:
        if self._limit_error or self.budget.byte_count > self.budget.max_bytes:
            raise self._limit_error or self.budget.build_error()
        row_count = len(self._row_notices) + len(self._view_notices) + len(self._row_ids)
        row_count += self.spill.chunks.row_count if self.spill else 0
        if row_count > self.row_limit:
            raise build_row_limit_error(self.max_changed_rows)

    def build_confirmation(self) -> tuple[str, list[bytes]]:
        """Return SQL and its bind parameters. After it, COMMIT succeeds until the next write."""
        self._confirmed_row_ids = set(self._traced_row_ids)
        return CONFIRMATION_SQL, [self.confirmation_secret, ", ".join(self._trigger_names).encode()]

    def take_confirmed_operations(self, *, is_whole_transaction: bool = True) -> OperationLog:
        """Return the provisional operations that the server has confirmed, in execution order.

        With `is_whole_transaction`, raise `StepError` if the server has confirmed any other change.
        """
        for row_id in (each for each in self._row_ids if _ROW_ID_SEPARATOR in each):
            if self._confirmed_row_ids.issuperset(parts := row_id.split(_ROW_ID_SEPARATOR)):
                self._confirmed_row_ids.difference_update(parts)
                self._confirmed_row_ids.add(row_id)
        are_confirmed = [row_id in self._confirmed_row_ids for row_id in self._row_ids]
        operations, confirmed_count = self._provisional_operations, len(self._confirmed_row_ids)
        self._confirmed_row_ids.difference_update(self._row_ids)
        # The server reports each row version once, so a second notice with its identifier is forged.
        is_forged = sum(are_confirmed) != confirmed_count - len(self._confirmed_row_ids)
        is_complete = not (is_whole_transaction and self._confirmed_row_ids)
        self.reset()
        if not all(are_confirmed):
            provisional, operations, flags = operations, OperationLog(), iter(are_confirmed)
            for chunk in provisional.iterate_chunks():
                operations.extend(compress(chunk, flags))
        if is_forged or not is_complete:
            message = "the captured rows differ from those that the transaction changed"
            raise StepError(UNCAPTURED_EFFECT, message, status=Status.INVALID)
        return operations

    def clear_changes(self) -> None:
        """Discard the notices of the current statement."""
        self._spilled_count, self._limit_error, self.is_over_limit = 0, None, False
        self._row_notices.clear()
        self._view_notices.clear()

    def reset(self) -> None:
        """Discard all state of the current transaction."""
        self.clear_changes()
        self.budget = MemoryBudget(self.budget.max_bytes)
        self._provisional_operations, self._row_ids, self._taken_count = OperationLog(), [], 0
        self._confirmed_row_ids.clear()
        self._traced_row_ids.clear()
        self._trigger_names.clear()
