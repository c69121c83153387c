"""A compact way to write an alliance directory."""

import pytest
import tomli_w

GENEROUS_SETTINGS = {"unreachable_timeout_ms": 10_000, "seal_timeout_ms": 3000, "max_queue_delay_ms": 60_000}
"""A loaded machine must not look like a failed one. A test that pauses a node passes shorter timeouts."""

ON_MIXED_DATABASES = pytest.mark.parametrize(
    ("postgresql_peers", "default_worker_count"),
    [((), 0), (tuple("acdex"), 0), (tuple("acdex"), 1)],
    ids=["sqlite", "mixed", "workers"],
    indirect=True,
)
"""Repeats the tests of a module with some of the one-letter peers on PostgreSQL, and then with workers."""


def parametrize_databases(mysql_peers):
    """Like `ON_MIXED_DATABASES`, and once more with `mysql_peers` on MySQL, beside both other kinds."""
    cases = [(*case, ()) for case in ON_MIXED_DATABASES.args[1]]
    cases.append((tuple(sorted(set("cex") - set(mysql_peers))), 0, tuple(mysql_peers)))
    names, ids = ("postgresql_peers", "default_worker_count", "mysql_peers"), ON_MIXED_DATABASES.kwargs["ids"]
    return pytest.mark.parametrize(names, cases, ids=[*ids, "mysql"], indirect=True)


ON_ALL_DATABASES = parametrize_databases("ad")
WITH_MYSQL_PARTNER = parametrize_databases("b")
"""For a test whose other peers use the SQL port."""
WITH_AND_WITHOUT_MYSQL = pytest.mark.parametrize(
    ("postgresql_peers", "mysql_peers"),
    [((), ()), (("c",), tuple("ad"))],
    ids=["sqlite", "mysql"],
    indirect=True,
)

ITEM_COLUMNS = {"id": "integer", "value": "integer"}
ITEM_VIEW = "SELECT id, value FROM item"


class AllianceBuilder:
    """`document` is alliance.toml, `peers[name]` a peer.toml and `schemas[name]` a schema.sql."""

    def __init__(self, **settings):
        self.document = {"name": "test", "settings": GENEROUS_SETTINGS | settings, "peers": {}, "groups": {}}
        self.peers = {}
        self.schemas = {}

    def add_peer(self, name, schema_sql, **peer_keys):
        self.document["peers"][name] = {}
        self.peers[name] = {**peer_keys, "shares": []}
        self.schemas[name] = schema_sql
        return self

    def add_group(self, name, shares, *, table="item", key=("id",), columns=ITEM_COLUMNS):
        """`shares` maps each member to its view, or to its [[shares]] keys. Repeat for a second table."""
        group = self.document["groups"].setdefault(name, {"members": list(shares), "tables": {}})
        group["tables"][table] = {"key": list(key), "columns": dict(columns)}
        for member, share in shares.items():
            share_keys = {"view": share} if isinstance(share, str) else share
            self.peers[member]["shares"].append({"group": name, "table": table, **share_keys})
        return self

    def get_share(self, peer, group):
        """Return the first [[shares]] entry of `peer` for `group`, to be modified in place."""
        return next(share for share in self.peers[peer]["shares"] if share["group"] == group)

    def write_directory(self, directory, peers=None):
        """Write alliance.toml and the private directories of `peers`, by default all."""
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "alliance.toml").write_text(tomli_w.dumps(self.document), encoding="utf-8")
        for name in self.peers if peers is None else peers:
            peer_directory = directory / "peers" / name
            peer_directory.mkdir(parents=True, exist_ok=True)
            (peer_directory / "peer.toml").touch(0o600)
            (peer_directory / "peer.toml").write_text(tomli_w.dumps(self.peers[name]), encoding="utf-8")
            if self.schemas[name]:
                (peer_directory / "schema.sql").write_text(self.schemas[name], encoding="utf-8")
        return directory


def create_item_schema(row_count=10):
    """Return a table item(id, value) with the rows (1, 0) to (`row_count`, 0), valid in both databases."""
    inserts = "".join(f"INSERT INTO item VALUES ({index + 1}, 0);\n" for index in range(row_count))
    return f"CREATE TABLE item (id INTEGER PRIMARY KEY, value BIGINT);\n{inserts}"


def create_item_alliance(*groups, row_count=10, **settings):
    """Return one-letter peers that share all of `item`: `("ab", "bc")` is the chain a - b - c."""
    alliance = AllianceBuilder(**settings)
    for name in sorted(set("".join(groups))):
        alliance.add_peer(name, create_item_schema(row_count))
    for group in groups:
        alliance.add_group(group, dict.fromkeys(group, ITEM_VIEW))
    return alliance


def create_note_alliance(*groups, **peer_keys):
    """Like `create_item_alliance`, and peer a has `peer_keys` and the private table note(id, body)."""
    alliance = create_item_alliance(*groups)
    alliance.schemas["a"] += "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);"
    alliance.peers["a"].update(peer_keys)
    return alliance
