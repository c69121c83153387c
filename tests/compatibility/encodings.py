"""Describes what one release writes and another reads.

`python -m tests.compatibility.encodings` freezes the description for this release's highest protocol level.
"""

import json
import sys
from contextlib import closing
from decimal import Decimal
from pathlib import Path

import msgspec
from msgspec import inspect

from dejima.backends.connect import MEMORY_URL, open_database
from dejima.config.levels import MAX_PROTOCOL_LEVEL
from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.config.publication import LevelOrder, Publication
from dejima.engine.copies.row_hashes import build_key_hasher, build_row_hasher
from dejima.engine.copies.table_images import TableImage
from dejima.engine.interface import Commit, Step
from dejima.model.transactions import Statement
from dejima.protocol.key_digests import KeyDigester
from dejima.protocol.membership import groups
from dejima.protocol.messages import Message
from dejima.protocol.records import Record
from dejima.protocol.transactions import results
from dejima.replication.messages import StandbyRequest, StandbyState, UploadRequest
from dejima.runtime.framing import Capabilities
from dejima.runtime.gossip import Announcement
from dejima.runtime.mirror_protocol import BeginSnapshotUpload, MirrorRequest, RequestChunk
from dejima.storage.backup import BackupManifest
from dejima.storage.interface import LogSummary

RELEASED_DIRECTORY = Path(__file__).parent / "released"

RIDE_TABLE = SharedTable(("id",), {"id": ColumnType.INTEGER, "code": ColumnType.TEXT})
TYPED_TABLE = SharedTable(("text", "uuid"), {kind.value: kind for kind in ColumnType})
TYPED_ROW = (
    7,
    0.5,
    "1.25",
    "Zoë",
    True,
    b"\x00\xff",
    "2024-02-29",
    "2024-02-29T12:00:00.500000+00:00",
    "12345678-1234-5678-1234-567812345678",
    '{"a":[1,null]}',
)
SCHEMA = """
CREATE TABLE zone (name TEXT PRIMARY KEY);
CREATE TABLE ride (id INTEGER PRIMARY KEY, code TEXT UNIQUE, zone TEXT REFERENCES zone, fare REAL);
CREATE INDEX ride_zone ON ride (zone);
INSERT INTO zone VALUES ('north'), ('south');
INSERT INTO ride VALUES (1, 'a', 'north', 2.5);"""
WRITES = (
    "INSERT INTO ride VALUES (2, 'b', 'south', 1.5)",
    "UPDATE ride SET code = 'c', zone = 'south' WHERE id = 1",
    "DELETE FROM ride WHERE code = 'a'",
    "UPDATE ride SET fare = fare + 1",
)


def describe_types(*root_types):
    """Return the layout of each struct and enum that the values of `root_types` can contain, by name."""
    layouts = {}

    def format_type(node):
        if isinstance(node, inspect.EnumType):
            layouts[node.cls.__name__] = {"values": [member.value for member in node.cls]}
        elif isinstance(node, inspect.StructType | inspect.NamedTupleType | inspect.DataclassType):
            add_layout(node)
        else:
            values = (getattr(node, name) for name in node.__struct_fields__)
            parts = [part for value in values for part in (value if isinstance(value, tuple) else (value,))]
            arguments = [
                format_type(part) if isinstance(part, inspect.Type) else repr(part)
                for part in parts
                if isinstance(part, inspect.Type) or isinstance(node, inspect.LiteralType)
            ]
            name = type(node).__name__.removesuffix("Type")
            return f"{name}[{', '.join(arguments)}]" if arguments else name
        return node.cls.__name__

    def add_layout(node):
        name = node.cls.__name__
        if visited.setdefault(name, node.cls) is not node.cls:
            raise ValueError(f"two encoded types have the name {name}")
        if name not in layouts:
            config = getattr(node.cls, "__struct_config__", None)
            is_array = isinstance(node, inspect.NamedTupleType) or getattr(node, "array_like", False)
            layout = layouts[name] = {"tag": getattr(node, "tag", None), "is_array": is_array}
            layout["omits_defaults"] = not is_array and bool(config and config.omit_defaults)
            layout["fields"] = [format_field(field) for field in node.fields]

    def format_field(field):
        text = f"{field.encode_name}: {format_type(field.type)}"
        if field.required:
            return text
        default = field.default_factory() if field.default is msgspec.NODEFAULT else field.default
        return f"{text} = {msgspec.json.encode(default).decode()}"

    visited = {}
    for node in inspect.multi_type_info(root_types):
        format_type(node)
    return dict(sorted(layouts.items()))


def compute_stored_values():
    """Return samples of the digests, lock keys and row operations that logs and databases hold."""
    group = Group(("b", "a"), {"ride": RIDE_TABLE})
    parameters = {"id": 1, "code": "Zoë", "fare": 0.5, "price": Decimal("1.50"), "data": b"\xff", "no": None}
    fingerprint = results.compute_fingerprint([Statement("SELECT :id", parameters, 1), Statement("SELECT 2")])
    values = {
        "group fingerprint": groups.compute_fingerprint(group),
        "group fingerprint with all types": groups.compute_fingerprint(
            Group(("c", "a", "b"), {"typed": TYPED_TABLE, "ride": RIDE_TABLE})
        ),
        "group definition": msgspec.msgpack.encode(group).hex(),
        "idempotency fingerprint": fingerprint.hex(),
        "idempotency key digest": KeyDigester(b"secret").compute_digest("key", fingerprint).hex(),
    }
    alliance = Alliance("test", {"a": "main", "b": "main"}, {"main": ("w1", "w2", "w3")}, {"ab": group})
    config = PeerConfig("a", "peer.toml", (Share("ab", "ride", "SELECT id, code FROM ride"),), SCHEMA)
    with closing(open_database(alliance, config, MEMORY_URL, durable=False)) as database:
        for sql in WRITES:
            trial = database.run_trial([Step(statements=[Statement(sql)])])
            # A restart derives the rank keys from the operations, so a log need not have them.
            locks = {key: mode for key, mode in trial.locks.items() if not key[0].endswith(" ranks")}
            commit = Commit("", trial.steps[0].operations, [])
            assert locks | database.list_missing_locks(locks, commit) == trial.locks
            values[f"locks of {sql}"] = sorted(f"{key!r} {mode}" for key, mode in locks.items())
            values[f"operations of {sql}"] = msgspec.json.encode(trial.steps[0].operations).decode()
    return values


def compute_exchanged_values():
    """Return samples of the digests that running nodes compare."""
    group = Group(("a", "b"), {"ride": RIDE_TABLE}, {"ride": ("a",)})
    return {
        "group fingerprint with writers": groups.compute_fingerprint(group),
        "group fingerprint with every option": groups.compute_fingerprint(
            msgspec.structs.replace(
                group, suspendable={"ride": ("b",)}, receipts=("ride",), join_policy="authority"
            ),
            ["b"],
        ),
        "row hash": build_row_hasher(TYPED_TABLE)(TYPED_ROW),
        "key hash": build_key_hasher(TYPED_TABLE)(TYPED_ROW),
        "integer key hash": build_key_hasher(RIDE_TABLE)((7, "a")),
    }


def describe_stored_encodings():
    return {
        "stored_types": describe_types(Record, results.StoredResult, TableImage, BackupManifest),
        "stored_values": compute_stored_values(),
    }


def describe_exchanged_encodings():
    node_types = Message, Capabilities, LevelOrder, Announcement, Publication
    copy_requests = MirrorRequest | RequestChunk | BeginSnapshotUpload | StandbyRequest | UploadRequest
    return {
        "node_types": describe_types(*node_types),
        "copy_types": describe_types(copy_requests, StandbyState, LogSummary),
        "exchanged_values": compute_exchanged_values(),
    }


def write_description(file, description):
    """Raise `FileExistsError` rather than replace what has been released."""
    with file.open("x", encoding="utf-8") as stream:
        print(json.dumps(description, indent=1, ensure_ascii=False), file=stream)


if __name__ == "__main__":
    output_file = RELEASED_DIRECTORY / f"level-{MAX_PROTOCOL_LEVEL}.json"
    description = describe_stored_encodings() | describe_exchanged_encodings()
    write_description(output_file, {"max_level": MAX_PROTOCOL_LEVEL} | description)
    print(f"Wrote {output_file}", file=sys.stderr)
