"""Loading and validating the public alliance.toml."""

import re
from collections import Counter
from collections.abc import Collection
from pathlib import Path
from typing import cast, get_args

from dejima import __version__
from dejima.config.document import Section, load_document, split_address, suggest_name
from dejima.config.gated_keys import check_gated_keys
from dejima.config.levels import DEFAULT_PROTOCOL_LEVEL, MAX_PROTOCOL_LEVEL, MIN_PROTOCOL_LEVEL
from dejima.config.model import Alliance, ColumnType, Group, JoinPolicy, Settings, SharedTable, Suspension
from dejima.config.templates import PLACEHOLDER, MemberSets, expand_template

ALLIANCE_FILE_NAME = "alliance.toml"
DEFAULT_WITNESS_SET = "default"
DEFAULT_WITNESSES = ("witness_1", "witness_2", "witness_3")
WITNESS_SET_SIZES = (3, 5)
MAX_STANDBY_COUNT = 4
MIN_SUSPENSION_TIMEOUT_SECONDS, MAX_SUSPENSION_TIMEOUT_SECONDS = 1, 86_400
MAX_NAME_LENGTH = 63
"""PostgreSQL truncates longer identifiers."""
RESERVED_PREFIXES = ("dejima_", "sqlite_", "pg_")

_NAME_PATTERN = re.compile(r"[a-z][a-z0-9_]*")


def load_alliance(directory: Path) -> Alliance:
    """Read `directory`/alliance.toml, or raise `ConfigurationError`."""
    document = load_document(directory / ALLIANCE_FILE_NAME)
    protocol_level = _get_protocol_level(document)  # It explains the unknown keys of a later release.
    document.check_keys(
        (
            *("name", "protocol_level", "peers", "witnesses", "witness_sets", "member_sets", "groups"),
            *("settings", "suspension"),
        )
    )
    name = document.get_value("name", str)
    if not 0 < len(name.encode()) <= MAX_NAME_LENGTH:
        raise document.create_error(
            "name", f"the name has {len(name.encode())} bytes", f"use 1 to {MAX_NAME_LENGTH} bytes"
        )
    peers = _get_named_sections(document, "peers")
    if not peers:
        raise document.create_error("peers", "the alliance has no peers", "add [peers.NAME] for each member")
    witnesses = _get_named_sections(document, "witnesses")
    for peer in peers.values():
        peer.check_keys(("address", "generation", "witness_set", "standby_addresses", "standby_count"))
    for witness in witnesses.values():
        witness.check_keys(("address", "generation"))

    witness_sets = _load_witness_sets(document, tuple(witnesses), peers)
    set_table = document.get_section("member_sets")
    member_sets = {name: _get_distinct_names(set_table, name, peers) for name in set_table.values}
    groups = _load_groups(document, peers, member_sets)
    alliance = Alliance(
        name=name,
        peers={name: _get_home_witness_set(section, witness_sets) for name, section in peers.items()},
        witness_sets=witness_sets,
        groups=groups,
        protocol_level=protocol_level,
        member_sets=member_sets,
        addresses=_load_addresses(peers | witnesses),
        standby_addresses=_load_standby_addresses(peers, _load_addresses(peers | witnesses).values()),
        settings=_load_settings(document.get_section("settings")),
        generations={
            name: _get_generation(node)
            for name, node in (peers | witnesses).items()
            if "generation" in node.values
        },
        suspension=_load_suspension(document, peers, groups),
    )
    check_gated_keys(str(document.file), alliance, groups, protocol_level)
    return alliance


def list_witnesses(alliance: Alliance) -> list[str]:
    return [witness for witnesses in alliance.witness_sets.values() for witness in witnesses]


def list_nodes(alliance: Alliance) -> list[str]:
    return [*list_witnesses(alliance), *alliance.peers]


def _get_protocol_level(document: Section) -> int:
    level: int = document.get_value("protocol_level", int, DEFAULT_PROTOCOL_LEVEL)
    if not MIN_PROTOCOL_LEVEL <= level <= MAX_PROTOCOL_LEVEL:
        supported = f"{MIN_PROTOCOL_LEVEL} to {MAX_PROTOCOL_LEVEL}"
        cause = f"release {__version__} supports levels {supported}, and not {level}"
        raise document.create_error(
            "protocol_level", cause, "correct it, or install a release with that level"
        )
    return level


def _check_name(section: Section, key: str, name: str) -> None:
    if len(name) > MAX_NAME_LENGTH or not _NAME_PATTERN.fullmatch(name):
        raise section.create_error(
            key,
            f"{name!r} is not a valid name",
            f"use up to {MAX_NAME_LENGTH} lower-case letters, digits and underscores, starting with a letter",
        )


def _get_named_sections(parent: Section, key: str) -> dict[str, Section]:
    section = parent.get_section(key)
    for name in section.values:
        _check_name(section, name, name)
    return {name: section.get_section(name) for name in section.values}


def _get_distinct_names(section: Section, key: str, declared: Collection[str] | None) -> tuple[str, ...]:
    """Return the array `key`, whose names must be among `declared` unless that is None."""
    names: tuple[str, ...] = section.get_value(key, tuple[str, ...])
    for name, count in Counter(names).items():
        if declared is not None and name not in declared:
            raise section.create_error(key, f"{name!r} is not declared", suggest_name(name, declared))
        _check_name(section, key, name)
        if count > 1:
            raise section.create_error(key, f"{name!r} is listed {count} times", "list it once")
    return names


def _load_witness_sets(
    document: Section, declared: tuple[str, ...], peers: Collection[str]
) -> dict[str, tuple[str, ...]]:
    section = document.get_section("witness_sets")
    witness_sets = {name: _get_distinct_names(section, name, declared or None) for name in section.values}
    witness_sets = witness_sets or {DEFAULT_WITNESS_SET: declared or DEFAULT_WITNESSES}
    assigned: set[str] = set()
    for name, witnesses in witness_sets.items():
        key = f"witness_sets.{name}" if section.values else "witnesses"
        _check_name(document, key, name)
        if len(witnesses) not in WITNESS_SET_SIZES:
            raise document.create_error(
                key, f"the witness set has {len(witnesses)} witnesses", "give each set 3 or 5 witnesses"
            )
        for witness in witnesses:
            if witness in peers:
                raise document.create_error(key, f"{witness!r} is also a peer", "give each node its own name")
            if witness in assigned:
                raise document.create_error(key, f"{witness!r} is in two sets", "list it in one set")
        assigned.update(witnesses)
    for witness in declared:
        if witness not in assigned:
            raise document.create_error(
                f"witnesses.{witness}", "the witness is in no set", "add it to a set under [witness_sets]"
            )
    return witness_sets


def _get_home_witness_set(peer: Section, witness_sets: Collection[str]) -> str:
    name: str | None = peer.get_value("witness_set", str, None)
    if name is None and len(witness_sets) == 1:
        return next(iter(witness_sets))
    if name is None or name not in witness_sets:
        cause = "required when there are several witness sets" if name is None else f"unknown set {name!r}"
        raise peer.create_error("witness_set", cause, suggest_name(name or "", witness_sets))
    return name


def _load_addresses(nodes: dict[str, Section]) -> dict[str, str]:
    owners: dict[str, str] = {}
    for name, section in nodes.items():
        address = section.get_address("address")
        if address is not None and owners.setdefault(address, name) != name:
            raise section.create_error(
                "address", f"{owners[address]!r} also has the address {address}", "use another port"
            )
    return {name: address for address, name in owners.items()}


def _load_standby_addresses(
    peers: dict[str, Section], node_addresses: Collection[str]
) -> dict[str, tuple[str, ...]]:
    standby_addresses, used_addresses = {}, set(node_addresses)
    for name, peer in peers.items():
        addresses: tuple[str, ...] = peer.get_value("standby_addresses", tuple[str, ...], ())
        standby_count = peer.get_value("standby_count", int, len(addresses))
        if not 0 <= standby_count <= MAX_STANDBY_COUNT or len(addresses) not in (0, standby_count):
            key = "standby_count" if "standby_count" in peer.values else "standby_addresses"
            fix = f"give up to {MAX_STANDBY_COUNT} standbys, by either standby_addresses or standby_count"
            raise peer.create_error(key, f"{standby_count=} with {len(addresses)} addresses", fix)
        for address in addresses:
            if split_address(address) is None or address in used_addresses:
                cause = f"{address!r} is not a host:port that no other node has"
                raise peer.create_error("standby_addresses", cause, 'write ["b.example.com:7400", ...]')
            used_addresses.add(address)
        if standby_count:
            standby_addresses[name] = addresses or ("",) * standby_count
    return standby_addresses


def _get_generation(node: Section) -> int:
    generation: int = node.get_value("generation", int)
    if generation < 1:
        raise node.create_error("generation", f"{generation} is out of range", "use a positive integer")
    return generation


def _expand_groups(table: Section, member_sets: MemberSets) -> dict[str, Section]:
    sections: dict[str, Section] = {}
    for key in table.values:
        template = table.get_section(key)
        template.check_keys(("members", "tables", "for_each", "join_policy"))
        if ("for_each" in template.values) != (PLACEHOLDER in key):
            cause = f"a group has for_each exactly if its name contains {PLACEHOLDER}"
            raise table.create_error(key, cause, f'write [groups."NAME_{PLACEHOLDER}"] with for_each = "SET"')
        for member, section in expand_template(template, member_sets):
            name = key.replace(PLACEHOLDER, member)
            _check_name(table, key, name)
            if sections.setdefault(name, section) is not section:
                cause = f"{sections[name].path} also defines the group {name}"
                raise table.create_error(key, cause, "rename one, or remove the member from the set")
    return sections


def _load_groups(document: Section, peers: Collection[str], member_sets: MemberSets) -> dict[str, Group]:
    groups = {}
    sql_name_owners: dict[str, str] = {}
    for name, section in _expand_groups(document.get_section("groups"), member_sets).items():
        members = _get_distinct_names(section, "members", peers)
        if len(members) < 2:
            raise section.create_error("members", "the group has fewer than 2 members", "add a member")
        tables = _get_named_sections(section, "tables")
        if not tables:
            raise section.create_error("tables", "the group has no table", f"add [groups.{name}.tables.NAME]")
        for table_name, table in tables.items():
            _claim_sql_name(table, f"{name}_{table_name}", sql_name_owners)
        groups[name] = Group(
            members,
            {table_name: _load_table(table) for table_name, table in tables.items()},
            {key: _get_writers(table, members) for key, table in tables.items() if "writers" in table.values},
            {
                key: names
                for key, table in tables.items()
                if "suspendable" in table.values and (names := _get_members(table, "suspendable", members))
            },
            receipts=tuple(
                sorted(key for key, table in tables.items() if table.get_value("receipts", bool, False))
            ),
            join_policy=_get_join_policy(section),
        )
    return groups


def _get_join_policy(group: Section) -> JoinPolicy:
    policy = group.get_value("join_policy", str, "unanimous")
    if policy not in get_args(JoinPolicy):
        raise group.create_error(
            "join_policy", f"unknown policy {policy!r}", suggest_name(policy, get_args(JoinPolicy))
        )
    return cast(JoinPolicy, policy)


def _load_suspension(
    document: Section, peers: Collection[str], groups: dict[str, Group]
) -> Suspension | None:
    members = {name for group in groups.values() for names in group.suspendable.values() for name in names}
    if "suspension" not in document.values:
        if members:
            cause = f"{min(members)} is suspendable, but no controller could suspend it"
            raise document.create_error("suspension", cause, 'add [suspension] with controller = "NAME"')
        return None
    section = document.get_section("suspension")
    section.check_keys(("controller", "timeout_seconds"))
    controller = section.get_value("controller", str)
    if controller not in peers:
        raise section.create_error(
            "controller", f"{controller!r} is not a peer", suggest_name(controller, peers)
        )
    if controller in members:
        raise section.create_error(
            "controller", f"{controller!r} is suspendable", "name a member that no table lists as suspendable"
        )
    timeout_seconds = section.get_value("timeout_seconds", float, Suspension(controller).timeout_seconds)
    if not MIN_SUSPENSION_TIMEOUT_SECONDS <= timeout_seconds <= MAX_SUSPENSION_TIMEOUT_SECONDS:
        fix = f"use {MIN_SUSPENSION_TIMEOUT_SECONDS} to {MAX_SUSPENSION_TIMEOUT_SECONDS} seconds"
        raise section.create_error("timeout_seconds", f"{timeout_seconds:g} is out of range", fix)
    for name, group in groups.items():
        if group.suspendable and members.issuperset(group.members):
            raise document.create_error(
                f"groups.{name}.tables.{min(group.suspendable)}.suspendable",
                "each member of the group is suspendable from some table, so none could supply a catch-up",
                "keep one member of the group out of all suspendable lists",
            )
    return Suspension(controller, timeout_seconds, tuple(sorted(members)))


def _get_writers(table: Section, members: tuple[str, ...]) -> tuple[str, ...]:
    if not (writers := _get_members(table, "writers", members)):
        raise table.create_error(
            "writers", "the list is empty", "name a member, or remove the key to allow all"
        )
    return writers


def _get_members(table: Section, key: str, members: tuple[str, ...]) -> tuple[str, ...]:
    """Return the array `key` in sorted order. Its names must be among `members`."""
    names = _get_distinct_names(table, key, None)
    for name in names:
        if name not in members:
            cause = f"{name!r} is not a member of the group"
            raise table.create_error(key, cause, suggest_name(name, members))
    return tuple(sorted(names))


def _claim_sql_name(table: Section, sql_name: str, owners: dict[str, str]) -> None:
    """Record in `owners` that `table` is called `sql_name` in SQL, unless that name is unusable."""
    if len(sql_name) > MAX_NAME_LENGTH:
        problem = f"is longer than {MAX_NAME_LENGTH} characters"
    elif sql_name.startswith(RESERVED_PREFIXES):
        problem = f"starts with a reserved prefix ({', '.join(RESERVED_PREFIXES)})"
    elif owners.setdefault(sql_name, table.path) != table.path:
        problem = f"is also that of {owners[sql_name]}"
    else:
        return
    raise table.create_error("", f"its SQL name {sql_name} {problem}", "rename the group or the table")


def _load_table(section: Section) -> SharedTable:
    section.check_keys(("key", "columns", "writers", "suspendable", "receipts"))
    type_names = section.get_value("columns", dict[str, str])
    columns = {}
    for name, type_name in type_names.items():
        _check_name(section, f"columns.{name}", name)
        if name in ("true", "false"):
            raise section.create_error(
                f"columns.{name}", "a SQLite view cannot have this column name", "rename it"
            )
        try:
            columns[name] = ColumnType(type_name.lower())
        except ValueError:
            raise section.create_error(
                f"columns.{name}", f"unknown type {type_name!r}", suggest_name(type_name, list(ColumnType))
            ) from None
    key = _get_distinct_names(section, "key", columns)
    if not key:
        raise section.create_error("key", "the key is empty", "list the columns that identify a row")
    return SharedTable(key, columns)


def _load_settings(section: Section) -> Settings:
    settings = section.convert_to(Settings)
    for key, value in section.values.items():
        if type(value) is int and not 0 < value < 2**63:
            raise section.create_error(key, f"{value} is out of range", "use a positive 64-bit integer")
    return settings
