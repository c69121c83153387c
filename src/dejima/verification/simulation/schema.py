"""Renders a layout as an alliance configuration, SQL schemas and rules."""

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, RejectRule, Share, SharedTable
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.layout import DISTRUSTED_MODULUS, GroupLayout, Layout, PeerLayout
from dejima.verification.simulation.state import create_initial_state
from dejima.verification.simulation.tags import PRIVATE_SCOPE, format_tag

STATE_QUERY = """
    SELECT 'item', id, zone, value, writer, is_listed, note, putback_count FROM item;
    SELECT 'pair', * FROM pair;
    SELECT 'zone_policy', * FROM zone_policy;
    SELECT 'counter', * FROM counter;
    SELECT 'audit', 0, count(*) FROM audit"""
"""Yields one (table, key, *values) row for each entry of a `state.State`."""

_TABLES_SQL = """
    CREATE TABLE item (
        id INTEGER PRIMARY KEY,
        zone INTEGER NOT NULL,
        value INTEGER NOT NULL {value_constraint},
        writer TEXT NOT NULL,
        is_listed INTEGER NOT NULL DEFAULT 1,
        note TEXT NOT NULL DEFAULT '',
        putback_count INTEGER NOT NULL DEFAULT 0
    );
    CREATE INDEX item_zone ON item (zone);
    CREATE TABLE pair (id INTEGER PRIMARY KEY, left_writer TEXT, right_writer TEXT);
    CREATE TABLE zone_policy (id INTEGER PRIMARY KEY, is_blocked INTEGER NOT NULL, writer TEXT);
    CREATE TABLE counter (id INTEGER PRIMARY KEY, value INTEGER NOT NULL, writer TEXT);
    CREATE TABLE audit (id INTEGER PRIMARY KEY, item_id INTEGER);
"""

_STAMP_TRIGGER_SQL = """
    CREATE TRIGGER set_stamp AFTER UPDATE OF value, writer ON item
    BEGIN UPDATE item SET stamp = stamp + {increment} WHERE id = new.id; END"""

_INSERT_PUTBACK = """
    INSERT INTO item (id, zone, {columns}) VALUES (new.id, new.zone, {values})
    ON CONFLICT (id) DO UPDATE SET {assignments}, is_listed = 1"""
_COUNTING_PUTBACK = "UPDATE item SET {assignments}, putback_count = putback_count + {count} WHERE id = old.id"
_IS_CLIENT_WRITE = "(new.writer <> old.writer)"
"""With amendments, putbacks count only the client's part of a write."""
_AMENDED_VALUE = "new.value + 2 * (new.value % 3 = 0 AND dejima_origin() <> '{name}'{condition})"
"""`amend_value`, except for the rows that a resynchronization copies."""
_UNLISTING_PUTBACK = "UPDATE item SET is_listed = 0 WHERE id = old.id"
_DELETING_PUTBACK = "DELETE FROM item WHERE id = old.id"
_BLOCKED_ZONE_CONDITION = (
    "EXISTS (SELECT 1 FROM zone_policy WHERE zone_policy.id = new.zone AND zone_policy.is_blocked = 1)"
)


def build_alliance(layout: Layout) -> Alliance:
    return Alliance(
        name="simulation",
        peers={name: f"set{peer.witness_set_index}" for name, peer in layout.peers.items()},
        witness_sets={
            f"set{set_index}": tuple(f"w{set_index * 10 + index + 1}" for index in range(size))
            for set_index, size in enumerate(layout.witness_set_sizes)
        },
        groups={name: _build_group(layout, group) for name, group in layout.groups.items()},
        settings=layout.settings,
        suspension=layout.suspension,
    )


def open_databases(layout: Layout) -> dict[str, ReusableDatabase]:
    alliance = build_alliance(layout)
    return {name: ReusableDatabase(alliance, _build_peer_config(layout, name)) for name in layout.peers}


def _list_written_columns(layout: Layout) -> list[str]:
    return ["value", "writer", "stamp"] if layout.amender else ["value", "writer"]


def _build_group(layout: Layout, group: GroupLayout) -> Group:
    integer, text = ColumnType.INTEGER, ColumnType.TEXT
    item_columns = dict.fromkeys(["id", "zone", *_list_written_columns(layout)], integer) | {"writer": text}
    tables = {"item": SharedTable(("id",), item_columns)} if group.zones else {}
    if group.pair_sides:
        columns = {f"{side}_writer": text for side in group.pair_sides}
        tables["pair"] = SharedTable(("id",), {"id": integer, **columns})
    return Group(group.members, tables, suspendable={"item": group.suspendable} if group.suspendable else {})


def _build_peer_config(layout: Layout, name: str) -> PeerConfig:
    peer = layout.peers[name]
    shares = []
    for group_name, group in layout.groups_by_peer[name].items():
        if group.zones:
            shares.append(_build_item_share(layout, group_name, name))
        if group.pair_sides:
            columns = ", ".join(f"{side}_writer" for side in group.pair_sides)
            shares.append(Share(group_name, "pair", view=f"SELECT id, {columns} FROM pair"))
    return PeerConfig(name, f"peers/{name}/peer.toml", tuple(shares), _build_schema_sql(layout, peer))


def _format_putback(template: str, layout: Layout, name: str, amendment_condition: str = "") -> str:
    values = {column: f"new.{column}" for column in _list_written_columns(layout)}
    if name == layout.amender:
        values["value"] = _AMENDED_VALUE.format(name=name, condition=amendment_condition)
    return template.format(
        columns=", ".join(values),
        values=", ".join(values.values()),
        assignments=", ".join(f"{column} = {value}" for column, value in values.items()),
        count=_IS_CLIENT_WRITE if layout.amender else 1,
    )


def _build_update_putback(layout: Layout, name: str) -> str | None:
    peer = layout.peers[name]
    if not peer.counts_putbacks:
        return None
    condition = f" AND new.value + 2 <> old.value AND {_IS_CLIENT_WRITE}"
    sql = _format_putback(_COUNTING_PUTBACK, layout, name, condition)
    source = f"SELECT new.id WHERE {_IS_CLIENT_WRITE}" if layout.amender else "VALUES (new.id)"
    return f"{sql}; INSERT INTO audit (item_id) {source}" if peer.audits_putbacks else sql


def _build_item_share(layout: Layout, group_name: str, name: str) -> Share:
    peer, reject_rules = layout.peers[name], []
    if peer.reject_modulus:
        reject_rules.append(RejectRule(f"new.value % {peer.reject_modulus} = 1", "value is not allowed"))
    if peer.rejects_blocked_zones:
        reject_rules.append(RejectRule(_BLOCKED_ZONE_CONDITION, "zone is blocked"))
    if peer.distrusts_amender:
        condition = f"new.value IS NOT old.value AND new.value % {DISTRUSTED_MODULUS} = 0"
        reject_rules.append(RejectRule(f"dejima_origin() = '{layout.amender}' AND {condition}", "distrusted"))
    zones = ", ".join(map(str, layout.groups[group_name].zones))
    columns = ", ".join(_list_written_columns(layout))
    return Share(
        group_name,
        "item",
        view=f"SELECT id, zone, {columns} FROM item WHERE is_listed = 1 AND zone IN ({zones})",
        on_insert=_format_putback(_INSERT_PUTBACK, layout, name),
        on_update=_build_update_putback(layout, name),
        on_delete=_UNLISTING_PUTBACK if peer.keeps_unlisted_rows else _DELETING_PUTBACK,
        reject=tuple(reject_rules),
        delegate=peer.delegates,
        amends=("value",) * (name == layout.amender) + ("stamp",) * bool(peer.stamp_increment),
    )


def _build_schema_sql(layout: Layout, peer: PeerLayout) -> str:
    value_constraint = ""
    if peer.check_modulus:
        # SQLite's error text quotes this name, so a leaked error text is detected like a leaked row.
        name = format_tag(0, PRIVATE_SCOPE)
        value_constraint = f'CONSTRAINT "{name}" CHECK (value % {peer.check_modulus} <> 1)'
    insertions = (
        f"INSERT INTO {table} VALUES {(key, *row)!r};"
        for (table, key), row in create_initial_state().items()
        if table != "audit"
    )
    sql = _TABLES_SQL.format(value_constraint=value_constraint) + "\n".join(insertions)
    if layout.amender:
        sql += "ALTER TABLE item ADD stamp INTEGER NOT NULL DEFAULT 0;"
    return sql + _STAMP_TRIGGER_SQL.format(increment=peer.stamp_increment) if peer.stamp_increment else sql
