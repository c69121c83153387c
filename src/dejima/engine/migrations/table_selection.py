"""Decides which of a member's tables the peer manages, from `managed_tables` and `exempt_tables`."""

import re
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import lru_cache
from typing import NamedTuple

from dejima.config.model import PeerConfig, Share
from dejima.errors import ConfigurationError
from dejima.sql.catalog import KEPT_REASON
from dejima.sql.errors import StatementError
from dejima.sql.parsing import parse_view
from dejima.sql.syntax import Syntax
from dejima.sql.tokens import fold_name, normalize_name, split_statements
from dejima.sql.tree import exp

_SOURCE_PATTERN = re.compile(r"(?:source|SOURCE|%s:)\s*(\w+)")


class TableGraph(NamedTuple):
    """The ways in which an access to one table or view leads to another."""

    dialect: Syntax
    tables: Collection[str]
    """Those that the peer could manage."""
    guarded_tables: Collection[str]
    """Those that now refuse direct writes."""
    foreign_keys: Iterable[tuple[str, str]]
    """(child, parent)"""
    code: Mapping[str, str]
    """By table or view, the SQL of its triggers, defaults, checks and query."""
    find_relations: Callable[[str], Iterable[str]]
    """Returns a superset of the tables and views that SQL text and its functions name."""


def select_managed_tables(config: PeerConfig, graph: TableGraph) -> dict[str, str]:
    """Return the managed tables, each with the reason. Raise `ConfigurationError` for an unknown name."""
    normalize = fold_name if graph.dialect.folds_quoted_names else str
    if config.managed_tables == "all":
        reasons = dict.fromkeys(graph.tables, 'managed_tables is "all"')
    else:
        listed = (
            [] if config.managed_tables == "shared" else [normalize(name) for name in config.managed_tables]
        )
        if missing := set(listed).difference(graph.tables):
            cause = f"no such table: {min(missing)}"
            raise ConfigurationError(config.file, "managed_tables", cause, "correct or remove the name")
        roots = [
            (name, f"share {share.group}.{share.table} uses it")
            for share in config.shares
            for name in sorted(graph.find_relations("\n;".join(_list_statements(share, graph.dialect))))
        ]
        roots += [(name, "managed_tables lists it") for name in listed]
        reasons = _find_reachable_relations(roots, graph)
        if config.keeps_managed_tables:
            kept = _find_reachable_relations([(name, KEPT_REASON) for name in graph.guarded_tables], graph)
            reasons = kept | reasons
    exempt_tables = {normalize(name) for name in config.exempt_tables}
    reasons = {name: reason for name, reason in reasons.items() if name not in exempt_tables}
    if config.keeps_managed_tables and not config.releases_exempt_tables:
        reasons |= dict.fromkeys(sorted(exempt_tables.intersection(graph.guarded_tables)), KEPT_REASON)
    return {name: reason for name, reason in reasons.items() if name in graph.tables}


def _find_reachable_relations(roots: list[tuple[str, str]], graph: TableGraph) -> dict[str, str]:
    """`roots` has (relation, reason) pairs. Each other relation gets the reason of a shortest path."""
    links: dict[str, list[tuple[str, str]]] = {}
    for child, parent in graph.foreign_keys:
        links.setdefault(child, []).append((parent, f"a foreign key of {child} references it"))
        links.setdefault(parent, []).append((child, f"it has a foreign key to {parent}"))
    pending, reasons = deque(roots), dict[str, str]()
    while pending:
        name, reason = pending.popleft()
        if name not in reasons:
            reasons[name] = reason
            user = f"a trigger, default or check of {name}" if name in graph.tables else f"view {name}"
            pending += [
                (each, f"{user} uses it") for each in sorted(graph.find_relations(graph.code.get(name, "")))
            ]
            pending += links.get(name, ())
    return reasons


def list_view_queries(share: Share) -> list[str]:
    """Return SQL that names every relation which the view of `share` names."""
    return [
        share.view or "",
        *(f'TABLE "{name}"' for name in _SOURCE_PATTERN.findall(share.datalog_text or "")),
    ]


def _list_statements(share: Share, dialect: Syntax) -> Iterator[str]:
    """Yield SQL that names every relation which `share` names."""
    conditions = (f"SELECT {rule.when}" for rule in share.reject)
    for script in (*list_view_queries(share), share.on_insert, share.on_update, share.on_delete, *conditions):
        yield from (remove_column_names(sql, dialect) for sql in split_statements(script or "", dialect))


@lru_cache(4096)  # Each change of the rules asks again for every view.
def remove_column_names(sql: str, dialect: Syntax) -> str:
    """Return `sql` without the names that it uses only for columns and aliases, if it can be parsed."""
    try:
        tree = parse_view(sql, dialect)
    except StatementError:
        return sql
    tokens = dialect.split_tokens(sql)
    words = [normalize_name(token, dialect) for token in tokens]
    if "table" in words:  # The parser may read the command TABLE as an aliased column.
        return sql
    names = {node.name for node in tree.find_all(exp.Identifier)}
    names -= {node.name for node in tree.find_all(exp.Column) if node.arg_key == "field"}  # value IN table
    names -= {name for node in tree.find_all(exp.Table) for name in (node.name, node.db)}
    names -= {name for node in tree.find_all(exp.Anonymous) for name in (node.name, fold_name(node.name))}
    return "".join(" NULL " if word in names else token for token, word in zip(tokens, words, strict=True))
