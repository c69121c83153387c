"""Random rows, states and updates for any rule file."""

from random import Random
from typing import Any

from benchmarks.datalog.reference import Reference, Tables
from dejima.config.model import ColumnType
from dejima.errors import DejimaError
from dejima.model.changes import Row
from dejima.rules.datalog.program import Comparison, Constant, Program, Variable

_BASE_VALUES: dict[ColumnType, list[Any]] = {
    ColumnType.INTEGER: [10, 11, 12, 13],
    ColumnType.FLOAT: [10.0, 11.0, 12.5, 13.0],
    ColumnType.TEXT: ["a", "B", "c's", "d"],
    ColumnType.BOOLEAN: [False, True],
}
_MAX_ATTEMPT_COUNT = 2000


def _find_constants(program: Program) -> dict[object, list[Any]]:
    """Return, for each (predicate, column index), the constants that the rules relate to that column."""
    components: dict[object, set[object]] = {}

    def connect_nodes(left: object, right: object) -> None:
        merged = components.get(left, {left}) | components.get(right, {right})
        components.update({node: merged for node in merged if not isinstance(node, Constant)})

    for rule in [*program.constraints, *(rule for rules in program.rules.values() for rule in rules)]:
        for literal in (rule.head, *rule.body):
            if isinstance(literal, Comparison):
                pairs = [(literal.left, literal.right)]
            else:
                name = literal.predicate.lstrip("+-")
                pairs = [((name, index), node) for index, node in enumerate(literal.arguments) if node]
            for pair in pairs:
                connect_nodes(*((id(rule), node) if isinstance(node, Variable) else node for node in pair))
    return {
        node: sorted({item.value for item in component if isinstance(item, Constant)} - {None}, key=repr)
        for node, component in components.items()
    }


class DataGenerator:
    def __init__(self, reference: Reference, seed: int) -> None:
        self.random = Random(seed)
        self.constants = _find_constants(reference.program)
        self._reference = reference
        self._types = reference.program.types

    def generate_value(self, relation: str, index: int) -> Any:
        values = _BASE_VALUES[self._types[relation][index]]
        constants = self.constants.get((relation, index))
        return type(values[0])(
            self.random.choice(constants if constants and self.random.random() < 0.6 else values)
        )

    def generate_row(self, relation: str) -> Row:
        return tuple(self.generate_value(relation, index) for index in range(len(self._types[relation])))

    def change_column(self, relation: str, row: Row) -> Row:
        index = self.random.randrange(len(row))
        return (*row[:index], self.generate_value(relation, index), *row[index + 1 :])

    def change_rows(self, relation: str, rows: set[Row]) -> set[Row]:
        """Return `rows` after one to three insertions, updates or deletions."""
        rows = set(rows)
        for _ in range(self.random.choice([1, 1, 2, 3])):
            action = self.random.choices(["insert", "copy", "update", "delete"], [3, 2, 4, len(rows) / 2])[0]
            if action == "insert" or not rows:
                rows.add(self.generate_row(relation))
                continue
            row = self.random.choice(sorted(rows))
            if action != "copy":
                rows.remove(row)
            if action != "delete":
                rows.add(self.change_column(relation, row))
        return rows

    def generate_state(self, attempt_count: int = 20) -> Tables:
        """Return sources that satisfy the constraints, from at least `attempt_count` random insertions."""
        state: Tables = {name: set() for name in self._reference.program.sources}
        violation_count = self._reference.count_violations(state)
        for attempt in range(_MAX_ATTEMPT_COUNT):
            name = self.random.choice(list(state))
            rows = state[name] if self.random.random() < 0.9 or not violation_count else set()
            candidate = state | {name: rows | {self.generate_row(name)}}
            if (count := self._reference.count_violations(candidate)) <= violation_count:
                state, violation_count = candidate, count
            if attempt >= attempt_count and not violation_count:
                return state
        raise DejimaError(f"no state satisfies the constraints after attempt_count={_MAX_ATTEMPT_COUNT}")
