"""The trigger function that keeps an INSERT into a shared table from generating a stored key.

Other members insert keys at any distance from a sequence. If a new row's key is stored, and its statement has
just drawn that key from the sequence, the row gets the next free key. If other code may have used the drawn
value, the statement fails instead, and can run again.
"""

from collections.abc import Iterable, Iterator
from typing import Any

from dejima.database.postgresql.errors import STORED_KEY_MESSAGE
from dejima.database.postgresql.queries import OWN_SCHEMA
from dejima.database.postgresql.tables import StoredTable
from dejima.sql.text import quote_name, quote_text

KEY_FUNCTION_NAME = f"{OWN_SCHEMA}.dejima_skip_stored_keys"
KEY_FUNCTION_HEADER = (
    f"{KEY_FUNCTION_NAME}() RETURNS trigger STABLE SECURITY DEFINER "
    "SET search_path = pg_catalog, pg_temp SET enable_seqscan = off"
)
"""A STABLE function does not see the rows that its calling statement has inserted."""

_FIRST_USER_OID = 16384
_CALL_PATTERN = "'nextval|currval|lastval|setval'"
_HAS_CALLERS_SQL = f"""current_query() ~* {_CALL_PATTERN}
    OR EXISTS (SELECT FROM pg_prepared_statements WHERE from_sql AND statement ~* {_CALL_PATTERN})
    OR EXISTS (SELECT FROM pg_depend WHERE refobjid = sequence_oid AND classid = 'pg_rewrite'::regclass)
    OR EXISTS (SELECT FROM pg_proc WHERE oid >= {_FIRST_USER_OID}
        AND pronamespace <> '{OWN_SCHEMA}'::regnamespace
        AND coalesce(pg_get_function_sqlbody(oid), prosrc) ~* {_CALL_PATTERN})"""
_IS_REPLACEABLE_SQL = """pg_partition_root(TG_RELID) IS NULL
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = TG_RELID AND tgtype & 7 = 7 AND tgname < TG_NAME)
    AND NOT EXISTS (SELECT FROM pg_attrdef
        WHERE adrelid = TG_RELID AND pg_get_expr(adbin, adrelid) ~ 'currval|lastval')"""
"""Neither the choice of a partition, an earlier BEFORE INSERT row trigger nor a default has used the key."""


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


def build_key_function_body(shared_tables: Iterable[StoredTable]) -> str:
    """The function runs before each INSERT and each of its rows. Its argument is the name of the table."""
    blocks = "".join(
        f"IF TG_ARGV[0] = {quote_text(table.name)} THEN {_build_column_block(table, *each)}; END IF;\n"
        for table in shared_tables
        for each in list_generated_keys(table)
    )
    return f"BEGIN {blocks} RETURN NEW; END"


def _build_lookup(table: StoredTable, key: list[Any]) -> str:
    names = [quote_name(column.attname) for column in key]
    condition = " AND ".join(f"stored_row.{name} = NEW.{name}" for name in names)
    return f"EXISTS (SELECT FROM {table.sql_name} AS stored_row WHERE {condition})"


def _build_column_block(table: StoredTable, column: Any, keys: list[list[Any]]) -> str:
    """Return PL/pgSQL that passes `start_values` from a statement to its rows in a setting.

    The array has the time of the statement, the session's and the sequence's last value before it.
    It is empty if DDL in this transaction has changed the columns that the block names.
    """
    key, setting = f"NEW.{quote_name(column.attname)}", f"'dejima.key_{table.oid}_{column.sequence_oid}'"
    is_stored = " OR ".join(_build_lookup(table, each) for each in keys)
    attributes = sorted({f"({quote_text(each.attname)}, {each.atttypid})" for row in keys for each in row})
    is_only_use = table.sequences.count(column.sequence_name) == 1
    statement_time = "(extract(epoch FROM statement_timestamp()) * 1e6)::bigint"
    return f"""<<key_column>>
    DECLARE sequence_oid oid := {column.sequence_oid}; drawn_key bigint; start_values bigint[];
        has_callers boolean; stored_key numeric;
    BEGIN
        start_values := nullif(current_setting({setting}, true), '');
        IF TG_LEVEL = 'ROW' THEN
            EXIT key_column WHEN start_values[1] IS DISTINCT FROM {statement_time};
            EXIT key_column WHEN NOT ({is_stored});
        ELSIF NOT EXISTS (SELECT FROM pg_sequence WHERE seqrelid = {column.sequence_oid} AND NOT seqcycle
            AND to_regclass({quote_text(table.sql_name)}) = {table.oid}::oid AND {len(attributes)} = (
                SELECT count(*) FROM pg_attribute
                WHERE attrelid = {table.oid} AND (attname, atttypid) IN ({", ".join(attributes)})))
        THEN
            PERFORM set_config({setting}, '', true);
            EXIT key_column;
        END IF;
        BEGIN
            drawn_key := currval(sequence_oid);
        EXCEPTION WHEN object_not_in_prerequisite_state THEN NULL; -- The session has drawn no value.
        END;
        IF TG_LEVEL = 'STATEMENT' THEN
            start_values := ARRAY[{statement_time}, drawn_key, pg_sequence_last_value(sequence_oid)];
            PERFORM set_config({setting}, start_values::text, true);
            EXIT key_column;
        END IF;
        EXIT key_column WHEN drawn_key IS NOT DISTINCT FROM start_values[2];
        stored_key := {key};
        EXIT key_column WHEN stored_key <> drawn_key AND (stored_key = start_values[3]
            OR stored_key NOT BETWEEN SYMMETRIC drawn_key
                AND (SELECT coalesce(start_values[3], seqstart)
                    FROM pg_sequence WHERE seqrelid = sequence_oid));
        has_callers := {_HAS_CALLERS_SQL};
        EXIT key_column WHEN stored_key <> drawn_key AND NOT has_callers; -- A default draws just before this.
        {key} := drawn_key;
        WHILE {is_stored} LOOP
            {key} := nextval(sequence_oid);
        END LOOP;
        IF has_callers OR NOT ({is_only_use} AND {_IS_REPLACEABLE_SQL}) THEN
            RAISE serialization_failure USING MESSAGE = {quote_text(STORED_KEY_MESSAGE)},
                DETAIL = format('Key (%I)=(%s) already exists.', {quote_text(column.attname)}, stored_key),
                HINT = 'Run the transaction again.';
        END IF;
    END"""
