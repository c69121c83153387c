"""Finds the mistakes in a share that no proof of its putback would show."""

import re
from collections.abc import Iterator

from dejima.config.document import suggest_name
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.engine.shares import SharedView
from dejima.errors import ConfigurationError
from dejima.rules.putbacks.triggers import find_overwritten_columns
from dejima.sql.catalog import Catalog

_COMPARISON_PATTERN = re.compile(
    rf"{ORIGIN_FUNCTION}\s*\(\s*\)\s*(?:=|<>|!=|(?:not\s+)?in\s*\()((?:\s*'[^']*'\s*,?)++)(?!\|)",
    re.IGNORECASE,
)


def list_trigger_errors(peer: PeerConfig, view: SharedView, catalog: Catalog) -> Iterator[str]:
    if not (view.putback.on_update or view.putback.program):
        return
    for table, column in find_overwritten_columns(view.plan, catalog):
        names = [
            view.plan.columns[index]
            for index, sources in enumerate(view.column_sources.base_columns)
            if (table, column) in sources and index not in view.putback.amended_columns
        ]
        if names:
            cause = f"a trigger overwrites the shared column {table}.{column}, so incoming updates would fail"
            fix = f'add "{names[0]}" to the share\'s amends, or keep the column private'
            yield str(ConfigurationError(peer.file, f"shares[{view.label}].on_update", cause, fix))


def list_origin_warnings(alliance: Alliance, view: SharedView) -> Iterator[str]:
    """A rule that names a member incorrectly would never apply to that member."""
    for statement in view.putback.list_statements():
        for name in re.findall("'([^']*)'", "".join(_COMPARISON_PATTERN.findall(statement.sql))):
            if name not in alliance.peers:
                key, fix = statement.key.partition("].")[2], suggest_name(name, alliance.peers)
                yield f"in {key}, {ORIGIN_FUNCTION}() is compared with {name!r}, which is no member; {fix}"
