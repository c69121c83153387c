"""The trigger function that keeps an INSERT into a shared table from generating a stored key.

Other members insert keys at any distance from a sequence. If a new row's key is stored, and its statement has
just drawn that key from the sequence, the sequence skips the stored keys ahead of it, and the statement fails
with 40001. The trigger cannot know the source of a row's key, so it never changes one.
"""

from collections.abc import Iterable, Iterator
from typing import Any

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.errors import STORED_KEY_MESSAGE
from dejima.sql.text import quote_name, quote_text

KEY_FUNCTION_NAME = f"{OWN_SCHEMA}.dejima_skip_stored_keys"
_HEADER = f"{KEY_FUNCTION_NAME}() RETURNS trigger STABLE"
"""A STABLE function does not see the rows that its calling statement has inserted."""
_SEARCH_OPTIONS = (
    "SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off"
)
_SCAN_COUNT_PREFIX = "dejima.key_scan_count_"
KEY_SCAN_COUNT_SQL = f"coalesce(nullif(current_setting('{_SCAN_COUNT_PREFIX}' || {{}}, true), '')::bigint, 0)"
"""The function's index scans in this transaction, for the table whose OID is the field."""

_FIRST_USER_OID = 16384
_FREE_KEY_COUNT = 256
"""A sequence skips stored keys until this many of its next values are free."""
_IS_OLDER_SQL = "age({}.xmin) NOT BETWEEN -1000000 AND 0"
"""False for the rows of this transaction and its subtransactions. A frozen row can have any age."""
_INDEXES_SQL = """ARRAY(WITH RECURSIVE tree (oid) AS (
        SELECT {}::oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid
        WHERE pg_partition_root(inhrelid) IS NOT NULL)
    SELECT indexrelid::bigint FROM pg_index WHERE indrelid = ANY (ARRAY(TABLE tree)))"""
"""Unlike `pg_partition_tree`, it takes no lock on the partitions."""


def list_generated_keys(table: StoredTable) -> Iterator[tuple[Any, list[list[Any]]]]:
    """Yield each number column that a sequence fills, and the columns of the unique indexes that have it."""
    columns = {name: each for name, each in table.columns.items() if each.type_oid < _FIRST_USER_OID}
    keys = [
        [columns[name] for name in index.columns if name]
        for index in table.definition.indexes
        if index.is_unique and not index.where_sql and columns.keys() >= set(index.columns)
    ]
    for column in columns.values():
        is_number = column.cast_type in ("smallint", "integer", "bigint", "numeric")
        if column.sequence_name and is_number and (own_keys := [key for key in keys if column in key]):
            yield column, own_keys


def build_key_function(shared_tables: Iterable[StoredTable]) -> tuple[str, str]:
    """Return the header and the body. It runs before each INSERT and each of its rows, with the table's name.

    Private tables call it too, so it has no options unless a shared table needs them.
    """
    blocks = "".join(
        f"IF TG_ARGV[0] = {quote_text(table.name)} THEN {_build_column_block(table, *each)}; END IF;\n"
        for table in shared_tables
        for each in list_generated_keys(table)
    )
    return f"{_HEADER} {_SEARCH_OPTIONS}" if blocks else _HEADER, f"BEGIN {blocks} RETURN NEW; END"


def _build_lookup(table: StoredTable, generated_column: Any, key: list[Any]) -> str:
    """Return SQL that tests whether `key` of NEW is stored, with `probed_key` in `generated_column`."""
    values = {quote_name(column.attname): f"NEW.{quote_name(column.attname)}" for column in key}
    values[quote_name(generated_column.attname)] = "key_column.probed_key"
    condition = " AND ".join(f"stored_row.{name} = {value}" for name, value in values.items())
    return f"""EXISTS (SELECT FROM {table.sql_name} AS stored_row WHERE {condition}
        AND (key_column.has_drawn OR {_IS_OLDER_SQL.format("stored_row")}))"""


def _build_schema_check(table: StoredTable, column: Any, keys: list[list[Any]]) -> str:
    """Return SQL that is false after DDL has changed the key's columns, indexes or sequence.

    A rollback would undo the advance of a sequence that this transaction has restarted.
    """
    attributes = sorted({f"({quote_text(each.attname)}, {each.atttypid})" for row in keys for each in row})
    return f"""to_regclass({quote_text(table.sql_name)}) = {table.oid}::oid
        AND EXISTS (SELECT FROM pg_sequence JOIN pg_class ON oid = seqrelid
            WHERE seqrelid = {column.sequence_oid} AND NOT seqcycle AND {_IS_OLDER_SQL.format("pg_class")})
        AND {len(attributes)} = (SELECT count(*) FROM pg_attribute
            WHERE attrelid = {table.oid} AND (attname, atttypid) IN ({", ".join(attributes)}))
        AND {len(keys)} <= (
            SELECT count(*) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
            WHERE indrelid = {table.oid} AND indisunique AND attname = {quote_text(column.attname)})"""


def _build_column_block(table: StoredTable, column: Any, keys: list[list[Any]]) -> str:
    """Return PL/pgSQL that passes `start_values` from an INSERT to its rows in a setting.

    The array has the time of the client's statement, the session's and the sequence's last value before the
    INSERT, the session's before the first INSERT of the client's statement, the sequence's start and
    increment, and then the OIDs of the table's indexes. It is NULL if `_build_schema_check` fails.
    """
    key, setting = f"NEW.{quote_name(column.attname)}", f"'dejima.key_{table.oid}_{column.sequence_oid}'"
    is_stored = " OR ".join(_build_lookup(table, column, each) for each in keys)
    statement_time = "(extract(epoch FROM statement_timestamp()) * 1e6)::bigint"
    count_scans = """FOREACH index_oid IN ARRAY start_values[7:] LOOP
            scan_count := scan_count {} pg_stat_get_xact_numscans(index_oid);
        END LOOP"""
    return f"""<<key_column>>
    DECLARE sequence_oid oid := {column.sequence_oid}; drawn_key bigint; probed_key bigint; index_oid bigint;
        start_values bigint[] := nullif(current_setting({setting}, true), ''); step bigint := start_values[6];
        is_current boolean := coalesce(start_values[1] = {statement_time}, false);
        has_drawn boolean; is_duplicate boolean; first_key numeric; scan_count bigint; options pg_sequence;
    BEGIN
        EXIT key_column WHEN TG_LEVEL = 'ROW' AND NOT is_current;
        IF TG_LEVEL = 'STATEMENT' THEN
            IF ({_build_schema_check(table, column, keys)}) IS NOT TRUE THEN
                PERFORM set_config({setting}, '', true);
                EXIT key_column;
            END IF;
        END IF;
        BEGIN
            drawn_key := currval(sequence_oid);
        EXCEPTION WHEN object_not_in_prerequisite_state THEN NULL; -- The session has drawn no value.
        END;
        IF TG_LEVEL = 'STATEMENT' THEN
            start_values := (SELECT ARRAY[{statement_time}, drawn_key, pg_sequence_last_value(seqrelid),
                CASE WHEN is_current THEN start_values[4] ELSE drawn_key END, seqstart, seqincrement]
                FROM pg_sequence WHERE seqrelid = {column.sequence_oid}) || {_INDEXES_SQL.format(table.oid)};
            PERFORM set_config({setting}, start_values::text, true);
            EXIT key_column;
        END IF;
        has_drawn := drawn_key IS DISTINCT FROM start_values[2];
        first_key := CASE
            WHEN NOT has_drawn THEN nullif(drawn_key, start_values[4]) -- The calling function drew it.
            WHEN (start_values[3] - drawn_key::numeric) * step >= 0 -- It is from the session's cache.
                THEN start_values[2]::numeric + step
            ELSE coalesce(start_values[3]::numeric + step, start_values[5]) END;
        EXIT key_column WHEN (({key} - first_key) * step >= 0
            AND (drawn_key::numeric - {key}) * step >= 0) IS NOT TRUE;

        probed_key := {key};
        scan_count := {KEY_SCAN_COUNT_SQL.format(table.oid)};
        {count_scans.format("-")};
        BEGIN
            is_duplicate := {is_stored};
            RAISE no_data_found; -- Releases the table lock, which the audit would take for a client's read.
        EXCEPTION WHEN no_data_found THEN NULL;
        END;
        {count_scans.format("+")};
        scan_count := set_config('{_SCAN_COUNT_PREFIX}{table.oid}', scan_count::text, true);
        EXIT key_column WHEN NOT is_duplicate;

        SELECT * INTO options FROM pg_sequence WHERE seqrelid = sequence_oid;
        probed_key := drawn_key;
        WHILE (probed_key::numeric - drawn_key) / step < {_FREE_KEY_COUNT}
            AND probed_key::numeric + step BETWEEN options.seqmin AND options.seqmax
        LOOP
            probed_key := probed_key + step;
            CONTINUE WHEN NOT ({is_stored});
            WHILE (probed_key::numeric - drawn_key) * step > 0 LOOP
                drawn_key := nextval(sequence_oid); -- A concurrent `setval` could move the sequence back.
            END LOOP;
        END LOOP;
        RAISE serialization_failure USING MESSAGE = {quote_text(STORED_KEY_MESSAGE)},
            DETAIL = format('Key (%I)=(%s) already exists in table %s.',
                {quote_text(column.attname)}, {key}, TG_ARGV[0]),
            HINT = 'Run the transaction again.';
    END"""
