"""Decides which deleted and inserted rows of a source are one row, which keeps its undeclared columns."""

from collections.abc import Collection, Iterator, Sequence

from dejima.model.changes import Row
from dejima.rules.datalog.program import Program, Rule, Variable
from dejima.rules.datalog.rewriting import Unfolder, simplify_rule
from dejima.rules.datalog.sources import Indexes, SourceTable
from dejima.rules.datalog.writes import Write, select_values


def _iterate_shown_columns(program: Program, source_name: str) -> Iterator[dict[int, int]]:
    """Yield, for each use of the source in get, the view column that copies each source column."""
    unfolder = Unfolder(program)
    for rule in program.rules[program.view.name]:
        for body in unfolder.unfold_body(rule.body):
            unfolded = simplify_rule(Rule(rule.head, tuple(body)))
            outputs = unfolded.head.arguments
            for atom in unfolded.atoms:
                if atom.predicate == source_name and not atom.is_negated:
                    yield {
                        index: outputs.index(node)
                        for index, node in enumerate(atom.arguments)
                        if isinstance(node, Variable) and node in outputs
                    }


class RowPairer:
    """The shared key identifies a row, or else a primary key. Other unique values can pass between rows."""

    def __init__(self, source: SourceTable, program: Program, view_key: Indexes) -> None:
        self._source = source
        self._shown_columns = list(_iterate_shown_columns(program, source.name)) or [{}]
        declared_keys = (rule.key for rule in program.constraints if rule.key)
        primary_keys = [key.column_indexes for key in declared_keys if key.relation == source.name]
        primary_keys += filter(None, [source.find_columns(source.table.definition.primary_key)])
        keys = [*primary_keys, *sorted(source.unique_keys)]
        shared_keys = [
            key
            for key in keys
            if any(set(map(each.get, key)) == set(view_key) for each in self._shown_columns)
        ]
        self._identifying_keys = list(dict.fromkeys(shared_keys + primary_keys))
        self._other_keys = [key for key in keys if key not in self._identifying_keys]

    def pair_rows(
        self, deleted: Collection[Row], inserted: Collection[Row], view_updates: Sequence[tuple[Row, Row]]
    ) -> list[Write]:
        """Merge the deletion and the insertion of each row into an update."""
        old_rows, new_rows = dict.fromkeys(deleted), dict.fromkeys(inserted)
        updates = []
        # The shared key itself passes to another row if two key updates form a chain.
        passes = [(key, True) for key in self._identifying_keys if len(self._identifying_keys) > 1]
        passes += [(key, False) for key in self._identifying_keys] + [(key, True) for key in self._other_keys]
        passes += [(key, False) for key in self._other_keys if not self._identifying_keys]
        for key, needs_view_update in passes:
            if not (old_rows and new_rows):
                break
            by_key = {select_values(row, key): row for row in old_rows}
            pairs = [
                (by_key.pop(values), row)
                for row in new_rows
                if None not in (values := select_values(row, key)) and values in by_key
            ]
            for old, new in self._select_updated(pairs, view_updates) if needs_view_update else pairs:
                del old_rows[old], new_rows[new]
                updates.append(Write(self._source, old, new))
        return [
            *(Write(self._source, row, None) for row in old_rows),
            *updates,
            *(Write(self._source, None, row) for row in new_rows),
        ]

    def _select_updated(
        self, pairs: list[tuple[Row, Row]], view_updates: Sequence[tuple[Row, Row]]
    ) -> list[tuple[Row, Row]]:
        """Return the `pairs` of source rows that one view row shows before and after its update."""
        selected: dict[tuple[Row, Row], None] = {}
        for shown in self._shown_columns:
            source_columns, view_columns = tuple(shown), tuple(shown.values())
            updates = {tuple(select_values(row, view_columns) for row in pair) for pair in view_updates}
            for pair in pairs:
                if tuple(select_values(row, source_columns) for row in pair) in updates:
                    selected[pair] = None
        return list(selected)
