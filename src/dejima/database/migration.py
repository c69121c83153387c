"""Checks that a member's migration.sql changes no shared table. Nothing else may write meanwhile."""

import re
from collections.abc import Iterator
from contextlib import closing
from functools import partial

from msgspec.structs import replace

from dejima.changes import Row
from dejima.config.model import Alliance, PeerConfig, SharedTable
from dejima.database.comparison import compare_scans
from dejima.database.connect import MEMORY_URL, get_dialect, open_database
from dejima.database.ranges import KeyRanges, summarize_rows
from dejima.database.read_snapshots import ReadSnapshot
from dejima.database.scans import MigrationVerdict, MigrationView
from dejima.database.sqlite.schema import DEFINITIONS_SQL
from dejima.errors import DejimaError
from dejima.sql.text import quote_names
from dejima.sql.tokens import is_blank, split_tokens

_ADDITION = re.compile(
    r"create (?:unique )?index .*|(?:create table|alter table \w+ add column)(?: if not exists)? (\w+) .*"
)
_VOLATILE = re.compile(
    r"\b(?:\w*random\w* \(|(?:now|clock_timestamp|unixepoch|date|time|datetime) \( \)"
    r"|current_(?:date|time))|'now'"
)
_DEFERRED_EXPRESSIONS = re.compile(
    r"create table [^(;]*(?<! as) \([^;]*|create trigger [^;]* begin .*?; end"
    r"|set default [^;]*|\$\w*\$.*?\$\w*\$",
    re.DOTALL,
)


def check_migration(
    database_url: str, alliance: Alliance, config: PeerConfig, views: list[MigrationView]
) -> Iterator[MigrationVerdict]:
    """Yield one verdict. Database error text is part of it, because only this member sees it."""
    try:
        yield MigrationVerdict(
            "", _Check(database_url, config.migration_sql or "").list_edited_views(alliance, config, views)
        )
    except Exception as error:
        yield MigrationVerdict(str(error), [])


class _Check:
    def __init__(self, database_url: str, script: str) -> None:
        self._database_url, self._script = database_url, script
        tokens = split_tokens(script.lower(), get_dialect(database_url))
        self._text = " ".join(token.strip('"') for token in tokens if not is_blank(token))

    def list_edited_views(
        self, alliance: Alliance, config: PeerConfig, views: list[MigrationView]
    ) -> list[tuple[str, str]]:
        if match := _VOLATILE.search(_DEFERRED_EXPRESSIONS.sub("", self._text)):
            raise DejimaError(f"{match[0].strip('( )')} would give another result when the log is replayed")
        with closing(ReadSnapshot(self._database_url, {}, self._script)) as snapshot:
            if get_dialect(self._database_url) == "sqlite":
                _check_sqlite_schema(snapshot, alliance, config)
        views = [view for view in views if not self._is_additive(view)]
        queries = [self._select_query(view) for view in views]
        before = self._summarize_views("", views, [view.sql for view in views])
        after = self._summarize_views(self._script, views, queries)
        for view, sql, old_digests, new_digests in zip(views, queries, before, after, strict=True):
            if old_digests != new_digests:
                scans = {
                    "the old schema": partial(self._read_rows, "", view.sql, view.definition),
                    "the new schema": partial(self._read_rows, self._script, sql, view.definition),
                }
                report = compare_scans(f"{view.group}_{view.table}", view.definition, scans)
                raise DejimaError("\n  ".join(["it would change shared rows", *report.differences]))
        return [(view.group, view.table) for view, sql in zip(views, queries, strict=True) if sql != view.sql]

    def _is_additive(self, view: MigrationView) -> bool:
        """Return whether the script only adds indexes, and tables and columns that `view` cannot name."""
        matches = [_ADDITION.fullmatch(part.strip()) for part in self._text.split(";") if part.strip()]
        words = set(re.findall(r"\w+|\*", view.sql.lower()))
        return words.isdisjoint({"natural", "*"}) and all(
            match and match[1] not in words for match in matches
        )

    def _select_query(self, view: MigrationView) -> str:
        """Prefer the agreed view. An edit that changes its rows on purpose then goes through a switch."""
        edited_sql = (view.edited_sql or "").strip().rstrip(";")
        if edited_sql in view.sql:
            return view.sql
        try:
            list(self._read_rows(self._script, f"{view.sql} LIMIT 0", view.definition))
        except Exception:
            return f"SELECT {quote_names(view.definition.columns)} FROM ({edited_sql}\n) AS edited"
        return view.sql

    def _summarize_views(
        self, script: str, views: list[MigrationView], queries: list[str]
    ) -> list[dict[int, int]]:
        with closing(ReadSnapshot(self._database_url, {}, script if views else "")) as snapshot:
            return [
                summarize_rows(snapshot.read_rows(sql, view.definition), view.definition, KeyRanges()).digests
                for view, sql in zip(views, queries, strict=True)
            ]

    def _read_rows(self, script: str, sql: str, table: SharedTable) -> Iterator[Row]:
        with closing(ReadSnapshot(self._database_url, {}, script)) as snapshot:
            yield from snapshot.read_rows(sql, table)


def _check_sqlite_schema(snapshot: ReadSnapshot, alliance: Alliance, config: PeerConfig) -> None:
    for table, *_ in snapshot.stream_rows("PRAGMA foreign_key_check"):
        raise DejimaError(f"it would violate a foreign key of table {table}")
    schema_sql = "\n;".join(sql for (sql,) in snapshot.stream_rows(DEFINITIONS_SQL))
    open_database(alliance, replace(config, schema_sql=schema_sql), MEMORY_URL, durable=False).close()
