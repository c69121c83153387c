"""Keeps the compiled form of a member's shares, so that a change of its rules compiles only what changed."""

from typing import NamedTuple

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
    putback: Putback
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

        A start checks everything again. A Datalog putback has state, and other rules may name a shared table.
        """
        if not config.is_serving or self._key != _build_key(config, catalog):
            return {}
        unchanged = {name: each for name, each in self._shares.items() if shares.get(name) == each[:2]}
        changed_names = (self._shares.keys() | shares.keys()) - unchanged.keys()
        return {
            name: each
            for name, each in unchanged.items()
            if not each.share.datalog and not any(map(_join_rules(each.share).__contains__, changed_names))
        }

    def store_shares(self, config: PeerConfig, catalog: Catalog, shares: dict[str, CompiledShare]) -> None:
        """A database without shares, as after a refused rule, is about to get the earlier ones back."""
        if shares:
            self._key, self._shares = _build_key(config, catalog), shares


def _build_key(config: PeerConfig, catalog: Catalog) -> object:
    return config.name, config.file, structs.replace(catalog, management_reasons={}, warnings=())


def _join_rules(share: Share) -> str:
    texts = (share.on_insert, share.on_update, share.on_delete, *(rule.when for rule in share.reject))
    return " ".join(filter(None, (*texts, *share.policy.values()))).lower()


SHARE_CACHE = ShareCache()
