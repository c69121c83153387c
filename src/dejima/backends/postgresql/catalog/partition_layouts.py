"""The partitions of the managed tables, and which of them the log accounts for.

Other connections may attach, detach, drop and rename partitions. That happens without firing a guard.
"""

import re
from collections.abc import Collection

from msgspec import Struct, convert, msgpack
from msgspec.structs import replace

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.connection import Connection, Session

LOGGED_LAYOUT = "logged_partitions"
"""The name of the metadata."""
METADATA_SQL = f"SELECT value FROM {OWN_SCHEMA}.metadata WHERE name = '{{}}'"
SET_METADATA_SQL = f"""INSERT INTO {OWN_SCHEMA}.metadata VALUES (%s, %s)
ON CONFLICT (name) DO UPDATE SET value = excluded.value"""

_TREE_SQL = """WITH RECURSIVE tree AS (
    SELECT oid AS root, oid, '' AS version, ARRAY[]::text[] AS path FROM unnest({}::oid[]) AS oid
    UNION ALL SELECT root, inhrelid, concat(version, ' ', inhrelid, ':', pg_inherits.xmin),
        path || pg_get_expr(relpartbound, 0) COLLATE "default"
    FROM tree JOIN pg_inherits ON inhparent = tree.oid AND NOT inhdetachpending
    JOIN pg_class ON pg_class.oid = inhrelid AND relispartition)"""
"""It locks no table."""
_CONSTRAINTS_SQL = """SELECT c.oid::bigint AS id, 'DROP CONSTRAINT ' || quote_ident(conname) AS drop_sql
FROM pg_constraint c WHERE conrelid = tree.oid AND tree.oid <> root AND contype = 'c' AND coninhcount = 0
UNION ALL SELECT -attnum, concat('ALTER ', quote_ident(attname), ' DROP NOT NULL') FROM pg_attribute a
WHERE attrelid = tree.oid AND attnum > 0 AND attnotnull AND NOT (
    SELECT attnotnull FROM pg_attribute JOIN pg_inherits ON inhparent = attrelid
    WHERE inhrelid = tree.oid AND attname = a.attname)"""
_NODES_SQL = f"""{_TREE_SQL.format("%s")}
SELECT root, oid, version, path, relnamespace::regnamespace::text, quote_ident(relname),
    ARRAY(SELECT ARRAY[id::text, drop_sql] FROM ({_CONSTRAINTS_SQL}) AS own ORDER BY id)
FROM tree JOIN pg_class USING (oid) ORDER BY root, path"""
_NAMED_VERSIONS_SQL = f"""{_TREE_SQL.format("$1")}
SELECT root::bigint, version, concat(relnamespace::regnamespace, '.', quote_ident(relname))
FROM tree JOIN pg_class USING (oid) WHERE oid <> root"""
_CONSTRAINT_IDS_SQL = f"""{_TREE_SQL.format("$1")}
SELECT tree.oid::bigint, id FROM tree, LATERAL ({_CONSTRAINTS_SQL}) AS own"""
_CATALOG_ID_SQL = f"""SELECT concat(objid, ':', xmin) FROM pg_depend
WHERE classid = 'pg_class'::regclass AND objid = '{OWN_SCHEMA}.metadata'::regclass
    AND refclassid = 'pg_namespace'::regclass"""


class Node(Struct, frozen=True, array_like=True):
    """A partitioned table or one of its partitions. A stored format."""

    root_oid: int
    oid: int
    version: str
    """Changes whenever it or an ancestor is attached. It is empty for a root."""
    path: tuple[str, ...]
    """The bounds from the root down, which identify a partition in any copy of the database."""
    schema_sql: str
    name_sql: str
    constraints: tuple[tuple[int, str], ...] = ()
    """An id and the ALTER TABLE clause that drops it, for each CHECK and NOT NULL that is not inherited."""

    @property
    def sql_name(self) -> str:
        return f"{self.schema_sql}.{self.name_sql}"


NodeKey = tuple[str, ...]
"""The name of the root, and the path."""


class Layout(Struct, frozen=True, array_like=True):
    """A stored format."""

    catalog_id: str = ""
    """Differs in a database that was loaded from a dump, where oids and versions have no meaning."""
    nodes: tuple[Node, ...] = ()
    """Each precedes its partitions."""

    def index_nodes(self) -> dict[NodeKey, Node]:
        root_names = {node.oid: node.sql_name for node in self.nodes if not node.path}
        return {(root_names[node.root_oid], *node.path): node for node in self.nodes}

    def list_root_oids(self) -> list[int]:
        return [node.oid for node in self.nodes if not node.path]

    def list_versions(self) -> set[tuple[int, str]]:
        return {(node.root_oid, node.version) for node in self.nodes}

    def list_named_versions(self) -> set[tuple[int, str, str]]:
        """Omit the roots. A logged migration identifies a partition by its name."""
        return {(node.root_oid, node.version, node.sql_name) for node in self.nodes if node.path}

    def list_constraint_ids(self) -> set[tuple[int, int]]:
        return {(node.oid, constraint_id) for node in self.nodes for constraint_id, _ in node.constraints}

    def subtract_layout(self, other: "Layout") -> list[Node]:
        versions = other.list_versions()
        return [node for node in self.nodes if (node.root_oid, node.version) not in versions]


def read_layout(session: Session, root_oids: Collection[int]) -> Layout:
    """Read the partitions of `root_oids`. The text of a bound depends on the time zone."""
    with session.transaction(force_rollback=True):
        session.execute("SET LOCAL TimeZone = 'UTC'")
        [(catalog_id,)] = session.execute(_CATALOG_ID_SQL)
        rows = session.execute(_NODES_SQL, (list(root_oids),)).fetchall()
    return Layout(catalog_id, convert(rows, tuple[Node, ...], strict=False))


def read_logged_layout(session: Session) -> Layout:
    row = session.execute(METADATA_SQL.format(LOGGED_LAYOUT)).fetchone()
    return msgpack.decode(row[0], type=Layout) if row else Layout()


def store_logged_layout(session: Session, layout: Layout) -> None:
    session.execute(SET_METADATA_SQL, (LOGGED_LAYOUT, msgpack.encode(layout)))


def has_unlogged_changes(connection: Connection) -> bool:
    for (encoded,) in connection.fetch_rows(METADATA_SQL.format(LOGGED_LAYOUT)):
        logged = msgpack.decode(encoded, type=Layout)
        root_oids = "{" + ",".join(map(str, logged.list_root_oids())) + "}"
        if set(connection.fetch_rows(_NAMED_VERSIONS_SQL, root_oids)) != logged.list_named_versions():
            return True
        if constraint_ids := logged.list_constraint_ids():
            return not constraint_ids.issubset(connection.fetch_rows(_CONSTRAINT_IDS_SQL, root_oids))
    return False


def update_logged_roots(session: Session, root_oids: Collection[int]) -> None:
    """Make the logged layout describe exactly `root_oids`, with the oids of this database.

    A table that becomes managed is logged whole, so its present partitions count as logged.
    """
    stored = read_logged_layout(session)
    if not (stored.nodes or root_oids):
        return
    current = read_layout(session, root_oids)
    logged = stored if stored.catalog_id == current.catalog_id else _translate_layout(stored, current)
    logged_oids = set(logged.list_root_oids())
    nodes = [node for node in current.nodes if not node.path or node.root_oid not in logged_oids]
    nodes += [node for node in logged.nodes if node.path and node.root_oid in root_oids]
    if (layout := Layout(current.catalog_id, _sort_nodes(nodes))) != stored:
        store_logged_layout(session, layout)


def mark_migrated_partitions(session: Session, script: str) -> None:
    """Record that the log has the new partitions that the applied migration `script` names."""
    logged = read_logged_layout(session)
    new_nodes = read_layout(session, logged.list_root_oids()).subtract_layout(logged)
    patterns = {node: re.escape(node.name_sql.strip('"')) for node in new_nodes}
    if migrated := [node for node in new_nodes if re.search(rf"(?i)(?<!\w){patterns[node]}(?!\w)", script)]:
        nodes = {(node.root_oid, node.path): node for node in (*logged.nodes, *migrated)}
        store_logged_layout(session, replace(logged, nodes=_sort_nodes(nodes.values())))


def _sort_nodes(nodes: Collection[Node]) -> tuple[Node, ...]:
    return tuple(sorted(nodes, key=lambda node: (node.root_oid, node.path)))


def _translate_layout(layout: Layout, current: Layout) -> Layout:
    """Match the nodes of another database by key. A partition that `current` lacks counts as dropped."""
    nodes = current.index_nodes()
    translated = (
        replace(nodes[key], schema_sql=node.schema_sql, name_sql=node.name_sql)
        if key in nodes
        else replace(node, root_oid=nodes[key[:1]].oid, oid=0, version="dropped")
        for key, node in layout.index_nodes().items()
        if key[:1] in nodes
    )
    return replace(current, nodes=tuple(translated))
