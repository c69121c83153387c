"""Lets the server report what a statement read and wrote, where it can run code that the peer cannot analyze.

The report takes two more round trips, so `Auditor.find_scope` exempts built-in code and simple triggers.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain, pairwise
from typing import NamedTuple

from msgspec import json

from dejima.backends.postgresql.catalog.deparsing import (
    FUNCTION_BODY_SQL,
    DefinitionReader,
    build_expression_sql,
)
from dejima.backends.postgresql.catalog.draw_sources import DrawSources
from dejima.backends.postgresql.catalog.queries import NOTIFY_SCHEMA, OWN_SCHEMA
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.schema.stored_keys import KEY_SCAN_COUNT_SQL
from dejima.backends.postgresql.statements import Query
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.trials.capture import build_effect_error
from dejima.backends.postgresql.trials.claim_locks import ClaimLock
from dejima.backends.postgresql.trials.notifications import TRACE_SETTINGS
from dejima.engine.backend import Operation
from dejima.engine.sql_analysis import run_analysis
from dejima.model.changes import Row
from dejima.sql.catalog import NOTIFICATION_TABLE
from dejima.sql.tokens import split_words

ACTIVITY_SQL = f"""
SELECT root::bigint, root::regclass::text, sum(scan_count) - {KEY_SCAN_COUNT_SQL.format("root")},
    sum(block_count), sum(write_count),
    coalesce(bool_or(has_read_lock), false), count(*) FILTER (WHERE has_write_lock AND relkind = 'f')
FROM (
    SELECT oid, relkind, pg_stat_get_xact_numscans(oid) AS scan_count,
        CASE relkind WHEN 'r' THEN pg_stat_get_xact_blocks_fetched(oid) ELSE 0 END AS block_count,
        pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid)
            + pg_stat_get_xact_tuples_deleted(oid) AS write_count
    FROM pg_class WHERE relkind IN ('r', 'p', 'i', 'm', 'f') AND relnamespace <> '{OWN_SCHEMA}'::regnamespace
) AS counters LEFT JOIN (
    SELECT relation, bool_or(mode IN ('AccessShareLock', 'RowShareLock')) AS has_read_lock,
        bool_or(mode = 'RowExclusiveLock') AS has_write_lock
    FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' GROUP BY relation
) AS locks ON relation = oid, LATERAL (
    SELECT coalesce(pg_partition_root(heap)::oid, heap) AS root
    FROM coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = counters.oid), oid) AS heap) AS roots
WHERE write_count > 0 OR oid >= 16384 AND (scan_count + block_count > 0 OR relation IS NOT NULL)
GROUP BY root"""
"""The counters of this backend by table. Unlike locks, they survive the rollback of a subtransaction."""

CODE_VERSION_SQL = """SELECT count(*), sum(xmin::text::bigint) FROM (
    SELECT xmin FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_policy
    UNION ALL SELECT xmin FROM pg_constraint WHERE contypid >= 16384 UNION ALL SELECT xmin FROM pg_rewrite
    WHERE oid >= 16384 AND (SELECT relpersistence FROM pg_class WHERE oid = ev_class) <> 't') AS code"""
_EXTENSIONS_WITHOUT_QUERIES = (
    "btree_gin,btree_gist,citext,cube,earthdistance,fuzzystrmatch,hstore,intarray,isn,ltree,moddatetime,"
    "pg_trgm,pgcrypto,seg,unaccent,uuid-ossp,vector,xml2"
)
"""Modules of PostgreSQL's own distribution, and pgvector, whose compiled functions use only their arguments.

The exception is `xpath_table`.
"""
_CODE_SQL = f"""
WITH function AS (
    SELECT p.*, lanname FROM pg_proc AS p JOIN pg_language AS l ON l.oid = prolang
    WHERE p.oid >= 16384 AND pronamespace::regnamespace::text NOT IN ('{OWN_SCHEMA}', '{NOTIFY_SCHEMA}')
        AND NOT EXISTS (
            SELECT FROM pg_depend JOIN pg_extension AS extension ON extension.oid = refobjid
            WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e' AND (
                provolatile = 'i' AND lanname NOT IN ('c', 'internal')
                    AND {FUNCTION_BODY_SQL} !~* '\\m(from|table)\\M'
                OR (proargtypes::oid[] || prorettype) && '{{cstring,internal}}'::regtype[]::oid[]
                OR lanname = 'internal' AND prosrc !~ '_to_xml|^ts_stat|^tsquery_rewrite_query'
                OR p.oid IN (SELECT typsend FROM pg_type WHERE oid >= 16384)
                OR lanname = 'c' AND prosrc <> 'xpath_table'
                    AND extname = ANY ('{{{_EXTENSIONS_WITHOUT_QUERIES}}}'))))
SELECT CASE WHEN lanname IN ('sql', 'plpgsql') THEN 'function' ELSE 'opaque' END, proname::text,
    concat_ws(';', {FUNCTION_BODY_SQL} || chr(10), array_to_string(proconfig, ';'),
        'DO ' || {build_expression_sql("proargdefaults", "0")})
FROM function AS p
UNION ALL SELECT 'implicit', proname, '' FROM function
JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = function.oid
    AND NOT (lanname = 'c' AND provolatile = 'i' AND function.oid IN (
        SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND deptype = 'e'))
WHERE classid IN ('pg_operator'::regclass, 'pg_cast'::regclass, 'pg_type'::regclass)
    OR classid = 'pg_constraint'::regclass AND objid IN (SELECT oid FROM pg_constraint WHERE contypid <> 0)
UNION ALL SELECT kind, name, relation_name FROM function JOIN (
    SELECT oid, oprcode::oid, oprname, ARRAY[oprleft, oprright] FROM pg_operator
    UNION ALL SELECT oid, castfunc, '', ARRAY[castsource, casttarget] FROM pg_cast
) AS caller (oid, function_oid, symbol, types) ON function_oid = function.oid, LATERAL (
    WITH RECURSIVE operand AS (
        SELECT oid, typname FROM pg_type WHERE oid = ANY (types) AND oid >= 16384
        UNION SELECT derived.oid, derived.typname FROM operand
        JOIN pg_depend ON (refclassid, refobjid) = ('pg_type'::regclass, operand.oid)
        JOIN pg_type AS derived ON (derived.tableoid, derived.oid) = (classid, objid)),
    implicit AS (SELECT WHERE symbol = '' OR caller.oid IN (SELECT amopopr FROM pg_amop)),
    operand_kind (kind) AS (SELECT 'operand' UNION SELECT 'implicit operand' FROM implicit)
    SELECT 'symbol', symbol, '' WHERE NOT EXISTS (TABLE operand)
    UNION SELECT 'explicit symbol', symbol, '' WHERE NOT (EXISTS (TABLE operand) AND EXISTS (TABLE implicit))
    UNION SELECT kind, typname, '' FROM operand_kind, operand
    UNION SELECT kind, attname, CASE WHEN relkind IN ('r', 'p') THEN relname::text ELSE '' END
    FROM operand_kind, operand
    JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = operand.oid
    JOIN pg_attribute ON (attrelid, attnum) = (objid, objsubid)
    JOIN pg_class ON pg_class.oid = attrelid
    UNION SELECT 'implicit operand', relname, ''
    FROM pg_depend JOIN pg_rewrite AS rule ON rule.oid = objid
    JOIN pg_class ON pg_class.oid = ev_class
    WHERE (refclassid, refobjid) = ('pg_operator'::regclass, caller.oid)
) AS uses (kind, name, relation_name) WHERE lanname = 'c' AND function.oid NOT IN (
    SELECT objid FROM pg_depend JOIN pg_extension AS extension ON extension.oid = refobjid
    WHERE classid = 'pg_proc'::regclass AND deptype = 'e' AND extname = 'postgis')
UNION ALL SELECT 'view', relname, to_json(ARRAY(
    SELECT coalesce(proname, used.relname) FROM pg_depend
    LEFT JOIN pg_proc ON (pg_proc.tableoid, pg_proc.oid) = (refclassid, refobjid)
    LEFT JOIN pg_class AS used ON (used.tableoid, used.oid) = (refclassid, refobjid)
    WHERE classid = rule.tableoid AND objid = rule.oid))::text
FROM pg_rewrite AS rule JOIN pg_class ON pg_class.oid = ev_class
WHERE rule.oid >= 16384 AND relpersistence <> 't'
UNION ALL SELECT 'policy', relname, to_json(ARRAY(
    SELECT used.relname FROM regexp_matches(concat(polqual, polwithcheck), ':relid (\\d+)', 'g') AS ids (id)
    JOIN pg_class AS used ON used.oid = id[1]::oid
    UNION SELECT proname FROM pg_depend JOIN function ON function.oid = refobjid
    WHERE (classid, objid, refclassid) = (policy.tableoid, policy.oid, 'pg_proc'::regclass)))::text
FROM pg_policy AS policy JOIN pg_class ON pg_class.oid = polrelid"""
"""The kind, the name and the text of each object. An implicit function runs without being named.

An extension's compiled IMMUTABLE operators are not implicit, or every statement would lock whole tables.
A statement is audited if it names an operand: their type, its arrays and domains, a column of those, or a
view that uses them. For operands of built-in types, it is audited if it has the characters of the symbol.
With those characters, the audit also covers the statement's own tables. An implicit operand needs no symbol:
it is such a view, or belongs to a cast or an operator family, which an assignment or ORDER BY can run.
The operators and casts of PostGIS read only `spatial_ref_sys`, which is unmanaged.
"""

_WRITE_WORDS = ("insert", "update", "delete", "merge", "copy", "constraints")
_TARGET_PREFIXES = {("insert", "into"), ("merge", "into"), ("delete", "from")}
_STAR_PAIRS = {(word, "*") for word in ("select", "all", "distinct", "returning", ",", ".")}
"""Each selects all columns, which an alias can then rename."""
_STATEMENT_STARTS = {";", "begin", "then", "else", "loop", "atomic"}
_UTILITY_WORDS = {
    *(
        "alter",
        "analyze",
        "cluster",
        "comment",
        "copy",
        "create",
        "discard",
        "do",
        "drop",
        "exception",
        "grant",
    ),
    *("import", "open", "reassign", "refresh", "reindex", "reset", "revoke", "security", "set", "truncate"),
}


class AuditScope(NamedTuple):
    planned_tables: frozenset[str]
    """The tables whose reads the statement's lock plan covers."""
    reachable_tables: frozenset[str]
    """The tables that functions which the statement calls might read."""


class Auditor:
    def __init__(self, schema: MemberSchema, shared_views: Mapping[str, tuple[list[str], str]]) -> None:
        self.lock_tables: Callable[[Iterable[str]], None] = lambda names: None
        self._shared_views = shared_views
        self._system_functions = schema.system_functions - {"pg_notify"}
        self._calls_notify = schema.calls_notify
        self._names_by_oid = {table.oid: name for name, table in schema.tables.items()}
        self._column_names = {name: frozenset(table.columns) for name, table in schema.tables.items()}
        self._tables_by_word: dict[str, set[str]] = {}
        self._table_calls: dict[str, set[str]] = {}
        """By the unqualified name of a table or partition, the names that a write to it can reach."""
        self._linked_tables: dict[str, set[str]] = {name: {name} for name in schema.tables}
        for relation in schema.guarded_relations:
            table = schema.tables[self._names_by_oid[relation.root]]
            self._tables_by_word.setdefault(relation.relname, set()).add(table.name)
            self._table_calls.setdefault(relation.relname, set()).update(
                schema.table_functions[table.name], [table.relation_name]
            )
        for name, table in schema.tables.items():
            for key in (key for key in table.definition.foreign_keys if key.parent_table in schema.tables):
                self._linked_tables[name].add(key.parent_table)
                self._linked_tables[key.parent_table].add(name)
                if {key.on_update, key.on_delete} - {"NO ACTION", "RESTRICT"}:
                    self._table_calls[schema.tables[key.parent_table].relation_name].add(table.relation_name)
        for name in schema.catalog.views.keys() & schema.table_functions.keys():
            self._table_calls.setdefault(name.rpartition(".")[2], set()).update(schema.table_functions[name])
        self._guarded_names = {*self._tables_by_word, *shared_views, *schema.tables}
        self._guarded_names.update(f"public.{name}" for name in schema.tables)
        self.version: object = None
        self._reader: DefinitionReader | None = None
        self._code = _MemberCode((), self._system_functions)
        self.claimed_tables: frozenset[str] = frozenset()
        """Those that a function with SKIP LOCKED or NOWAIT names."""
        self.draw_sources = DrawSources(schema, self._table_calls, self._find_names, self._list_words)
        self.initial_views: dict[str, set[str]] | None = None

    def refresh_code(self, connection: Connection, *, may_wait: bool = True) -> None:
        """Read the member's functions and views again if they have changed. See `DefinitionReader`."""
        version = connection.fetch_rows(CODE_VERSION_SQL)
        if version != self.version or self._reader is None or self._reader.is_outdated(connection):
            reader = DefinitionReader(connection, may_wait=may_wait)
            self._code = _MemberCode(reader.fetch_rows(_CODE_SQL), self._system_functions)
            self.claimed_tables = self._find_tables(self._find_names(self._code.claiming_functions, {}))
            self.version, self._reader = version, reader
            if self.initial_views is None:
                self.initial_views = self._code.views
        code_names = chain(self._code.functions, self._code.views)
        self.draw_sources.refresh_names(connection, code_names, self._code)

    def has_complex_code(self) -> bool:
        """Return whether some function can catch errors, or has effects that its text does not show."""
        return bool(self._code.complex_functions)

    def get_handler_functions(self) -> set[str]:
        """Return the names of the functions that have an exception handler."""
        return self._code.handler_functions

    def list_reachable_functions(self, view_sql: str) -> list[str]:
        """Return the names of all functions that `view_sql`, triggers, defaults and checks can run."""
        names = self._find_names(
            [*self._table_calls, *split_words(view_sql, POSTGRESQL_SYNTAX)], self._table_calls
        )
        return sorted(names & self._code.functions.keys())

    def get_scope(self, query: Query, connection: Connection) -> AuditScope | None:
        """Like `find_scope`, but cached. New SQL may call a function that was only just created."""
        if query.audit_version is not self.version:
            self.refresh_code(connection)
            version = self.version
            run_analysis(self._check_trace_settings, query.sql)
            query.claim_lock = run_analysis(self.find_claim_lock, query.sql)
            query.audit_scope, query.audit_version = run_analysis(self.find_scope, query.sql), version
        scope: AuditScope | None = query.audit_scope
        return scope

    def _check_trace_settings(self, sql: str) -> None:
        """Raise `StepError` if `sql` can observe or override the settings that capture notifications."""
        names = self._find_names(split_words(sql, POSTGRESQL_SYNTAX), self._table_calls)
        if self._calls_notify and not names.isdisjoint(("current_schema", "current_schemas")):
            raise build_effect_error("current_schema is unavailable where a function calls pg_notify")
        if not names.isdisjoint(TRACE_SETTINGS) and any("notify" in name.lower() for name in names):
            raise build_effect_error("a function that may notify sets client_min_messages or trace_notify")

    def find_scope(self, sql: str) -> AuditScope | None:
        """Return None if the lock plan and the provisional operations of `sql` are certainly complete.

        Raise `StepError` if `sql` can switch the capture off.
        """
        code, words = self._code, set(word_list := split_words(sql, POSTGRESQL_SYNTAX))
        named = self._find_names(words | code.implicit_functions, {})
        called = self._find_names(named & code.functions.keys(), self._table_calls)
        if "constraints" in words:
            words |= self._table_calls.keys()
        is_write = not words.isdisjoint(_WRITE_WORDS)
        reached = called | (self._find_names(words | named, self._table_calls) if is_write else named)
        policy_names = self._find_policy_names(reached)
        called, reached = called | policy_names, reached | policy_names
        function_words = set().union(*(code.functions.get(name, ()) for name in reached))
        if any("session_replication_role" in word for word in function_words):
            raise build_effect_error("a function changes session_replication_role")
        reachable_tables = self._find_tables(
            self._tables_by_word if called & code.opaque_functions else called
        )
        if shared_names := function_words & self._shared_views.keys():
            reachable_tables |= self._find_tables(self._find_names(shared_names, {}))
        for name in reached & code.views.keys():
            if code.views[name] != (self.initial_views or {}).get(name):
                reachable_tables |= self._find_tables(self._find_names([name], {}))
        uses_session = not self._system_functions.isdisjoint(
            words.union(*(self._table_calls.get(name, ()) for name in reached if is_write))
        )
        calls_writer = not called.isdisjoint(_WRITE_WORDS)  # Its table may be newer than the peer's schema.
        may_bypass_capture = calls_writer or (is_write and self._has_unguarded_target(word_list, reached))
        operands = reached
        if "table" in words or not _STAR_PAIRS.isdisjoint(pairwise(word_list)):
            operands = reached.union(*(self._column_names[name] for name in self._find_tables(reached)))
        uses_operator = not operands.isdisjoint(code.operands) or any(map(reached.issuperset, code.symbols))
        if any(map(operands.issuperset, code.implicit_operands)) or (
            uses_operator and any(map(reached.issuperset, code.explicit_symbols))
        ):
            reachable_tables = reachable_tables.union(
                *(self._linked_tables[name] for name in self._find_tables(reached))
            )
            uses_operator = True
        if not (
            reachable_tables or uses_session or may_bypass_capture or uses_operator
        ) and reached.isdisjoint(code.complex_functions):
            return None
        planned_tables = (self._linked_tables[name] for name in self._find_tables(reached))
        return AuditScope(frozenset().union(*planned_tables), reachable_tables)

    def _find_policy_names(self, names: set[str]) -> set[str]:
        """Return the names that the row security policies of the tables among `names` lead to."""
        policies = self._code.policies
        return self._find_names(set().union(*(policies[name] for name in names & policies.keys())), policies)

    def find_claim_lock(self, sql: str) -> ClaimLock | None:
        """Return the lock that keeps a function's SKIP LOCKED from meeting the rows of another trial."""
        if not (claiming_functions := self._code.claiming_functions):
            return None
        words = set(split_words(sql, POSTGRESQL_SYNTAX))
        names = self._find_names(words, {})
        if names.isdisjoint(_WRITE_WORDS):
            return None
        names = self._find_names(self._table_calls if "constraints" in words else names, self._table_calls)
        if not names.isdisjoint(claiming_functions):
            return ClaimLock.EXCLUSIVE
        return ClaimLock.SHARED if self.claimed_tables & self._find_tables(names) else None

    def _has_unguarded_target(self, words: Sequence[str], reached: set[str]) -> bool:
        """Return whether a statement writes a stored view, or a trigger anything but a managed table."""
        code = self._code
        return any(target.rpartition(".")[2] in code.views for target in _list_targets(words)) or any(
            not code.targets[name] <= self._guarded_names for name in reached & code.targets.keys()
        )

    def _find_names(self, names: Iterable[str], table_calls: Mapping[str, set[str]]) -> set[str]:
        """Return `names` and all words of the functions and views that they lead to."""
        found = set(names)
        pending = list(found)
        while pending:
            words = self._list_words(pending.pop(), table_calls)
            pending += words - found
            found |= words
        return found

    def _list_words(self, name: str, table_calls: Mapping[str, set[str]]) -> set[str]:
        """Return the words of the definitions of `name`."""
        words = set(
            split_words(self._shared_views[name][1], POSTGRESQL_SYNTAX) if name in self._shared_views else ()
        )
        words.update(*(each.get(name, ()) for each in (self._code.functions, self._code.views, table_calls)))
        return words

    def _find_tables(self, words: Iterable[str]) -> frozenset[str]:
        return frozenset(name for word in words for name in self._tables_by_word.get(word, ()))

    def check_activity(
        self, scope: AuditScope, before: Sequence[Row], after: Sequence[Row], operations: Sequence[Operation]
    ) -> list[str]:
        """Return the tables that need a read lock, or raise `StepError` for an effect beyond `operations`.

        `before` and `after` are the rows of `ACTIVITY_SQL` around one statement, in one transaction.
        """
        earlier_rows = {row[0]: row[2:] for row in before}
        operation_counts = Counter(operation[0] for operation in operations)
        del operation_counts[NOTIFICATION_TABLE]
        planned_tables = scope.planned_tables.union(*(self._linked_tables[name] for name in operation_counts))
        read_tables = []
        for oid, label, scan_count, block_count, write_count, has_read_lock, lock_count in after:
            old_scan_count, old_block_count, old_write_count, _, old_lock_count = earlier_rows.get(
                oid, (0,) * 5
            )
            name = self._names_by_oid.get(oid)
            if lock_count > old_lock_count or (name is None and write_count != old_write_count):
                raise build_effect_error(f"it changes {label}")
            if name is None or name in planned_tables - scope.reachable_tables:
                continue
            is_scanned = scan_count > old_scan_count or (
                block_count > old_block_count and (has_read_lock or not operation_counts[name])
            )
            if is_scanned or write_count - old_write_count > operation_counts[name]:
                read_tables.append(name)  # A write that was undone may have tested a unique constraint.
        return read_tables


def _list_targets(words: Sequence[str]) -> list[str]:
    """Return the possibly qualified name of each relation that the statements in `words` write."""
    targets, padded = [], [";", *(word for word in words if word != "only"), ";", ";", ";"]
    for index, (previous, word) in enumerate(pairwise(padded), 2):
        is_update = word == "update" and previous not in ("for", "key") and padded[index] != "set"
        if is_update or (previous, word) in _TARGET_PREFIXES:
            targets.append("".join(padded[index : index + (3 if padded[index + 1] == "." else 1)]))
    return targets


class _MemberCode:
    """The rows of `_CODE_SQL`. Objects that have one name count as one."""

    def __init__(self, rows: Iterable[Row], system_functions: frozenset[str]) -> None:
        self.functions: dict[str, set[str]] = {}
        self.views: dict[str, set[str]] = {}
        """Both map a name to the words that its definition has."""
        self.policies: dict[str, set[str]] = {}
        """By table, the relations and functions that its row security policies use."""
        self.targets: dict[str, set[str]] = {}
        """By function, the relations that it writes."""
        self.implicit_functions: set[str] = set()
        self.operands: set[str] = set()
        self.symbols: set[str] = set()
        self.explicit_symbols: set[str] = set()
        self.implicit_operands: set[tuple[str, ...]] = set()
        """Each has its name, and a table's column also that of its table."""
        operator_uses = {
            "operand": self.operands,
            "symbol": self.symbols,
            "explicit symbol": self.explicit_symbols,
        }
        self.opaque_functions: set[str] = set()
        """They can access objects that they do not name."""
        bodies = []
        for kind, name, text in rows:
            if kind in ("view", "policy"):
                definitions = self.views if kind == "view" else self.policies
                definitions.setdefault(name, set()).update(filter(None, json.decode(text)))
            elif kind == "implicit":
                self.implicit_functions.add(name)
            elif kind == "implicit operand":
                self.implicit_operands.add((name, text) if text else (name,))
            elif kind in operator_uses:
                operator_uses[kind].add(name)
            else:
                bodies.append((name, words := split_words(text, POSTGRESQL_SYNTAX)))
                self.functions.setdefault(name, set()).update(words)
                self.targets.setdefault(name, set()).update(_list_targets(words))
                if kind == "opaque" or "execute" in words or any("_to_xml" in word for word in words):
                    self.opaque_functions.add(name)
        self.handler_functions = {name for name, words in bodies if ("exception", "when") in pairwise(words)}
        self.claiming_functions = {
            name for name, words in bodies if "nowait" in words or ("skip", "locked") in pairwise(words)
        }
        self.complex_functions = self.opaque_functions | {
            name
            for name, words in bodies
            for word, following in pairwise([";", *words, ";"])
            if (word in _STATEMENT_STARTS and following in _UTILITY_WORDS)
            or (word in system_functions if following == "(" else word in self.functions and word != name)
        }
        """They may undo writes, have other effects than writes, or make calls that the lock plan misses."""
