"""Checks that a member's migration.sql changes no shared table. Nothing else may write meanwhile."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from functools import partial
from importlib import import_module
from itertools import pairwise

from dejima.backends.connect import get_dialect, get_sqlite_path
from dejima.backends.sqlite.migration_check import find_volatile_function
from dejima.backends.sqlite.migration_recording import record_migration
from dejima.config.model import Alliance, PeerConfig, Share, SharedTable
from dejima.engine.copies.comparison import compare_scans
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.copies.scans import MigrationVerdict, MigrationView, ViewScan
from dejima.engine.migrations.events import list_events
from dejima.engine.migrations.unlogged_tables import build_unlogged_marker
from dejima.errors import ConfigurationError, DejimaError
from dejima.model.changes import Row
from dejima.rules.putbacks.compile import compile_putback
from dejima.rules.putbacks.coverage import list_rejections
from dejima.sql.catalog import Catalog, Table
from dejima.sql.text import quote_names
from dejima.sql.tokens import Tokens, split_statements, split_words

_LAZY_MODULES = {
    "sqlite": ("dejima.backends.sqlite.database",),
    "postgres": (
        "dejima.backends.postgresql.schema.affected_views",
        "dejima.backends.postgresql.schema.indexes",
        "dejima.backends.postgresql.schema.migration_check",
    ),
}
_CLOCK_FUNCTIONS = frozenset(("now", "current_date", "current_time", "current_timestamp", "clock_timestamp"))

_StreamRows = Callable[[str], Iterable[Row]]


def check_migration(
    database_url: str,
    alliance: Alliance,
    config: PeerConfig,
    views: list[MigrationView],
    running_rules: tuple[PeerConfig, Catalog] | None = None,
) -> Iterator[MigrationVerdict]:
    """Yield one verdict. Only the first line of a refusal is logged, so row values must follow that.

    If `config.migration_sql` is None, only import the modules of a check, so that others may write.
    An operation that works under `running_rules` must still work afterwards.
    """
    if config.migration_sql is None:
        for name in _LAZY_MODULES[get_dialect(database_url)]:
            import_module(name)
        yield MigrationVerdict("", [])
        return
    try:
        check = _Check(database_url, alliance, config)
        if running_rules is not None:
            _check_operations(views, running_rules, (config, check.catalog), alliance)
        edited_views = check.list_edited_views(views)
        events = list_events(database_url, check.logged_script, check.changed_tables)
        yield MigrationVerdict(
            "", edited_views, check.build_preamble() + check.logged_script, events, check.unmanaged_oids
        )
    except Exception as error:
        is_own_text = type(error) in (ConfigurationError, DejimaError)
        yield MigrationVerdict(str(error) if is_own_text else f"the database refuses it\n  {error}", [])


class _Check:
    def __init__(self, database_url: str, alliance: Alliance, config: PeerConfig) -> None:
        self._database_url, self._script = database_url, config.migration_sql or ""
        self._dialect = get_dialect(database_url)
        statements = split_statements(self._script, self._dialect)
        self._added_names = {_find_added_name(Tokens(sql, self._dialect)) for sql in statements}
        if (path := get_sqlite_path(database_url)) is None:
            from dejima.backends.postgresql.schema import migration_check

            recorded = migration_check.record_migration(database_url, alliance, config)
        else:
            recorded = record_migration(path, alliance, config)
        script, self.catalog, self.changed_tables, self.unmanaged_oids, unlogged_tables = recorded
        self.logged_script = script + build_unlogged_marker(unlogged_tables)
        self._constraints = list(_list_constraints(alliance, config, self.catalog, self.changed_tables))

    def list_edited_views(self, views: list[MigrationView]) -> list[tuple[str, str]]:
        build_view_test = self._prepare_view_test()
        with closing(ReadSnapshot(self._database_url, {}, self.logged_script)) as snapshot:
            is_affected = build_view_test(snapshot.stream_rows)
            views = [view for view in views if is_affected(view.sql)]
            for label, sql in self._constraints:
                if list(snapshot.stream_rows(sql)):
                    raise DejimaError(f"it would violate {label}")
        self._check_repeatability()
        queries = [self._select_query(view) for view in views]
        before = self._summarize_views("", views, [view.sql for view in views])
        after = self._summarize_views(self.logged_script, views, queries)
        for view, sql, old_digests, new_digests in zip(views, queries, before, after, strict=True):
            if old_digests != new_digests:
                scans = {
                    "the old schema": partial(self._read_rows, "", view.sql, view.definition),
                    "the new schema": partial(self._read_rows, self.logged_script, sql, view.definition),
                }
                report = compare_scans(f"{view.group}_{view.table}", view.definition, scans)
                raise DejimaError("\n  ".join(["it would change shared rows", *report.differences]))
        return [(view.group, view.table) for view, sql in zip(views, queries, strict=True) if sql != view.sql]

    def build_preamble(self) -> str:
        if self._dialect != "postgres":
            return ""
        from dejima.backends.postgresql.schema.indexes import build_index_preamble

        return build_index_preamble(self._database_url, self._script)

    def _check_repeatability(self) -> None:
        if self._added_names <= {""}:  # Building an index once more would only delay writes.
            return
        advice = "when the log is replayed; write constants in place of times, random values and sequences"
        if (path := get_sqlite_path(self._database_url)) is None:
            from dejima.backends.postgresql.schema.migration_check import find_volatile_table

            if function := _find_clock_call(self._script):
                raise DejimaError(f"{function} would give another result {advice}")
            if table := find_volatile_table(self._database_url, self._script):
                raise DejimaError(f"table {table} would get other rows {advice}")
        elif function := find_volatile_function(path, self._script):
            raise DejimaError(f"{function} would give another result {advice}")

    def _prepare_view_test(self) -> Callable[[_StreamRows], Callable[[str], bool]]:
        """Return a function that takes the migrated database, and tells whether a view may differ."""
        if self._dialect != "postgres":
            return self._build_sqlite_view_test
        from dejima.backends.postgresql.schema.affected_views import CatalogState, build_view_test

        with closing(ReadSnapshot(self._database_url, {})) as snapshot:
            return partial(build_view_test, CatalogState(snapshot.stream_rows))

    def _build_sqlite_view_test(self, stream_rows: _StreamRows) -> Callable[[str], bool]:
        """A view is unaffected if the script only adds names that neither it nor any SQL view uses."""
        names = self._added_names | {"natural", "*"}

        def uses_names(sql: str) -> bool:
            return not names.isdisjoint(split_words(sql, "sqlite"))

        sql_views = [sql for (sql,) in stream_rows("SELECT sql FROM sqlite_schema WHERE type = 'view'")]
        return (lambda _: True) if None in names or any(map(uses_names, sql_views)) else uses_names

    def _select_query(self, view: MigrationView) -> str:
        """Prefer the agreed view. An edit that changes its rows on purpose then goes through a switch."""
        edited_sql = (view.edited_sql or "").strip().rstrip(";")
        if edited_sql in view.sql:
            return view.sql
        try:
            list(self._read_rows(self.logged_script, f"{view.sql} LIMIT 0", view.definition))
        except Exception:
            return f"SELECT {quote_names(view.definition.columns)} FROM ({edited_sql}\n) AS edited"
        return view.sql

    def _summarize_views(
        self, script: str, views: list[MigrationView], queries: list[str]
    ) -> list[dict[int, int]]:
        with closing(ReadSnapshot(self._database_url, {}, script if views else "")) as snapshot:
            scans = [ViewScan(sql, view.definition) for view, sql in zip(views, queries, strict=True)]
            summaries = dict(snapshot.summarize_views(scans))
        return [summaries[index].digests for index in range(len(views))]

    def _read_rows(self, script: str, sql: str, table: SharedTable) -> Iterator[Row]:
        with closing(ReadSnapshot(self._database_url, {}, script)) as snapshot:
            yield from snapshot.read_rows(sql, table)


def _check_operations(
    views: list[MigrationView],
    old_rules: tuple[PeerConfig, Catalog],
    new_rules: tuple[PeerConfig, Catalog],
    alliance: Alliance,
) -> None:
    """Raise `DejimaError` if the member would begin to reject a whole kind of incoming changes."""

    def list_causes(share: Share, table: SharedTable, catalog: Catalog) -> list[str]:
        return list_rejections(compile_putback(share, table, catalog, new_rules[0].file), catalog)

    old_tables = {(view.group, view.table): view.definition for view in views}
    old_shares = {(share.group, share.table): share for share in old_rules[0].shares}
    for share in new_rules[0].shares:
        if share.datalog or (name := (share.group, share.table)) not in old_tables or name not in old_shares:
            continue
        if causes := list_causes(share, alliance.groups[share.group].tables[share.table], new_rules[1]):
            old_causes = list_causes(old_shares[name], old_tables[name], old_rules[1])
            if len(causes) > len(old_causes):  # A rename changes their text.
                cause = min(causes, key=old_causes.__contains__)
                raise DejimaError(f"it would break the putback of {share.group}.{share.table}: {cause}")


def _list_constraints(
    alliance: Alliance, config: PeerConfig, catalog: Catalog, tables: list[Table]
) -> Iterator[tuple[str, str]]:
    """Yield the label and the query for violations of each Datalog constraint that reads one of `tables`."""
    for share in (share for share in config.shares if share.datalog):
        from dejima.rules.datalog.compile import DatalogShare

        rules = DatalogShare(share, alliance.groups[share.group].tables[share.table], catalog)
        for line, sql in rules.render_constraints({table.name for table in tables}):
            yield f"the constraint on line {line} of {share.group}.{share.table}", sql


def _find_added_name(tokens: Tokens) -> str | None:
    """Return the one table or column that a statement adds, "" for an index, or None if it may do more."""
    words = [token.text for token in tokens.items]
    if words[:2] == ["create", "index"] or words[:3] == ["create", "unique", "index"]:
        return ""
    if words[:2] == ["create", "table"] and tokens[opening := tokens.find_token(0, "(", "as", "of")] == "(":
        is_plain = tokens[tokens.find_token(opening, "as", "inherits")] == ";"
        return tokens.get_name(opening - 1) if is_plain else None
    if words[:2] == ["alter", "table"] and tokens[tokens.find_token(0, ",")] == ";":
        index = tokens.find_token(0, "add") + 2
        if words[index - 2 : index] == ["add", "column"]:
            return tokens.get_name(index + 3 * (words[index : index + 3] == ["if", "not", "exists"]))
    return None


def _find_clock_call(script: str) -> str | None:
    """Two runs can agree on a truncated time, such as now()::date. A column default is evaluated later."""
    for statement in split_statements(script, "postgres"):
        words = split_words(statement)
        is_deferred = (words[0] == "create" and "select" not in words) or ("set", "default") in pairwise(
            words
        )
        if not (is_deferred or "view" in words[:4]) and (calls := _CLOCK_FUNCTIONS.intersection(words)):
            return min(calls)
    return None
