"""Predicts the effect of a write on shared rows, and evaluates the predictions of other members."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache, lru_cache
from typing import Any

from dejima.config.model import Share
from dejima.engine.interface import MISPREDICTED
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView, get_sql_name
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.partial_inputs import PartialInputAnalysis
from dejima.model.changes import Row, RowChange, RowUpdate
from dejima.model.transactions import Statement
from dejima.model.values import InvalidValueError, RowCanonicalizer
from dejima.rules.prediction.disclosure import DisclosureCheck
from dejima.rules.prediction.programs import Program, Update, convert_update, encode_program
from dejima.rules.prediction.translation import ViewTranslator, split_shared_update
from dejima.sql.errors import StatementError
from dejima.sql.expressions.operators import UndefinedResultError
from dejima.sql.expressions.terms import Term, compile_term, find_columns
from dejima.sql.templates import BULK_SQL_LENGTH, LONG_SQL_LENGTH, Template

_CACHE_SIZE = 1024
_ERRORS = (UndefinedResultError, InvalidValueError, StatementError, StepError, LookupError, RecursionError)
"""A `LookupError` comes from a received update that names a missing share or argument."""

_Source = Template | tuple[SharedView, str]
"""A client statement, or the view and the program text of a received update."""


def _check_values(values: Row) -> Row:
    for value in values:
        if type(value) is int:
            if not -(2**63) <= value < 2**63:
                raise UndefinedResultError
        elif value is not None and type(value) not in (str, float, bool, bytes):
            raise UndefinedResultError
    return values


def _split_expression(update: RowUpdate, view: SharedView) -> tuple[str, dict[int, Any]]:
    """Return the program text of an untrusted `update`, and its arguments by index."""
    match update.expression:
        case (str(text), [*arguments]) if len(update.key) == len(view.shared_table.key):
            _check_values((*update.key, *arguments))
            return text, dict(enumerate(arguments))
    raise UndefinedResultError


class _UpdateBuilder:
    """Instantiates the update of one shared row from the parameters of its source."""

    def __init__(
        self, view: SharedView, key: list[Term], update: Update, is_filtered: bool, executor: SqlExecutor
    ) -> None:
        table = view.shared_table
        conditions = [term for term in update.conditions if find_columns(term)]
        self._text, arguments = encode_program(Update(update.assignments, conditions))
        self._program = Program(self._text, table)  # Raises unless the update reads only the shared row.
        self._are_disclosed = DisclosureCheck(self._program.update, arguments).are_disclosed
        self._view = view
        self._executor = executor
        self._needs_row = is_filtered or bool(conditions)
        self._preconditions = [
            compile_term(("boolean", term), {}) for term in update.conditions if not find_columns(term)
        ]
        self._key_length = len(key)
        self._evaluators = [compile_term(term, {}) for term in key + arguments]
        self._key_canonicalizer = RowCanonicalizer({name: table.columns[name] for name in table.key})

    def build_update(self, parameters: Mapping[Any, Any]) -> RowUpdate | None:
        for is_satisfied in self._preconditions:
            if not is_satisfied((), parameters):
                return None
        values = _check_values(tuple([evaluate((), parameters) for evaluate in self._evaluators]))
        key = self._key_canonicalizer.canonicalize_row(values[: self._key_length])
        arguments, row = values[self._key_length :], self._read_row(key) if self._needs_row else ()
        if None in key or row is None or not self._are_disclosed(arguments, row):
            return None
        if row and not self._program.is_applicable(row, dict(enumerate(arguments))):
            return None
        return RowUpdate(self._view.group, self._view.table, key, (self._text, arguments))

    def _read_row(self, key: Row) -> Row | None:
        """Read committed state without a lock: a stale answer causes only a misprediction."""
        view, executor = self._view, self._executor
        statement = executor.compile_rule(view.get_lookup_sql(view.shared_table.key))[0]
        rows = executor.backend.fetch_rows(statement, {f"k{index}": value for index, value in enumerate(key)})
        return view.convert_row(rows[0])[1] if rows else None


class Predictor:
    """Compiles each pair of a source and a group once."""

    def __init__(self, views: dict[str, SharedView], shares: Iterable[Share], executor: SqlExecutor) -> None:
        self._executor = executor
        self._catalog = executor.backend.catalog
        self._views_by_sql_name = views
        self._views = {(view.group, view.table): view for view in views.values()}
        self.partial_inputs = PartialInputAnalysis(views.values(), self._catalog)
        self._delegating_views: dict[str, list[SharedView]] = {}
        for share in shares:
            if share.delegate:
                self._delegating_views.setdefault(share.group, []).append(views[get_sql_name(share)])
        self.visible_tables = {table for view in views.values() for table in view.base_tables}
        self.visible_tables.update(views, (name for name, t in self._catalog.tables.items() if t.triggers))
        self._get_program = lru_cache(_CACHE_SIZE)(lambda view, text: Program(text, view.shared_table))
        self._get_builders = lru_cache(_CACHE_SIZE)(self._compile_builders)
        self._get_translator = cache(
            lambda view, table: ViewTranslator(view.plan.sql, view.shared_table, self._catalog, table)
        )

    def predict_updates(
        self, source: Sequence[Statement] | RowUpdate, groups: Iterable[str] | None
    ) -> list[RowUpdate]:
        if not self._delegating_views:
            return []
        try:
            compiled_source, parameters = self._resolve_source(source)
            source_group = source.group if isinstance(source, RowUpdate) else None
            return [
                update
                for group in (self._delegating_views if groups is None else groups)
                if group != source_group and group in self._delegating_views
                for builder in self._get_builders(compiled_source, group)
                if (update := builder.build_update(parameters))
            ]
        except _ERRORS:
            return []

    def evaluate_update(
        self, update: RowUpdate, read_row: Callable[[SharedView, Row], Row | None] = SharedView.read_row
    ) -> list[RowChange]:
        """Return the change, if any, that `update` makes to the row in the open trial."""
        try:
            view = self._views[update.group, update.table]
            text, arguments = _split_expression(update, view)
            program = self._get_program(view, text)
            before = read_row(view, update.key)
            if before is None:
                return []
            key, after = view.convert_row(_check_values(program.update_row(before, arguments)))
        except _ERRORS:
            message = f"the update of {update.group}.{update.table} cannot be evaluated"
            raise StepError(MISPREDICTED, message) from None
        return [] if after == before else [(update.table, key, before, after)]

    def _resolve_source(self, source: Sequence[Statement] | RowUpdate) -> tuple[_Source, dict[Any, Any]]:
        """Return the cache key of `source` and its parameters. A received key is bound by column name."""
        if isinstance(source, RowUpdate):
            view = self._views[source.group, source.table]
            text, arguments = _split_expression(source, view)
            return (view, text), arguments | dict(zip(view.shared_table.key, source.key, strict=True))
        if any(len(statement.sql) >= BULK_SQL_LENGTH for statement in source):
            raise UndefinedResultError
        prepare_statement = self._executor.statement_cache.prepare_statement
        writes = []
        for statement in source:
            prepared = prepare_statement(statement.sql, statement.parameters)
            if prepared[0].target in self.visible_tables:
                writes.append(prepared)
        if len(writes) != 1 or len(writes[0][0].sql) >= LONG_SQL_LENGTH:
            raise UndefinedResultError
        return writes[0]

    def _compile_builders(self, source: _Source, group: str) -> list[_UpdateBuilder]:
        builders = []
        for view in self._delegating_views[group]:
            try:
                key, update, is_filtered = self._translate_source(source, view)
                if update.assignments:
                    builders.append(_UpdateBuilder(view, key, update, is_filtered, self._executor))
            except _ERRORS:
                continue
        return builders

    def _translate_source(self, source: _Source, target: SharedView) -> tuple[list[Term], Update, bool]:
        """Return the key and the update of a row of `target`, and whether `target` may hide that row."""
        if isinstance(source, tuple):
            view, text = source
            if self.partial_inputs.find_hiding_groups(view, target):
                raise UndefinedResultError  # Only an attempt can withhold the row until that input arrives.
            key = [("parameter", name) for name in view.shared_table.key]
            table, update = self._translate_putback(view, key, self._get_program(view, text).update)
        else:
            table, update = source.target or "", convert_update(source.expression, self._catalog.dialect)
            if source.is_target_shared:
                view = self._views_by_sql_name[table]
                row_update = split_shared_update(update, view.shared_table)
                if view is target:
                    return *row_update, True
                table, update = self._translate_putback(view, *row_update)
        definition = self._catalog.tables[table]
        if definition.triggers or definition.has_conflict_clause:
            raise UndefinedResultError
        translator = self._get_translator(target, table)
        return *translator.translate_base_update(update), translator.is_filtered

    def _translate_putback(self, view: SharedView, key: list[Term], update: Update) -> tuple[str, Update]:
        """Return the only visible table that the putback of `update` writes, and the update of that table."""
        get_template = self._executor.statement_cache.get_template
        templates = [get_template(statement.sql) for statement in view.putback.on_update or ()]
        match [template for template in templates if template.target in self.visible_tables]:
            case [Template(target=str(table), expression=tree)]:
                return table, self._get_translator(view, table).translate_shared_update(key, update, tree)
        raise UndefinedResultError
