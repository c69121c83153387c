"""Prepared statements and portals."""

import re
from collections.abc import Iterator, Sequence
from copy import copy
from functools import lru_cache, partial
from itertools import zip_longest
from typing import Any

from msgspec import structs
from pygwire import messages

from dejima.backends.sqlite.arithmetic import ARITHMETIC_REMEDY
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.queries import MAX_INLINE_SQL_LENGTH, QueryExecutor
from dejima.frontends.sessions.transaction import QueuedStatement, TransactionManager
from dejima.frontends.sqlite_sessions import syntax, values
from dejima.frontends.sqlite_sessions.arithmetic import OPERATOR_PATTERN, may_need_rewrite, rewrite_arithmetic
from dejima.frontends.sqlite_sessions.assignments import (
    COMPUTATION_PATTERN,
    may_assign_fraction,
    round_assignments,
)
from dejima.frontends.sqlite_sessions.binding import TEMPORAL_TYPES, ParameterBinder, create_binder
from dejima.frontends.sqlite_sessions.commands import parse_command
from dejima.frontends.sqlite_sessions.conditions import find_boolean_columns
from dejima.frontends.sqlite_sessions.inference import (
    CACHED_STATEMENT_COUNT,
    MAX_CACHED_SQL_LENGTH,
    Description,
    find_nested_conditions,
)
from dejima.frontends.sqlite_sessions.json_text import rewrite_json_comparisons
from dejima.model.transactions import Refusal, Statement, StatementResult, attach_original

WRITE_TAGS = {
    "INSERT": "INSERT 0",
    "REPLACE": "INSERT 0",
    "UPDATE": "UPDATE",
    "DELETE": "DELETE",
    "COPY": "COPY",
}
FRACTIONAL_TYPES = {700: "float", 701: "float", values.NUMERIC_OID: "decimal"}
DIVISION_TYPES = values.CONVERTED_TYPES | {
    values.get_type_oid(name): "integer" for name in ("smallint", "integer", "bigint")
}
TRUNCATING_TYPES = {
    values.get_type_oid(name): name for name in ("date", "time", "timestamp", "text", "varchar")
}
"""A cast to one of these types can discard a part of a timestamp, or the type of a number or a boolean."""
RESULT_TYPE_NAMES = {values.get_type_oid(name): name for name in values.RESULT_TYPES}
TEXT_OIDS = values.get_type_oid("text"), values.get_type_oid("varchar")
INDETERMINATE_DATATYPE = "42P18"
NO_DATA = messages.NoData().to_wire()


class PreparedStatement:
    """Its description and its inferred parameter types are those of the schema at its first use."""

    def __init__(self, sql: str, declared_oids: Sequence[int]) -> None:
        self.source = sql
        self.translation = translation = syntax.translate_statement(sql)
        self.is_write = translation.keyword in WRITE_TAGS or translation.locks_rows
        self.command = None if self.is_write else parse_command(sql)
        self.tag = self.command.tag if self.command else WRITE_TAGS.get(translation.keyword, "SELECT")
        padding = [values.UNSPECIFIED_OID] * (translation.parameter_count - len(declared_oids))
        self.parameter_oids = [*declared_oids, *padding]
        for index, cast in translation.casts.items():
            if not (translation.uncast_indexes.get(index) and cast.oid in TRUNCATING_TYPES):
                self.parameter_oids[index] = self.parameter_oids[index] or cast.oid
        if copied_indexes := frozenset(
            index
            for index, cast in translation.casts.items()
            if index in translation.uncast_indexes and cast != (self.parameter_oids[index], ())
        ):
            self.translation = translation = syntax.translate_statement(sql, copied_indexes)
        self._fractional_types = tuple(
            (name, FRACTIONAL_TYPES[oid])
            for name, oid in self._list_effective_oids()
            if oid in FRACTIONAL_TYPES
        )
        self.has_returning = "returning" in sql.lower()
        may_return_rows = translation.keyword == "SELECT" or self.has_returning
        self.boolean_columns = find_boolean_columns(translation.sql) if may_return_rows else []
        self.is_named = False
        self.sent_columns: tuple[list[str], list[str]] | None = None
        """The names and the types in the latest RowDescription. A driver may decode later results by it."""
        self._binder: ParameterBinder | None = None
        self._rewritten_sql = ""
        self._untyped_indexes = frozenset(index for index, oid in enumerate(self.parameter_oids) if not oid)

    async def describe(self, transactions: TransactionManager) -> Description:
        """Determine the result columns, and the parameter types that the client left unspecified."""
        if self._binder is None:
            self._binder = await self._fetch_binder(transactions)
            for index in self._untyped_indexes:
                cast = self.translation.casts.get(index)
                type_name = self._binder.description.parameter_types.get(
                    syntax.get_parameter_name(index), TRUNCATING_TYPES[cast.oid] if cast else "text"
                )
                is_integer = type_name in values.NARROW_INTEGER_TYPES  # Every SQLite column takes 64 bits.
                self.parameter_oids[index] = values.get_type_oid("bigint" if is_integer else type_name)
        description = self._binder.description
        if not description.output_parameters:
            return description
        type_oids, column_types = dict(self._list_effective_oids()), description.column_types.copy()
        for index, name in description.output_parameters.items():
            column_types[index] = RESULT_TYPE_NAMES.get(type_oids.get(name, 0), column_types[index])
        return structs.replace(description, column_types=column_types)

    async def _fetch_binder(self, transactions: TransactionManager) -> ParameterBinder:
        if self.command or self.tag == "COPY" or not self.source:
            columns = self.command.columns if self.command else []
            return ParameterBinder(Description({}, columns, ["text"] * len(columns)))
        read = partial(
            create_binder,
            sql=self.translation.sql,
            temporal_names=self._find_temporal_names(),
            parameter_types=self._fractional_types,
        )
        return await transactions.call_reader(read)

    async def _round_assignments(self, transactions: TransactionManager) -> str:
        sql = self.translation.sql
        is_assignment = self.translation.keyword in ("INSERT", "REPLACE", "UPDATE")
        if not is_assignment:
            return sql
        converted_types = self._find_converted_types()
        decimal_types = {name: kind for name, kind in converted_types.items() if kind == "decimal"}
        types = tuple((dict(self._fractional_types) | decimal_types).items())
        binder = self._binder
        scan = partial(may_assign_fraction, sql=sql)
        has_fractional_operand = types or (binder and binder.has_decimal_division(converted_types))
        if (
            (binder and binder.is_stored_as_integer(dict(types)))
            or (has_fractional_operand and COMPUTATION_PATTERN.search(re.sub(syntax.STRING, "0", sql)))
            or (
                await transactions.call_reader(scan)
                if len(sql) > MAX_INLINE_SQL_LENGTH
                else transactions.context.queries.read_inline(scan)
            )
        ):
            return await transactions.call_reader(partial(round_assignments, sql=sql, parameter_types=types))
        return sql

    async def _rewrite_arithmetic(self, transactions: TransactionManager) -> str:
        sql = await self._round_assignments(transactions)
        if self.command or self.tag == "COPY" or not OPERATOR_PATTERN.search(re.sub(syntax.STRING, "0", sql)):
            return sql
        names = [
            name for name, kind in self._find_converted_types().items() if kind in (*TEMPORAL_TYPES, "time")
        ]
        is_candidate = transactions.context.queries.read_inline(partial(may_need_rewrite, sql=sql))
        divides_decimals = self._binder and self._binder.has_decimal_division(self._find_converted_types())
        if names or is_candidate or divides_decimals:
            rewrite = partial(
                rewrite_arithmetic,
                sql=sql,
                temporal_names=names,
                parameter_types=self._fractional_types,
                checks_only_quotients=not (names or is_candidate),
            )
            return await transactions.call_reader(rewrite)
        return sql

    def _list_effective_oids(self) -> list[tuple[str, int]]:
        """Return the name of each parameter and copy, and its type after its cast."""
        casts, copies = self.translation.casts, self.translation.copied_indexes
        return [
            (
                syntax.get_parameter_name(index),
                casts[index].oid if index in casts and index not in copies else oid,
            )
            for index, oid in enumerate(self.parameter_oids)
        ] + [(syntax.get_copy_name(index), casts[index].oid) for index in copies]

    def _find_converted_types(self) -> dict[str, str]:
        """Return the type of each parameter and constant whose bound form depends on its context."""
        type_names = DIVISION_TYPES if "/" in self.source else values.CONVERTED_TYPES
        return self.translation.temporal_constants | {
            name: type_names[oid] for name, oid in self._list_effective_oids() if oid in type_names
        }

    def _depends_on_context(self) -> bool:
        """Return whether a float parameter may need rounding, or a text may be compared with JSON."""
        return bool(self.is_write and self._fractional_types) or (
            "->>" in self.source and bool(self.parameter_oids)
        )

    def _find_temporal_names(self) -> set[str]:
        return {
            name for name, type_name in self._find_converted_types().items() if type_name in TEMPORAL_TYPES
        }

    async def bind_parameters(
        self, data: Sequence[bytes | None], format_codes: Sequence[int], transactions: TransactionManager
    ) -> Statement:
        if len(data) != len(self.parameter_oids):
            message = f"the statement has {len(self.parameter_oids)} parameters, but {len(data)} were given"
            raise SqlError(errors.PROTOCOL_VIOLATION, message)
        if self._binder and self._find_temporal_names():
            binder = await self._fetch_binder(transactions)  # A column may have got its first values since.
            self._binder = structs.replace(self._binder, uses=binder.uses)
        elif self._untyped_indexes or self._find_converted_types() or self._depends_on_context():
            await self.describe(transactions)
        parameters: dict[str, Any] = dict(self.translation.constants)
        for index, is_binary in enumerate(_expand_formats(format_codes, len(data))):
            oid = self.parameter_oids[index]
            value = values.decode_value(data[index], oid, is_binary)
            cast = self.translation.casts.get(index)
            if cast and index in self.translation.copied_indexes:
                is_parsed = index in self._untyped_indexes and not is_binary and type(value) is not str
                operand = values.decode_value(data[index], cast.oid, False) if is_parsed else value
                parameters[syntax.get_copy_name(index)] = cast.convert_value(operand)
                cast = None
            if cast and cast != (oid, ()):
                value = cast.convert_value(value)
            if value is not None and (cast.oid if cast else oid) == values.OIDS_BY_NAME["interval"]:
                message = f"parameter ${index + 1} is an interval, which SQLite lacks: {ARITHMETIC_REMEDY}"
                raise SqlError(
                    errors.FEATURE_NOT_SUPPORTED, f"{message}; to store it, write ${index + 1}::text"
                )
            parameters[syntax.get_parameter_name(index)] = value
        statement = Statement(self.translation.sql, parameters)
        self._rewritten_sql = self._rewritten_sql or await self._rewrite_arithmetic(transactions)
        rewritten = Statement(self._rewritten_sql, parameters.copy())
        if self._binder is None:
            return attach_original(rewritten, statement)
        self._check_untyped_divisions(parameters, self._binder.description.untyped_division_parameters)
        types = self._find_converted_types()
        resolve = partial(self._binder.resolve_lookups, statement=statement, type_names=types)
        resolved = await transactions.call_reader(resolve) if self._binder.has_lookups(types) else {}
        converted = self._binder.convert_statement(rewritten, types, resolved)
        sql = await self._resolve_untyped_values(
            converted.sql, parameters, self._binder.ambiguous_names, transactions
        )
        converted = structs.replace(converted, sql=sql)
        # A stored key's fingerprint has a decimal as it was bound, which depends only on the schema.
        parameters |= {name: converted.parameters[name] for name in types if types[name] == "decimal"}
        return attach_original(converted, statement)

    async def _resolve_untyped_values(
        self,
        sql: str,
        parameters: dict[str, Any],
        ambiguous_names: set[str],
        transactions: TransactionManager,
    ) -> str:
        """Refuse a text that may stand for a number or a boolean, where SQLite would compare it as text.

        If it is a text, or is cast to text elsewhere, return `sql` with a compared `->>` operand as text.
        """
        for index in range(len(self.parameter_oids)) if "->>" in sql else self._untyped_indexes:
            name, is_untyped = syntax.get_parameter_name(index), index in self._untyped_indexes
            if type(text := parameters[name]) is str and (
                values.NUMBER_PATTERN.fullmatch(text) or text in ("true", "false")
            ):
                cast = self.translation.casts.get(index)
                is_text = (
                    cast.oid in TEXT_OIDS
                    if cast
                    else not is_untyped and self.parameter_oids[index] in TEXT_OIDS
                )
                rewrite = partial(rewrite_json_comparisons, sql=sql, name=name)
                if is_text and "->>" in sql and (rewritten_sql := await transactions.call_reader(rewrite)):
                    sql = rewritten_sql
                elif is_untyped and name in ambiguous_names:
                    raise _build_type_error(index, ("bigint", "float8", "boolean", "text"))
        return sql

    def _check_untyped_divisions(self, parameters: dict[str, Any], names: set[str]) -> None:
        """Refuse a whole number if an operand's unknown type decides whether a division truncates."""
        for index in self._untyped_indexes:
            name = syntax.get_parameter_name(index)
            if name in names and str(parameters[name]).lstrip("+-").isdigit():
                raise _build_type_error(index, ("bigint", "float8"))

    def find_boolean_indexes(self, result: StatementResult, queries: QueryExecutor) -> set[int]:
        """Return the columns of `result` that are conditions, also through views and other expressions."""
        indexes = {index % len(result.columns) for index in self.boolean_columns}
        candidates = {
            index
            for index, declared_type in enumerate(result.column_types)
            if not declared_type and all(row[index] in (0, 1, None) for row in result.rows)
        } - indexes
        if candidates and len(self.source) <= MAX_CACHED_SQL_LENGTH:
            found = queries.read_inline(partial(find_nested_conditions, sql=self.translation.sql))
            indexes |= set() if isinstance(found, Refusal) else candidates.intersection(found)
        return indexes

    def encode_description(
        self, columns: list[str], column_types: list[str], format_codes: Sequence[int]
    ) -> bytes:
        self.sent_columns = columns, column_types
        return encode_row_description(columns, column_types, format_codes)


def _build_type_error(index: int, type_names: Sequence[str]) -> SqlError:
    casts = " or ".join(f"${index + 1}::{name}" for name in type_names)
    message = f"could not determine the type of parameter ${index + 1}: write {casts}"
    return SqlError(INDETERMINATE_DATATYPE, message)


class StatementCache:
    def __init__(self) -> None:
        self._get_cached_statement = lru_cache(CACHED_STATEMENT_COUNT)(PreparedStatement)

    def prepare_statement(self, sql: str, declared_oids: tuple[int, ...]) -> PreparedStatement:
        is_small = len(sql) + len(declared_oids) <= MAX_CACHED_SQL_LENGTH
        if not is_small:
            return PreparedStatement(sql, declared_oids)
        prepared = copy(self._get_cached_statement(sql, declared_oids))  # The cached one is never described.
        prepared.parameter_oids = prepared.parameter_oids.copy()
        return prepared


class Portal:
    """A statement with its parameters, and the position in its result."""

    def __init__(
        self, prepared: PreparedStatement, statement: Statement, format_codes: Sequence[int] = ()
    ) -> None:
        self.prepared = prepared
        self.execution = QueuedStatement(statement, prepared.is_write, prepared.tag, prepared.translation)
        self.tag = prepared.tag
        self.is_started = False
        self.savepoint_number = 0
        """That of the connection's latest savepoint when the portal was bound, or else started."""
        self.format_codes = list(format_codes)
        self._column_types: list[str] = []
        self._inferred_columns: tuple[list[str], list[str]] = [], []
        self._row_offset = 0

    async def infer_columns(self, transactions: TransactionManager) -> None:
        """Prepare for an Execute without Describe. The client may have described another Parse of the SQL."""
        prepared = self.prepared
        may_return_rows = prepared.translation.keyword not in WRITE_TAGS or prepared.has_returning
        if may_return_rows and prepared.sent_columns is None:
            description = await prepared.describe(transactions)
            self._inferred_columns = description.columns, description.column_types

    def encode_response(
        self, max_row_count: int, queries: QueryExecutor, *, has_description: bool, is_simple: bool
    ) -> Iterator[bytes]:
        """Yield the response to one Execute. Iterate only when the execution has its result."""
        result = self.execution.result
        assert result is not None
        if result.columns:
            column_types = self._column_types = self._column_types or self._get_column_types(
                result, queries, has_description
            )
            if has_description:
                yield self.prepared.encode_description(result.columns, column_types, self.format_codes)
            formats = _expand_formats(self.format_codes, len(column_types))
            rows = result.rows[self._row_offset : self._row_offset + (max_row_count or len(result.rows))]
            for row in rows:
                yield messages.DataRow(list(map(values.encode_value, row, column_types, formats))).to_wire()
                self._row_offset += 1  # After an error in a row, another Execute must not skip it.
        elif has_description and not is_simple:
            yield NO_DATA
        yield self._create_completion(result).to_wire()

    def _create_completion(self, result: StatementResult) -> messages.PGMessage:
        if self._row_offset < len(result.rows):
            return messages.PortalSuspended()
        if not self.prepared.source:
            return messages.EmptyQueryResponse()
        if self.tag == "SELECT":
            return messages.CommandComplete(f"SELECT {len(result.rows)}")
        return messages.CommandComplete(
            self.tag if self.prepared.command else f"{self.tag} {result.row_count}"
        )

    def _get_column_types(
        self, result: StatementResult, queries: QueryExecutor, has_description: bool
    ) -> list[str]:
        """Without a description in this response, the rows conform to the last sent or the inferred one."""
        if has_description:
            columns = zip_longest(
                result.column_types, _expand_formats(self.format_codes, len(result.columns))
            )
            boolean_indexes = self.prepared.find_boolean_indexes(result, queries)
            return [
                values.select_result_type(
                    "boolean" if index in boolean_indexes else declared_type,
                    (row[index] for row in result.rows),
                    is_binary or self.prepared.is_named,
                )
                for index, (declared_type, is_binary) in enumerate(columns)
            ]
        names, column_types = self.prepared.sent_columns or self._inferred_columns
        is_rewritten = self.execution.statement.sql != self.prepared.translation.sql
        if len(names) != len(result.columns) or not (is_rewritten or names == result.columns):
            raise SqlError(errors.FEATURE_NOT_SUPPORTED, "the result columns changed after Describe")
        return column_types


def encode_row_description(
    columns: list[str], column_types: list[str], format_codes: Sequence[int] = ()
) -> bytes:
    if not columns:
        return NO_DATA
    formats = _expand_formats(format_codes, len(columns))
    fields = [
        messages.FieldDescription(
            name,
            type_oid=values.get_type_oid(column_type),
            type_size=values.TYPE_SIZES.get(values.get_type_oid(column_type), -1),
            type_modifier=-1,
            format_code=is_binary,
        )
        for name, column_type, is_binary in zip(columns, column_types, formats, strict=True)
    ]
    return messages.RowDescription(fields).to_wire()


def _expand_formats(format_codes: Sequence[int], count: int) -> list[bool]:
    """Return whether each of `count` values is binary. No code means text, and one code applies to all."""
    if len(format_codes) not in (0, 1, count) or max(format_codes, default=0) > 1:
        raise SqlError(errors.PROTOCOL_VIOLATION, f"invalid format codes for {count} values")
    return list(map(bool, format_codes)) if len(format_codes) == count else [any(format_codes)] * count
