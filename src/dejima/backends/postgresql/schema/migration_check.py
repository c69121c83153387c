"""Checks of a migration, each in a transaction that runs it and never commits."""

from collections.abc import Iterator, Set
from contextlib import closing, contextmanager
from functools import partial
from typing import Any, cast

import psycopg

from dejima.backends.postgresql.catalog.former_defaults import read_column_defaults, update_former_defaults
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.catalog.view_inspector import PostgresqlViewInspector
from dejima.backends.postgresql.connection import Connection, Session, build_call
from dejima.backends.postgresql.errors import ServerError, translate_error
from dejima.backends.postgresql.scans import open_scan_transaction, prepare_trial_run
from dejima.backends.postgresql.schema.installation import LOCK_HOLDER_SETTINGS
from dejima.backends.postgresql.schema.migration_locks import lock_altered_tables
from dejima.backends.postgresql.schema.migration_recording import Recorder
from dejima.backends.postgresql.schema.reservation import lock_tables, summarize_table
from dejima.backends.postgresql.statements import Query, build_query, build_shared_view_sql, describe_query
from dejima.backends.postgresql.values import check_shared_type
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.backend import Backend
from dejima.engine.migrations.sources import build_source_marker
from dejima.engine.migrations.steps import RecordedMigration, Recording
from dejima.engine.shares import compile_shares
from dejima.errors import DejimaError
from dejima.model.changes import Row
from dejima.rules.views.inspection import ViewInspector
from dejima.sql.catalog import Catalog

_GUARD_LOCK_TIMEOUT = "2s"
_CHANGED_TABLES_SQL = """
SELECT oid::regclass::text, pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) > 0
FROM pg_class WHERE relkind = 'r' AND oid >= 16384 AND (
    pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) > 0 OR age(xmin) <= 0)
"""
_WITH_WRITTEN = """WITH written AS (
    SELECT oid FROM unnest(%(oids)s::oid[]) AS oid
    UNION SELECT relid FROM unnest(%(oids)s::oid[]) AS oid, pg_partition_ancestors(oid))"""
_IS_AFFECTED_FOREIGN_KEY = """contype = 'f' AND convalidated AND conparentid = 0
    AND (conrelid IN (TABLE written) OR confrelid IN (TABLE written))"""
_FOREIGN_KEY_QUERIES_SQL = f"""{_WITH_WRITTEN}
SELECT conrelid::regclass::text,
    format('SELECT FROM %%s %%s AS child WHERE num_nonnulls(%%s) >= %%s
        AND NOT EXISTS (SELECT FROM %%s %%s AS parent WHERE %%s) LIMIT 1',
    CASE child.relkind WHEN 'r' THEN 'ONLY' END, conrelid::regclass, columns,
    CASE confmatchtype WHEN 'f' THEN 1 ELSE cardinality(conkey) END,
    CASE parent.relkind WHEN 'r' THEN 'ONLY' END, confrelid::regclass, condition)
FROM pg_constraint JOIN pg_class AS child ON child.oid = conrelid
JOIN pg_class AS parent ON parent.oid = confrelid, LATERAL (
    SELECT string_agg(format('child.%%I', c.attname), ', ') AS columns,
        string_agg(format('parent.%%I OPERATOR(%%s.%%s) child.%%I %%s', p.attname, oprnamespace::regnamespace,
            oprname, c.attname, 'COLLATE ' || nullif(p.attcollation, 0)::regcollation), ' AND ') AS condition
    FROM unnest(conkey, confkey, conpfeqop) AS key (child_number, parent_number, operator)
    JOIN pg_attribute AS c ON (c.attrelid, c.attnum) = (conrelid, child_number)
    JOIN pg_attribute AS p ON (p.attrelid, p.attnum) = (confrelid, parent_number)
    JOIN pg_operator ON pg_operator.oid = operator) AS comparison
WHERE {_IS_AFFECTED_FOREIGN_KEY}"""
_VALIDATION_COMMANDS_SQL = f"""{_WITH_WRITTEN}
SELECT 'REINDEX INDEX ' || conindid::regclass FROM pg_constraint
WHERE contype IN ('p', 'u', 'x') AND condeferrable AND conrelid = ANY (%(oids)s::oid[])
UNION ALL SELECT format('SAVEPOINT validation; ALTER TABLE %%s ADD %%s; ROLLBACK TO validation',
    conrelid::regclass, pg_get_constraintdef(oid))
FROM pg_constraint JOIN pg_index ON indexrelid = conindid AND indisexclusion
WHERE {_IS_AFFECTED_FOREIGN_KEY}"""
"""A rebuilt index tests its deferrable constraint, and a second copy tests a foreign key with PERIOD."""
_ROOTS_SQL = """SELECT oid, coalesce(pg_partition_root(oid)::oid, oid) FROM pg_class
WHERE oid >= 16384 AND relkind IN ('p', 'r')"""
_TABLE_NAMES_SQL = "SELECT oid, oid::regclass::text AS name FROM pg_class WHERE oid = ANY (%s::oid[])"
_COLUMNS_SQL = """SELECT attrelid, attname::text, attnum FROM pg_attribute
WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped"""
_LABELS_SQL = "SELECT enumtypid, oid, enumlabel::text FROM pg_enum"
_TYPE_USERS_SQL = """WITH RECURSIVE types (oid) AS (
    SELECT unnest(%s::oid[])
    UNION SELECT outer_type.oid FROM types, pg_type AS outer_type
    WHERE types.oid IN (typelem, typbasetype)
        OR typrelid IN (SELECT attrelid FROM pg_attribute WHERE atttypid = types.oid))
SELECT typrelid FROM pg_type JOIN types USING (oid)"""
"""Returns the tables that store one of the types, also within an array, a domain or a composite type."""


def find_volatile_table(url: str, script: str) -> str | None:
    """Return a table to which two runs of `script` give different rows."""
    first, second = _summarize_changes(url, script), _summarize_changes(url, script)
    return next((name for name in first if first[name] != second.get(name)), None)


def _summarize_changes(url: str, script: str) -> dict[str, list[Row]]:
    """Hash the written rows. The first pages of a table that was only altered show an added default."""
    with open_scan_transaction(url, script) as stream_rows:
        summaries = {}
        for name, is_written in list(stream_rows(_CHANGED_TABLES_SQL)):
            condition = "age(xmin) <= 0" if is_written else "ctid < '(16,0)'"
            sql = f"SELECT sum(hashtextextended(ROW(t.*)::text, 0)) FROM ONLY {name} AS t WHERE {condition}"
            summaries[name] = list(stream_rows(sql))
        return summaries


def check_current_rules(url: str, alliance: Alliance, config: PeerConfig) -> None:
    """Raise `ConfigurationError` if the peer could not open its database with `config`."""
    with closing(Connection(url)) as connection:
        with connection.open_session() as session:
            session.execute("BEGIN")
            schema = MemberSchema(session, config)
        compile_shares(cast(Backend, _CompilingBackend(connection, schema)), alliance, config)


def record_migration(url: str, alliance: Alliance, config: PeerConfig) -> RecordedMigration:
    """Raise an error if the result violates a constraint or breaks a rule."""
    try:
        return _record_run(url, alliance, config, frozenset(), has_deadlocked=False)
    except psycopg.errors.DeadlockDetected:
        return _record_run(url, alliance, config, frozenset(), has_deadlocked=True)


def _record_run(
    url: str, alliance: Alliance, config: PeerConfig, source_oids: Set[int], *, has_deadlocked: bool
) -> RecordedMigration:
    """`source_oids` are the `Recording.source_ids` of an earlier run. They are locked before this one."""
    script = config.migration_sql or ""
    with closing(Connection(url, LOCK_HOLDER_SETTINGS)) as connection:
        with connection.open_session() as session:
            session.execute("BEGIN")
            session.execute(f"SET LOCAL lock_timeout = '{_GUARD_LOCK_TIMEOUT}'")
            source_marker = build_source_marker(
                lock_tables(session, source_oids), partial(summarize_table, session)
            )
            session.execute("SET LOCAL lock_timeout = 0")
            prepare_trial_run(session, script)
            if has_deadlocked:
                lock_altered_tables(session, script)
            old_layout = _RowLayout(session)
            old_defaults = read_column_defaults(session)
            recorder = Recorder(session, script)
            recorder.run_script()
            redefined_oids = old_layout.list_changed_oids(session)
            _check_constraints(session, list(recorder.written_oids))
            schema = MemberSchema(session, config)
            shared_tables = [table for name, table in schema.tables.items() if name in schema.shared_names]
            defaults_sql = update_former_defaults(session, shared_tables, old_defaults, schema.catalog)
            _check_guard_locks(session, recorder.recording, {each.oid for each in schema.guarded_relations})
        compile_shares(cast(Backend, _CompilingBackend(connection, schema)), alliance, config)
    roots = {relation.oid: relation.root for relation in schema.guarded_relations}
    logged_sql = recorder.build_script(roots.keys()) + defaults_sql + source_marker
    if not recorder.recording.source_ids <= source_oids:
        source_oids = source_oids | recorder.recording.source_ids
        return _record_run(url, alliance, config, source_oids, has_deadlocked=has_deadlocked)
    changed_oids = set(map(roots.get, recorder.recording.list_changed_ids() | redefined_oids))
    reattached_oids = {oid for oid in recorder.recording.detached_ids if roots.get(oid, oid) != oid}
    adopted_oids = set(map(roots.get, recorder.recording.list_adopted_ids() | reattached_oids))
    return RecordedMigration(
        logged_sql,
        schema.catalog,
        [table.definition for table in schema.tables.values() if table.oid in changed_oids],
        list(recorder.recording.list_unmanaged_ids()),
        [name for name, table in schema.tables.items() if table.oid in adopted_oids],
    )


class _RowLayout:
    """The catalog entries whose change alters the rows of a table without a write."""

    def __init__(self, session: Session) -> None:
        self._roots: dict[int, int] = dict(session.execute(_ROOTS_SQL).fetchall())
        self._column_numbers = {(oid, name): number for oid, name, number in session.execute(_COLUMNS_SQL)}
        self._labels = set(session.execute(_LABELS_SQL))

    def list_changed_oids(self, session: Session) -> set[int]:
        """Return the tables that have gained or lost a partition, or whose values read differently now."""
        current, oids = _RowLayout(session), set[int]()
        for oid, root in self._roots.items():
            if current._roots.get(oid) != root:
                oids |= {root, current._roots.get(oid, root)}
        for column, number in self._column_numbers.items():
            if current._column_numbers.get(column, number) != number:
                oids.add(column[0])
        if type_oids := [oid for oid, *_ in self._labels - current._labels]:
            oids.update(oid for (oid,) in session.execute(_TYPE_USERS_SQL, (type_oids,)))
        return oids


def _check_guard_locks(session: Session, recording: Recording, managed_oids: set[int]) -> None:
    """Guards are added and removed after the migration, when a refusal would come too late."""
    changed_oids = list((managed_oids ^ recording.old_managed_ids) & recording.old_ids)
    session.execute(f"SET LOCAL lock_timeout = '{_GUARD_LOCK_TIMEOUT}'")
    for oid, name in session.execute(_TABLE_NAMES_SQL, (changed_oids,)):
        mode = "SHARE ROW EXCLUSIVE" if oid in managed_oids else "ACCESS EXCLUSIVE"
        try:
            session.execute(f"LOCK TABLE ONLY {name} IN {mode} MODE")
        except psycopg.errors.LockNotAvailable:
            raise DejimaError(
                f"the managed tables change, and an open transaction locks table {name}; "
                "end that transaction, and repeat the command"
            ) from None
    session.execute("SET LOCAL lock_timeout = 0")


def _check_constraints(session: Session, written_oids: list[int]) -> None:
    """Test the constraints that triggers enforce, because a migration fires none."""
    for table, query in session.execute(_FOREIGN_KEY_QUERIES_SQL, {"oids": written_oids}):
        if session.execute(query).rowcount:
            raise DejimaError(f"it would violate a foreign key of table {table}")
    for (command,) in session.execute(_VALIDATION_COMMANDS_SQL, {"oids": written_oids}):
        session.execute(command)


class _CompilingBackend:
    """The part of `Backend` that `compile_shares` uses, inside one open transaction."""

    def __init__(self, connection: Connection, schema: MemberSchema) -> None:
        self.catalog = schema.catalog
        self.layouts = {name: table.layout for name, table in schema.tables.items()}
        self.origin_readers = schema.origin_readers
        self._connection = connection

    def create_view_inspector(self, catalog: Catalog) -> ViewInspector:
        return PostgresqlViewInspector(catalog, lambda sql: self.fetch_rows(self.prepare_rule(sql), {}))

    def define_shared_table(self, name: str, columns: dict[str, Any], select_sql: str) -> None:
        with self._use_savepoint() as connection:
            type_oids = describe_query(connection, build_query(select_sql)).type_oids
            [(time_zone,)] = connection.fetch_rows("SELECT current_setting('TimeZone')")
            for column, type_oid in zip(columns, type_oids, strict=True):
                check_shared_type(column, columns[column], type_oid, time_zone)
            for sql in build_shared_view_sql(name, columns, select_sql):
                connection.execute_command(*build_call(sql))

    def prepare_rule(self, sql: str) -> Query:
        with self._use_savepoint() as connection:
            describe_query(connection, query := build_query(sql))
        return query

    def fetch_rows(self, query: Query, parameters: object) -> list[Row]:
        with self._use_savepoint() as connection:
            return connection.fetch_rows(query.sql)

    @contextmanager
    def _use_savepoint(self) -> Iterator[Connection]:
        connection = self._connection
        connection.execute_command(*build_call("SAVEPOINT rule"))
        try:
            yield connection
        except ServerError as error:
            connection.execute_command(*build_call("ROLLBACK TO rule"))
            raise translate_error(error, is_client_sql=False) from None
        connection.execute_command(*build_call("RELEASE rule"))
