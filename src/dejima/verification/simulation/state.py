"""One peer's tables, as the reference model represents them."""

from typing import Any, NamedTuple

from dejima.verification.simulation.layout import PAIR_SIDES, ZONES
from dejima.verification.simulation.tags import PRIVATE_SCOPE, format_tag, get_zone_scope

State = dict[tuple[str, int], Any]
"""The tuple of non-key values of each row, by (table, key). ("audit", 0) holds that table's row count."""

ITEMS_PER_ZONE = 4
PAIR_IDS = (0, 1)
_ZONE_ID_RANGE = 10


class Item(NamedTuple):
    zone: int
    value: int
    writer: str
    is_listed: int = 1
    note: str = ""
    putback_count: int = 0


def get_item_id(zone: int, index: int) -> int:
    """The initial rows have the indexes below `ITEMS_PER_ZONE`."""
    block, offset = divmod(index, _ZONE_ID_RANGE)
    return (block * len(ZONES) + zone) * _ZONE_ID_RANGE + offset


def get_zone(item_id: int) -> int:
    return item_id // _ZONE_ID_RANGE % len(ZONES)


def get_listed_item(state: State, item_id: int) -> Item | None:
    item: Item | None = state.get(("item", item_id))
    return item if item is not None and item.is_listed else None


def upsert_item(state: State, item_id: int, value: int, writer: str) -> None:
    item = state.get(("item", item_id), Item(get_zone(item_id), value, writer))
    state["item", item_id] = item._replace(value=value, writer=writer, is_listed=1)


def parse_state(rows: list[tuple[Any, ...]]) -> State:
    """Convert (table, key, *values) rows."""
    return {(row[0], row[1]): Item(*row[2:]) if row[0] == "item" else row[2:] for row in rows}


def create_initial_state() -> State:
    private_tag = format_tag(0, PRIVATE_SCOPE)
    state: State = {("counter", 0): (0, private_tag), ("audit", 0): (0,)}
    for zone in ZONES:
        state["zone_policy", zone] = (0, private_tag)
        item = Item(zone, 0, format_tag(0, get_zone_scope(zone)), note=private_tag)
        for index in range(ITEMS_PER_ZONE):
            state["item", get_item_id(zone, index)] = item
    for pair_id in PAIR_IDS:
        state["pair", pair_id] = tuple(format_tag(0, side) for side in PAIR_SIDES)
    return state
