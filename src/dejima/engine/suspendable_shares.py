"""Checks that no cascade continues through a share from which its member can be suspended.

While the member is suspended, the others would otherwise commit only the first half of such a cascade.
"""

from collections.abc import Collection
from itertools import product

from dejima.config.model import Alliance, PeerConfig
from dejima.engine.share_cache import CompiledShare
from dejima.errors import ConfigurationError
from dejima.rules.putbacks.effects import list_written_cells
from dejima.rules.views.visibility import DELETION, INSERTION, list_hiding_cells, list_shown_cells
from dejima.sql.catalog import Catalog


def check_suspendable_shares(
    alliance: Alliance, config: PeerConfig, shares: Collection[CompiledShare], catalog: Catalog
) -> None:
    """Raise `ConfigurationError` unless each suspendable one of `shares` is a leaf of all cascades."""
    for compiled in shares:
        share = compiled.share
        is_suspendable = config.name in alliance.groups[share.group].suspendable.get(share.table, ())
        if is_suspendable and (cause := _find_continuation(compiled, shares, catalog)):
            raise ConfigurationError(
                config.file,
                f"shares[{share.group}.{share.table}]",
                f"{config.name} is suspendable from this table, but {cause}",
                f"change the share, or remove {config.name} from the table's suspendable members",
            )


def _find_continuation(source: CompiledShare, shares: Collection[CompiledShare], catalog: Catalog) -> str:
    if source.share.amends or source.share.derives_rows:
        return f"the share has {'amends' if source.share.amends else 'derives_rows'}"
    written_cells = set(list_written_cells(source.putback, list_shown_cells(source.plan), catalog))
    for other in shares:
        if _get_name(other) != _get_name(source):
            read_cells = list_shown_cells(other.plan).union(list_hiding_cells(other.plan, catalog))
            read_cells |= set(product(other.plan.list_tables(), (INSERTION, DELETION)))
            if cells := written_cells & read_cells:
                return f"its putbacks or triggers write {min(cells)[0]}, which {_get_name(other)} reads"
    return ""


def _get_name(compiled: CompiledShare) -> str:
    """The proposed view of a pending change has the name of the one that it replaces."""
    return f"{compiled.share.group.removesuffix('__next')}.{compiled.share.table}"
