"""The syntax tree of a Datalog file. The delta predicates of source `r` are named "+r" and "-r"."""

from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field

from dejima.config.model import ColumnType
from dejima.errors import DejimaError

Position = tuple[int, int]
"""(line, column), counted from 1."""

FALSE_PREDICATE = "_|_"
"""The head of every constraint."""


class DatalogError(DejimaError):
    def __init__(self, position: Position, cause: str, fix: str) -> None:
        super().__init__(position, cause, fix)
        self.location = f"line {position[0]}, column {position[1]}"
        self.cause = cause
        self.fix = fix

    def __str__(self) -> str:
        return f"{self.location}: {self.cause}\n  fix: {self.fix}"


@dataclass(frozen=True)
class Variable:
    name: str
    position: Position = field(default=(1, 1), compare=False, repr=False)


@dataclass(frozen=True)
class Constant:
    value: bool | int | float | str | None

    def __eq__(self, other: object) -> bool:
        """Unlike in Python, `true` differs from 1 and `false` from 0."""
        return (
            isinstance(other, Constant)
            and self.value == other.value
            and isinstance(self.value, bool) == isinstance(other.value, bool)
        )


@dataclass(frozen=True)
class Operation:
    operator: str
    """One of + - * / and ^ (concatenation). The division of two integers truncates toward zero."""
    left: "Expression"
    right: "Expression"


@dataclass(frozen=True)
class Aggregate:
    """Occurs only in parsed rules. A `Program` has an `Aggregation` in its place."""

    function: str
    variable: Variable


Expression = Variable | Constant | Operation | Aggregate


@dataclass(frozen=True)
class Atom:
    predicate: str
    arguments: tuple[Expression | None, ...]
    """Variables and constants. None is the anonymous variable."""
    is_negated: bool = False
    position: Position = field(default=(1, 1), compare=False, repr=False)


@dataclass(frozen=True)
class Comparison:
    operator: str
    """One of = <> < <= > >=. An equality also binds a variable that is one of its sides."""
    left: Expression
    right: Expression
    position: Position = field(default=(1, 1), compare=False, repr=False)


Literal = Atom | Comparison


@dataclass(frozen=True)
class Key:
    relation: str
    column_indexes: tuple[int, ...]


@dataclass(frozen=True)
class Rule:
    head: Atom
    body: tuple[Literal, ...]
    key: Key | None = None
    """The PK declaration that this constraint was expanded from."""

    @property
    def atoms(self) -> list[Atom]:
        return [literal for literal in self.body if isinstance(literal, Atom)]


@dataclass(frozen=True)
class Declaration:
    name: str
    columns: dict[str, ColumnType]
    """Lower-case names, with the types integer, float, text and boolean."""
    is_view: bool
    position: Position


@dataclass(frozen=True)
class Aggregation:
    """Groups `predicate` by its first `group_width` columns. A row is a group followed by its `functions`."""

    predicate: str
    group_width: int
    functions: tuple[tuple[str, int], ...]
    """(MAX, MIN, SUM, AVG or COUNT, column index)"""


@dataclass
class Program:
    """A valid, non-recursive program. In a body, the view means its requested contents."""

    sources: dict[str, Declaration]
    view: Declaration
    rules: dict[str, list[Rule]] = field(default_factory=dict)
    """By head: helper predicates, delta predicates, and the view, whose rules are get."""
    constraints: list[Rule] = field(default_factory=list)
    aggregations: dict[str, Aggregation] = field(default_factory=dict)
    types: dict[str, tuple[ColumnType | None, ...]] = field(default_factory=dict)
    """Of every predicate, each after those that it reads. None is the type of a column that is only null."""
    notes: list[str] = field(default_factory=list)

    def list_inputs(self, predicate: str) -> list[str]:
        """Return the predicates that the definition of `predicate` names."""
        if predicate in self.aggregations:
            return [self.aggregations[predicate].predicate]
        return [atom.predicate for rule in self.rules.get(predicate, ()) for atom in rule.atoms]

    def find_dependents(self, predicates: Collection[str]) -> set[str]:
        """Return `predicates` and all that read one of them, directly or not."""
        dependents = set(predicates)
        for predicate in self.types:
            if not dependents.isdisjoint(self.list_inputs(predicate)):
                dependents.add(predicate)
        return dependents


def iterate_variables(nodes: Iterable[Literal | Expression | None]) -> Iterator[Variable]:
    """Yield every occurrence of a named variable."""
    for node in nodes:
        if isinstance(node, Variable):
            yield node
        elif isinstance(node, Aggregate):
            yield node.variable
        elif isinstance(node, Atom):
            yield from iterate_variables(node.arguments)
        elif isinstance(node, Operation | Comparison):
            yield from iterate_variables((node.left, node.right))


def is_bound(node: Literal | Expression, variables: Collection[object]) -> bool:
    return all(variable in variables for variable in iterate_variables([node]))


def match_assignment(literal: Literal, variables: Collection[object]) -> tuple[Variable, Expression] | None:
    """Return the variable that `literal` binds once `variables` are bound, and its value."""
    if isinstance(literal, Comparison) and literal.operator == "=":
        for target, value in ((literal.left, literal.right), (literal.right, literal.left)):
            if isinstance(target, Variable) and target not in variables and is_bound(value, variables):
                return target, value
    return None


def iterate_assignments(
    body: Collection[Literal], variables: Collection[object]
) -> Iterator[tuple[Variable, Expression]]:
    """Yield the variables that the equalities of `body` bind, given `variables`, in evaluation order."""
    bound = set(variables)
    while assignment := next(filter(None, (match_assignment(literal, bound) for literal in body)), None):
        bound.add(assignment[0])
        yield assignment


def negate_literal(literal: Literal) -> Literal:
    if isinstance(literal, Atom):
        return Atom(literal.predicate, literal.arguments, not literal.is_negated, literal.position)
    opposite = {"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}[literal.operator]
    return Comparison(opposite, literal.left, literal.right, literal.position)
