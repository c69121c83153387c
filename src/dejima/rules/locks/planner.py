"""The entry point of lock derivation for database adapters.

Two transactions commute, with equal results, if their lock sets do not conflict and each set has the read
locks of every statement, the failure locks of every failed statement, the locks of every row operation and
the intention locks.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import cache, cached_property
from itertools import product

from dejima.model.changes import READ, LockSet, merge_locks
from dejima.model.spans import SPAN, pack_locks
from dejima.rules.locks.constraints import Bound, Parameter, Term
from dejima.rules.locks.escalation import MAX_LOCK_COUNT, LockEscalator
from dejima.rules.locks.orders import RowOrder
from dejima.rules.locks.reads import NO_LOOKUPS, ReadPlan, RowSource
from dejima.rules.locks.rows import Image, RowPlan
from dejima.rules.locks.schema import Schema, TableSchema
from dejima.rules.locks.scopes import Relation
from dejima.rules.locks.sessions import SessionPlanner
from dejima.rules.locks.statements import StatementPlan
from dejima.rules.locks.virtual_rows import TABLES_BY_KEY_NAME, VirtualRowLocker
from dejima.rules.locks.writes import StatementAnalyzer
from dejima.sql.catalog import INDEX_STATEMENT_TABLE, Catalog

RowOperation = tuple[str, Image | None, Image | None]
"""(table, old image, new image)."""


class LockPlanner:
    """Its methods raise `StatementError` for SQL that is malformed or names a table outside the catalog."""

    def __init__(self, catalog: Catalog, rows: RowSource, image_columns: Mapping[str, Sequence[str]]) -> None:
        """`image_columns` has each table's image layout, with "rowid" unless a column aliases it."""
        self._schema = Schema(catalog, image_columns)
        self.find_side_effect_tables = self._schema.find_side_effect_tables
        self._rows = rows
        self._row_plans = {name: RowPlan(table, self._schema) for name, table in self._schema.tables.items()}
        self._get_row_function = cache(self._compile_row_function)
        self.escalator = LockEscalator(
            {name: table for table, plan in self._row_plans.items() for name in (table, *plan.key_names)}
            | TABLES_BY_KEY_NAME
        )
        self._trigger_tables = {
            name
            for name, table in catalog.tables.items()
            if any(each.tables is None or each.statements for each in table.triggers)
        }
        self.orders: dict[str, dict[RowOrder, None]] = {}
        self.get_trigger_plan = cache(self._compile_triggers)

    def compile_statement(self, sql: str, reported_tables: Collection[str] = ()) -> StatementPlan:
        """`reported_tables` are read by `sql` according to the database. A missed one gets a table lock."""
        return StatementPlan(sql, self._schema, self._rows, reported_tables)

    def add_order(self, order: RowOrder) -> None:
        """Make all later row operations lock their rank in `order`."""
        self.orders.setdefault(order.table.name, {})[order] = None
        self.escalator.add_key_name(order.name, order.table.name)

    @cached_property
    def sessions(self) -> SessionPlanner:
        return SessionPlanner(self._schema)

    def add_operation_locks(
        self, operations: Sequence[RowOperation], locks: LockSet, *, is_complete: bool = True
    ) -> None:
        """Lock the rows of `operations`, their constraints and what their triggers read.

        `is_complete` says that they are all that changed the database since their first statement began.
        """
        for table, old, new in operations:
            self._get_row_function(table)(old, new, locks)
            if table in self.orders:
                for order, image in product(self.orders[table], filter(None, (old, new))):
                    order.add_row_locks(image, locks)
            if len(locks) > MAX_LOCK_COUNT:
                self.escalator.escalate_locks(locks)
        if self._trigger_tables:
            self._add_trigger_locks(operations, locks, is_complete)

    def list_missing_locks(self, locks: LockSet, chunks: Iterable[Sequence[RowOperation]]) -> LockSet:
        """Return what the `locks` of the operations `chunks` lack, if they come from other indexes."""
        modes: dict[object, int] = {}
        for key, mode in locks.items():
            name = key[1] if key[0] == SPAN and key[1:] else key[0]
            modes[name] = modes.get(name, 0) | mode
        dropped_names = [
            str(name) for name, mode in modes.items() if mode & READ and not self.escalator.has_key_name(name)
        ]
        missing: LockSet = {
            (table,): READ
            for table in self._row_plans
            for name in dropped_names
            if name.startswith(f"{table}(")
        }
        for operations in chunks:
            row_locks: LockSet = {}
            for table, old, new in operations:
                self._get_row_function(table)(old, new, row_locks)
            merge_locks(
                missing, pack_locks({key: mode for key, mode in row_locks.items() if key[0] not in modes})
            )
        return missing

    def lock_skipped_rows(self, operations: Sequence[RowOperation]) -> LockSet:
        """Return the row locks of `operations` for a trial whose ordered claims skip their old rows."""
        locks: LockSet = {}
        final_images: dict[tuple[object, ...], tuple[RowOrder, Image]] = {}
        for table, old, new in operations:
            self._get_row_function(table)(old, new, locks)
            for index, order in enumerate(self.orders.get(table, ())):
                if old and final_images:
                    final_images.pop((index, *order.get_row_id(old)), None)
                if new and order.find_range_key(new):
                    final_images[index, *order.get_row_id(new)] = order, new
        for order, image in final_images.values():
            order.add_row_locks(image, locks)
        return locks

    def lock_replaced_operations(
        self, removed: Sequence[RowOperation], added: Sequence[RowOperation]
    ) -> LockSet:
        """Like `lock_skipped_rows`, for a trial that has run after `removed` instead of `added`."""
        locks = self.lock_skipped_rows([*((table, new, old) for table, old, new in removed[::-1]), *added])
        for table, old, new in removed:
            self._get_row_function(table)(old, new, locks)
        return locks

    def _compile_row_function(self, table: str) -> Callable[[Image | None, Image | None, LockSet], None]:
        if table == INDEX_STATEMENT_TABLE:
            return VirtualRowLocker(self._schema.catalog.virtual_tables, self._schema.dialect).add_locks
        if table not in self._row_plans:  # An operation may also stand for a notification or a sequence.
            return lambda old, new, locks: None
        return self._row_plans[table].compile_function()

    def _add_trigger_locks(
        self, operations: Sequence[RowOperation], locks: LockSet, is_complete: bool
    ) -> None:
        """Each row that a trigger has read is either still in the database or among the old images."""
        old_images: dict[str, list[Image]] = {}
        for table, old, _ in operations:
            if old is not None:
                old_images.setdefault(table, []).append(old)
        source = self._rows._replace(old_images=old_images) if is_complete else NO_LOOKUPS
        for table, old, new in operations:
            if table in self._trigger_tables:
                width = self._schema.tables[table].image_width
                event = "insert" if old is None else "delete" if new is None else "update"
                self.get_trigger_plan(table, event).add_locks(
                    (*(old or ())[:width], *(new or ())), locks, source
                )
                if len(locks) > MAX_LOCK_COUNT:
                    self.escalator.escalate_locks(locks)

    def _compile_triggers(self, name: str, event: str) -> ReadPlan:
        """Return a plan whose parameters are the concatenated images of one operation on table `name`."""
        table, dialect = self._schema.tables[name], self._schema.dialect
        triggers = [trigger for trigger in self._schema.list_triggers(table.name) if trigger.event == event]
        old = _bind_image(table, 0)
        new = _bind_image(table, table.image_width if event == "update" else 0)
        for trigger in triggers:
            for target in () if trigger.is_after else self._schema.list_trigger_targets(trigger):
                if table.name in (target, *self._schema.find_side_effect_tables(target)):
                    old = new = (
                        Relation()
                    )  # The trigger may change the row, so OLD and NEW are not its images.
        analyzer = StatementAnalyzer(self._schema, covers_failure=False)
        for trigger in triggers:
            analyzer.analyze_trigger(trigger, old, new, dialect.inherited_conflict_policies)
        accesses = analyzer.graph.solve_accesses(lambda _: dialect.allows_trigger_lookups)
        return ReadPlan(accesses, dialect, self._rows)


def _bind_image(table: TableSchema, offset: int) -> Relation:
    terms: dict[str, Term] = dict.fromkeys(table.columns)
    for name, domain in table.domains.items():
        if not table.columns[name].is_generated:
            terms[name] = Bound((Parameter(offset + table.image_indexes[name]),), frozenset([domain.name]))
    return Relation(list(terms.items()), table)
