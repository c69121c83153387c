"""Parses a view so that its parts render back with the same meaning, and refuses unsupported SQL."""

from dejima.sql.dialect import Dialect
from dejima.sql.errors import StatementError
from dejima.sql.functions import AGGREGATES, CLOCK_ARGUMENTS, TIME_FUNCTIONS, split_names
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import split_statements
from dejima.sql.tree import exp


class UnsupportedViewError(Exception):
    def __init__(self, cause: str, fix: str) -> None:
        super().__init__(cause, fix)
        self.cause = cause
        self.fix = fix


_SUPPORTED_NODES = split_names(
    "add alias all and anonymous any array attimezone between bitwiseand bitwiseleftshift bitwisenot "
    "bitwiseor bitwiserightshift boolean case cast collate column cte datatype datatypeparam distinct div "
    "dpipe eq escape except exists extract filter from glob group gt gte having hexstring identifier if "
    "ilike in intdiv intersect interval is join jsonextract jsonextractscalar jsonpath jsonpathkey "
    "jsonpathroot jsonpathsubscript like literal lt lte mod mul neg neq not null nullsafeeq nullsafeneq or "
    "paren pos pow select star strposition sub subquery substring table tablealias trim tuple union var "
    "where with"
)


def parse_select(sql: str, dialect: Dialect) -> tuple[exp.Expr, str]:
    """Return the tree of one SELECT with normalized names, and its text without a trailing semicolon."""
    statements = split_statements(sql, dialect)
    try:
        tree = parse_sql(sql, dialect, keeps_text=True) if len(statements) == 1 else None
    except StatementError as error:
        raise UnsupportedViewError(error.message.removeprefix("SQL "), "correct the SQL") from None
    if not isinstance(tree, exp.Query):
        raise UnsupportedViewError("a view must be one SELECT statement", "remove everything else")
    tree.set("order", None)
    for select in list(tree.find_all(exp.Select)):
        _remove_join_parentheses(select)
    for node in tree.walk():
        _validate_node(node, dialect)
    return tree, statements[0]


def _remove_join_parentheses(select: exp.Select) -> None:
    """Rewrite `FROM ((a JOIN b) JOIN c)`, which is how PostgreSQL prints the joins of a stored view."""
    clause = select.args.get("from_")
    while clause and isinstance(group := clause.this, exp.Subquery) and not group.alias:
        if not isinstance(first := group.this, exp.Table | exp.Subquery) or not first.args.get("joins"):
            return
        joins = first.args["joins"] + (select.args.get("joins") or [])
        first.set("joins", None)
        clause.set("this", first)
        select.set("joins", joins)


def _validate_node(node: exp.Expr, dialect: Dialect) -> None:
    is_supported = node.key in _SUPPORTED_NODES
    if isinstance(node, exp.Anonymous):
        names = dialect.deterministic_functions | {"all", "any"}
        is_supported = node.name.lower() in names and not _reads_clock(node)
    elif isinstance(node, exp.Join):
        is_supported = node.side in ("", "LEFT")
    elif isinstance(node, exp.Distinct):
        is_supported = not node.args.get("on")
    if is_supported:
        return
    sql = node.sql(dialect.grammar_name).strip()
    if isinstance(node, exp.Func):
        raise UnsupportedViewError(
            f"{sql} is not a known deterministic function", "store its value in a column and share the column"
        )
    raise UnsupportedViewError(
        f"{sql} is not supported in a view",
        "use filters, expressions, inner and left joins, subqueries, set operations and GROUP BY",
    )


def _reads_clock(call: exp.Anonymous) -> bool:
    name = call.name.lower()
    if name not in TIME_FUNCTIONS:
        return False
    arguments = call.expressions[1:] if name == "strftime" else call.expressions
    if not arguments or (arguments[0].is_string and arguments[0].name.lower().startswith("subsec")):
        return True
    return any(literal.name.lower() in CLOCK_ARGUMENTS for literal in call.find_all(exp.Literal))


def is_aggregate(node: exp.Expr) -> bool:
    return isinstance(node, exp.Anonymous) and node.name.lower() in AGGREGATES and len(node.expressions) <= 1


def split_conjuncts(condition: exp.Expr | None) -> list[exp.Expr]:
    while isinstance(condition, exp.Paren | exp.Where):
        condition = condition.this
    if isinstance(condition, exp.And):
        return split_conjuncts(condition.this) + split_conjuncts(condition.expression)
    return [] if condition is None or condition == exp.true() else [condition]
