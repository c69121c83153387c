"""Makes the replay of a migration independent of non-unique indexes, which can change without a log record.

On a backup with other such indexes, `CREATE UNIQUE INDEX IF NOT EXISTS` could do nothing, or `DROP INDEX`
could remove a unique index that had received another generated name.
"""

import json
import re

from dejima.database.postgresql.scans import open_scan_transaction
from dejima.sql.text import quote_text
from dejima.sql.tokens import fold_name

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
    # The patterns also find names in strings, such as the body of DO.
    words = {*re.findall(r"[^\W\d][\w$]*", fold_name(script)), *re.findall(r'"([^"]{1,63})(?=")', script)}
    if words.isdisjoint(("index", "unique")):
        return ""
    words_sql = f"SELECT json_array_elements_text({_quote_json(sorted(words))})::name"
    with open_scan_transaction(url) as stream_rows:
        list(stream_rows("SELECT set_config('search_path', '', true)"))  # Definitions get qualified names.
        definitions = {row[0]: row[1] for row in stream_rows(_DEFINITIONS_SQL.format(words=words_sql))}
    block = _RESTORE_BLOCK.format(definitions=_quote_json(definitions), words=words_sql)
    return f"DO {quote_text(block)};\n"


def _quote_json(value: object) -> str:
    return quote_text(json.dumps(value, ensure_ascii=False))
