"""SQL with which a backend records its own transaction as a script: the text of DDL, and rows as literals.

The record is a temporary table, so it follows savepoints. A row with a relation counts one image, and the net
count of each image becomes a DELETE or an INSERT before the next DDL statement changes its meaning. A row
without a relation is a statement of the script. Clients cannot name these objects.
"""

from dejima.database.postgresql.queries import OWN_SCHEMA
from dejima.sql import wire

SCRIPT_SETTINGS = ("check_function_bodies", "DateStyle", "IntervalStyle", "search_path", "TimeZone")
"""The settings on which the meaning of DDL depends."""

_NAME = f"pg_temp.{OWN_SCHEMA}"
_TABLE_SQL = f"""CREATE TEMP TABLE IF NOT EXISTS {OWN_SCHEMA}
(relation regclass, text text, delta int, id bigint GENERATED ALWAYS AS IDENTITY)"""
_TRIGGER_FUNCTION_SQL = f"""CREATE OR REPLACE FUNCTION {_NAME}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET DateStyle = ISO SET IntervalStyle = iso_8601
SET extra_float_digits = 1 SET search_path = pg_catalog AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN INSERT INTO {_NAME} VALUES (TG_RELID, OLD::text, -1); END IF;
    IF TG_OP <> 'DELETE' THEN INSERT INTO {_NAME} VALUES (TG_RELID, NEW::text, 1); END IF;
    RETURN NULL;
END $$"""
_FLUSH_PROCEDURE_SQL = f"""CREATE OR REPLACE PROCEDURE {_NAME}(boolean) LANGUAGE plpgsql
SET search_path = pg_catalog AS $$
BEGIN
    WITH images AS (DELETE FROM {_NAME} WHERE relation IS NOT NULL RETURNING *),
    totals AS (SELECT relation, text, sum(delta) AS total FROM images GROUP BY 1, 2),
    changes AS (
        SELECT relation, total > 0 AS is_insert, format('unnest(%L::%s[])', array_agg(text), relation) AS rows
        FROM totals, generate_series(1, abs(total)) GROUP BY 1, 2)
    INSERT INTO {_NAME} (text) SELECT format(CASE
        WHEN is_insert THEN 'INSERT INTO %1$s (%3$s) OVERRIDING SYSTEM VALUE SELECT %3$s FROM %2$s'
        WHEN key IS NOT NULL THEN 'DELETE FROM %1$s WHERE (%4$s) IN (SELECT %4$s FROM %2$s)'
        ELSE 'DELETE FROM %1$s WHERE ctid IN (SELECT stored.ctid FROM (
            SELECT ctid, (t.*)::text AS image, row_number() OVER (PARTITION BY (t.*)::text) FROM %1$s AS t
        ) AS stored JOIN (
            SELECT (r.*)::text AS image, count(*) FROM %2$s AS r GROUP BY 1
        ) AS deleted USING (image) WHERE row_number <= count)' END, relation, rows, columns, key)
    FROM changes, LATERAL (
        SELECT string_agg(quote_ident(attname), ', ') FILTER (WHERE attgenerated = '') AS columns,
            string_agg(quote_ident(attname), ', ') FILTER (WHERE attnum = ANY (indkey)) AS key
        FROM pg_attribute LEFT JOIN pg_index ON indrelid = attrelid
            AND indisprimary AND indnatts = indnkeyatts
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped) AS names
    ORDER BY is_insert;
    INSERT INTO {_NAME} (text) SELECT format('SELECT setval(%1$L, %2$s(%3$s, pg_sequence_last_value(%1$L)))',
        seqrelid::regclass, CASE WHEN seqincrement > 0 THEN 'greatest' ELSE 'least' END, value)
    FROM (SELECT pg_sequence.* FROM pg_sequence JOIN pg_class ON oid = seqrelid
        JOIN pg_locks ON relation = oid
        WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relpersistence <> 't' OFFSET 0
    ) AS used, pg_sequence_last_value(seqrelid) AS value WHERE value IS NOT NULL;
END $$"""
_TRIGGERS_SQL = f"""DO $$ DECLARE name regclass; BEGIN
    FOR name IN SELECT oid FROM pg_catalog.pg_class AS c
        WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND has_table_privilege(oid, 'TRIGGER')
        AND relnamespace <> '{OWN_SCHEMA}'::regnamespace
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND tgname = '{OWN_SCHEMA}')
        AND {{condition}}
    LOOP
        EXECUTE format('CREATE TRIGGER {OWN_SCHEMA} AFTER INSERT OR UPDATE OR DELETE ON %s
            FOR EACH ROW EXECUTE FUNCTION {_NAME}()', name);
    END LOOP;
END $$"""

APPEND_SQL = f"""INSERT INTO {_NAME} (text)
SELECT 'SELECT ' || string_agg(format('set_config(%L, %L, true)', name, value), ', ') || '; ' || $1
FROM json_array_elements_text($2) AS names (name), current_setting(name, true) AS value
WHERE value IS NOT NULL RETURNING EXISTS (SELECT FROM {_NAME} WHERE relation IS NOT NULL)"""
"""Appends DDL with the settings that a JSON array names. Returns whether it changed recorded rows."""
CLOCK_DEFAULTS_SQL = """SELECT format('%L::timestamptz', to_json(now()) #>> '{}'),
    string_agg(format('ALTER TABLE %s ALTER %I SET DEFAULT %s', $1::text, attname, expression), ';')
FROM pg_catalog.pg_attrdef JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (adrelid, adnum),
    pg_get_expr(adbin, adrelid) AS expression
WHERE adrelid = to_regclass($1) AND expression ~* 'now|current_timestamp' AND attgenerated = ''"""
"""Returns the transaction's time as a literal, and DDL that restores the defaults that use the clock."""
PREPARATION_CALLS = [
    wire.build_call(sql.encode()) for sql in (_TABLE_SQL, _TRIGGER_FUNCTION_SQL, _FLUSH_PROCEDURE_SQL)
]
"""They must precede the other calls each time, because a rollback to a savepoint may have undone them."""
TRIGGERS_CALL = wire.build_call(_TRIGGERS_SQL.format(condition="true").encode())
_IS_LISTED = "to_jsonb(relname) <@ current_setting('dejima.recorded_tables')::jsonb"
LIST_TABLES_SQL = "SELECT WHERE set_config('dejima.recorded_tables', $1, true) IS NULL"
"""Gives the next two calls a JSON array of unqualified table names."""
LISTED_TRIGGERS_CALL = wire.build_call(_TRIGGERS_SQL.format(condition=_IS_LISTED).encode())
FIND_CASCADE_CALL = wire.build_call(
    f"""SELECT FROM pg_catalog.pg_class AS c WHERE {_IS_LISTED}
AND (relkind <> 'r' OR relhassubclass
    OR EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND tgname <> '{OWN_SCHEMA}'))
""".encode()
)
"""Returns a row if a write to a listed table can change another table."""
REMOVAL_CALLS = [
    wire.build_call(f"DROP {objects} CASCADE".encode())
    for objects in (f"ROUTINE {_NAME}(), {_NAME}(boolean)", f"TABLE {_NAME}")
]
FLUSH_CALL = wire.build_call(f"CALL {_NAME}(true)".encode())
FINAL_CALLS = [
    FLUSH_CALL,
    wire.build_call(f"SELECT text FROM {_NAME} ORDER BY id".encode()),
]
"""They return the statements of the script."""
CATALOG_WRITES_CALL = wire.build_call(
    b"SELECT sum(n_tup_ins + n_tup_upd + n_tup_del) FROM pg_catalog.pg_stat_xact_sys_tables"
)
"""DDL that leaves this count unchanged, as IF NOT EXISTS may, needs no migration."""
CAPTURE_TRIGGERS_CALL = wire.build_call(
    b"""SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
FROM pg_catalog.pg_constraint WHERE contype = 't' AND conname ~ '^dejima_'"""
)
