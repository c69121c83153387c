"""Finds a column that was dropped and added again at a stopped peer, and has old values in a restored backup.

A dump renumbers columns, so only the values show whether a database has that change.
"""

from collections.abc import Collection, Iterator, Mapping

from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Session
from dejima.engine.definitions import Definitions
from dejima.sql.text import quote_name, quote_text

_COUNT_PREFIX = "dejima_column_count "
"""Precedes a table's name in `Definitions`. The value has its OID and its highest column number."""
_VALUES_PREFIX = "dejima_replaced_columns "
"""Precedes a table's name in `Definitions`. The value has the version of the definitions that found the
replacement, and then pairs of a column's name and the literal that all its rows had."""
_COUNTS_SQL = "SELECT oid, relnatts FROM pg_class WHERE oid = ANY (%s::oid[])"
_NEW_COLUMNS_SQL = """SELECT attname, EXISTS (
    SELECT FROM pg_attribute WHERE attname = root.attname AND atthasmissing
        AND root.attrelid IN (attrelid, pg_partition_root(attrelid)))
FROM pg_attribute AS root WHERE attrelid = %s AND attnum > %s AND NOT attisdropped ORDER BY attnum"""


def read_column_counts(session: Session, names_by_oid: Mapping[int, str]) -> dict[str, list[str]]:
    rows = sorted(session.execute(_COUNTS_SQL, (list(names_by_oid),)))
    return {_COUNT_PREFIX + names_by_oid[oid]: [str(oid), str(count)] for oid, count in rows}


def select_replacements(definitions: Definitions, table_names: Collection[str]) -> Definitions:
    """Later headers keep them, because a replay may skip a header that no commit follows."""
    keys = (_VALUES_PREFIX + name for name in sorted(table_names))
    return {key: definitions[key] for key in keys if key in definitions}


def read_replacements(
    session: Session, tables: Collection[StoredTable], old: Definitions, new: Definitions, version: int
) -> Definitions:
    """Each of `tables` must have the same column names in `old` and `new`, and no write may be running."""
    replacements = {}
    for table in tables:
        old_count, count = (each.get(_COUNT_PREFIX + table.name) for each in (old, new))
        if not (old_count and count) or old_count == count or old_count[0] != count[0]:
            continue
        pairs = []
        for column, has_default in session.execute(_NEW_COLUMNS_SQL, (table.oid, int(old_count[1]))):
            literals = _read_literals(session, table, column)
            if literals == ["NULL"] or (has_default and len(literals) == 1):
                pairs += [column, *literals]
        if pairs:
            replacements[_VALUES_PREFIX + table.name] = [str(version), *pairs]
    return replacements


def list_missing_replacements(
    session: Session, tables: Collection[StoredTable], old: Definitions, new: Definitions
) -> Iterator[str]:
    for table in tables:
        key = _VALUES_PREFIX + table.name
        if (replacement := new.get(key)) and replacement != old.get(key):
            for column, literal in zip(replacement[1::2], replacement[2::2], strict=True):
                if column in table.columns and _read_literals(session, table, column) not in ([], [literal]):
                    yield f"drop column {column} of table {table.name}, and add it with the value {literal}"


def _read_literals(session: Session, table: StoredTable, column: str) -> list[str]:
    """Return up to two distinct values of `column`."""
    sql = f"SELECT DISTINCT {quote_name(column)}::text FROM {table.sql_name} LIMIT 2"
    with session.transaction(force_rollback=True):
        session.execute("SET LOCAL TimeZone = 'UTC'")
        return ["NULL" if text is None else quote_text(text) for (text,) in session.execute(sql)]
