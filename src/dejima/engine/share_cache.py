"""Keeps the compiled form of a member's shares, so that a change of its rules compiles only what changed."""

import re
from typing import Any, NamedTuple

from msgspec import structs

from dejima.config.model import PeerConfig, Share, SharedTable
from dejima.rules.putbacks.form import Putback
from dejima.rules.views.plan import ViewPlan
from dejima.sql.catalog import Catalog


class CompiledShare(NamedTuple):
    """It refers to no connection, and has passed every check."""

    share: Share
    table: SharedTable
    plan: ViewPlan
    description: Any
    """The result of `Backend.define_shared_table`."""
    putback: Putback
    prepared_putback: Putback
    claim_statements: list[str]
    """The SQL of the putback's claims, which change the locks of other statements once they are compiled."""


class ShareCache:
    """Has the shares of the last compilation in this process, by SQL name."""

    def __init__(self) -> None:
        self._key: object = None
        self._shares: dict[str, CompiledShare] = {}

    def find_reusable(
        self, config: PeerConfig, catalog: Catalog, shares: dict[str, tuple[Share, SharedTable]]
    ) -> dict[str, CompiledShare]:
        """Return the unchanged ones of `shares`. `catalog` has only the member's own tables and views.

        A start checks everything again. A Datalog putback has state. A rule that names a shared table needs
        both shares compiled.
        """
        if not config.is_serving or self._key != _build_key(config, catalog):
            return {}
        sql_names = shares.keys() | self._shares.keys()
        references = {name: _find_names(share, sql_names) for name, (share, _) in shares.items()}
        referenced_names = set().union(*references.values())
        return {
            name: each
            for name, each in self._shares.items()
            if shares.get(name) == each[:2]
            and not (each.share.datalog or references[name] or name in referenced_names)
        }

    def store_shares(self, config: PeerConfig, catalog: Catalog, shares: dict[str, CompiledShare]) -> None:
        """A database without shares, as after a refused rule, is about to get the earlier ones back."""
        if shares:
            self._key, self._shares = _build_key(config, catalog), shares


def _build_key(config: PeerConfig, catalog: Catalog) -> object:
    return config.name, config.file, structs.replace(catalog, management_reasons={}, warnings=())


def _find_names(share: Share, sql_names: set[str]) -> set[str]:
    texts = (share.on_insert, share.on_update, share.on_delete, *(rule.when for rule in share.reject))
    return sql_names.intersection(
        re.findall(r"\w+", " ".join(filter(None, (*texts, *share.policy.values()))).lower())
    )


SHARE_CACHE = ShareCache()
