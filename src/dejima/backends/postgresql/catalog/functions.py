"""Finds a superset of the tables that the member's functions access, from the names in their text."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import Any

from dejima.backends.postgresql.catalog.check_constraints import reads_changing_input
from dejima.backends.postgresql.catalog.plpgsql import extract_statements
from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.catalog import Catalog
from dejima.sql.errors import StatementError
from dejima.sql.names import NameResolver
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import split_words
from dejima.sql.tree import exp

_Node = tuple[str, str]
"""("function", name), ("table", name), or ("insert", name) for a table that is only appended to."""


class AccessGraph:
    """`relations` and `functions` are rows of the catalog queries. `declared` overrides the analysis."""

    def __init__(
        self, relations: Sequence[Any], functions: Sequence[Any], declared: Mapping[str, Sequence[str]]
    ) -> None:
        self.function_names = {function.proname for function in functions}
        self._relations: dict[str, list[tuple[str, str]]] = {}
        names = {relation.oid: relation.name for relation in relations}
        for relation in relations:
            self._relations.setdefault(relation.relname, []).append((relation.nspname, names[relation.root]))
        self._edges: dict[_Node, set[_Node]] = {}
        self._opaque_functions: set[str] = set()
        self._uncaptured_notifiers: set[str] = set()
        self._changing_functions = {each.proname for each in functions if reads_changing_input(each.body)}
        self._querying_functions: set[str] = set()
        self._procedural_functions: set[str] = set()
        """Their accesses are not just those of their SQL statements."""
        self._unqualified_names: dict[str, set[str]] = {}
        """Of the relations in each function whose search path can begin with temporary ones."""
        for relation in relations:
            self._edges["table", relation.name] = set(self._find_references(relation.view_sql or ""))
            self._edges["insert", relation.name] = {("table", relation.name)} if relation.view_sql else set()
        for function in functions:
            self._add_function(function, declared.get(function.proname))

    def _add_function(self, function: Any, declared_tables: Sequence[str] | None) -> None:
        words = split_words(function.body, POSTGRESQL_SYNTAX)
        is_readable = function.lanname in ("sql", "plpgsql") and "execute" not in words
        has_handler = re.search(r"\bexception\s+(when|--|/\*)", function.body, re.IGNORECASE) is not None
        if has_handler or declared_tables is not None or not is_readable or "variable_conflict" in words:
            self._procedural_functions.add(function.proname)
        if declared_tables or not {"from", "insert", "table", "update"}.isdisjoint(words):
            self._querying_functions.add(function.proname)
        if (function.hides_notify_schema and "pg_notify" in words) or ". pg_notify" in " ".join(words):
            self._uncaptured_notifiers.add(function.proname)
        if not function.searches_temporary_last:
            names = {word for previous, word in pairwise(["", *words]) if previous != "."}
            names.update(name.rpartition(".")[2] for name in declared_tables or ())
            self._unqualified_names.setdefault(function.proname, set()).update(names & self._relations.keys())
        edges = self._edges.setdefault(("function", function.proname), set())
        if declared_tables is not None:
            edges.update(("table", name) for name in declared_tables)
        elif is_readable:
            edges.update(self._find_references(function.body, has_handler))
        elif not function.is_immutable:
            self._opaque_functions.add(function.proname)

    def _find_references(self, sql: str, has_handler: bool = False) -> Iterator[_Node]:
        words = ["", "", *split_words(sql, POSTGRESQL_SYNTAX), ""]
        observes_conflicts = has_handler or "conflict" in words
        for qualifier, previous, word, following in zip(words, words[1:], words[2:], words[3:], strict=False):
            if following == "(" and word in self.function_names:
                yield "function", word
            is_append = (qualifier, previous) == ("insert", "into") and not observes_conflicts
            for schema, name in self._relations.get(word, ()):
                if previous != "." or qualifier == schema:
                    yield "insert" if is_append else "table", name

    def add_table_calls(self, table: str, sql: str) -> list[str]:
        """Record that a write to `table` runs the functions that `sql` calls, and return their names."""
        calls = {node for node in self._find_references(sql) if node[0] == "function"}
        self._edges["insert", table] |= calls
        return sorted(name for _, name in calls)

    def list_statements(self, function_name: str, body: str) -> tuple[str, ...]:
        """Return SQL statements with all accesses of a PL/pgSQL function, or none if that is uncertain."""
        statements = extract_statements(body, lambda sql: any(self._find_references(sql)))
        if not statements or function_name in self._procedural_functions:
            return ()
        resolver = NameResolver(Catalog(POSTGRESQL_DIALECT, {}))
        try:
            trees = [parse_statement(sql, POSTGRESQL_SYNTAX) for sql in statements]
        except StatementError:
            return ()
        nodes = [node for tree in trees for node in tree.walk() if not isinstance(node.parent, exp.Lock)]
        tables = (resolver.resolve_table(node) for node in nodes if isinstance(node, exp.Table))
        names = {name for name in tables if isinstance(name, str)}
        names |= {
            node.name.lower() for node in nodes if isinstance(node, exp.Anonymous)
        } & self.function_names
        references = set(self._find_references(body))
        if "table" not in split_words(
            body, POSTGRESQL_SYNTAX
        ):  # The parser may read the command TABLE as an aliased column.
            references -= self._find_homonyms(nodes)
        return tuple(statements) if names == {name for _, name in references} else ()

    def _find_homonyms(self, nodes: Sequence[exp.Expr]) -> set[_Node]:
        """Return the tables whose names `nodes` use only for columns, variables or aliases."""
        words = {node.name for node in nodes if isinstance(node, exp.Identifier)}
        words -= {node.name for node in nodes if isinstance(node, exp.Table)}
        return {("table", name) for word in words for _, name in self._relations.get(word, ())}

    def may_notify_uncaptured(self, function_names: Iterable[str]) -> bool:
        """Return whether the functions can reach the built-in `pg_notify` instead of the capturing one."""
        nodes = self._find_reachable_nodes(function_names)
        return any(("function", name) in nodes for name in self._uncaptured_notifiers)

    def list_hideable_names(self, function_names: Iterable[str]) -> list[str]:
        """Return the names by which the functions would find a temporary relation instead of their own."""
        pending, found = set(function_names), set[str]()
        while pending := (pending - found) & self._unqualified_names.keys():
            found |= pending
            pending = {
                name for each in pending for kind, name in self._edges["function", each] if kind == "function"
            }
        return sorted(set[str]().union(*map(self._unqualified_names.__getitem__, found)))

    def is_unstable(self, function_name: str) -> bool:
        """Return whether the function's result can depend on a table, the time or the session."""
        pending, found = [function_name], set()
        while pending:
            found.add(name := pending.pop())
            edges = self._edges["function", name]
            has_table = name in self._querying_functions and any(kind != "function" for kind, _ in edges)
            if has_table or name in self._changing_functions or name in self._opaque_functions:
                return True
            pending += [other for kind, other in edges if kind == "function" and other not in found]
        return False

    def find_relations(self, sql: str) -> set[str]:
        """Return the tables and views that `sql` or the functions that it calls may name."""
        found = set(self._find_references(sql))
        functions = {node for node in found if node[0] == "function"}
        while functions:
            nodes = self._edges[functions.pop()] - found
            found |= nodes
            functions |= {node for node in nodes if node[0] == "function"}
        return {name for kind, name in found if kind != "function"}

    def _find_reachable_nodes(self, function_names: Iterable[str]) -> set[_Node]:
        found = {("function", name) for name in function_names}
        pending = list(found)
        while pending:
            nodes = self._edges.get(pending.pop(), set()) - found
            found |= nodes
            pending += nodes
        return found

    def find_accesses(self, function_names: Iterable[str]) -> tuple[set[str], set[str], set[str]]:
        """Return the relations that may be read, those only appended to, and the unanalyzable functions."""
        found = self._find_reachable_nodes(function_names)
        tables, appended, functions = (
            {name for kind, name in found if kind == expected} for expected in ("table", "insert", "function")
        )
        return tables, appended, functions & self._opaque_functions
