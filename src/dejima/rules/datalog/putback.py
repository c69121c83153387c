"""Runs a Datalog putback in time proportional to the change.

Before a change, the constraints hold and the delta rules have no effect (GetPut). So only the rows that a
rule gains or loses through the change need to be considered.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from dejima.config.model import SharedTable
from dejima.model.changes import Row
from dejima.model.transactions import RefusalError
from dejima.rules.datalog.cascades import KeyCascades
from dejima.rules.datalog.implication import is_contradictory
from dejima.rules.datalog.lookups import Context, TableRead, has_rows
from dejima.rules.datalog.overlays import (
    Difference,
    Overlay,
    PreviousState,
    RowCounts,
    create_previous_context,
)
from dejima.rules.datalog.pairing import RowPairer
from dejima.rules.datalog.program import Program, Rule
from dejima.rules.datalog.request_checks import RequestChecker, list_request_constraints
from dejima.rules.datalog.sources import Indexes, SourceTable
from dejima.rules.datalog.states import ResultState, State
from dejima.rules.datalog.writes import Write, WriteSorter
from dejima.rules.putbacks.form import (
    PUTBACK_REJECTED,
    RULE_REJECTED,
    Change,
    Execute,
    OverlappedRequest,
    RuleStatement,
    create_rejection,
)
from dejima.rules.rows import build_getter
from dejima.sql.catalog import Catalog


class _SourceDelta:
    """Computes the net effect of (source - deletions) + insertions."""

    def __init__(self, source: SourceTable, requested: Overlay, view_key: Indexes) -> None:
        name, columns = source.name, source.all_columns
        self.source = source
        self._pairer = RowPairer(source, requested.program, view_key)
        self._stored, self._inserted, self._deleted = lookups = [
            requested.get_lookup(sign + name, columns, ()) for sign in ("", "+", "-")
        ]
        self._new_insertions, self._former_insertions, self._new_deletions = differences = [
            requested.get_difference(sign + name, is_added)
            for sign, is_added in (("+", True), ("+", False), ("-", True))
        ]
        self.reads = frozenset[TableRead]().union(
            *(lookup.reads for lookup in lookups), *(difference.reads for difference in differences)
        )

    def compute_writes(self, context: Context, view_updates: Sequence[tuple[Row, Row]]) -> list[Write]:
        """Also record the writes in `context.patches`."""
        insertions, deletions = self._new_insertions.get_rows(context), self._new_deletions.get_rows(context)
        inserted = [
            self.source.convert_row(row)
            for row in insertions
            if not has_rows(self._stored.find_rows(context, row))
        ]
        deleted = [
            row
            for row in dict.fromkeys([*deletions, *self._former_insertions.get_rows(context)])
            if (row in deletions or has_rows(self._deleted.find_rows(context, row)))
            and has_rows(self._stored.find_rows(context, row))
            and not has_rows(self._inserted.find_rows(context, row))
        ]
        context.patches[self.source.name, True], context.patches[self.source.name, False] = inserted, deleted
        return self._pairer.pair_rows(deleted, inserted, view_updates)


class DatalogPutback:
    """Implements `DeltaProgram`. `view_columns` names the shared column of each argument of the view."""

    def __init__(
        self,
        program: Program,
        sources: dict[str, SourceTable],
        shared_table: SharedTable,
        view_columns: list[str],
        table_name: str,
        catalog: Catalog,
    ) -> None:
        self.program = program
        self._catalog = catalog
        self.view_columns = view_columns
        self._sources = sources
        self._table_name = table_name
        self._view = view = program.view.name
        self._view_key = tuple(map(view_columns.index, shared_table.key))
        self._reorder_row = build_getter(list(shared_table.columns), view_columns)
        self._sorter = WriteSorter(sources)
        stored = State(program, sources)
        empty_predicates = {
            name
            for name in program.find_dependents([view]) - {view, *program.aggregations}
            if all(is_contradictory(rule.body, program) for rule in program.rules[name])
        }
        requested, modified = Overlay(stored, [view], empty_predicates), Overlay(stored, sources)
        self._deltas = [
            _SourceDelta(source, requested, self._view_key)
            for name, source in sources.items()
            if program.rules[f"+{name}"] or program.rules[f"-{name}"]
        ]
        constraints = [rule for rule in program.constraints if not self._is_enforced(rule)]
        self._request_checks = [
            (rule, requested.compile_rule_difference([rule], True)) for rule in constraints
        ]
        previous = PreviousState(ResultState(program, sources), sources)
        self._result_checks = [
            (rule, previous.compile_rule_difference([rule], False))
            for rule in constraints
            if not is_contradictory(rule.body, program)
        ]
        rules = list_request_constraints(program)
        self.has_request_constraints = bool(rules)
        self._checker = RequestChecker(rules, previous, self._view_key, empty_predicates) if rules else None
        self._view_checks = [
            (
                is_added,
                modified.get_difference(view, is_added),
                state.get_lookup(view, stored.list_other_columns(view), ()),
            )
            for is_added, state in ((True, stored), (False, modified))
        ]
        checked_predicates = {atom.predicate for rule, _ in self._result_checks for atom in rule.atoms}
        self.constrained_tables = frozenset(
            name for name in sources if program.find_dependents([name]) & checked_predicates
        )

    def _is_enforced(self, constraint: Rule) -> bool:
        """Return whether a unique index or the key of the shared table implies `constraint`."""
        if (key := constraint.key) is None:
            return False
        if key.relation == self._view:
            return set(self._view_key) <= set(key.column_indexes)
        return bool(self._sources[key.relation].find_unique_key(key.column_indexes))

    def list_reads(self) -> list[TableRead]:
        reads = frozenset[TableRead]().union(
            *(delta.reads for delta in self._deltas),
            *(check.reads for _, check in self._request_checks + self._result_checks),
            *(difference.reads | lookup.reads for _, difference, lookup in self._view_checks),
        )
        return sorted(reads, key=lambda read: (read.source.name, read.columns))

    def list_statements(self) -> list[RuleStatement]:
        """Omit the variants that match NULL, read a further page or update fewer columns."""
        statements = [read.build_sql() for read in self.list_reads()]
        for source in (delta.source for delta in self._deltas):
            columns = source.all_columns
            key = source.find_unique_key(columns) or columns
            shapes: list[tuple[Indexes, Indexes]] = [((), columns), (key, columns), (key, ())]
            statements += [source.get_write_sql(old, (False,) * len(old), new) for old, new in shapes]
        return [RuleStatement(sql, f"shares[{self._table_name}].datalog") for sql in statements]

    def apply_changes(self, changes: Sequence[Change], execute: Execute, *, checks_view: bool = True) -> None:
        """`checks_view=False` omits the PutGet check, so that the caller can inspect a violation."""
        for write in self._plan_writes(changes, execute, checks_view=checks_view):
            write.execute_statement(execute)

    def apply_deletions(self, changes: Sequence[Change], execute: Execute) -> bool:
        """Apply only the deletions among `changes`, which releases their keys for other shares.

        Return whether the others then complete the writes of the whole. If not, the caller must roll back.
        """
        expected = set(self._plan_writes(changes, execute))
        deletions, others = [each for each in changes if not each[1]], [each for each in changes if each[1]]
        writes = self._plan_writes(deletions, execute, checks_request=False)
        for write in writes:
            write.execute_statement(execute)
        return expected == {*writes, *self._plan_writes(others, execute)}

    def _plan_writes(
        self,
        changes: Sequence[Change],
        execute: Execute,
        *,
        checks_view: bool = True,
        checks_request: bool = True,
    ) -> list[Write]:
        removed = {self._reorder_row(old): None for old, _ in changes if old}
        added = {self._reorder_row(new): None for _, new in changes if new}
        self._reject_nulls(added)
        for row in removed.keys() & added.keys():  # A row takes the key of an equal row.
            del removed[row], added[row]
        updates = [(self._reorder_row(old), self._reorder_row(new)) for old, new in changes if old and new]
        context = Context(execute, {(self._view, True): added, (self._view, False): removed})
        if checks_request:
            self._run_checks(self._request_checks, context)
            if self._checker:
                self._checker.record_request((set(removed), set(added)))
        writes = [write for delta in self._deltas for write in delta.compute_writes(context, updates)]
        if checks_view:
            self._check_side_effects(context)
        return list(self._sorter.sort_writes(writes))

    def _reject_nulls(self, rows: Iterable[Row]) -> None:
        if any(None in row for row in rows):
            raise create_rejection(PUTBACK_REJECTED, f"the putback of {self._table_name} rejects NULL")

    def _check_side_effects(self, context: Context) -> None:
        """The caller checks that the view shows the requested changes. PutGet also forbids any other."""
        for is_added, difference, other_state in self._view_checks:
            requested = context.patches[self._view, is_added]
            for row in difference.get_rows(context):
                if row not in requested and not has_rows(other_state.find_rows(context, row)):
                    message = f"{self._table_name}: the putback also changes a row that was not requested"
                    raise create_rejection("putback_mismatch", message, f"row={row!r:.200}")

    def check_constraints(self, base_changes: Mapping[str, Sequence[Change]], execute: Execute) -> None:
        """The database holds the new state, so the overlay is the old one."""
        context = create_previous_context(self._count_rows(base_changes, execute), execute)
        self._run_checks(self._result_checks, context)

    def start_step(self) -> None:
        if self._checker:
            self._checker.record_request(None)

    def check_request(
        self,
        request: OverlappedRequest,
        base_changes: Mapping[str, Sequence[Change]],
        execute: Execute,
    ) -> None:
        """Check `request`, after any putbacks have executed it as `base_changes`."""
        rows_by_key, shared_columns, shared_tables = request
        self._reject_nulls(filter(None, rows_by_key.values()))
        if not self._checker:
            return
        rows = {key: row and self._reorder_row(row) for key, row in rows_by_key.items()}
        written_tables = {delta.source.name.lower() for delta in self._deltas}
        cascades = KeyCascades(self._catalog, base_changes, shared_tables - written_tables)
        changes = {name: cascades.list_later_changes(name) for name in self._sources if name in base_changes}
        row_counts = self._count_rows(changes, execute)
        if rule := self._checker.find_violation(rows, row_counts, shared_columns, shared_tables, execute):
            raise self._create_violation_error(rule)

    def _count_rows(self, base_changes: Mapping[str, Sequence[Change]], execute: Execute) -> RowCounts:
        row_counts: RowCounts = {}
        for name, changes in base_changes.items():
            source, image_counts, counts = self._sources[name], Counter[Row](), Counter[Row]()
            for change in changes:
                for image, increment in zip(change, (-1, 1), strict=True):
                    if image:
                        image_counts[source.get_declared_values(image)] += increment
            for values, count in image_counts.items():
                if count:
                    counts[source.convert_image(values, execute)] += count
            row_counts[name] = counts
        return row_counts

    def _run_checks(self, checks: list[tuple[Rule, Difference]], context: Context) -> None:
        for rule, violations in checks:
            if violations.get_rows(context):
                raise self._create_violation_error(rule)

    def _create_violation_error(self, rule: Rule) -> RefusalError:
        message = f"{self._table_name}: the change violates the constraint on line {rule.head.position[0]}"
        return create_rejection(RULE_REJECTED, message)
