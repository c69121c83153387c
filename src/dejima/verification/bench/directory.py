"""Writes a generated alliance as an ordinary alliance directory."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import tomli_w

from dejima.config.document import load_document
from dejima.config.peer import MANAGED_MYSQL
from dejima.tools.ports import LOOPBACK, allocate_ports
from dejima.verification.bench.mysql_sql import convert_schema, convert_statement
from dejima.verification.bench.parameters import DatabaseKind, SettingValues

Document = dict[str, Any]
"""A TOML table."""


def define_table(*columns: str, **column_types: str) -> Document:
    """Declare a shared table keyed by its first column. Columns outside `column_types` are integers."""
    types = dict.fromkeys(columns, "integer") | column_types
    return {"key": [columns[0]], "columns": types}


def list_witness_names(set_index: int) -> list[str]:
    return [f"witness_{3 * set_index + number}" for number in (1, 2, 3)]


@dataclass
class AllianceBuilder:
    name: str
    database: DatabaseKind
    settings: SettingValues
    peers: dict[str, Document] = field(default_factory=dict)
    witness_sets: dict[str, list[str]] = field(default_factory=dict)
    groups: dict[str, Document] = field(default_factory=dict)
    schemas: dict[str, str] = field(default_factory=dict)
    shares: dict[str, list[Document]] = field(default_factory=dict)
    databases: dict[str, DatabaseKind] = field(default_factory=dict)
    suspension: Document = field(default_factory=dict)

    def add_peer(
        self, peer: str, schema_sql: str, witness_set: str = "default", database: DatabaseKind | None = None
    ) -> None:
        """Add `peer`, and three witnesses if `witness_set` is new. Integers in `schema_sql` are BIGINT."""
        database = database or self.database
        if database is DatabaseKind.MIXED:
            database = DatabaseKind.POSTGRESQL if len(self.peers) % 2 else DatabaseKind.SQLITE
        if database is DatabaseKind.ALL:
            database = (DatabaseKind.MYSQL, DatabaseKind.SQLITE, DatabaseKind.POSTGRESQL)[len(self.peers) % 3]
        if database is DatabaseKind.MYSQL:
            schema_sql = convert_schema(schema_sql)
        if database is DatabaseKind.SQLITE:
            schema_sql = schema_sql.replace("BIGINT", "INTEGER")  # Only an INTEGER key is the rowid.
        self.databases[peer] = database
        self.witness_sets.setdefault(witness_set, list_witness_names(len(self.witness_sets)))
        self.peers[peer] = {"witness_set": witness_set}
        self.schemas[peer] = schema_sql
        self.shares[peer] = []

    def add_share(self, peer: str, group: str, table: str, definition: Document, rules: Document) -> None:
        """Make `peer` a member of `group` that shares `table` through `rules`."""
        declaration = self.groups.setdefault(group, {"members": [], "tables": {}})
        declaration["tables"][table] = definition
        if peer not in declaration["members"]:
            declaration["members"].append(peer)
        if self.databases[peer] is DatabaseKind.MYSQL:
            rules = rules | {"view": convert_statement(rules["view"])}
        self.shares[peer].append({"group": group, "table": table, **rules})

    def write_directory(self, directory: Path) -> None:
        for peer, shares in self.shares.items():
            peer_directory = directory / "peers" / peer
            peer_directory.mkdir(parents=True)
            (peer_directory / "schema.sql").write_text(self.schemas[peer])
            database = (
                {}
                if self.databases[peer] is DatabaseKind.SQLITE
                else {"database": self.databases[peer].value}
            )
            configuration = tomli_w.dumps({**database, "shares": shares}, multiline_strings=True)
            (peer_directory / "peer.toml").write_text(configuration)
        alliance = {
            "name": self.name,
            "settings": self.settings,
            **({"suspension": self.suspension} if self.suspension else {}),
            "witness_sets": self.witness_sets,
            "peers": self.peers,
            "groups": self.groups,
        }
        (directory / "alliance.toml").write_text(tomli_w.dumps(alliance))


def is_mysql_member(directory: Path, peer: str) -> bool:
    """Read the peer.toml of `peer`, because cluster.json has its `database_url` only on its own host."""
    document = load_document(directory / "peers" / peer / "peer.toml")
    database: str = document.get_value("database", str, "")
    return database.startswith(MANAGED_MYSQL)


def add_mirror_processes(directory: Path) -> None:
    """Give every second peer a mirror process on this machine in place of a mirror directory."""
    files = sorted(directory.glob("peers/*/peer.toml"))[::2]
    for file, port in zip(files, allocate_ports(len(files)), strict=True):
        add_peer_keys(directory, file.parent.name, {"mirror": f"{LOOPBACK}:{port}"})


def copy_trial_workers(template: Path, directory: Path) -> None:
    """Give each peer in `directory` the `trial_workers` and `attempt_placement` that it has in `template`."""
    for file in directory.glob("peers/*/peer.toml"):
        if (template_file := template / file.relative_to(directory)).exists():
            document = load_document(template_file)
            for key, value_type in (("trial_workers", int), ("attempt_placement", str)):
                if (value := document.get_value(key, value_type, None)) is not None:
                    add_peer_keys(directory, file.parent.name, {key: value})


def add_peer_keys(directory: Path, peer: str, keys: Document) -> None:
    """Add top-level `keys` to the peer.toml of `peer`."""
    file = directory / "peers" / peer / "peer.toml"
    file.write_text(tomli_w.dumps(keys) + file.read_text())
