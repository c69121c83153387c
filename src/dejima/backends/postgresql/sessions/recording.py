"""SQL with which a backend records its own transaction as a script: the text of DDL, and rows as literals.

The record is a temporary table, so it follows savepoints. A row with a relation counts one image, and the net
count of each image becomes a DELETE or an INSERT before the next DDL statement changes its meaning. A row
without a relation is a statement of the script. Clients cannot name these objects.
"""

import json
from base64 import b64decode, b64encode
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.schema.triggers import build_lossy_text_test
from dejima.engine.migrations.steps import CONFLICT_CAUSE
from dejima.sql import wire
from dejima.sql.text import quote_text

SCRIPT_SETTINGS = (
    *("array_nulls", "bytea_output", "check_function_bodies", "DateStyle", "default_text_search_config"),
    *("extra_float_digits", "IntervalStyle", "lc_monetary", "lc_numeric", "lc_time", "search_path"),
    *("row_security", "TimeZone", "timezone_abbreviations"),
    *("transform_null_equals", "xmlbinary", "xmloption"),
)
"""The settings on which the meaning of DDL depends."""

NAME = f"pg_temp.{OWN_SCHEMA}"
IS_GUARD = f"tgname ~ '^dejima_' AND tgname <> '{OWN_SCHEMA}'"
INCREMENT = """pg_catalog.set_config('{0}',
    (pg_catalog.concat(0, pg_catalog.current_setting('{0}', true))::bigint + 1)::text, true)::bigint"""
"""The next value of a counter in a setting. A sequence would change the result of the client's lastval()."""
_TABLE_SQL = f"""CREATE TEMP TABLE IF NOT EXISTS {OWN_SCHEMA}
(relation regclass, text text, delta int, id bigint DEFAULT {INCREMENT.format("dejima.record_id")},
    target oid, sequence_state text)"""
_VALUE_SETTINGS = {
    "array_nulls": "on",
    "bytea_output": "hex",
    "DateStyle": "ISO",
    "extra_float_digits": "1",
    "IntervalStyle": "iso_8601",
    "lc_monetary": "C",
    "TimeZone": "UTC",
    "xmloption": "content",
}
_IMAGE_SETTINGS = "SET search_path = pg_catalog, pg_temp " + " ".join(
    f"SET {name} = '{value}'" for name, value in _VALUE_SETTINGS.items()
)
_TRIGGER_FUNCTION_SQL = f"""CREATE OR REPLACE FUNCTION {NAME}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER {_IMAGE_SETTINGS} AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN INSERT INTO {NAME} VALUES (TG_RELID, OLD::text, -1); END IF;
    IF TG_OP <> 'DELETE' THEN INSERT INTO {NAME} VALUES (TG_RELID, NEW::text, 1); END IF;
    RETURN NULL;
END $$"""
_ENCODING_FUNCTION_SQL = f"""CREATE OR REPLACE FUNCTION {NAME}(text) RETURNS text LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF getdatabaseencoding() <> 'UTF8' AND {build_lossy_text_test("$1")} THEN
        RAISE 'the migration has text that changes in UTF-8' USING ERRCODE = '22P05';
    END IF;
    RETURN $1;
END $$"""
"""It returns its argument, unless a replay of the script would store other bytes."""
CHECK_ENCODING_SQL = f"SELECT WHERE {NAME}($1::pg_catalog.text) IS NULL"
COPY_PREFIX = "DO $dejima_rows_"
"""It starts a statement that replaces all rows of a table. Their digest completes the quote's tag."""
_DIGEST_QUERY = """SELECT pg_catalog.encode(pg_catalog.sha256(pg_catalog.convert_to(
    pg_catalog.concat(pg_catalog.array_agg(image ORDER BY image COLLATE pg_catalog."C")), 'UTF8')), 'hex')
FROM (SELECT (t.*)::pg_catalog.text AS image FROM ONLY %1$s AS t) AS images"""
_DIGEST = "encode(sha256(convert_to({}, 'UTF8')), 'hex')"
CHANGES_PREFIX = "DO $dejima_changes_"
"""It starts a statement that inserts, deletes or fills rows with literal values."""
_SET_SETTINGS = "PERFORM pg_catalog.set_config(key, value, true) FROM pg_catalog.json_each_text({})"


def _build_template(prefix: str, value_sql: str, other_sql: str) -> str:
    """Return a format string for a block whose `value_sql` converts values as their recording has.

    Its first arguments are the table, and a digest that no literal contains. `other_sql` has the script's
    settings. So has the search path, which the functions of checks and indexes may need.
    """
    return quote_text(f"""{prefix}%2$s$ #variable_conflict use_column
DECLARE
    dejima_settings pg_catalog.json = '{json.dumps(_VALUE_SETTINGS)}';
    dejima_old_settings pg_catalog.json = (
        SELECT pg_catalog.json_object_agg(name, pg_catalog.current_setting(name))
        FROM pg_catalog.json_object_keys(dejima_settings) AS name);
    dejima_rows %1$s[];
    dejima_row_count bigint;
BEGIN
    {_SET_SETTINGS.format("dejima_settings")};
    {value_sql}
    {_SET_SETTINGS.format("dejima_old_settings")};
    {other_sql}
END {prefix.removeprefix("DO ")}%2$s$""")


_COPY_TEMPLATE = _build_template(
    COPY_PREFIX,
    f"IF %3$L OR pg_catalog.textne('%2$s', ({_DIGEST_QUERY})) THEN dejima_rows = %4$L; END IF;",
    """IF pg_catalog.cardinality(dejima_rows) IS NULL THEN RETURN; END IF;
    %5$s
    DELETE FROM ONLY %1$s;
    INSERT INTO %1$s %6$s OVERRIDING SYSTEM VALUE SELECT %7$s FROM pg_catalog.unnest(dejima_rows);
    %8$s""",
)
_INSERT_TEMPLATE = _build_template(CHANGES_PREFIX, "dejima_rows = %3$L;", "%4$s;")
_DELETE_TEMPLATE = _build_template(
    CHANGES_PREFIX,
    "dejima_rows = %3$L; %4$s; GET DIAGNOSTICS dejima_row_count = ROW_COUNT;",
    f"IF dejima_row_count <> %5$L THEN RAISE '{CONFLICT_CAUSE}'; END IF;",
)
_FILL_TEMPLATE = _build_template(
    CHANGES_PREFIX,
    "UPDATE ONLY %1$s SET %3$I = %4$L WHERE %3$I::text IS DISTINCT FROM %4$L::%5$s::text;",
    "",
)
_FILL_FUNCTION_SQL = f"""CREATE OR REPLACE FUNCTION {NAME}(regclass, old_column_count int) RETURNS SETOF text
LANGUAGE sql {_IMAGE_SETTINGS} AS $function$
SELECT format({_FILL_TEMPLATE},
    $1, {_DIGEST.format("value")}, attname, value, format_type(atttypid, atttypmod))
FROM pg_attribute, LATERAL (SELECT (attmissingval::text::text[])[1] AS value) AS missing
WHERE attrelid = $1 AND attnum > $2 AND atthasmissing $function$"""
_COPY_PROCEDURE_SQL = f"""CREATE OR REPLACE PROCEDURE {NAME}(regclass, is_forced boolean) LANGUAGE plpgsql
{_IMAGE_SETTINGS} SET row_security = off AS $procedure$
DECLARE digest text; images text[]; columns text; drop_checks text; add_checks text;
BEGIN
    EXECUTE format({quote_text(_DIGEST_QUERY)}, $1) INTO digest;
    EXECUTE format('SELECT ARRAY(SELECT (t.*)::text FROM ONLY %s AS t)', $1) INTO images;
    SELECT string_agg(quote_ident(attname), ', ') INTO columns FROM pg_attribute
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
    -- An INSERT tests the NOT VALID checks, which old rows may violate.
    SELECT string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I;', owner, conname), ''),
        string_agg(format('ALTER TABLE %s ADD CONSTRAINT %I %s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L;',
            owner, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint')), '')
    INTO drop_checks, add_checks
    FROM pg_constraint JOIN (SELECT $1 UNION SELECT pg_partition_ancestors($1)) AS owners (owner)
        ON conrelid = owner
    WHERE contype IN ('c', 'n') AND NOT convalidated AND coninhcount = 0;
    INSERT INTO {NAME} (text, target) VALUES (format({_COPY_TEMPLATE},
        $1, digest, is_forced, images, drop_checks, '(' || columns || ')', columns, add_checks), $1);
END $procedure$"""
_FLUSH_PROCEDURE_SQL = f"""CREATE OR REPLACE PROCEDURE {NAME}(sets_sequences boolean) LANGUAGE plpgsql
{_IMAGE_SETTINGS} AS $procedure$
DECLARE used record; state record; call text;
BEGIN
    WITH images AS (DELETE FROM {NAME} WHERE relation IS NOT NULL RETURNING *),
    totals AS (SELECT relation, text, sum(delta) AS total, min(id) AS first_id FROM images GROUP BY 1, 2),
    changes AS (
        SELECT relation, total > 0 AS is_insert, count(*) AS row_count,
            array_agg(text ORDER BY first_id)::text AS rows
        FROM totals, generate_series(1, abs(total)) GROUP BY 1, 2)
    INSERT INTO {NAME} (text, target) SELECT format(
        CASE WHEN is_insert THEN {_INSERT_TEMPLATE} ELSE {_DELETE_TEMPLATE} END,
        relation, {_DIGEST.format("rows")}, rows, command, CASE WHEN NOT is_guarded THEN row_count END
    ), relation
    FROM changes, LATERAL (
        SELECT string_agg(quote_ident(attname), ', ') FILTER (WHERE attgenerated = '') AS columns,
            string_agg(quote_ident(attname), ', ') FILTER (WHERE attnum = ANY (indkey)) AS key,
            EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND {IS_GUARD}) AS is_guarded
        FROM pg_attribute LEFT JOIN pg_index ON indrelid = attrelid
            AND indisprimary AND indimmediate AND indnatts = indnkeyatts
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped) AS names, format(CASE
        WHEN is_insert THEN 'INSERT INTO %1$s (%3$s) OVERRIDING SYSTEM VALUE SELECT %3$s FROM %2$s'
        WHEN key IS NOT NULL AND is_guarded THEN 'DELETE FROM ONLY %1$s
            WHERE (%4$s) IN (SELECT %4$s FROM %2$s)'
        WHEN key IS NOT NULL THEN 'DELETE FROM ONLY %1$s AS t
            WHERE (%4$s, (t.*)::text) IN (SELECT %4$s, (r.*)::text FROM %2$s AS r)'
        ELSE 'DELETE FROM ONLY %1$s WHERE ctid IN (SELECT stored.ctid FROM (
            SELECT ctid, (t.*)::text AS image, row_number() OVER (PARTITION BY (t.*)::text)
            FROM ONLY %1$s AS t
        ) AS stored JOIN (
            SELECT (r.*)::text AS image, count(*) FROM %2$s AS r GROUP BY 1
        ) AS deleted USING (image) WHERE row_number <= count)' END,
        relation, 'pg_catalog.unnest(dejima_rows)', columns, key) AS command
    ORDER BY is_insert;
    FOR used IN SELECT seqrelid::regclass AS name, seqincrement, age(pg_class.xmin) <= 0 AS is_private
        FROM pg_sequence JOIN pg_class ON oid = seqrelid JOIN pg_locks ON relation = oid
        WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relpersistence <> 't'
            AND has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'UPDATE')
    LOOP
        EXECUTE format('SELECT last_value, is_called FROM %s', used.name) INTO state;
        call := format('SELECT setval(%L, %L, %L)', used.name, state.last_value, state.is_called);
        IF NOT (sets_sequences AND used.is_private) THEN -- Others may have advanced it since.
            call := format('%s FROM %s WHERE (last_value * %s.0, is_called) < (%s * %3$s.0, %5$L::boolean)',
                call, used.name, used.seqincrement, state.last_value, state.is_called);
        END IF;
        INSERT INTO {NAME} (text, sequence_state) VALUES (call, concat(used.name::oid, state));
    END LOOP;
END $procedure$"""
"""Another connection may change an unguarded table, so a DELETE there must find each image unchanged."""
_TRIGGERS_SQL = f"""DO $$ DECLARE name regclass; BEGIN
    FOR name IN SELECT oid FROM pg_catalog.pg_class AS c
        WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND has_table_privilege(oid, 'TRIGGER')
        AND relnamespace <> '{OWN_SCHEMA}'::regnamespace
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND tgname = '{OWN_SCHEMA}')
        AND {{condition}}
    LOOP
        EXECUTE format('CREATE TRIGGER {OWN_SCHEMA} AFTER INSERT OR UPDATE OR DELETE ON %s
            FOR EACH ROW EXECUTE FUNCTION {NAME}()', name);
    END LOOP;
END $$"""

ENCODED_TEXT = "pg_catalog.encode(pg_catalog.convert_to({}, 'UTF8'), 'base64')"
"""Text in this form is not converted to the client's encoding, which may lack or merge characters."""
APPEND_SQL = f"""INSERT INTO {NAME} (text)
SELECT 'SELECT ' || string_agg(format('set_config(%L, %L, true)', name, value), ', ') || '; '
    || convert_from(decode($1, 'base64'), 'UTF8')
FROM json_array_elements_text($2) AS names (name), current_setting(name, true) AS value
WHERE value IS NOT NULL RETURNING EXISTS (SELECT FROM {NAME} WHERE relation IS NOT NULL)"""
"""Appends encoded DDL with the settings that a JSON array names. Returns whether it recorded rows."""
_RESTORED_DEFAULTS = """string_agg(format(
    'ALTER TABLE IF EXISTS ONLY %s ALTER %I SET DEFAULT %s', adrelid::regclass, attname, expression), ';')"""
CLOCK_DEFAULTS_SQL = f"""WITH RECURSIVE tree (oid) AS (
    SELECT to_regclass($1)::oid
    UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN tree ON inhparent = oid)
SELECT format('%L::timestamptz', to_json(now()) #>> '{{}}'),
    {ENCODED_TEXT.format(_RESTORED_DEFAULTS)}
FROM pg_catalog.pg_attrdef JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (adrelid, adnum),
    pg_get_expr(adbin, adrelid) AS expression
WHERE adrelid IN (TABLE tree) AND expression ~* 'now|current_(date|time)|localtime'
    AND attgenerated = ''"""
"""Returns the transaction's time as a literal, and encoded DDL that restores the clock defaults."""
PREPARATION_STATEMENTS = (
    _TABLE_SQL,
    _TRIGGER_FUNCTION_SQL,
    _ENCODING_FUNCTION_SQL,
    _COPY_PROCEDURE_SQL,
    _FILL_FUNCTION_SQL,
    _FLUSH_PROCEDURE_SQL,
)
PREPARATION_CALLS = [wire.build_call(sql.encode()) for sql in PREPARATION_STATEMENTS]
"""They must precede the other calls each time, because a rollback to a savepoint may have undone them."""
TRIGGERS_CALL = wire.build_call(_TRIGGERS_SQL.format(condition="true").encode())
_IS_LISTED = "to_jsonb(relname) <@ current_setting('dejima.recorded_tables')::jsonb"
LIST_TABLES_SQL = "SELECT WHERE set_config('dejima.recorded_tables', $1, true) IS NULL"
"""Gives the next two calls a JSON array of unqualified table names."""
LISTED_TRIGGERS_CALL = wire.build_call(_TRIGGERS_SQL.format(condition=_IS_LISTED).encode())
FIND_CASCADE_CALL = wire.build_call(
    f"""SELECT FROM pg_catalog.pg_class AS c WHERE {_IS_LISTED}
AND (relkind <> 'r' OR relhassubclass OR relhasrules
    OR EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND tgname <> '{OWN_SCHEMA}'))
""".encode()
)
"""Returns a row if a write to a listed table can change another table."""
REMOVAL_STATEMENTS = (
    f"DROP ROUTINE {NAME}(), {NAME}(boolean), {NAME}(text), "
    f"{NAME}(regclass, boolean), {NAME}(regclass, int) CASCADE",
    f"DROP TABLE {NAME} CASCADE",
)
REMOVAL_CALLS = [wire.build_call(sql.encode()) for sql in REMOVAL_STATEMENTS]
TAKE_SQL = f"""WITH statements AS (DELETE FROM {NAME} RETURNING *)
SELECT {ENCODED_TEXT.format(f"{NAME}(text)")}, target, sequence_state FROM statements ORDER BY id"""
"""After a flush, it returns the encoded statements of the script."""
CATALOG_WRITES_SQL = """SELECT sum(n_tup_ins + n_tup_upd + n_tup_del) FROM pg_catalog.pg_stat_xact_sys_tables
WHERE relname !~ '^pg_(statistic$|statistic_ext_data|toast_)'"""
"""DDL that leaves this count unchanged, as IF NOT EXISTS may, needs no migration."""
CATALOG_WRITES_CALL = wire.build_call(CATALOG_WRITES_SQL.encode())
UNRECORDED_WRITES_CALL = wire.build_call(
    f"""SELECT ({CATALOG_WRITES_SQL}), sum(n_tup_ins + n_tup_upd + n_tup_del), (
    SELECT count(*) FROM pg_catalog.pg_locks JOIN pg_catalog.pg_foreign_table ON ftrelid = relation
    WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock')
FROM pg_catalog.pg_stat_xact_user_tables WHERE '{OWN_SCHEMA}' NOT IN (schemaname, relname) AND (
    NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = relid AND tgname = '{OWN_SCHEMA}')
    OR EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = relid AND tgenabled IN ('A', 'R')
        AND tgname !~ '^dejima_')
    OR EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = relid AND ev_enabled IN ('A', 'R')))
""".encode()
)
"""Its result changes with a write that the script would lack, or whose triggers it would fire again."""
STORAGE_SQL = f"""SELECT oid, relfilenode, relnatts,
    CASE WHEN age(xmin) <= 0 OR pg_stat_get_xact_numscans(oid) + pg_stat_get_xact_tuples_inserted(oid)
        + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) > 0 THEN
        CASE WHEN oid IN (SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid())
        THEN pg_relation_size(oid) + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) END END,
    EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND {IS_GUARD})::int
FROM pg_catalog.pg_class AS c WHERE oid >= 16384 AND relkind = 'r' AND relname <> '{OWN_SCHEMA}'
    AND relnamespace <> '{OWN_SCHEMA}'::regnamespace AND NOT pg_is_other_temp_schema(relnamespace)"""
"""It measures only the tables that the transaction has locked, so it never waits."""
_COMMENT_PATTERN = quote_text(r"""('[^']*'|"[^"]*")|--[^\r\n]*|/[*](?:[^*]|[*]+[^*/])*[*]+/""")
"""Its group matches quoted text. It is wrong for source with backslash escapes or dollar quotes."""
FIND_NOTIFICATION_SQL = f"""WITH RECURSIVE functions AS MATERIALIZED (
    SELECT oid, proname, CASE WHEN strpos(source, chr(92)) > 0 OR source ~ '[$][^$[:space:]]*[$]' THEN source
        ELSE regexp_replace(source, {_COMMENT_PATTERN}, chr(92) || '1 ', 'g') END AS body
    FROM pg_catalog.pg_proc, lower(coalesce(pg_get_function_sqlbody(oid), prosrc)) AS source
    WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^{OWN_SCHEMA}' AND proname <> '{OWN_SCHEMA}'),
notifying AS (
    SELECT oid, proname FROM functions WHERE body ~ '[[:<:]](listen|notify|pg_notify)[[:>:]]'
    UNION SELECT caller.oid, caller.proname FROM functions AS caller, notifying
    WHERE strpos(body, lower(notifying.proname)) > 0)
SELECT FROM notifying WHERE to_jsonb(proname) <@ $1::jsonb
    OR oid IN (SELECT tgfoid FROM pg_catalog.pg_trigger WHERE tgrelid IN (SELECT relation FROM {NAME}))"""
"""Returns a row if a function that a JSON array names, or a trigger of a written table, may notify."""
IMMUTABLE_FUNCTIONS_SQL = f"""SELECT {ENCODED_TEXT.format("proname")} FROM pg_catalog.pg_proc
WHERE proname = ANY (ARRAY(SELECT pg_catalog.json_array_elements_text({{}}))::name[])
GROUP BY proname HAVING bool_and(provolatile = 'i' AND prokind = 'f')"""
"""Its placeholder takes a JSON array of names. Returns those that only immutable plain functions have."""
CAPTURE_TRIGGERS_CALL = wire.build_call(
    b"""SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
FROM pg_catalog.pg_constraint WHERE contype = 't' AND conname ~ '^dejima_'"""
)


class TableStorage(NamedTuple):
    file_number: int
    column_count: int
    byte_count: int
    is_guarded: int


def decode_storage(rows: Iterable[Sequence[Any]]) -> dict[int, TableStorage]:
    """Return the result of `STORAGE_SQL` by oid."""
    return {int(oid): TableStorage(*(int(value or 0) for value in values)) for oid, *values in rows}


def list_rewritten_tables(before: Mapping[int, TableStorage], after: Mapping[int, TableStorage]) -> set[int]:
    """Return the tables whose rows DDL has computed."""
    return {
        oid
        for oid, table in after.items()
        if (before[oid].file_number != table.file_number if oid in before else table.byte_count)
    }


def list_extended_tables(before: Mapping[int, TableStorage], after: Mapping[int, TableStorage]) -> set[int]:
    """Return the tables with rows that have received columns."""
    return {
        oid
        for oid in before.keys() & after.keys()
        if after[oid].column_count > before[oid].column_count and after[oid].byte_count
    }


def build_fill_query(oid: int, old_column_count: int) -> str:
    """Return a query for statements that give each added column the value that its default has had here."""
    return f"SELECT {NAME}({oid}::regclass, {old_column_count})"


def build_copy_command(oid: int, *, is_repeatable: bool) -> str:
    """Return a command that records the replacement of all rows of a table with its current ones.

    With `is_repeatable`, a replay that already has these rows leaves them. Otherwise it always inserts them,
    so that the check of the migration finds a row that a copy could not insert.
    """
    return f"CALL {NAME}({oid}::regclass, {not is_repeatable})"


def encode_text(text: str) -> str:
    return b64encode(text.encode()).decode()


def decode_text(value: bytes | str | None) -> str:
    """Return the text of an `ENCODED_TEXT` value, or "" for NULL."""
    return b64decode(value or b"").decode()


def build_flush_command(*, sets_sequences: bool) -> str:
    """Return a command that turns the images into statements. Only `sets_sequences` may move one back."""
    return f"CALL {NAME}({sets_sequences})"
