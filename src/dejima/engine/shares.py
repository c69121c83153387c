"""A member's compiled shares."""

from collections.abc import Callable
from functools import cache, cached_property
from typing import Any

from msgspec import structs

from dejima.config.model import Alliance, PeerConfig, Share, SharedTable
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE, ANALYZED_QUERY, names_absent_members
from dejima.engine.backend import Backend
from dejima.engine.refusals import UNIQUE_VIOLATION, StepError
from dejima.engine.share_cache import SHARE_CACHE, CompiledShare
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.row_rules import RejectCheck, compile_reject_checks, prepare_putback
from dejima.engine.suspendable_shares import check_suspendable_shares
from dejima.errors import ConfigurationError
from dejima.model.changes import Row
from dejima.model.values import InvalidValueError, RowCanonicalizer
from dejima.rules.putbacks.compile import ROW_NAMES, compile_putback, get_view_sql
from dejima.rules.putbacks.form import Change, Putback
from dejima.rules.putbacks.tables import BaseTable
from dejima.rules.putbacks.triggers import Volatility, find_volatility
from dejima.rules.rows import build_getter
from dejima.rules.views.plan import ViewPlan, compile_view
from dejima.rules.views.syntax import UnsupportedViewError
from dejima.rules.views.visibility import Cell, list_hiding_cells
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_name
from dejima.sql.tokens import mask_constants, mask_integers, split_words


class SharedView:
    """One shared table as this member's view shows it. Rows are canonical unless they are called raw."""

    def __init__(
        self,
        share: Share,
        shared_table: SharedTable,
        plan: ViewPlan,
        putback: Putback,
        prepared_putback: Putback,
        executor: SqlExecutor,
    ) -> None:
        self.group = share.group
        self.table = share.table
        self.label = f"{share.group}.{share.table}"
        self.shared_table = shared_table
        self.plan = plan
        self.column_sources = plan.column_sources
        self.putback = putback
        self.prepared_putback = prepared_putback
        self.reject_checks: tuple[RejectCheck, ...] = ()
        self.preconditions: tuple[RejectCheck, ...] = ()
        """The `reject` rules with `timing = "before"`. `reject_checks` has the others."""
        self.origin_checks: frozenset[RejectCheck] = frozenset()
        """The rules of either timing whose result can depend on `dejima_origin()`."""
        self.text_formats: dict[int, Callable[[str], str]] = {}
        """By column index, what converts a canonical value to the text that the putback receives."""
        self.base_tables = frozenset(plan.list_tables())
        tables = [BaseTable(name, executor.backend.catalog) for name in self.base_tables]
        self.may_cascade = any(table.has_delete_actions() or table.definition.triggers for table in tables)
        """Deleting one row may delete others."""
        self.replacing_tables = {table.name for table in tables if table.definition.has_conflict_clause}
        """The base tables in which an INSERT or an UPDATE may delete the rows that conflict with it."""
        self._backend = executor.backend
        self.get_key = build_getter(list(shared_table.columns), shared_table.key)
        dialect = executor.backend.catalog.dialect
        self._canonicalize_row = RowCanonicalizer(
            shared_table.columns, dialect.numeric_text_types
        ).canonicalize_row
        self._compares_keys_as_text = dialect.compares_keys_as_text
        self._catalog = executor.backend.catalog
        self._execute_rule, self._lock_query = executor.execute_rule, executor.lock_query
        self._parameter_names = [f"k{index}" for index in range(len(shared_table.key))]
        self._get_lookup_sql = cache(plan.build_lookup_sql)

    @cached_property
    def filter_columns(self) -> list[Cell]:
        return sorted(set(list_hiding_cells(self.plan, self._catalog)))

    @cached_property
    def key_parent_tables(self) -> set[str]:
        """The other tables whose key updates cascade into the key of this view."""
        return {
            foreign_key.parent_table
            for table, column in self.plan.identifying_columns
            for foreign_key in self._catalog.tables[table].foreign_keys
            if foreign_key.on_update == "CASCADE" and column in foreign_key.columns
        } - self.plan.row_tables

    @cached_property
    def volatile_columns(self) -> dict[int, Volatility]:
        """By index, the columns in which a second run of a putback may store another value."""
        statements = [each.sql for each in (self.putback.on_insert or ()) + (self.putback.on_update or ())]
        tables, dialect = self._catalog.tables, self._catalog.dialect
        return {
            index: volatility
            for index, sources in enumerate(self.column_sources.base_columns)
            for table, column in sorted(sources)
            if (volatility := find_volatility(tables[table], column, statements, dialect))
        }

    def format_change(self, change: Change) -> Change:
        """Return the canonical rows of `change` as the putback receives them."""
        if not (formats := self.text_formats):
            return change
        return _format_row(change[0], formats), _format_row(change[1], formats)

    def execute_putback(self, sql: str, parameters: dict[str, Any]) -> list[Row]:
        """Run a statement of `prepared_putback`. Unless the member wrote it, it must not replace a row.

        `OR ABORT` would also override the conflict clauses in triggers.
        """
        if not self.replacing_tables or sql.startswith("DELETE") or sql in self._written_statements:
            return self._execute_rule(sql, parameters)
        start = len(self._backend.operations)
        rows = self._execute_rule(sql, parameters)
        deleted: list[tuple[str, Row]] = []
        for table, old, new in self._backend.operations[start:]:
            if old and not new and table in self.replacing_tables:
                deleted.append((table, old))
            elif new and any(name == table and self._may_conflict(table, row, new) for name, row in deleted):
                raise StepError(*UNIQUE_VIOLATION, f"ON CONFLICT REPLACE would delete a row of {table}")
        return rows

    def _may_conflict(self, table: str, left: Row, right: Row) -> bool:
        """Return whether two images may have the same value in a unique index."""
        columns = self._backend.layouts[table].columns
        equal_columns = {
            name
            for name, *values in zip(columns, left, right, strict=True)
            if None not in values and len({_fold_text(value) for value in values}) == 1
        }
        indexes = (index for index in self._catalog.tables[table].indexes if index.is_unique)
        return any(equal_columns.issuperset(filter(None, index.columns)) for index in indexes)

    @cached_property
    def _written_statements(self) -> set[str]:
        putback = self.prepared_putback
        operations = (name for name in ROW_NAMES if name not in putback.derived_operations)
        return {statement.sql for name in operations for statement in getattr(putback, name) or ()}

    def get_lookup_sql(self, columns: tuple[str, ...]) -> str:
        return self._get_lookup_sql(columns, ())

    def fetch_raw_rows(self, columns: tuple[str, ...], values: Row) -> list[Row]:
        """Evaluate the view for the rows whose key `columns` have `values`."""
        return self._execute_rule(*self._bind_lookup(columns, values))

    def lock_row(self, key: Row) -> None:
        """Take the locks of `read_row` without its query."""
        self._lock_query(*self._bind_lookup(self.shared_table.key, key))

    def _bind_lookup(self, columns: tuple[str, ...], values: Row) -> tuple[str, dict[str, object]]:
        null_indexes = tuple(n for n, value in enumerate(values) if value is None) if None in values else ()
        sql = self._get_lookup_sql(columns, null_indexes)
        return sql, dict(zip(self._parameter_names, values, strict=False))

    def read_row(self, key: Row) -> Row | None:
        for raw_row in self.fetch_raw_rows(self.shared_table.key, key):
            row_key, row = self.convert_row(raw_row)
            if row_key == key:  # A collation can match other keys too.
                return row
        return None

    def convert_row(self, raw_row: Row) -> tuple[Row, Row]:
        """Return the key and the row, or raise `StepError` if the shared table cannot hold `raw_row`."""
        try:
            row = self._canonicalize_row(raw_row)
        except InvalidValueError as error:
            raise StepError("invalid_value", f"{self.label}: {error}", f"row={raw_row!r:.200}") from None
        key = self.get_key(row)
        if None in key:
            column = self.shared_table.key[key.index(None)]
            raise StepError("null_key", f"{self.label}: key column {column} is NULL")
        if row is not raw_row and self._compares_keys_as_text and key != (raw_key := self.get_key(raw_row)):
            self._check_key_spelling(key, raw_key)
        return key, row

    def _check_key_spelling(self, key: Row, raw_key: Row) -> None:
        """Refuse key text that a lookup of its canonical form would not find."""
        for column, value, raw_value in zip(self.shared_table.key, key, raw_key, strict=True):
            if type(raw_value) is str and raw_value != value:
                message = f"{self.label}: key column {column} is not in the canonical form of its type"
                raise StepError("invalid_value", message, f"write {raw_value!r} as {value!r}")

    def check_key_is_unique(self, key: Row) -> None:
        raw_rows = self.fetch_raw_rows(self.shared_table.key, key)
        if len(raw_rows) > 1 and sum(self.convert_row(row)[0] == key for row in raw_rows) > 1:
            raise self.build_duplicate_error(key)

    def build_duplicate_error(self, key: Row) -> StepError:
        return StepError("duplicate_key", f"{self.label}: two rows have the same key", f"key={key!r:.200}")


def _format_row(row: Row | None, formats: dict[int, Callable[[str], str]]) -> Row | None:
    """Return the canonical `row` with `formats` applied by column index."""
    return row and tuple(
        formats[index](value) if value and index in formats else value for index, value in enumerate(row)
    )


def _fold_text(value: object) -> object:
    """Remove the differences that SQLite's NOCASE and RTRIM ignore."""
    return value.lower().rstrip(" ") if isinstance(value, str) else value


def get_sql_name(share: Share) -> str:
    return f"{share.group}_{share.table}".lower()


def compile_shares(
    backend: Backend, alliance: Alliance, config: PeerConfig
) -> tuple[dict[str, SharedView], SqlExecutor]:
    """Define each shared table in `backend`. Return them by SQL name, and the executor that they use."""

    member_catalog = structs.replace(backend.catalog, views=dict(backend.catalog.views))
    backend.catalog.views[ABSENT_MEMBER_TABLE] = ANALYZED_QUERY
    shares = [(share, alliance.groups[share.group].tables[share.table]) for share in config.shares]
    reusable = SHARE_CACHE.find_reusable(
        config, member_catalog, {get_sql_name(each[0]): each for each in shares}
    )
    plans: list[tuple[ViewPlan, Any]] = []
    for share, table in shares:
        if cached := reusable.get(name := get_sql_name(share)):
            sql = _add_to_catalog(backend.catalog, share, table, cached.plan, config.file)
            backend.restore_shared_table(name, table.columns, sql, cached.description)
            plans.append((cached.plan, cached.description))
        else:
            plans.append(_compile_view(backend, share, table, member_catalog, config.file))
    executor = SqlExecutor(
        backend, [get_sql_name(share) for share in config.shares], backend.catalog.unmanaged_tables
    )
    views, compiled = {}, {}
    lookup_shapes: set[str] = set()  # Another lookup of such a shape is compiled at its first use.
    statement_shapes: set[str] = set()
    for (share, table), (plan, description) in zip(shares, plans, strict=True):
        if cached := reusable.get(name := get_sql_name(share)):
            putback, prepared = cached.putback, cached.prepared_putback
        else:
            putback = compile_putback(share, table, backend.catalog, config.file)
            prepared = prepare_putback(putback, table, backend.catalog.dialect)
        view = views[name] = SharedView(share, table, plan, putback, prepared, executor)
        if cached:  # Its other statements are compiled at their first use.
            statements = [(_get_view_key(share), sql) for sql in cached.claim_statements]
        else:
            lookup_sql = view.get_lookup_sql(table.key)
            shape = mask_constants(lookup_sql, backend.catalog.dialect)
            statements = [] if shape in lookup_shapes else [(_get_view_key(share), lookup_sql)]
            lookup_shapes.add(shape)
            statements += ((each.key, each.sql) for each in view.prepared_putback.list_statements())
        claim_statements = []
        for key, sql in statements:
            try:
                if _compile_statement(executor, sql, statement_shapes):
                    claim_statements.append(sql)
            except StepError as error:
                raise _build_rule_error(config.file, key, error) from None
        compiled[name] = CompiledShare(share, table, plan, description, putback, prepared, claim_statements)
        view.reject_checks, view.preconditions = (
            compile_reject_checks(putback, table, backend.catalog.dialect, are_preconditions=flag)
            for flag in (False, True)
        )
        view.origin_checks = frozenset(
            check
            for check in view.reject_checks + view.preconditions
            if backend.origin_readers.intersection(split_words(check.statement.sql, backend.catalog.dialect))
        )
        executor.claims.view_plans.append((share.group, table.key, plan))
    check_suspendable_shares(alliance, config, compiled.values(), backend.catalog)
    SHARE_CACHE.store_shares(config, member_catalog, compiled)
    return views, executor


def _compile_statement(executor: SqlExecutor, sql: str, known_shapes: set[str]) -> bool:
    """Return whether `sql` is a claim. If it cannot be one, only the first of each shape is analyzed now."""
    dialect = executor.backend.catalog.dialect
    if (shape := mask_integers(sql, dialect)) in known_shapes:
        executor.check_rule(sql)
        return False
    if {"order", "skip"}.isdisjoint(split_words(sql, dialect)):
        known_shapes.add(shape)
    return executor.compile_rule(sql).claim_runner is not None


def _compile_view(
    backend: Backend, share: Share, table: SharedTable, catalog: Catalog, file: str
) -> tuple[ViewPlan, Any]:
    """Check the view of `share` against the member's own `catalog`, and define its shared table."""
    inspector = backend.create_view_inspector(catalog)
    sql, key = get_view_sql(share, table, catalog, file), _get_view_key(share)
    if names_absent_members(sql):
        cause = f"the view reads {ABSENT_MEMBER_TABLE}, whose changes no group is sent"
        raise ConfigurationError(file, key, cause, "read it in a putback or a rule")
    try:
        plan = compile_view(sql, table, inspector, file, key)
        sql = _add_to_catalog(backend.catalog, share, table, plan, file)
        description = backend.define_shared_table(get_sql_name(share), table.columns, sql)
        inspector.check_shared_table(get_sql_name(share), plan.list_tables())
    except StepError as error:
        raise _build_rule_error(file, key, error) from None
    except UnsupportedViewError as error:
        raise ConfigurationError(file, key, error.cause, error.fix) from None
    return plan, description


def _get_view_key(share: Share) -> str:
    return f"shares[{share.group}.{share.table}].{'datalog' if share.datalog else 'view'}"


def _build_rule_error(file: str, key: str, error: StepError) -> ConfigurationError:
    return ConfigurationError(file, key, error.detail or error.message, "correct the SQL for this database")


def _add_to_catalog(catalog: Catalog, share: Share, table: SharedTable, plan: ViewPlan, file: str) -> str:
    """Return the SELECT of the shared table."""
    name = get_sql_name(share)
    if name in catalog.tables or name in catalog.views:
        cause = f"the name {name} of this shared table is already in use"
        raise ConfigurationError(file, _get_view_key(share), cause, "rename the other table or view")
    items = (
        quote_name(column)
        if column in plan.numeric_columns
        else catalog.dialect.format_shared_column(column, shared_type)
        for column, shared_type in table.columns.items()
    )
    sql = catalog.views[name] = f"SELECT {', '.join(items)} FROM ({plan.sql}) AS shared"
    return sql
