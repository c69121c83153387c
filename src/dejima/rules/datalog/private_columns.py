"""Finds the columns of a source that a Datalog view omits, and builds states that have their new values."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping

from dejima.model.changes import Row
from dejima.rules.datalog.program import Program, Rule, iterate_variables
from dejima.rules.datalog.rewriting import simplify_rule
from dejima.rules.datalog.sources import SourceTable
from dejima.rules.rows import build_index_getter

Column = tuple[str, int]
"""A predicate and the index of an argument."""


def iterate_read_columns(
    program: Program, rules: Iterable[Rule], *, has_filters: bool = True
) -> Iterator[Column]:
    """Yield the columns that `rules` and their helpers use. Without `has_filters`, only those in a head."""
    pending, visited = list(rules), {program.view.name}
    while pending:
        rule = simplify_rule(pending.pop())
        outputs = set(iterate_variables([rule.head]))
        for atom in rule.atoms:
            name = atom.predicate
            for index, node in enumerate(atom.arguments):
                if node and (has_filters or node in outputs):
                    yield name, index
            if name not in visited and name[0] not in "+-":
                visited.add(name)
                pending += program.rules.get(name, ())


def project_row_counts(
    source: SourceTable, counts: Mapping[Row, int], columns: Collection[Column], *, keeps_insertions: bool
) -> Mapping[Row, int]:
    """Return counts that revert only the `columns` of each updated row.

    With `keeps_insertions`, an inserted row reverts to one with NULL in the `columns` outside its key.
    """
    if not source.unique_keys:
        return counts
    key, result = source.unique_keys[0], Counter(counts)
    get_key = build_index_getter(key)
    reverted = {index for name, index in columns if name == source.name and index not in key}
    old_rows = {get_key(row): row for row, count in counts.items() if count < 0}
    for new in (row for row, count in counts.items() if count > 0 and None not in get_key(row)):
        if old := old_rows.get(get_key(new)):
            result[old] += 1
        elif not keeps_insertions:
            continue
        result[
            tuple(old and old[index] if index in reverted else value for index, value in enumerate(new))
        ] -= 1
    return result
