"""Notices when another connection changes the definitions that capture, locks and replay rely on.

Definitions are compared without names of indexes and constraints, so that maintenance changes nothing.
"""

import re
import time
import zlib
from collections.abc import Collection, Iterable, Sequence

from msgspec import json
from psycopg import pq

from dejima.backends.postgresql.catalog.definitions import VIEW_PREFIX
from dejima.backends.postgresql.catalog.partition_layouts import has_unlogged_changes
from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA, build_enforcement_test
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection, build_call, build_settings_call
from dejima.backends.postgresql.lock_timeouts import execute_with_lock_timeout
from dejima.backends.postgresql.schema.triggers import PLANNING_NOTICE, REPLAY_FLAG, define_truncate_trigger
from dejima.model.changes import Row
from dejima.sql.text import quote_text

_PARTITION, _FILE = "a partition", "a file"
_DEFINITIONS_SQL = f"""
WITH RECURSIVE tree (root, oid) AS (
    SELECT oid, oid FROM unnest($1::oid[]) AS oid
    UNION ALL SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = oid AND NOT inhdetachpending
), index AS (
    SELECT root, oid, indisunique OR indisexclusion AS is_constraint, concat(ARRAY(
        SELECT (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = number)
        FROM unnest(indkey::int2[]) AS number), indnkeyatts, indisunique, indimmediate, indnullsnotdistinct,
        indclass, indcollation, regexp_replace(concat(indexprs, indpred), ':location -?\\d+', '', 'g')) AS
            item
    FROM tree JOIN pg_index ON indrelid = oid
)
SELECT root::bigint, kind, md5(string_agg(DISTINCT item, ',')) FROM (
    SELECT root, 'the definition' AS kind,
        concat(relnamespace, relname, relpersistence, relhasrules, row_security_active(oid)) AS item
    FROM tree JOIN pg_class USING (oid)
    WHERE oid = root OR NOT relispartition OR relkind = 'f' OR relpersistence <> 'p'
    UNION ALL SELECT root, 'a column',
        concat(attname, ROW(attnum, atttypid, atttypmod, attnotnull, attcollation, attgenerated, attidentity))
    FROM tree JOIN pg_attribute ON attrelid = oid AND attnum > 0 WHERE oid = root
    UNION ALL SELECT root, 'a generated column',
        concat(adnum, regexp_replace(adbin, ':location -?\\d+', '', 'g'))
    FROM tree JOIN pg_attrdef ON adrelid = root AND tree.oid = root
    JOIN pg_attribute ON attrelid = root AND attnum = adnum AND attgenerated <> ''
    UNION ALL SELECT root, 'an enum label', concat(pg_enum.oid, enumlabel)
    FROM tree JOIN pg_attribute ON attrelid = tree.oid
    JOIN pg_type ON pg_type.oid = atttypid AND atttypid >= 16384
    JOIN pg_enum ON enumtypid IN (atttypid, typelem, typbasetype) AND pg_enum.oid = ANY ($2::oid[])
    WHERE tree.oid = root
    UNION ALL SELECT root, CASE WHEN is_constraint THEN 'a unique index' ELSE '' END,
        concat(item, CASE WHEN NOT EXISTS (SELECT FROM index AS parent
        WHERE parent.oid = index.root AND parent.item = index.item) THEN oid END)
    FROM index
    UNION ALL SELECT root, CASE WHEN contype <> 'c' OR conbin::text ~ ':funcid \\d{{5}}|SQLVALUEFUNCTION'
        OR EXISTS (SELECT FROM regexp_matches(conbin::text, 'funcid (\\d+)', 'g') AS call (oids)
            WHERE (SELECT provolatile FROM pg_proc WHERE pg_proc.oid = oids[1]::oid) <> 'i')
        THEN 'a constraint' ELSE '' END,
        concat(ROW(conrelid, conkey, confrelid, confkey, confupdtype, confdeltype, condeferrable,
            condeferred, conexclop, conbin))
    FROM tree JOIN pg_constraint AS c ON conrelid = tree.oid AND contype IN ('c', 'f', 'x')
        AND conparentid = 0 AND coninhcount = 0 AND {build_enforcement_test("c")}
    UNION ALL SELECT root, '', concat(relreplident,
        ARRAY(SELECT has_table_privilege(oid, unnest('{{SELECT,INSERT,UPDATE,DELETE}}'::text[]))),
        ARRAY(SELECT indkey::text FROM pg_index WHERE indrelid = tree.oid AND indisreplident),
        ARRAY(SELECT concat(pubupdate, pubdelete, pubviaroot, prqual, prattrs) FROM pg_publication AS p
            LEFT JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = tree.oid
            WHERE puballtables OR prrelid IS NOT NULL OR EXISTS (
                SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = relnamespace)
            ORDER BY 1))
    FROM tree JOIN pg_class USING (oid)
    UNION ALL SELECT root, 'a referencing foreign key', conrelid::text
    FROM tree JOIN pg_trigger ON tgrelid = tree.oid
    JOIN pg_constraint AS c ON c.oid = tgconstraint AND confrelid = tgrelid AND conparentid = 0
    UNION ALL SELECT root, 'a default', concat(adnum, refobjid) FROM tree
    JOIN pg_attrdef AS d ON adrelid = root AND tree.oid = root
    JOIN pg_depend ON classid = d.tableoid AND objid = d.oid AND refobjid <> root
        AND refclassid <> 'pg_type'::regclass
    UNION ALL SELECT root, 'a trigger',
        concat(t.oid, tgenabled, CASE WHEN tgname ~ '^dejima_' THEN t.xmin::text END, tgfoid, tgtype)
    FROM tree JOIN pg_trigger AS t ON tgrelid = tree.oid
    WHERE CASE WHEN tgisinternal THEN tgenabled <> 'O' WHEN tree.oid = root THEN true
        WHEN tgparentid = 0 THEN tgname !~ '^dejima_' OR tgenabled = 'D'
        ELSE tgenabled <> (SELECT tgenabled FROM pg_trigger WHERE oid = t.tgparentid) END
) AS definitions GROUP BY root, kind
UNION ALL SELECT root::bigint, '{_PARTITION}', oid::text FROM tree JOIN pg_class USING (oid)
WHERE relispartition
UNION ALL SELECT root::bigint, '{_FILE}', json_build_array(oid, relfilenode,
    array_agg(attnum) FILTER (WHERE atthasmissing), array_agg(attnum) FILTER (WHERE a.xmin = c.xmin),
    bool_or(a.xmin = c.xmin AND a.cmin::text::bigint < c.cmin::text::bigint))::text
FROM tree JOIN pg_class AS c USING (oid) JOIN pg_attribute AS a ON attrelid = oid AND attnum > 0
GROUP BY root, oid, relfilenode
UNION ALL SELECT 0, 'function ' || proname, md5(concat(prosrc, prosqlbody)) FROM pg_proc
WHERE proname = ANY (ARRAY(SELECT json_array_elements_text($3))::name[]) AND oid >= 16384"""
"""The table, the kind and the digest of each definition.

The kind is empty for what can only make a write fail: plain indexes, checks, privileges and publications.
"""
_OUTDATED_TRIGGERS_PROBLEM = "the peer replaces its triggers once its prepared transactions are decided"
_PARTITION_SQL = """SELECT format('%s.%I', relnamespace::regnamespace, relname), pg_has_role(relowner,
    'USAGE'),
    has_table_privilege(oid, 'TRIGGER'), pg_relation_size(oid) = 0, pg_get_partition_constraintdef(oid)
FROM pg_class WHERE oid = $1"""
_TRIGGER_FUNCTIONS_SQL = """SELECT DISTINCT format('%s.%I()', pronamespace::regnamespace, proname)
FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
WHERE tgrelid = ANY ($1::oid[]) AND NOT tgisinternal AND has_schema_privilege(pronamespace, 'USAGE')"""
_ENUM_VERSION_SQL = "SELECT sum(xmin::text::bigint) FROM pg_enum"
_UNGUARDED_INTERVAL_SECONDS = 60
_END_REPLAY_CALL = build_settings_call({REPLAY_FLAG: "off"}, is_local=True)


def _format_array(oids: Iterable[object]) -> str:
    return "{" + ",".join(map(str, oids)) + "}"


class SchemaMonitor:
    def __init__(self, connection: Connection, schema: MemberSchema, function_names: Sequence[str]) -> None:
        """`function_names` are the functions that triggers and shared views can run."""
        self._trigger_problem = _OUTDATED_TRIGGERS_PROBLEM if schema.has_outdated_triggers else ""
        self.problem = self._trigger_problem
        """Names a change after which the peer must not write."""
        self.tracks_partitions = self.has_unlogged_partitions = False
        self.partition_problem = ""
        """Why the changes of partitions cannot be logged."""
        self.tables_with_new_checks: set[str] = set()
        """Their definitions of the empty kind differ from those at start-up. Only the server tests those."""
        self.locked_tables: set[str] = set()
        """Their latest `RunnerPool.try_table_locks` has failed, so a change of theirs may be uncommitted."""
        self.shared_tables: Collection[str] = ()
        """The tables that shared views read."""
        self.notice_count = self.checked_notice_count = 0
        """The number of times that `sentinel_sql` has sent its notice, now and before the last check."""
        self._tables = {table.oid: table for table in schema.tables.values()}
        self._unguarded_oids = {each.root for each in schema.guarded_relations if not each.is_owned}
        """Only an owner's triggers can refuse a write under session_replication_role = replica."""
        self._start_time = time.monotonic()
        views = (schema.definitions.get(VIEW_PREFIX + name, []) for name in sorted(schema.shared_names))
        self._view_checksum = zlib.crc32("".join(sql for each in views for sql in each).encode())
        """Of the SQL views that shares read."""
        label_oids = _format_array(oid for (oid,) in connection.fetch_rows("SELECT oid FROM pg_enum"))
        parameters = _format_array(self._tables), label_oids, json.encode(function_names).decode()
        # Without parameters, the server plans it once. That takes several times as long as an execution.
        self._sql = re.sub(
            r"\$(\d)", lambda match: quote_text(parameters[int(match[1]) - 1]), _DEFINITIONS_SQL
        )
        self._files: dict[str, tuple[str, set[int]]] = {}
        """By table OID, its `relfilenode` and the numbers of its columns with `atthasmissing`."""
        self._rewritten_oids: set[int] = set()
        """The tables whose values ALTER TABLE has computed again, even if their definitions are equal."""
        self._definitions = self._fetch_definitions(connection)
        self._trigger_calls = [row[0] for row in connection.fetch_rows(_TRIGGER_FUNCTIONS_SQL, parameters[0])]
        self._version: object = None
        self.sentinel_sql = self._build_sentinel_sql()
        """Sends `PLANNING_NOTICE` when the server plans it, which it does again after any change of a
        table or function that it names. Otherwise it does nothing, and it locks no table."""

    def _fetch_definitions(self, connection: Connection) -> set[Row]:
        """Also update `_rewritten_oids`, by the `pg_attribute` rows that changed with a table's file.

        VACUUM FULL changes only those with `atthasmissing`, and after `pg_class`. ALTER COLUMN precedes it.
        """
        rows, old_files = connection.fetch_rows(self._sql), self._files
        self._files = {}
        for root, _, item in (row for row in rows if row[1] == _FILE):
            oid, number, missing_columns, changed_columns, has_earlier_change = json.decode(item)
            self._files[oid] = number, set(missing_columns or ())
            old_number, old_missing_columns = old_files.get(oid, self._files[oid])
            if number != old_number and (
                has_earlier_change or not old_missing_columns.issuperset(changed_columns or ())
            ):
                self._rewritten_oids.add(root)
        return {row for row in rows if row[1] != _FILE}

    def _build_sentinel_sql(self) -> str:
        partitions = sorted(oid for _, kind, oid in self._definitions if kind == _PARTITION)
        operands = [*(f"'{oid}'::regclass" for oid in (*self._tables, *partitions)), *self._trigger_calls]
        conditions = "".join(f" AND {operand} IS NULL" for operand in operands)
        return f"SELECT WHERE NOT {OWN_SCHEMA}.dejima_report_planning(){conditions}"

    def get_outside_version(self) -> str:
        """Implement `Database.get_outside_version`. An unguarded table may change at any time."""
        oids = {oid for oid, table in self._tables.items() if table.name in self.shared_tables}
        definitions = sorted(row for row in self._definitions if row[1] and row[0] in (0, *oids))
        unguarded_seconds = time.monotonic() - self._start_time if oids & self._unguarded_oids else 0.0
        checksum = zlib.crc32(json.encode(definitions), self._view_checksum)
        return f"{checksum} {unguarded_seconds // _UNGUARDED_INTERVAL_SECONDS}"

    def needs_server_write(self, table: str) -> bool:
        """Return whether a trial must write its rows of `table` at the server to know that they apply."""
        return table in self.tables_with_new_checks or table in self.locked_tables

    def handle_notice(self, notice: pq.abc.PGresult) -> None:
        self.notice_count += notice.error_field(pq.DiagnosticField.SQLSTATE) == PLANNING_NOTICE

    def poll_changes(self, connection: Connection, code_version: object) -> bool:
        """Return whether `check_schema` could find anything new. That takes 0.1 ms per table."""
        connection.libpq.notice_handler = self.handle_notice
        connection.queue += [_END_REPLAY_CALL, connection.bind_values(self.sentinel_sql)]
        version, self._version = self._version, (code_version, connection.fetch_rows(_ENUM_VERSION_SQL))
        self.notice_count += version != self._version
        return self.needs_check() or bool(self.problem)

    def needs_check(self) -> bool:
        return self.notice_count != self.checked_notice_count or self.has_unlogged_partitions

    def check_schema(self, connection: Connection) -> None:
        """Update `problem` and `tables_with_new_checks`. No transaction may be open."""
        notice_count = self.notice_count
        definitions = self._fetch_definitions(connection)
        changes = []
        for definition in sorted(definitions ^ self._definitions):
            oid, kind, _ = definition
            if kind == _PARTITION and self._accept_partition(
                connection, definition, definition in definitions
            ):
                self.partition_problem = ""
                continue
            if kind:
                changes.append(f"{kind} of table {self._tables[oid].name}" if oid else kind)
            else:
                self.tables_with_new_checks.add(self._tables[oid].name)
        self.has_unlogged_partitions = self.tracks_partitions and has_unlogged_changes(connection)
        if not self.has_unlogged_partitions:
            self.partition_problem = ""
        remedy = "undo that or restart the peer"
        if self._rewritten_oids:
            changes.append(f"the values of table {self._tables[min(self._rewritten_oids)].name}")
            remedy = "restart the peer"
        self.problem = self._trigger_problem or (
            f"another connection changed {changes[0]}: {remedy}" if changes else self.partition_problem
        )
        self.checked_notice_count, self.sentinel_sql = notice_count, self._build_sentinel_sql()

    def _accept_partition(self, connection: Connection, definition: Row, is_new: bool) -> bool:
        """Return whether the change leaves all shared rows as they were. Guard a new partition."""
        table, oid = self._tables[definition[0]], int(definition[2])
        if not is_new:
            if table.name not in self.shared_tables:
                self._definitions.discard(definition)
            return table.name not in self.shared_tables
        rows, _ = execute_with_lock_timeout(connection, connection.bind_values(_PARTITION_SQL, oid))
        for sql_name, is_owned, may_create_trigger, is_empty, condition in rows:
            row_sql = (
                f"SELECT 1 FROM {table.sql_name} WHERE tableoid = {oid} AND {condition or 'true'} LIMIT 1"
            )
            may_have_shared_rows = table.name in self.shared_tables and not is_empty
            if may_have_shared_rows and execute_with_lock_timeout(connection, build_call(row_sql))[1]:
                return False
            if may_create_trigger:
                statements = define_truncate_trigger(oid, sql_name, is_owned=is_owned).list_statements()
                execute_with_lock_timeout(connection, *map(build_call, statements))
        self._definitions.add(definition)
        return True
