"""The statements that simulated clients run, each as SQL and as a function of the model's state."""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import Any

from dejima.model.transactions import Statement
from dejima.verification.simulation.layout import PAIR_SIDES
from dejima.verification.simulation.state import (
    ITEMS_PER_ZONE,
    State,
    get_item_id,
    get_listed_item,
    get_zone,
    upsert_item,
)
from dejima.verification.simulation.tags import PRIVATE_SCOPE, format_tag, get_zone_scope

Rows = list[tuple[Any, ...]]

_VALUE_MODULUS = 10_000
"""Even, so that the parity of an updated value depends only on the old value and the addend."""


class RejectionError(Exception):
    """The reference model rejects a transaction."""


class Action(ABC):
    """One statement. It tags every row that it writes with its transaction's `number`."""

    @abstractmethod
    def build_statement(self, number: int) -> Statement: ...

    @abstractmethod
    def update_state(self, state: State, number: int) -> Rows:
        """Change the origin's `state` as the statement does, and return the statement's rows."""


def _format_item_tag(number: int, item_id: int) -> str:
    return format_tag(number, get_zone_scope(get_zone(item_id)))


def _build_item_statement(sql: str, number: int, item_id: int, **parameters: int) -> Statement:
    return Statement(sql, {"id": item_id, "tag": _format_item_tag(number, item_id), **parameters})


def _set_item_value(state: State, number: int, item_id: int, value: int) -> Rows:
    upsert_item(state, item_id, value, _format_item_tag(number, item_id))
    return [(value,)]


@dataclass(frozen=True)
class UpdateItem(Action):
    """An order-dependent read-modify-write of one row, which a peer can delegate."""

    item_id: int
    addend: int = 1
    requires_row: bool = False

    def build_statement(self, number: int) -> Statement:
        sql = (
            f"UPDATE item SET value = (value * 3 + :addend) % {_VALUE_MODULUS}, writer = :tag "
            "WHERE id = :id AND is_listed = 1 RETURNING value"
        )
        statement = _build_item_statement(sql, number, self.item_id, addend=self.addend)
        statement.expected_row_count = 1 if self.requires_row else None
        return statement

    def update_state(self, state: State, number: int) -> Rows:
        if item := get_listed_item(state, self.item_id):
            value = (item.value * 3 + self.addend) % _VALUE_MODULUS
            return _set_item_value(state, number, self.item_id, value)
        if self.requires_row:
            raise RejectionError(f"item {self.item_id} is not listed")
        return []


@dataclass(frozen=True)
class CopyItem(Action):
    """Reads a row that it does not write, which exposes write skew. Both rows must be listed."""

    item_id: int
    source_id: int

    def build_statement(self, number: int) -> Statement:
        sql = (
            "UPDATE item SET value = (SELECT other.value + 2 FROM item AS other WHERE other.id = :source), "
            "writer = :tag WHERE id = :id RETURNING value"
        )
        return _build_item_statement(sql, number, self.item_id, source=self.source_id)

    def update_state(self, state: State, number: int) -> Rows:
        return _set_item_value(state, number, self.item_id, state["item", self.source_id].value + 2)


@dataclass(frozen=True)
class ClaimItem(Action):
    """Claims the first free row of a zone. A row is free while its value is even."""

    zone: int

    def build_statement(self, number: int) -> Statement:
        sql = (
            "UPDATE item SET value = value + 3, writer = :tag WHERE id = (SELECT min(id) FROM item "
            "WHERE zone = :zone AND is_listed = 1 AND value % 2 = 0) RETURNING id"
        )
        tag = format_tag(number, get_zone_scope(self.zone))
        return Statement(sql, {"zone": self.zone, "tag": tag}, expected_row_count=1)

    def update_state(self, state: State, number: int) -> Rows:
        for index in range(ITEMS_PER_ZONE):
            item_id = get_item_id(self.zone, index)
            if (item := get_listed_item(state, item_id)) and item.value % 2 == 0:
                _set_item_value(state, number, item_id, item.value + 3)
                return [(item_id,)]
        raise RejectionError(f"zone {self.zone} has no free item")


@dataclass(frozen=True)
class UpsertItem(Action):
    """Inserts a row, or makes it enter the views' filter."""

    item_id: int
    value: int

    def build_statement(self, number: int) -> Statement:
        sql = (
            "INSERT INTO item (id, zone, value, writer) VALUES (:id, :zone, :value, :tag) "
            "ON CONFLICT (id) DO UPDATE SET value = :value, writer = :tag, is_listed = 1 RETURNING value"
        )
        return _build_item_statement(sql, number, self.item_id, zone=get_zone(self.item_id), value=self.value)

    def update_state(self, state: State, number: int) -> Rows:
        return _set_item_value(state, number, self.item_id, self.value)


@dataclass(frozen=True)
class UnlistItem(Action):
    """Makes a row leave the views' filter."""

    item_id: int

    def build_statement(self, number: int) -> Statement:
        sql = "UPDATE item SET is_listed = 0, writer = :tag WHERE id = :id AND is_listed = 1 RETURNING value"
        return _build_item_statement(sql, number, self.item_id)

    def update_state(self, state: State, number: int) -> Rows:
        item = get_listed_item(state, self.item_id)
        if item is None:
            return []
        state["item", self.item_id] = item._replace(
            is_listed=0, writer=_format_item_tag(number, self.item_id)
        )
        return [(item.value,)]


@dataclass(frozen=True)
class UpdatePair(Action):
    pair_id: int
    sides: tuple[str, ...] = PAIR_SIDES

    def build_statement(self, number: int) -> Statement:
        assignments = ", ".join(f"{side}_writer = :{side}_tag" for side in self.sides)
        tags = {f"{side}_tag": format_tag(number, side) for side in self.sides}
        return Statement(f"UPDATE pair SET {assignments} WHERE id = :id", {"id": self.pair_id, **tags})

    def update_state(self, state: State, number: int) -> Rows:
        state["pair", self.pair_id] = tuple(
            format_tag(number, side) if side in self.sides else writer
            for side, writer in zip(PAIR_SIDES, state["pair", self.pair_id], strict=True)
        )
        return []


@dataclass(frozen=True)
class AnnotateItem(Action):
    """A local write to a private column of a shared row, which must exist."""

    item_id: int

    def build_statement(self, number: int) -> Statement:
        sql = "UPDATE item SET note = :tag WHERE id = :id RETURNING value"
        return Statement(sql, {"id": self.item_id, "tag": format_tag(number, PRIVATE_SCOPE)})

    def update_state(self, state: State, number: int) -> Rows:
        item = state["item", self.item_id]
        state["item", self.item_id] = item._replace(note=format_tag(number, PRIVATE_SCOPE))
        return [(item.value,)]


@dataclass(frozen=True)
class SetZonePolicy(Action):
    """A local write to a row that a `reject` rule reads."""

    zone: int
    is_blocked: bool

    def build_statement(self, number: int) -> Statement:
        sql = "UPDATE zone_policy SET is_blocked = :is_blocked, writer = :tag WHERE id = :zone"
        tag = format_tag(number, PRIVATE_SCOPE)
        return Statement(sql, {"zone": self.zone, "is_blocked": int(self.is_blocked), "tag": tag})

    def update_state(self, state: State, number: int) -> Rows:
        state["zone_policy", self.zone] = (int(self.is_blocked), format_tag(number, PRIVATE_SCOPE))
        return []


@dataclass(frozen=True)
class IncrementCounter(Action):
    """A local write that conflicts with no shared write."""

    def build_statement(self, number: int) -> Statement:
        sql = "UPDATE counter SET value = value + 1, writer = :tag WHERE id = 0 RETURNING value"
        return Statement(sql, {"tag": format_tag(number, PRIVATE_SCOPE)})

    def update_state(self, state: State, number: int) -> Rows:
        value = state["counter", 0][0] + 1
        state["counter", 0] = (value, format_tag(number, PRIVATE_SCOPE))
        return [(value,)]
