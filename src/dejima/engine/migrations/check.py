"""Checks that a member's migration.sql changes no shared table. Nothing else may write meanwhile."""

from collections.abc import Iterator
from contextlib import closing
from functools import partial

from dejima.config.model import Alliance, PeerConfig, Share, SharedTable
from dejima.engine.copies.comparison import compare_scans
from dejima.engine.copies.scans import MigrationVerdict, MigrationView, ViewScan
from dejima.engine.migrations.events import list_events
from dejima.engine.migrations.inspection import SchemaInspector
from dejima.engine.migrations.unlogged_tables import build_unlogged_marker
from dejima.errors import ConfigurationError, DejimaError
from dejima.model.changes import Row
from dejima.rules.putbacks.compile import compile_putback
from dejima.rules.putbacks.coverage import list_rejections
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table
from dejima.sql.text import quote_names
from dejima.sql.tokens import Tokens, split_statements


def run_migration_check(
    inspector: SchemaInspector,
    alliance: Alliance,
    config: PeerConfig,
    views: list[MigrationView],
    running_rules: tuple[PeerConfig, Catalog] | None = None,
) -> Iterator[MigrationVerdict]:
    """Yield one verdict. Only the first line of a refusal is logged, so row values must follow that.

    If `config.migration_sql` is None, nothing is checked, so that others may write.
    An operation that works under `running_rules` must still work afterwards.
    """
    if config.migration_sql is None:
        yield MigrationVerdict("", [])
        return
    try:
        check = _Check(inspector, alliance, config)
        if running_rules is not None:
            _check_operations(views, running_rules, (config, check.catalog), alliance)
        edited_views = check.list_edited_views(views)
        events = list_events(inspector, check.logged_script, check.changed_tables)
        script = inspector.build_preamble(config.migration_sql) + check.logged_script
        is_in_place = running_rules is not None and not edited_views and check.keeps_tables(*running_rules)
        yield MigrationVerdict("", edited_views, script, events, check.unmanaged_oids, is_in_place)
    except Exception as error:
        is_own_text = type(error) in (ConfigurationError, DejimaError)
        yield MigrationVerdict(str(error) if is_own_text else f"the database refuses it\n  {error}", [])


class _Check:
    def __init__(self, inspector: SchemaInspector, alliance: Alliance, config: PeerConfig) -> None:
        self._inspector, self._script = inspector, config.migration_sql or ""
        statements = split_statements(self._script, inspector.dialect)
        self._added_names = {_find_added_name(Tokens(sql, inspector.dialect)) for sql in statements}
        recorded = inspector.record_migration(alliance, config)
        script, self.catalog, self.changed_tables, self.unmanaged_oids, unlogged_tables = recorded
        self.logged_script = script + build_unlogged_marker(unlogged_tables)
        self._shares, self._has_unlogged_tables = config.shares, bool(unlogged_tables)
        self._constraints = list(_list_constraints(alliance, config, self.catalog, self.changed_tables))

    def keeps_tables(self, config: PeerConfig, catalog: Catalog) -> bool:
        """Return whether the migration keeps the tables and the shares of the running rules."""
        return (
            self._inspector.can_apply_in_place
            and not (self.unmanaged_oids or self._has_unlogged_tables or self.catalog.partition_roots)
            and sorted(map(repr, self._shares)) == sorted(map(repr, config.shares))
            and self.catalog.management_reasons.keys() == catalog.management_reasons.keys()
            and self.catalog.unmanaged_tables == catalog.unmanaged_tables
        )

    def list_edited_views(self, views: list[MigrationView]) -> list[tuple[str, str]]:
        build_view_test = self._inspector.prepare_view_test(self._added_names)
        with closing(self._inspector.open_snapshot(self.logged_script)) as snapshot:
            is_affected = build_view_test(snapshot)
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

    def _check_repeatability(self) -> None:
        if self._added_names <= {""}:  # Building an index once more would only delay writes.
            return
        advice = "when the log is replayed; write constants in place of times, random values and sequences"
        if difference := self._inspector.describe_volatility(self._script):
            raise DejimaError(f"{difference} {advice}")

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
        if not views:
            return []
        with closing(self._inspector.open_snapshot(script)) as snapshot:
            scans = [ViewScan(sql, view.definition) for view, sql in zip(views, queries, strict=True)]
            summaries = dict(snapshot.summarize_views(scans))
        return [summaries[index].digests for index in range(len(views))]

    def _read_rows(self, script: str, sql: str, table: SharedTable) -> Iterator[Row]:
        with closing(self._inspector.open_snapshot(script)) as snapshot:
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
