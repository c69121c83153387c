"""Recognizes a claim: a SELECT with SKIP LOCKED, which may return any of the rows that match it.

A claim depends only on the rows that it returns, so it needs no lock on the range that it searches.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import count
from typing import Any

from dejima.model.changes import LockKey
from dejima.rules.locks.constraints import get_parameter_key
from dejima.rules.locks.schema import Prefix, Schema, TableSchema
from dejima.sql.dialect import Dialect
from dejima.sql.locking import list_locking_clauses, remove_locking_clauses
from dejima.sql.names import NameResolver, Reference
from dejima.sql.text import quote_name
from dejima.sql.tokens import Tokens
from dejima.sql.tree import exp, get_target, list_children, may_be_aggregate

KEYS_PARAMETER = "_claim_keys"
"""A JSON array of keys. A key of several columns is an array."""
IS_INCLUDED_PARAMETER = "_claim_is_included"
"""Whether the claim returns only the rows that have those keys, or only the other rows."""

_CLAUSES_AFTER_WHERE = ("order", "limit", "fetch", "for")


@dataclass(frozen=True, eq=False)
class Claim:
    select: exp.Select
    source: exp.Table
    table: TableSchema
    identity: Prefix
    limit: exp.Expr | None
    """An integer literal or a placeholder."""
    is_written: bool
    """The statement updates or deletes exactly the claimed rows, and no other row of their table."""
    conditions: tuple[str, ...] = ()
    """SQL that the built statements add to the WHERE clause."""
    preference: str = ""
    """A condition. The built statements return a row that fails it only if too few rows satisfy it."""

    @property
    def is_ordered(self) -> bool:
        return bool(self.select.args.get("order"))

    def list_key_columns(self) -> list[str]:
        """Return the SQL of the columns whose values `KEYS_PARAMETER` holds."""
        source = quote_name(self.source.alias_or_name)
        return [f"{source}.{quote_name(name)}" for name in self.identity.columns]

    def evaluate_limit(self, parameters: Any) -> float | None:
        """Return the most rows that the claim returns, or None if its LIMIT is not a plain count."""
        if self.limit is None:
            return math.inf
        value = (
            parameters[get_parameter_key(self.limit)]
            if isinstance(self.limit, exp.Placeholder)
            else self.limit.to_py()
        )
        return value if type(value) is int and value >= 0 else None

    def encode_key(self, values: Sequence[Any]) -> LockKey:
        """Return the lock key of the row that has `values` in the columns of `identity`."""
        pairs = zip(self.identity.columns, values, strict=True)
        return self.identity.name, *(self.table.domains[name].encode_stored(value) for name, value in pairs)

    def build_view_exclusion(self, view_sql: str, columns: Mapping[str, str]) -> str:
        """Return a condition that the view lacks the row. `columns` maps its key to columns of `table`.

        A scalar subquery looks up each row, whereas a planner may turn NOT EXISTS into a scan of the view.
        """
        source = quote_name(self.source.alias_or_name)
        tests = (
            f"dejima_view.{quote_name(key)} = {source}.{quote_name(name)}" for key, name in columns.items()
        )
        return f"(SELECT 1 FROM ({view_sql}) AS dejima_view WHERE {' AND '.join(tests)} LIMIT 1) IS NULL"

    def build_statement(self, sql: str, dialect: Dialect, offset: int | None) -> str:
        """Return the statement `sql` with a filter by key, and with the first `offset` rows skipped.

        Unless `offset` is None, a server also skips the rows of trials that are open on other connections.
        """
        return "".join(self._split_statement(sql, dialect, offset, selects_keys=False))

    def build_key_query(self, sql: str, dialect: Dialect, offset: int | None) -> str:
        """Like `build_statement` for the claim alone. Its rows end with their keys."""
        return self._split_statement(sql, dialect, offset, selects_keys=True)[1]

    def _split_statement(
        self, sql: str, dialect: Dialect, offset: int | None, *, selects_keys: bool
    ) -> list[str]:
        """Return the text before the claim, the edited claim and the text after it."""
        sql = dialect.name_parameters(sql)
        tokens = Tokens(sql, dialect)
        clause = next((clause for clause in list_locking_clauses(tokens) if clause.skips_locked), None)
        start = _find_enclosing_select(tokens, clause.start) if clause else _find_condition_select(tokens)
        sources = tokens.find_token(start, "from")
        while tokens[sources - 1] == "distinct":
            sources = tokens.find_token(sources + 1, "from")
        tail, end = tokens.find_token(sources, *_CLAUSES_AFTER_WHERE), tokens.find_token(start)
        where = min(tokens.find_token(sources, "where"), tail)
        columns = self.list_key_columns()
        key = ", ".join(columns)
        definitions = (self.table.columns[name] for name in self.identity.columns)
        # An ordered claim has no locking clause, and filters by stored values.
        key_filter = dialect.build_key_filter(
            list(zip(columns, definitions, strict=True)),
            f":{KEYS_PARAMETER}",
            uses_lock_keys=clause is not None,
        )
        outputs = tokens.get_text(start, sources)
        if selects_keys:
            outputs = f"{outputs}, {key}" if self.is_ordered else f"SELECT {key}"
        limit = remove_locking_clauses(tokens.get_text(tail, end), dialect)

        def build_select(exclusion: str) -> str:
            """Inside `coalesce`, `exclusion` does not change the planner's estimate."""
            pieces = [
                outputs,
                tokens.get_text(sources, where),
                f"WHERE ({tokens.get_text(where + 1, tail)}) AND" if where < tail else "WHERE",
                f"coalesce({key_filter}{exclusion}, false) = :{IS_INCLUDED_PARAMETER}",
                *(f"AND {condition}" for condition in self.conditions),
                limit,
                f"OFFSET {offset}" if offset else "",
                "" if offset is None or clause is None else tokens.get_text(clause.start, clause.stop),
            ]
            return " ".join(pieces)

        if self.preference:  # The second branch runs only if the first has not reached the limit.
            branches = (build_select(f" OR {negation}({self.preference})") for negation in ("NOT ", ""))
            select = " UNION ALL ".join(f"SELECT * FROM ({each}) AS dejima_claim" for each in branches)
            select += f" {limit}"
        else:
            select = build_select("")
        texts = [sql[: tokens.items[start].start], select, sql[tokens.items[end].start :]]
        return (
            texts
            if dialect.has_locking_clauses
            else [remove_locking_clauses(text, dialect) for text in texts]
        )


def _find_enclosing_select(tokens: Tokens, index: int) -> int:
    depth = 0
    while depth or tokens[index] != "select":
        index -= 1
        depth += (tokens[index] == ")") - (tokens[index] == "(")
    return index


def _find_condition_select(tokens: Tokens) -> int:
    """Return the index of the first SELECT in the statement's own WHERE clause."""
    return next(index for index in count(tokens.find_token(0, "where")) if tokens[index] == "select")


def list_skipping_clauses(statement: exp.Expr) -> list[exp.Lock]:
    return [clause for clause in statement.find_all(exp.Lock) if clause.args.get("wait") is False]


def find_claim(statement: exp.Expr, schema: Schema) -> Claim | None:
    """Return the only claim of `statement`, unless it must lock its range like any other query."""
    clauses = list_skipping_clauses(statement)
    if len(clauses) != 1 or not isinstance(select := clauses[0].parent, exp.Select):
        return None
    return _describe_claim(statement, select, schema)


def find_ordered_claim(statement: exp.Expr, schema: Schema) -> Claim | None:
    """Return the subquery with ORDER BY and LIMIT that selects exactly the rows which `statement` writes."""
    where = statement.args.get("where")
    select = where and where.find(exp.Select)
    if not select or not select.args.get("order"):
        return None
    claim = _describe_claim(statement, select, schema)
    return claim if claim and claim.is_written and claim.limit else None


def _describe_claim(statement: exp.Expr, select: exp.Select, schema: Schema) -> Claim | None:
    if list_children(select, "expressions", "from_", "joins", "where", "order", "limit", "locks"):
        return None
    outputs = [node for output in select.expressions for node in output.walk()]
    if any(isinstance(node, exp.Window) or may_be_aggregate(node, schema.dialect) for node in outputs):
        return None
    names = NameResolver(schema.catalog)
    locked_names = [table.name for clause in select.args.get("locks") or () for table in clause.expressions]
    sources = [item.source for item in names.list_items(select)]
    source = next((each for each in sources if not locked_names or each.alias_or_name in locked_names), None)
    if not isinstance(source, exp.Table) or not _is_self_contained(select, names):
        return None
    table = schema.tables.get(name) if isinstance(name := names.resolve_table(source), str) else None
    limit = _find_limit(select)
    is_limit_known = limit is None or limit.is_int or isinstance(limit, exp.Placeholder)
    if table is None or not (identity := table.find_identity()) or not is_limit_known:
        return None
    if not all(table.domains[name].has_comparable_keys for name in identity.columns):
        return None
    has_feedback = table.name in schema.find_side_effect_tables(table.name)
    is_written = not has_feedback and _writes_exactly(statement, select, source, table, names)
    return Claim(select, source, table, identity, limit, is_written)


def _find_limit(select: exp.Select) -> exp.Expr | None:
    clause: exp.Expr | None = select.args.get("limit")
    if clause is None or any(options.args.get("with_ties") for options in clause.find_all(exp.LimitOptions)):
        return clause
    count: exp.Expr = clause.expression or clause.args.get("count") or exp.Literal.number(1)
    while isinstance(count, exp.Cast | exp.Paren):
        count = count.this
    return count


def _is_self_contained(select: exp.Select, names: NameResolver) -> bool:
    """Return whether `select` refers to no column and no definition of an enclosing query."""
    nodes = {id(node) for node in select.walk()}
    for column in select.find_all(exp.Column):
        reference = names.resolve_column(column)
        if reference is None and (column.is_star or column.name in select.named_selects):
            continue
        if reference is None or id(reference.source) not in nodes:
            return select.parent is None
    tables = (table for table in select.find_all(exp.Table) if not isinstance(table.parent, exp.Lock))
    return all(isinstance(each, str) or id(each) in nodes for each in map(names.resolve_table, tables))


def _writes_exactly(
    statement: exp.Expr, select: exp.Select, source: exp.Table, table: TableSchema, names: NameResolver
) -> bool:
    """Return whether the whole condition of an UPDATE or a DELETE is `key = (claim)` or `key IN (claim)`."""
    if not isinstance(statement, exp.Update | exp.Delete) or not (where := statement.args.get("where")):
        return False
    if list_children(statement, "this", "expressions", "where", "returning") or statement.args.get(
        "alternative"
    ):
        return False
    condition = where.this.unnest()
    if not isinstance(condition, exp.EQ | exp.In) or names.resolve_table(get_target(statement)) != table.name:
        return False
    query = condition.expression or condition.args.get("query")
    if query is None or query.unnest() is not select or len(select.expressions) != 1:
        return False
    match [
        names.resolve_column(node) if isinstance(node, exp.Column) else None
        for node in (condition.this, select.expressions[0].unalias())
    ]:
        case [Reference() as outer, Reference() as inner] if (
            outer.source is not None and inner.source is source
        ):
            name = table.resolve_column(inner.name)
            return name == table.resolve_column(outer.name) and name in table.list_identifying_columns()
    return False
