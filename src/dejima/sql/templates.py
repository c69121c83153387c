"""A bounded cache from client SQL to classified templates."""

from collections.abc import Collection
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

from dejima.sql.catalog import Catalog
from dejima.sql.errors import StatementError
from dejima.sql.literals import LiteralLifter
from dejima.sql.names import NameResolver, get_table_name
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import is_parameter
from dejima.sql.tree import exp, get_target, list_writes

MAX_SQL_LENGTH = 1 << 20
CACHE_SIZE = 512
LONG_SQL_LENGTH = 4096
LONG_SQL_CACHE_SIZE = 4
"""A syntax tree is far larger than its text, so long statements have a smaller cache of their own."""
BULK_SQL_LENGTH = 16_384
"""The analysis of a statement of this length can take too long for an event loop."""


@dataclass(slots=True, eq=False)
class Template:
    """One query or write, with `:name` parameters."""

    sql: str
    expression: exp.Expr
    parameter_names: tuple[str, ...]
    """In order of first occurrence."""
    target: str | None
    """The table or view that the last write in the text changes. None for a query."""
    is_target_shared: bool
    plan: Any = None
    """Whatever the database adapter compiled from this template."""


class StatementCache:
    """Thread-safe. Its methods raise `StatementError` for SQL that a peer does not run."""

    def __init__(
        self, catalog: Catalog, shared_tables: Collection[str], exempt_tables: Collection[str]
    ) -> None:
        self._catalog = catalog
        self._dialect = catalog.dialect
        self._lift_literals = LiteralLifter(catalog).lift_literals
        self._shared_tables = frozenset(shared_tables)
        self._exempt_tables = frozenset(exempt_tables)
        self._known_tables = frozenset((*catalog.tables, *catalog.views, *shared_tables))
        self._resolve_short_text = lru_cache(CACHE_SIZE)(self._resolve_text)
        self._get_short_template = lru_cache(CACHE_SIZE)(self._build_template)
        self._long_texts: dict[str, tuple[Template, dict[str, Any]]] = {}
        self._get_long_template = lru_cache(LONG_SQL_CACHE_SIZE)(self._build_template)

    def prepare_statement(self, sql: str, parameters: dict[str, Any]) -> tuple[Template, dict[str, Any]]:
        """Return the template of `sql` and a value for each of its parameters."""
        resolve_text = self._resolve_short_text if len(sql) < LONG_SQL_LENGTH else self._resolve_long_text
        template, literals = resolve_text(sql)
        if literals:
            parameters = parameters | literals
        for name in template.parameter_names:
            if name not in parameters:
                raise StatementError("missing_parameter", f"parameter :{name} has no value")
        return template, parameters

    def get_template(self, sql: str) -> Template:
        """Return the template of `sql` as written, with its literals in place."""
        _check_text(sql)
        return self._find_template(sql)

    def is_slow(self, sql: str) -> bool:
        """Return whether `prepare_statement` would have to analyze a bulk statement."""
        return len(sql) >= BULK_SQL_LENGTH and sql not in self._long_texts

    def _resolve_long_text(self, sql: str) -> tuple[Template, dict[str, Any]]:
        if (resolved := self._long_texts.get(sql)) is None:
            resolved = self._resolve_text(sql)
            self._long_texts = dict([*self._long_texts.items(), (sql, resolved)][-LONG_SQL_CACHE_SIZE:])
        return resolved

    def _resolve_text(self, sql: str) -> tuple[Template, dict[str, Any]]:
        _check_text(sql)
        text, literals = self._lift_literals(sql)
        try:
            return self._find_template(text), literals
        except StatementError as error:
            if not literals or error.code != "syntax_error":
                raise
        return self._find_template(sql), {}  # Reports the error in terms of the client's own text.

    def _find_template(self, sql: str) -> Template:
        return self._get_short_template(sql) if len(sql) < LONG_SQL_LENGTH else self._get_long_template(sql)

    def _build_template(self, sql: str) -> Template:
        tree = parse_statement(sql, self._dialect)
        if any(node.name.startswith("?") for node in tree.find_all(exp.Placeholder)):
            raise StatementError("syntax_error", "parameters must be written as :name")
        resolver = NameResolver(self._catalog)
        references: list[Any] = [
            node for node in tree.find_all(exp.Table) if not isinstance(node.parent, exp.Lock)
        ]
        references += [node for node in tree.find_all(exp.Column) if node.arg_key == "field"]
        tables = {name for name in map(resolver.resolve_table, references) if isinstance(name, str)}
        if exempt_tables := tables & self._exempt_tables:
            raise StatementError(
                "exempt_table",
                f"table {min(exempt_tables)} is exempt or outside managed_tables: access it directly",
            )
        targets = [get_table_name(get_target(write), self._catalog) for write in list_writes(tree)]
        for write, name in zip(list_writes(tree), targets, strict=True):
            if root := self._catalog.partition_roots.get(name):
                raise StatementError("unknown_table", f"table {name} is a partition: write to {root} instead")
            if name not in self._known_tables:
                raise StatementError("unknown_table", f"no such table: {name}")
            if name in self._shared_tables and write is not tree:
                message = f"a WITH clause cannot write the shared table {name}: write its base tables"
                raise StatementError("unsupported_statement", message)
        target = targets[-1] if targets else None
        names = (token[1:] for token in self._dialect.split_tokens(sql) if is_parameter(token))
        return Template(
            sql=sql,
            expression=tree,
            parameter_names=tuple(dict.fromkeys(names)),
            target=target,
            is_target_shared=target in self._shared_tables,
        )


def _check_text(sql: str) -> None:
    if len(sql) > MAX_SQL_LENGTH:
        raise StatementError(
            "statement_too_large", f"sql_length={len(sql)} exceeds max_sql_length={MAX_SQL_LENGTH}"
        )
    if "\0" in sql:
        raise StatementError("syntax_error", "sql contains a NUL character: pass the value as a parameter")
