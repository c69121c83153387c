"""Reads a member's schema, and refuses one whose writes the peer cannot capture, lock or replay."""

import secrets
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from types import SimpleNamespace
from typing import Any

from msgspec import structs
from psycopg.rows import kwargs_row

from dejima.backends.postgresql.catalog import queries
from dejima.backends.postgresql.catalog.check_constraints import can_become_false
from dejima.backends.postgresql.catalog.definition_variants import list_variants
from dejima.backends.postgresql.catalog.definitions import VIEW_PREFIX, list_instructions, read_definitions
from dejima.backends.postgresql.catalog.former_defaults import read_former_defaults
from dejima.backends.postgresql.catalog.functions import AccessGraph
from dejima.backends.postgresql.catalog.plpgsql import list_assigned_columns, list_returned_values
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Connection, Session
from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.backends.postgresql.schema.enum_labels import list_missing_label_renames, read_labels
from dejima.backends.postgresql.schema.replaced_columns import list_missing_replacements, read_column_counts
from dejima.backends.postgresql.schema.table_identities import list_missing_renames, read_identities
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.trials.origin import KEY_LENGTH, read_origin_readers
from dejima.config.model import PeerConfig
from dejima.engine.definitions import Definitions
from dejima.engine.migrations.table_selection import (
    TableGraph,
    list_view_queries,
    remove_column_names,
    select_managed_tables,
)
from dejima.errors import ConfigurationError
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Trigger
from dejima.sql.tokens import mask_constants, split_words

_TRIGGER_ROW_BIT, _TRIGGER_BEFORE_BIT = 1, 2
_TRIGGER_EVENT_BITS = {"insert": 4, "delete": 8, "update": 16}
"""The bits of `pg_trigger.tgtype`."""


class MemberSchema:
    """Materialized views, foreign tables and the tables of extensions count as exempt."""

    def __init__(self, session: Session, config: PeerConfig) -> None:
        self._config = config
        self.has_outdated_triggers = False
        """If set, the peer only resolves its prepared transactions, and then restarts."""
        relations = _fetch_records(session, queries.RELATIONS)
        self._names = {relation.oid: relation.name for relation in relations if relation.oid == relation.root}
        self._views = {each.name: each.view_sql.strip(" ;") for each in relations if each.view_sql}
        functions = _fetch_records(session, queries.FUNCTIONS)
        self._graph = AccessGraph(relations, functions, config.function_tables)
        self.may_defer_constraints = any("constraints" in function.body.lower() for function in functions)
        self.calls_notify = any("pg_notify" in function.body.lower() for function in functions)
        self.origin_readers = read_origin_readers(session, config)
        self.origin_key = secrets.token_hex(KEY_LENGTH // 2).encode()
        self.system_functions = frozenset(name for (name,) in session.execute(queries.SYSTEM_FUNCTIONS))
        columns, indexes, constraints, triggers = (
            _group_by_table(session, sql)
            for sql in (queries.COLUMNS, queries.INDEXES, queries.CONSTRAINTS, queries.TRIGGERS)
        )
        self._check_configured_names()
        table_graph = self._build_table_graph(relations, columns, constraints, triggers)
        reasons = select_managed_tables(config, table_graph)
        self._managed_names = set(reasons)
        roots = {each.oid: each for each in relations if each.oid == each.root and each.name in reasons}
        self.guarded_relations = [relation for relation in relations if relation.root in roots]
        """The managed tables and their partitions."""
        self._refuse_unstable_checks(session)
        self._check_tables(constraints, triggers)
        calls = {
            oid: list(self._list_calls(name, columns[oid], constraints[oid], triggers[oid]))
            for oid, name in self._names.items()
        }
        self.table_functions = {
            name: [each for _, names, _ in calls[oid] for each in names] for oid, name in self._names.items()
        }
        """The functions that the triggers, defaults and checks of each table or view call."""
        self.hideable_names = {
            name: self._graph.list_hideable_names(self.table_functions[name]) for name in sorted(reasons)
        }
        """By managed table, the relations that this code names without a schema."""
        for oid, name in self._names.items():
            texts = [*(row.default_sql or "" for row in columns[oid]), *(row.sql for row in triggers[oid])]
            self.table_functions[name] += self.system_functions.intersection(
                split_words(" ".join(texts), POSTGRESQL_SYNTAX)
            )
        time_zone_checks = _group_by_table(session, queries.TIME_ZONE_CHECKS)
        partition_keys = _group_by_table(session, queries.PARTITION_KEYS)
        temporal_checks = self._build_temporal_checks(constraints)
        self.tables = {
            relation.name: StoredTable(
                relation,
                columns[oid],
                indexes[oid],
                constraints[oid],
                self._build_triggers(calls[oid]) + temporal_checks[oid],
                self._names,
                partition_keys=partition_keys[oid],
                has_time_zone_check=oid in time_zone_checks,
                has_local_time_check=any(row.may_go_back for row in time_zone_checks.get(oid, ())),
            )
            for oid, relation in roots.items()
        }
        self.shared_names = self._find_view_relations(
            [sql for share in config.shares for sql in list_view_queries(share)]
        )
        """The relations that the views of shares name, also through other views."""
        names = {oid: name for oid, name in self._names.items() if oid in roots or name in self._views}
        # A table that becomes a partition gets another key, because its image has its definitions.
        partition_names = {each.oid: f"{each.name} ({each.bound_sql})" for each in self.guarded_relations}
        keys = partition_names | names
        self.definitions = read_definitions(session, keys)
        self._identities = read_identities(session, {oid: each.name for oid, each in roots.items()})
        self._column_counts = read_column_counts(session, {oid: each.name for oid, each in roots.items()})
        self._enum_labels = read_labels(session, roots)
        self._root_sql_names = {keys[each.oid]: roots[each.root].sql_name for each in self.guarded_relations}
        deferrable = ", ".join(row.sql_name for oid in roots for row in constraints[oid] if row.condeferrable)
        self.deferred_sql = f"SET CONSTRAINTS {deferrable} IMMEDIATE" if deferrable else ""
        """Runs the deferred checks and triggers of managed tables, but not those of the capture."""
        self.catalog = Catalog(
            POSTGRESQL_DIALECT,
            {name: table.definition for name, table in self.tables.items()},
            dict(self._views),
            # PostgreSQL writes through a view by rewriting the statement, by a rule or by a trigger.
            {name: (Trigger(name, "", tuple(self.tables)),) for name in self._views},
            self._list_function_tables(),
            {each.relname: each.name for each in relations if each.is_visible and each.nspname != "public"},
            partition_roots={
                each.name: self._names[each.root] for each in relations if each.oid != each.root
            },
            management_reasons=reasons,
            ordered_collations=frozenset(name for (name,) in session.execute(queries.ORDERED_COLLATIONS)),
            former_defaults=read_former_defaults(session),
            unmanaged_tables=frozenset(table_graph.tables).difference(reasons),
            warnings=tuple(
                f"{label} may send a notification that cannot be captured, which refuses HTTP writes and "
                f"other members' changes: {queries.NOTIFY_REMEDY}"
                for oid, name in self._names.items()
                if oid in roots or name in self._views
                for label, function_names, _ in calls[oid]
                if self._graph.may_notify_uncaptured(function_names)
            ),
        )

    def select_logged_definitions(self, logged_tables: Collection[str]) -> dict[str, list[str]]:
        """Omit the other tables, and the views that no share reads."""
        omitted = set(self._names.values()).difference(logged_tables)
        omitted.update(VIEW_PREFIX + name for name in self._views.keys() - self.shared_names)
        definitions = {key: statements for key, statements in self.definitions.items() if key not in omitted}
        definitions |= self._enum_labels | self._column_counts
        return definitions | self._identities  # A renamed table is not logged until its image is.

    def list_missing_changes(self, connection: Connection, old: Definitions, new: Definitions) -> list[str]:
        """Return an instruction for each change from `old` to `new` that this schema lacks."""

        def fetch_variants(name: str, sql: str) -> list[str]:
            with connection.open_session() as session:
                return list_variants(session, self._root_sql_names.get(name), sql)

        renames = list(list_missing_renames(self._identities, old, new))
        renames += list_missing_label_renames(self._enum_labels, old, new)
        # Before the renames, the other instructions would compare different tables or labels.
        if renames:
            return renames
        with connection.open_session() as session:
            replacements = list(list_missing_replacements(session, self.tables.values(), old, new))
        return [*replacements, *list_instructions(self.definitions, old, new, fetch_variants)]

    def _find_view_relations(self, view_queries: list[str]) -> set[str]:
        found: set[str] = set()
        view_queries = list({mask_constants(sql, POSTGRESQL_SYNTAX) for sql in view_queries})
        while view_queries:
            names = (
                self._graph.find_relations(remove_column_names(view_queries.pop(), POSTGRESQL_SYNTAX)) - found
            )
            found |= names
            view_queries += [self._views[name] for name in names & self._views.keys()]
        return found

    def _build_table_graph(
        self,
        relations: list[Any],
        columns: dict[int, list[Any]],
        constraints: dict[int, list[Any]],
        triggers: dict[int, list[Any]],
    ) -> TableGraph:
        names, code = self._names, {}
        for oid, name in names.items() if self._config.managed_tables != "all" else ():
            texts = [row.default_sql for row in columns[oid]] + [row.check_sql for row in constraints[oid]]
            texts += [row.sql.partition(" FOR EACH ")[2] for row in triggers[oid]]
            texts.append(remove_column_names(self._views.get(name, ""), POSTGRESQL_SYNTAX))
            code[name] = "\n;".join(filter(None, texts))
        tables = [each for each in relations if each.oid == each.root and each.relkind in "rp"]
        keys = (key for oid in names for key in constraints[oid] if key.parent in names)
        return TableGraph(
            POSTGRESQL_SYNTAX,
            dict.fromkeys(table.name for table in tables),
            [table.name for table in tables if table.is_guarded],
            [(names[key.root], names[key.parent]) for key in keys],
            code,
            self._graph.find_relations,
        )

    def _refuse_unstable_checks(self, session: Session) -> None:
        oids = [relation.oid for relation in self.guarded_relations]
        unstable = self.system_functions.union(filter(self._graph.is_unstable, self._graph.function_names))
        for name, sql in session.execute(queries.CHECKS, {"oids": oids}):
            if can_become_false(sql, unstable):
                cause = f"constraint {name} can pass at a write and fail when its commit is applied: {sql}"
                raise ConfigurationError(self._config.file, "database", cause, "test that in a trigger")

    def _check_configured_names(self) -> None:
        config, tables = self._config, set(self._names.values())
        declared_tables = [name for names in config.function_tables.values() for name in names]
        for key, kind, names, existing in (
            ("exempt_tables", "table", config.exempt_tables, tables),
            ("function_tables", "table", declared_tables, tables),
            ("function_tables", "function", config.function_tables, self._graph.function_names),
        ):
            if missing := set(names) - existing:
                cause = f"no such {kind}: {min(missing)}"
                raise ConfigurationError(config.file, key, cause, "correct or remove the name")

    def _check_tables(self, constraints: dict[int, list[Any]], triggers: dict[int, list[Any]]) -> None:
        file = self._config.file
        for relation in self.guarded_relations:
            if relation.obstacle:
                cause = f"table {self._names[relation.root]} {relation.obstacle}"
                raise ConfigurationError(file, "database", cause, "change that, or add it to exempt_tables")
            for trigger in triggers[relation.oid]:
                if trigger.fires_in_replica:
                    cause = f"trigger {trigger.tgname} would fire again when a commit is applied"
                    fix = f"run ALTER TABLE {relation.sql_name} ENABLE TRIGGER, without ALWAYS or REPLICA"
                    raise ConfigurationError(file, "database", cause, fix)
        for key in (row for rows in constraints.values() for row in rows if row.parent in self._names):
            child, parent = self._names[key.root], self._names[key.parent]
            if (child in self._managed_names) != (parent in self._managed_names):
                cause = f"a foreign key links {child} to {parent}, and one is exempt"
                raise ConfigurationError(file, "exempt_tables", cause, "exempt both tables or neither")

    def _list_calls(
        self, table: str, columns: Sequence[Any], constraints: Sequence[Any], triggers: Sequence[Any]
    ) -> Iterator[tuple[str, list[str], Any]]:
        """Yield the label, function names and row of each trigger, and of the defaults and checks."""
        for trigger in triggers:
            yield (
                f"trigger {trigger.tgname} on table {table}",
                self._graph.add_table_calls(table, trigger.sql),
                trigger,
            )
        expressions = [*(row.default_sql for row in columns), *(row.check_sql for row in constraints)]
        if functions := self._graph.add_table_calls(table, ", ".join(filter(None, expressions))):
            yield f"a default or a check of table {table}", functions, None

    def _build_triggers(self, calls: list[tuple[str, list[str], Any]]) -> list[Trigger]:
        triggers = []
        for label, functions, row in calls:
            tables, appended, opaque_functions = self._graph.find_accesses(functions)
            if opaque_functions:
                name = min(opaque_functions)
                cause = f"{label} calls {name}, whose tables cannot be determined"
                fix = f'list every table that it reads or writes: function_tables.{name} = ["TABLE"]'
                raise ConfigurationError(self._config.file, "function_tables", cause, fix)
            if exempt := (tables | appended) - self._managed_names - self._views.keys():
                cause = f"{label} names the exempt table {min(exempt)}"
                fix = "exempt all of its tables or none, or list its actual tables in function_tables"
                raise ConfigurationError(self._config.file, "exempt_tables", cause, fix)
            trigger = Trigger(label, "", tuple(sorted(tables)), assigned_columns=())
            triggers.append(trigger if row is None else self._refine_trigger(trigger, functions, row))
        return triggers

    def _build_temporal_checks(self, constraints: dict[int, list[Any]]) -> dict[int, list[Trigger]]:
        """Describe a foreign key with PERIOD as a trigger on each table that reads the whole other one."""
        triggers = defaultdict(list)
        for key in (row for rows in constraints.values() for row in rows):
            if key.contype == queries.TEMPORAL_FOREIGN_KEY and key.parent in self._names:
                for oid, other_oid, event in (
                    (key.root, key.parent, "insert"),
                    (key.parent, key.root, "delete"),
                ):
                    label, tables = f"foreign key {key.sql_name}", (self._names[other_oid],)
                    triggers[oid].append(Trigger(label, "", tables, (), (event, "update"), is_after=True))
        return triggers

    def _refine_trigger(self, trigger: Trigger, functions: list[str], row: Any) -> Trigger:
        """Add what the definition and the body of a trigger reveal, so that it locks fewer rows."""
        events = tuple(event for event, bit in _TRIGGER_EVENT_BITS.items() if row.tgtype & bit)
        is_row_trigger, is_after = bool(row.tgtype & _TRIGGER_ROW_BIT), not row.tgtype & _TRIGGER_BEFORE_BIT
        assigned_columns = None if row.body is None else list_assigned_columns(row.body)
        has_known_rows = assigned_columns == () if is_after else assigned_columns is not None
        trigger = structs.replace(trigger, events=events, is_after=is_after)
        if is_row_trigger and not is_after:
            row_names = {"old" if event == "delete" else "new" for event in events}
            keeps_row = len(row_names | list_returned_values(row.body or "")) == 1
            trigger = structs.replace(
                trigger,
                assigned_columns=assigned_columns if keeps_row else None,
                source=f"{row.sql}; {row.body}",
            )
        is_analyzable = (
            is_row_trigger and row.is_on_plain_table and has_known_rows and functions == [row.proname]
        )
        if (
            trigger.tables
            and is_analyzable
            and (statements := self._graph.list_statements(row.proname, row.body))
        ):
            return structs.replace(trigger, tables=(), statements=statements)
        return trigger

    def _list_function_tables(self) -> dict[str, tuple[str, ...]]:
        """The lock planner refuses a call of a function whose entry has an exempt table."""
        function_tables: dict[str, tuple[str, ...]] = {}
        for name in self._graph.function_names:
            tables, appended, opaque_functions = self._graph.find_accesses([name])
            tables |= set(self._names.values()) if opaque_functions else appended - self._managed_names
            function_tables[name.lower()] = (*function_tables.get(name.lower(), ()), *sorted(tables))
        return function_tables


def _fetch_records(session: Session, sql: str) -> list[Any]:
    """Unlike psycopg's named tuples, the rows can be pickled."""
    return session.cursor(row_factory=kwargs_row(SimpleNamespace)).execute(sql).fetchall()


def _group_by_table(session: Session, sql: str) -> dict[int, list[Any]]:
    rows = defaultdict(list)
    for row in _fetch_records(session, sql):
        rows[row.root].append(row)
    return rows
