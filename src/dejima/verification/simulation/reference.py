"""The reference model: a whole alliance that runs one transaction at a time, without SQL or messages."""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

from dejima.verification.simulation.actions import Action, RejectionError, Rows
from dejima.verification.simulation.layout import DISTRUSTED_MODULUS, PAIR_SIDES, Layout, amend_value
from dejima.verification.simulation.state import (
    Item,
    State,
    create_initial_state,
    get_listed_item,
    get_zone,
    upsert_item,
)
from dejima.verification.simulation.tags import get_zone_scope


class ReferenceResult(NamedTuple):
    states: dict[str, State]
    """Of the peers whose state changes."""
    results: list[Rows]
    may_be_rejected: bool = False
    """Peers that refuse an unamended value may keep it from reaching the amender."""


class ReferenceModel:
    def __init__(self, layout: Layout) -> None:
        self.states = {name: create_initial_state() for name in layout.peers}
        self.suspended_peers: frozenset[str] = frozenset()
        """Changes of items neither reach nor leave them."""
        self._layout = layout
        self._peers = layout.peers
        self._find_reached_peers = cache(layout.find_reached_peers)

    def execute_transaction(self, origin: str, actions: Sequence[Action], number: int) -> ReferenceResult:
        """Return the effect of a transaction on `states` without storing it, or raise `RejectionError`."""
        states = {origin: self.states[origin].copy()}
        before, after = self.states[origin], states[origin]
        results, unamended_items = [], list[Item]()
        for action in actions:
            results.append(action.update_state(after, number))
            self._check_constraint(origin, after)
        for (table, key), row in after.items():
            if row != before.get((table, key)):
                if table == "item":
                    self._propagate_item(states, origin, key, unamended_items)
                elif table == "pair":
                    self._propagate_pair(states, origin, key)
        return ReferenceResult(
            {name: state for name, state in states.items() if state != self.states[name]},
            results,
            self._may_block_amender(origin, unamended_items),
        )

    def catch_up(self, name: str) -> None:
        """Run the putbacks of the net changes that `name` has missed, or raise `RejectionError`."""
        [group] = (each for each in self._layout.groups_by_peer[name].values() if each.zones)
        source = self.states[next(each for each in group.members if each not in group.suspendable)]
        state = self.states[name] = self.states[name].copy()
        for table, item_id in sorted({*source, *state}):
            old, new = get_listed_item(state, item_id), get_listed_item(source, item_id)
            is_shared = table == "item" and get_zone(item_id) in group.zones
            if not is_shared or (old and old.writer) == (new and new.writer):
                continue
            if new is None:
                self._put_back_deletion(name, state, item_id)
                continue
            upsert_item(state, item_id, new.value, new.writer)
            if old is not None:
                self._count_putback(name, state, item_id)
            self._check_constraint(name, state)
            self._check_reject_rules(name, state, new, None)

    def _may_block_amender(self, origin: str, unamended_items: Sequence[Item]) -> bool:
        refusing_peers = set()
        for item in unamended_items:
            for name in self._find_reached_peers(origin, get_zone_scope(item.zone)):
                try:
                    self._check_constraint(name, {("item", 0): item})
                    self._check_reject_rules(name, self.states[name], item, origin)
                except RejectionError:
                    refusing_peers.add(name)
        return any(
            self._layout.amender
            not in self._layout.find_reached_peers(origin, get_zone_scope(item.zone), refusing_peers)
            for item in unamended_items
        )

    def _copy_reached_states(self, states: dict[str, State], origin: str, scope: str) -> list[str]:
        """Return the other peers that a change in `scope` reaches, after adding them to `states`."""
        names = self._find_reached_peers(origin, scope)
        if scope not in PAIR_SIDES and self.suspended_peers:
            names = [name for name in names if self.suspended_peers.isdisjoint((origin, name))]
        states.update({name: self.states[name].copy() for name in names if name not in states})
        return names

    def _propagate_pair(self, states: dict[str, State], origin: str, pair_id: int) -> None:
        for index, side in enumerate(PAIR_SIDES):
            for name in self._copy_reached_states(states, origin, side):
                writers = list(states[name]["pair", pair_id])
                writers[index] = states[origin]["pair", pair_id][index]
                states[name]["pair", pair_id] = tuple(writers)

    def _propagate_item(
        self, states: dict[str, State], origin: str, item_id: int, unamended_items: list[Item]
    ) -> None:
        """If the amender changes the value, add the item as the client wrote it to `unamended_items`."""
        old, new = get_listed_item(self.states[origin], item_id), get_listed_item(states[origin], item_id)
        if (old and old.writer) == (new and new.writer):
            return
        names = self._copy_reached_states(states, origin, get_zone_scope(get_zone(item_id)))
        old_value, is_amended = old.value if old else None, False
        value_author = origin if new and new.value != old_value else None
        if (
            new
            and self._layout.amender in names
            and (value := amend_value(old_value, new.value)) != new.value
        ):
            unamended_items.append(new)
            states[origin]["item", item_id] = new = new._replace(value=value)
            value_author, is_amended = self._layout.amender, True
        for name in names:
            state = states[name]
            if new is None:
                self._put_back_deletion(name, state, item_id)
                continue
            is_amended |= bool(self._peers[name].stamp_increment) and ("item", item_id) in state
            upsert_item(state, item_id, new.value, new.writer)
            if old is not None:
                self._count_putback(name, state, item_id)
            self._check_constraint(name, state)
            self._check_reject_rules(name, state, new, value_author)
        if new and is_amended:
            self._check_constraint(origin, states[origin])
            self._check_reject_rules(origin, states[origin], new, value_author)

    def _put_back_deletion(self, name: str, state: State, item_id: int) -> None:
        item = state.pop(("item", item_id))
        if self._peers[name].keeps_unlisted_rows:
            state["item", item_id] = item._replace(is_listed=0)

    def _count_putback(self, name: str, state: State, item_id: int) -> None:
        if self._peers[name].counts_putbacks:
            item = state["item", item_id]
            state["item", item_id] = item._replace(putback_count=item.putback_count + 1)
            if self._peers[name].audits_putbacks:
                state["audit", 0] = (state["audit", 0][0] + 1,)

    def _check_constraint(self, name: str, state: State) -> None:
        modulus = self._peers[name].check_modulus
        if modulus and any(isinstance(row, Item) and row.value % modulus == 1 for row in state.values()):
            raise RejectionError(f"the CHECK constraint of {name} fails")

    def _check_reject_rules(self, name: str, state: State, item: Item, value_author: str | None) -> None:
        peer = self._peers[name]
        is_distrusted = peer.distrusts_amender and name != value_author == self._layout.amender
        if is_distrusted and item.value % DISTRUSTED_MODULUS == 0:
            raise RejectionError(f"{name} rejects value={item.value} from {value_author}")
        if peer.reject_modulus and item.value % peer.reject_modulus == 1:
            raise RejectionError(f"{name} rejects value={item.value}")
        if peer.rejects_blocked_zones and state["zone_policy", item.zone][0]:
            raise RejectionError(f"{name} rejects zone={item.zone}")
