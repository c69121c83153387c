"""Makes the replay of a migration independent of non-unique indexes, which can change without a log record.

On a backup with other such indexes, `CREATE UNIQUE INDEX IF NOT EXISTS` could do nothing, or `DROP INDEX`
could remove a unique index that had received another generated name.
"""

import json
import re
from collections.abc import Iterable, Sequence

from dejima.backends.postgresql.scans import open_scan_transaction
from dejima.sql.text import quote_text
from dejima.sql.tokens import fold_name

INDEX_TABLE = "pg_catalog.pg_index"
"""An operation on it logs a concurrent index command. Its new image has SQL that only a recovery runs."""

_INDEXES_SQL = """pg_catalog.pg_index JOIN pg_catalog.pg_class AS c ON c.oid = indexrelid,
    format('%s.%I', relnamespace::regnamespace, relname) AS qualified_name
WHERE relkind = 'i' AND NOT (indisunique OR indisexclusion OR relispartition) AND relpersistence <> 't'
    AND indrelid IN (SELECT tgrelid FROM pg_catalog.pg_trigger WHERE tgname ~ '^dejima_')"""
"""A FROM and a WHERE clause for the non-unique indexes of managed tables."""
_DEFINITIONS_SQL = f"""WITH words AS ({{words}})
SELECT qualified_name, CASE WHEN indisvalid THEN pg_get_indexdef(c.oid)
    ELSE format('CREATE INDEX %I ON %s ((1)) WHERE false', relname, indrelid::regclass) END
FROM {_INDEXES_SQL} AND (relname IN (TABLE words) OR relname ~ '_idx[0-9]*$'
    AND indrelid IN (SELECT t.oid FROM pg_catalog.pg_class AS t WHERE t.relname IN (TABLE words)))"""
"""An invalid index may be impossible to build, so its definition only reserves the name."""
_RESTORE_BLOCK = f"""DECLARE definitions jsonb := {{definitions}}; command text; BEGIN
FOR command IN
    SELECT 'DROP INDEX ' || qualified_name FROM {_INDEXES_SQL}
        AND relname IN ({{words}}) AND definitions -> qualified_name IS NULL
    UNION ALL SELECT value FROM jsonb_each_text(definitions) WHERE to_regclass(key) IS NULL AND value > ''
LOOP EXECUTE command; END LOOP; END"""


def build_index_preamble(url: str, script: str) -> str:
    """Return SQL to log before `script`, which restores the index names that it may use or generate.

    It changes nothing in the current state of the database at `url`.
    """
    if _list_words(script).isdisjoint(("index", "unique")):
        return ""
    with open_scan_transaction(url) as stream_rows:
        rows = [row for sql in list_definition_queries(script) for row in stream_rows(sql)]
    return f"{build_restoration(script, rows)};\n"


def list_definition_queries(script: str) -> list[str]:
    """Return queries for one transaction, whose rows are the definitions for `build_restoration`."""
    # With an empty search path, definitions have qualified names.
    return [
        "SELECT WHERE set_config('search_path', '', true) IS NULL",
        _DEFINITIONS_SQL.format(words=_select_words(script)),
    ]


def build_restoration(script: str, definitions: Iterable[Sequence[str]]) -> str:
    """Return a command that gives the indexes which `script` may name or generate these `definitions`."""
    block = _RESTORE_BLOCK.format(
        definitions=_quote_json({row[0]: row[1] for row in definitions}), words=_select_words(script)
    )
    return f"DO {quote_text(block)}"


def _list_words(script: str) -> set[str]:
    """The patterns also find names in strings, such as the body of DO."""
    return {*re.findall(r"[^\W\d][\w$]*", fold_name(script)), *re.findall(r'"([^"]{1,63})(?=")', script)}


def _select_words(script: str) -> str:
    return f"SELECT json_array_elements_text({_quote_json(sorted(_list_words(script)))})::name"


def _quote_json(value: object) -> str:
    return quote_text(json.dumps(value, ensure_ascii=False))
