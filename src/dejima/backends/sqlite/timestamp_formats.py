"""Predicts the format of a timestamp column that has no values, and converts a column that has several."""

import re
from collections.abc import Iterator
from contextlib import suppress
from typing import TYPE_CHECKING

from dejima.backends.sqlite.text_formats import (
    TIMESTAMP_FORMATS,
    Formats,
    RunQuery,
    TimestampFormat,
    narrow_formats,
)
from dejima.config.model import ColumnType
from dejima.engine.refusals import StepError
from dejima.sql.definitions import Table

if TYPE_CHECKING:
    from dejima.engine.shares import SharedView

CANONICAL_FORMAT, NATIVE_FORMAT = TimestampFormat("T", "+00:00"), TimestampFormat(" ", "")
_CLOCK_PATTERN = r"current_timestamp|datetime\s*\(|strftime\s*\(\s*('[^']*')"
_ISO_TEXT_PATTERN = re.compile(r"[0-9]T[0-9]{2}:|%[dF]T")
_CONVERSION_SQL = """UPDATE {0} SET {1} = coalesce((SELECT
replace(datetime(substr(local, 1, 19) || CASE length(zone) WHEN 3 THEN zone || ':00'
WHEN 5 THEN substr(zone, 1, 3) || ':' || substr(zone, 4) ELSE zone END), ' ', '{2}')
|| iif(fraction = '', '', substr(fraction || '00000', 1, max(7, length(fraction)))) || '{3}'
FROM (SELECT local, trim(zone) AS zone, rtrim(substr(local, 20), '0.') AS fraction
FROM (SELECT zone, substr({1}, 1, length({1}) - length(zone)) AS local
FROM (SELECT ltrim(substr({1}, 17), ':.0123456789') AS zone)))), {1})
WHERE {1} GLOB '????-??-??[ T]??:??*'"""
"""SQLite's date functions would round the fraction to milliseconds."""


def build_conversion(example: TimestampFormat) -> str:
    """Return an UPDATE that gives column {1} of table {0} the delimiters of `example`, but in UTC."""
    suffix = "+00:00" if example.suffix.strip(" +-0:Z") else example.suffix
    return _CONVERSION_SQL.format("{0}", "{1}", example.separator, suffix).replace("\n", " ")


def find_schema_formats(run_query: RunQuery, table: Table, name: str) -> Formats:
    """Return the formats in which a trigger or the default writes column `name`, or none."""
    defaults = [each.default_sql for each in table.columns if each.name == name and each.default_sql]
    for sql in (*list_trigger_values(table, name), *defaults):
        with suppress(StepError):  # It may call a function that this connection lacks.
            for (value,) in run_query(f"SELECT {sql}"):
                if (formats := narrow_formats(TIMESTAMP_FORMATS, value, "timestamp")) != TIMESTAMP_FORMATS:
                    return formats
    return ()


def list_trigger_values(table: Table, name: str) -> Iterator[str]:
    """Yield an expression in the format of each time that a trigger of `table` assigns to column `name`."""
    target = rf"""(?:\bset|,)\s*["`\[]?{re.escape(name)}\W*="""
    assignment = re.compile(rf"{target}[\s(]*(?:{_CLOCK_PATTERN})", re.IGNORECASE)
    for trigger in table.triggers:
        updates = re.findall(rf"\bupdate\W+{re.escape(table.name)}\b[^;]*", trigger.sql, re.IGNORECASE)
        for match in filter(None, map(assignment.search, updates)):
            yield f"strftime({match[1]}, '2001-01-01 01:01:01')" if match[1] else "current_timestamp"


def list_canonical_tables(view: "SharedView") -> frozenset[str]:
    """Return the base tables of `view` if it has a timestamp key, or its text has a `T` separator."""
    columns = view.shared_table.columns
    has_timestamp_key = any(columns[name] is ColumnType.TIMESTAMP for name in view.shared_table.key)
    return view.base_tables if has_timestamp_key or _ISO_TEXT_PATTERN.search(view.plan.sql) else frozenset()


def needs_canonical_format(table: Table, column: str) -> bool:
    """Return whether `column` may reference a shared key, or the text of `table` has a `T` separator."""
    texts = [
        *table.checks,
        *(each.default_sql or "" for each in table.columns),
        *(each.sql for each in table.triggers),
    ]
    return any(column in key.columns for key in table.foreign_keys) or any(
        map(_ISO_TEXT_PATTERN.search, texts)
    )
