"""Logs the partitions that other connections have changed, and repeats those changes in a restored backup."""

import re
import zlib
from collections.abc import Iterator, Mapping
from contextlib import closing
from uuid import uuid4

import psycopg
from msgspec import Struct, msgpack
from msgspec.structs import replace

from dejima.backends.postgresql.catalog import partition_layouts as layouts
from dejima.backends.postgresql.catalog.partition_definitions import (
    Definition,
    build_statement,
    list_missing_definitions,
    read_definitions,
)
from dejima.backends.postgresql.catalog.partition_layouts import Layout, Node, NodeKey
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Connection, Session
from dejima.backends.postgresql.schema.default_partitions import build_rerouting_conditions
from dejima.backends.postgresql.schema.table_images import insert_rows, read_table
from dejima.backends.postgresql.schema.triggers import REPLAY_SETTINGS
from dejima.engine.copies.table_images import CHUNK_BYTES, TableImage, compress_parts, decompress_parts
from dejima.engine.interface import Commit
from dejima.errors import LogGapError, StorageError
from dejima.sql.text import quote_text

_LAST_IMAGE_ID = "last_partition_image"
"""The name of the metadata. A database that has an image's id also has its changes, and maybe later ones."""
_LOCK_TIMEOUT = "100ms"
_HASHED_PARENT_PATTERN = re.compile(r"(?<=satisfies_hash_partition\()'(\d+)'::oid")
_DEFINITION_SQL = """SELECT coalesce(pg_get_partition_constraintdef(%(oid)s), 'true') AS condition,
    coalesce('PARTITION BY ' || pg_get_partkeydef(%(oid)s), '')"""
_RELATION_SQL = """SELECT relnamespace::regnamespace::text, quote_ident(relname), relowner::regrole::text,
    (SELECT concat(' ', inhrelid, ':', xmin) FROM pg_inherits WHERE inhrelid = oid LIMIT 1)
FROM pg_class WHERE oid = %s"""
_OWNED_TABLE_SQL = "SELECT FROM pg_class WHERE oid = %s AND pg_has_role(relowner, 'USAGE')"
_GUARDS_SQL = """SELECT format('DROP TRIGGER %%I ON %%s', tgname, tgrelid::regclass) FROM pg_trigger
WHERE tgrelid = to_regclass(%s) AND tgname ~ '^dejima_'"""


class Removal(Struct, array_like=True):
    key: NodeKey
    detached: Node | None
    """Has the table's new name. It is None if the table was dropped."""


class Addition(Struct, array_like=True):
    key: NodeKey
    condition: str
    """Selects the rows of the root that belong in a new partition, or that a DEFAULT one has taken over."""
    partitioning_sql: str
    definitions: list[Definition] = []


class ConstraintChange(Struct, array_like=True):
    """The remaining CHECK and NOT NULL constraints of a partition that has lost one."""

    key: NodeKey
    definitions: list[Definition]
    unchanged_drop_clauses: list[str]
    """The clauses in `Node.constraints` of those that the preceding layout also has."""


class PartitionChanges(Struct, array_like=True):
    """A stored format. The image has the rows of `additions`."""

    image_id: bytes
    layout: Layout
    removals: list[Removal]
    additions: list[Addition]
    constraint_changes: list[ConstraintChange] = []


def create_commit(url: str, tables: Mapping[str, StoredTable]) -> Commit | None:
    """Return a commit with a `TableImage`, or None if the log has every change.

    Raise `StorageError` if a later call may succeed, and `DejimaError` if the rows are too large.
    """
    try:
        with closing(Connection(url)) as connection, connection.open_session() as session:
            session.execute(f"SET lock_timeout = '{_LOCK_TIMEOUT}'")
            logged = layouts.read_logged_layout(session)
            layout = layouts.read_layout(session, logged.list_root_oids())
            constraint_changes = list(_list_constraint_changes(session, layout, logged))
            if layout.list_named_versions() == logged.list_named_versions() and not constraint_changes:
                return None
            additions = _describe_additions(session, layout, logged)
            scans = [
                (table, f"tableoid = {node.oid} AND {addition.condition}")
                for table in tables.values()
                for node, addition in additions.items()
                if node.root_oid == table.oid and not addition.partitioning_sql
            ]
            sources = (read_table(session, table, CHUNK_BYTES, condition) for table, condition in scans)
            parts, removals = compress_parts(sources), list(_list_removals(session, layout, logged))
            if layouts.read_layout(session, logged.list_root_oids()) != layout:
                raise StorageError("the partitions changed while they were read")
            changes = PartitionChanges(
                uuid4().bytes, layout, removals, list(additions.values()), constraint_changes
            )
            session.execute(layouts.SET_METADATA_SQL, (_LAST_IMAGE_ID, changes.image_id))
    except psycopg.Error as error:
        raise StorageError(f"reading partitions failed with SQLSTATE {error.sqlstate}") from None
    changed_oids = {node.root_oid for node in logged.subtract_layout(layout)}
    changed_oids.update(
        table.oid
        for (table, _), (_, chunks) in zip(scans, parts, strict=True)
        if any(map(zlib.decompress, chunks))
    )
    image = msgpack.encode(TableImage([], parts, msgpack.encode(changes)))
    names = tuple(table.name for table in tables.values() if table.oid in changed_oids)
    return Commit("", [], [], table_image=image, omitted_tables=names)


def encode_layout(image: TableImage) -> bytes:
    """Return the value of `LOGGED_LAYOUT` in the database that created `image`, once the log has that."""
    return msgpack.encode(msgpack.decode(image.partition_changes, type=PartitionChanges).layout)


def _describe_additions(session: Session, layout: Layout, logged: Layout) -> dict[Node, Addition]:
    names = {str(node.oid): quote_text(node.sql_name) for node in layout.nodes}
    new_nodes, additions = set(layout.subtract_layout(logged)), {}
    rerouting_conditions = build_rerouting_conditions(session, layout, logged)
    for key, node in layout.index_nodes().items():
        if node in new_nodes or node in rerouting_conditions:
            [(condition, partitioning_sql)] = session.execute(_DEFINITION_SQL, {"oid": node.oid})
            condition = _HASHED_PARENT_PATTERN.sub(lambda match: f"{names[match[1]]}::regclass", condition)
            if node in new_nodes:
                additions[node] = Addition(
                    key, condition, partitioning_sql, read_definitions(session, node.oid)
                )
            else:
                additions[node] = Addition(key, f"({condition}) AND ({rerouting_conditions[node]})", "")
    return additions


def _list_constraint_changes(session: Session, layout: Layout, logged: Layout) -> Iterator[ConstraintChange]:
    changed_oids = {oid for oid, _ in logged.list_constraint_ids() - layout.list_constraint_ids()}
    logged_constraints = {node.oid: node.constraints for node in logged.nodes}
    for key, node in layout.index_nodes().items():
        if node.oid in changed_oids:
            yield ConstraintChange(
                key,
                [each for each in read_definitions(session, node.oid) if each.kind in ("check", "column")],
                [each[1] for each in node.constraints if each in logged_constraints[node.oid]],
            )


def _list_removals(session: Session, layout: Layout, logged: Layout) -> Iterator[Removal]:
    """Yield each partition before its parent. Omit one that is still attached to its detached parent."""
    removed_nodes = set(logged.subtract_layout(layout))
    for key, node in reversed(logged.index_nodes().items()):
        if node in removed_nodes and node.path:
            if (row := session.execute(_RELATION_SQL, (node.oid,)).fetchone()) is None:
                yield Removal(key, None)
            elif not (row[3] and node.version.endswith(row[3])):
                yield Removal(key, replace(node, schema_sql=row[0], name_sql=row[1]))


def install_image(url: str, image: TableImage) -> None:
    """This is atomic and idempotent. Raise `LogGapError` if the database refuses a change."""
    changes = msgpack.decode(image.partition_changes, type=PartitionChanges)
    with closing(Connection(url)) as connection:
        connection.change_settings(REPLAY_SETTINGS)
        with connection.open_session() as session, session.transaction():
            if session.execute(layouts.METADATA_SQL.format(_LAST_IMAGE_ID)).fetchone() == (changes.image_id,):
                return layouts.store_logged_layout(session, changes.layout)
            editor = _LayoutEditor(session, changes.layout)
            try:
                editor.repeat_changes(changes)
                for change in changes.constraint_changes:
                    editor.replace_constraints(change)
                for description, chunks in decompress_parts(image):
                    editor.last_sql = f"COPY {description[0]} ({description[1]})"
                    insert_rows(session, description, chunks)
                editor.add_definitions()
            except psycopg.Error as error:
                if session.closed:
                    raise
                raise LogGapError(
                    f"the log continues with a direct change of partitions, and `{editor.last_sql}` failed "
                    f"with SQLSTATE {error.sqlstate}; repeat that change as the table's owner, without rows"
                ) from None
            layouts.store_logged_layout(session, replace(changes.layout, catalog_id=""))


class _LayoutEditor:
    """Runs no DDL for a change that the database already has, because the peer may not own the tables."""

    def __init__(self, session: Session, layout: Layout) -> None:
        self.last_sql = ""
        self._session = session
        self._expected_nodes = layout.index_nodes()
        self._missing_definitions: list[tuple[str, Definition]] = []
        roots = (self._find_table(node) for node in layout.nodes if not node.path)
        self._root_oids = list(filter(None, roots))
        self._nodes = layouts.read_layout(session, self._root_oids).index_nodes()

    def repeat_changes(self, changes: PartitionChanges) -> None:
        """Leave each added partition empty."""
        for removal in changes.removals:
            if removal.key in self._nodes:
                self._remove_partition(removal)
        self._rename_partitions()
        for addition in changes.additions:
            self._run_statement(f"DELETE FROM {addition.key[0]} WHERE {addition.condition}")
            table = self._nodes.get(addition.key, self._expected_nodes[addition.key]).sql_name
            definitions = list_missing_definitions(self._session, table, addition.definitions)
            self._missing_definitions += [(table, each) for each in definitions]
            if addition.key not in self._nodes:
                self._add_partition(addition)

    def replace_constraints(self, change: ConstraintChange) -> None:
        """Skip a partition of another role, whose owner must drop a constraint that a later row violates."""
        node = self._nodes.get(change.key)
        if node is None or not self._session.execute(_OWNED_TABLE_SQL, (node.oid,)).rowcount:
            return
        columns = (each.name_sql for each in change.definitions if each.kind == "column")
        kept_clauses = {*change.unchanged_drop_clauses, *(f"ALTER {name} DROP NOT NULL" for name in columns)}
        for _, drop_sql in node.constraints:
            if drop_sql not in kept_clauses:
                self._run_statement(f"ALTER TABLE {node.sql_name} {drop_sql}")
        for each in list_missing_definitions(self._session, node.sql_name, change.definitions):
            if (node.sql_name, each) not in self._missing_definitions:
                self._missing_definitions.append((node.sql_name, each))

    def add_definitions(self) -> None:
        """Call this after inserting the rows, which may violate a constraint that is NOT VALID."""
        self._session.execute("SET CONSTRAINTS ALL IMMEDIATE")  # A pending trigger event prevents DDL.
        for table, each in sorted(self._missing_definitions, key=lambda pair: pair[1].kind == "foreign key"):
            self.last_sql = build_statement(self._session, table, each)
            self._session.execute(self.last_sql)

    def _remove_partition(self, removal: Removal) -> None:
        node, detached = self._nodes[removal.key], removal.detached
        if removal.key in self._expected_nodes:
            is_reattached = detached is not None and detached.oid == self._expected_nodes[removal.key].oid
            logged_versions = layouts.read_logged_layout(self._session).list_versions()
            if is_reattached or (node.root_oid, node.version) not in logged_versions:
                return  # This database already has the successor.
            if detached is not None and self._find_table(detached) not in (None, node.oid):
                return
        self._run_statement(
            f"ALTER TABLE {self._nodes[removal.key[:-1]].sql_name} DETACH PARTITION {node.sql_name}"
        )
        if detached is None:
            self._run_statement(f"DROP TABLE {node.sql_name}")
        else:
            self._rename_table(node, detached)

    def _rename_partitions(self) -> None:
        """Use temporary names, because partitions may have exchanged their names."""
        renames = [
            (key, self._nodes[key], expected)
            for key, expected in self._expected_nodes.items()
            if key in self._nodes and self._nodes[key].sql_name != expected.sql_name
        ]
        available_oids = {None, *(node.oid for _, node, _ in renames)}
        for _, node, expected in renames:
            cause = f"the log continues with a rename of partition {node.sql_name} to {expected.sql_name}"
            if self._find_table(expected) not in available_oids:
                raise LogGapError(f"{cause}, and that name is in use; rename or drop {expected.sql_name}")
            if not self._session.execute(_OWNED_TABLE_SQL, (node.oid,)).rowcount:
                raise LogGapError(f"{cause}; repeat that change as the table's owner")
        for _, node, _ in renames:
            self._rename_table(node, replace(node, name_sql=f"dejima_renamed_{node.oid}"))
        for key, _, expected in renames:
            self._rename_table(self._nodes[key], replace(self._nodes[key], schema_sql=expected.schema_sql))
            self._rename_table(self._nodes[key], expected)

    def _rename_table(self, node: Node, expected: Node) -> bool:
        """Return whether the expected name was another one, and free."""
        if node.sql_name == expected.sql_name or self._find_table(expected):
            return False
        self._create_missing_schema(expected.schema_sql)
        if node.name_sql != expected.name_sql:
            self._run_statement(f"ALTER TABLE {node.sql_name} RENAME TO {expected.name_sql}")
        if node.schema_sql != expected.schema_sql:
            self._run_statement(
                f"ALTER TABLE {node.schema_sql}.{expected.name_sql} SET SCHEMA {expected.schema_sql}"
            )
        return True

    def _create_missing_schema(self, schema_sql: str) -> None:
        if not self._session.execute("SELECT WHERE to_regnamespace(%s) > 0", (schema_sql,)).rowcount:
            self._run_statement(f"CREATE SCHEMA {schema_sql}")

    def _add_partition(self, addition: Addition) -> None:
        node, parent = self._expected_nodes[addition.key], self._expected_nodes[addition.key[:-1]]
        name, bound = node.sql_name, node.path[-1]
        if self._find_table(node):
            for (sql,) in self._session.execute(_GUARDS_SQL, (name,)):
                self._run_statement(sql)
            self._run_statement(f"DELETE FROM {name}")
            self._run_statement(f"ALTER TABLE {parent.sql_name} ATTACH PARTITION {name} {bound}")
        else:
            self._create_missing_schema(node.schema_sql)
            self._run_statement(
                f"CREATE TABLE {name} PARTITION OF {parent.sql_name} {bound} {addition.partitioning_sql}"
            )
            [(_, _, owner, _)] = self._session.execute(_RELATION_SQL, (self._find_table(parent),))
            self._run_statement(f"ALTER TABLE {name} OWNER TO {owner}")

    def _find_table(self, node: Node) -> int | None:
        [(oid,)] = self._session.execute("SELECT to_regclass(%s)::oid", (node.sql_name,))
        return int(oid) if oid else None

    def _run_statement(self, sql: str) -> None:
        self.last_sql = sql
        self._session.execute(sql)
        self._nodes = layouts.read_layout(self._session, self._root_oids).index_nodes()
