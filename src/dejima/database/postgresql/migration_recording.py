"""Runs a migration statement by statement without committing it, and records the rows that each changes."""

import re
from collections.abc import Iterator, Set
from contextlib import contextmanager
from itertools import groupby, pairwise
from typing import NamedTuple

from dejima.database.migration_steps import (
    MAX_REPEATABLE_ROWS_LENGTH,
    MAX_ROW_COUNT,
    MAX_ROWS_LENGTH,
    RecordedStep,
    Recording,
    Requirement,
)
from dejima.database.postgresql.connection import Session
from dejima.database.postgresql.queries import OWN_SCHEMA
from dejima.database.postgresql.scans import (
    FIRST_APPLY_FLAG,
    build_execution,
    may_set_sequences,
    quote_executable_text,
)
from dejima.database.postgresql.sessions import recording
from dejima.database.postgresql.triggers import REPLAY_FLAG
from dejima.sql.repeatability import has_constant_result, is_repeatable
from dejima.sql.text import quote_text
from dejima.sql.tokens import Tokens, split_statements, split_words

_PLANNER_SETTINGS = tuple(f"enable_{name}" for name in ("bitmapscan", "hashjoin", "material", "seqscan"))
"""The connection that applies commits has them off."""
_SETTINGS_SQL = """SELECT 'SELECT pg_catalog.set_config(' || quote_literal(name) || ', '
    || quote_literal(current_setting(name)) || ', true)' FROM unnest(%s::text[]) AS name"""
_MAX_REPEATABLE_ROW_COUNT = 10_000
_COUNTER = "pg_temp.dejima_row_count"
_PREPARATION_SQL = ";".join(
    (
        *recording.PREPARATION_STATEMENTS,
        f"CREATE TEMP SEQUENCE {_COUNTER}",
        f"GRANT USAGE ON {_COUNTER} TO PUBLIC",
    )
)
_TRIGGER_SQL = f"""CREATE OR REPLACE TRIGGER {OWN_SCHEMA} AFTER INSERT OR UPDATE OR DELETE ON {{0}}
FOR EACH ROW WHEN (nextval('{_COUNTER}') <= {MAX_ROW_COUNT}) EXECUTE FUNCTION {recording.NAME}();
ALTER TABLE {{0}} ENABLE ALWAYS TRIGGER {OWN_SCHEMA}"""
_RELATIONS_SQL = f"""WITH locks AS MATERIALIZED (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())
SELECT oid, oid::regclass::text AS sql_name, relname::text, relkind::text,
    relpersistence = 't' AS is_temporary,
    EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND {recording.IS_GUARD}) AS is_guarded,
    pg_has_role(relowner, 'USAGE'),
    EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '{OWN_SCHEMA}' AND tgenabled = 'A'),
    oid IN (TABLE locks) AS is_locked,
    pg_stat_get_xact_numscans(oid)
        + coalesce((SELECT sum(pg_stat_get_xact_numscans(indexrelid)) FROM pg_index WHERE indrelid = oid), 0)
        AS scan_count,
    pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid)
        + pg_stat_get_xact_tuples_deleted(oid),
    concat(ctid, ARRAY(
        SELECT ctid FROM pg_attribute WHERE attrelid = c.oid
        UNION ALL SELECT ctid FROM pg_constraint WHERE conrelid = c.oid
        UNION ALL SELECT ctid FROM pg_index WHERE indrelid = c.oid
        UNION ALL SELECT ctid FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal ORDER BY 1))
FROM pg_class AS c WHERE oid >= 16384 AND relkind IN ('f', 'm', 'p', 'r', 'v') AND relname <> '{OWN_SCHEMA}'
    AND relnamespace <> '{OWN_SCHEMA}'::regnamespace AND NOT pg_is_other_temp_schema(relnamespace)"""
_DEFAULTS_SQL = """SELECT attname::text, pg_get_expr(adbin, adrelid)
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
WHERE adrelid = ANY (%s::oid[]) AND attgenerated = '' AND pg_get_expr(adbin, adrelid) !~ '^nextval'"""
_COMMAND_KEYWORDS = ("alter", "comment", "create", "drop", "grant", "reset", "revoke", "set")
"""Such a statement writes rows only together with the schema."""
_TARGET_KEYWORDS = ("analyze", "delete", "lock", "update")
_EFFECT_PATTERN = re.compile(r"notify|set_config|setval|\bset\s+(local|session|search_path)\b", re.IGNORECASE)
_SKIP_FLAG = "dejima.has_skipped"
_OPTIONAL_BLOCK = f"""BEGIN IF {{condition}} THEN
    SET LOCAL {REPLAY_FLAG} = off; EXECUTE {{sql}}; SET LOCAL {REPLAY_FLAG} = on;
END IF;
EXCEPTION WHEN cardinality_violation OR data_exception OR dependent_privilege_descriptors_still_exist
    OR feature_not_supported OR integrity_constraint_violation OR invalid_schema_name
    OR object_not_in_prerequisite_state OR plpgsql_error OR syntax_error_or_access_rule_violation THEN
IF current_setting('{FIRST_APPLY_FLAG}', true) = 'on' THEN RAISE; END IF;
RAISE WARNING 'the replay of a migration skips a statement: SQLSTATE %', SQLSTATE; {{on_skip}} END"""
"""Without the replay flag, the guards refuse any write to a managed table."""


class _Relation(NamedTuple):
    sql_name: str
    name: str
    kind: str
    is_temporary: bool
    is_guarded: bool
    is_owned: bool
    is_recorded: bool
    is_locked: bool
    scan_count: int
    write_count: int
    version: str
    """Changes with the definition."""


class Recorder:
    def __init__(self, session: Session) -> None:
        """`session` has an open transaction with the settings of a migration."""
        self._session = session
        names = [*recording.SCRIPT_SETTINGS, *_PLANNER_SETTINGS]
        self._settings = [sql for (sql,) in session.execute(_SETTINGS_SQL, (names,))]
        self.recording = Recording()
        self._sequence_states: set[str] = set()
        self.written_oids: set[int] = set()
        with self._use_own_settings():
            session.execute(_PREPARATION_SQL)
            relations = self._read_relations()
            self._take_statements(sets_sequences=False)
        self.recording.old_names = {oid: each.name for oid, each in relations.items()}
        self.recording.old_managed_ids = {oid for oid, each in relations.items() if each.is_guarded}

    def run_script(self, script: str) -> None:
        """Run `script`, and then remove the objects of the recording and restore the settings."""
        statements = (Tokens(sql, "postgres") for sql in split_statements(script, "postgres"))
        for _, group in groupby(statements, _get_group_key):
            self._run_step(list(group))
        self._session.execute(
            ";".join(["SET LOCAL ROLE NONE", *self._settings, *recording.REMOVAL_STATEMENTS])
        )
        self.recording.final_ids = {
            oid for oid, each in self._read_relations().items() if not each.is_temporary
        }

    def build_script(self, managed_oids: Set[int]) -> str:
        """Return the script to log. `managed_oids` are the managed tables after the migration."""
        self.recording.final_managed_ids = set(managed_oids)
        settings = [(sql, Requirement.OPTIONAL) for sql in self._settings]
        statements = [
            *settings,
            *self.recording.list_statements(),
            ("SET LOCAL ROLE NONE", Requirement.REQUIRED),
        ]
        return "\n;".join(wrap_statement(*each) for each in statements + settings if each[0])

    @contextmanager
    def _use_own_settings(self) -> Iterator[None]:
        """Suspend the script's role and search path."""
        [values] = self._session.execute(
            "SELECT current_setting('role') AS role, current_setting('search_path')"
        )
        sql = "SELECT set_config('role', %s, true) AS role, set_config('search_path', %s, true)"
        self._session.execute(sql, ("none", "pg_catalog"))
        yield
        self._session.execute(sql, values)

    def _read_relations(self) -> dict[int, _Relation]:
        relations = {oid: _Relation(*row) for oid, *row in self._session.execute(_RELATIONS_SQL)}
        self.recording.names |= {oid: each.name for oid, each in relations.items()}
        return relations

    def _count_catalog_writes(self) -> int:
        [(count,)] = self._session.execute(recording.CATALOG_WRITES_SQL)
        return int(count)

    def _read_storage(self) -> dict[int, recording.TableStorage]:
        return recording.decode_storage(self._session.execute(recording.STORAGE_SQL))

    def _may_be_logged(self, oid: int) -> bool:
        return oid in self.recording.old_managed_ids or oid not in self.recording.old_ids

    def _add_triggers(self, relations: dict[int, _Relation]) -> bool:
        """Return whether a table lacked its trigger. A script may have disabled it."""
        names = [
            each.sql_name
            for oid, each in relations.items()
            if self._may_be_logged(oid) and each.kind == "r" and each.is_owned and not each.is_recorded
        ]
        for name in names:
            self._session.execute(_TRIGGER_SQL.format(name))
        return bool(names)

    def _run_step(self, statements: list[Tokens]) -> None:
        session, keyword = self._session, statements[0][0]
        sql = "\n;".join(tokens.sql for tokens in statements)
        words = split_words(sql)
        with self._use_own_settings():
            before = self._read_relations()
            if keyword not in _COMMAND_KEYWORDS and self._add_triggers(before):
                before = self._read_relations()
            max_row_count = self._get_max_row_count(statements, words, before)
            session.execute(f"SELECT setval('{_COUNTER}', {MAX_ROW_COUNT - max_row_count + 1}, false)")
            old_storage, catalog_write_count = self._read_storage(), self._count_catalog_writes()
        session.execute(build_execution(sql))
        with self._use_own_settings():
            changes_schema = self._count_catalog_writes() != catalog_write_count
            after, storage = self._read_relations(), self._read_storage()
            written = {
                oid
                for oid, each in after.items()
                if each.write_count != (before[oid].write_count if oid in before else 0)
            }
            written.update(recording.list_rewritten_tables(old_storage, storage))
            self.written_oids |= written
            repeats = self._is_repeatable(statements, words, before, written)
            if changes_schema and not repeats:
                for oid in recording.list_extended_tables(old_storage, storage) - written:
                    fills = session.execute(recording.build_fill_query(oid, old_storage[oid].column_count))
                    sql += "".join(f"\n;{fill}" for (fill,) in fills)
            max_bytes = MAX_ROWS_LENGTH if max_row_count == MAX_ROW_COUNT else MAX_REPEATABLE_ROWS_LENGTH
            needs_copy = changes_schema or sql.startswith(recording.COPY_PREFIX)
            rows = self._record_rows(
                written, before, storage, max_bytes, needs_copy=needs_copy, repeats=repeats
            )
            sets_sequences = bool(written) and may_set_sequences(session, sql)
            sequence_statements = self._take_statements(rows, sets_sequences=sets_sequences)
        # A write without an effect here could have one on a copy with other unmanaged rows.
        if not (written or changes_schema or keyword in (*_COMMAND_KEYWORDS, "select")):
            sql = sql if keyword == "notify" or _EFFECT_PATTERN.search(sql) else ""
        altered_ids, read_ids = _compare_relations(before, after, words)
        if keyword in ("alter", "drop"):  # A cascade reaches only the tables that a copy has.
            unnamed_ids = {oid for oid, each in before.items() if each.name not in words}
            unnamed_ids -= {oid for oid in unnamed_ids if self._may_be_logged(oid)}
            altered_ids, read_ids = altered_ids - unnamed_ids, read_ids - unnamed_ids
        has_source = words.count("from") > (keyword == "delete") or "using" in words or "table" in words[2:]
        if not (sql or has_source) and keyword in _TARGET_KEYWORDS:
            read_ids = set()  # It uses only its target, so no row can have been copied.
        repeats &= not sequence_statements
        self.recording.steps.append(
            RecordedStep(sql, repeats, changes_schema, altered_ids, read_ids, rows, sequence_statements)
        )

    def _get_max_row_count(
        self, statements: list[Tokens], words: list[str], relations: dict[int, _Relation]
    ) -> int:
        """Record only a few rows of a statement whose text can be logged in their place."""
        other_names = {
            each.name for oid, each in relations.items() if oid not in self.recording.old_managed_ids
        }
        is_plain = statements[0][0] != "insert" and is_repeatable(statements[0])
        return _MAX_REPEATABLE_ROW_COUNT if is_plain and other_names.isdisjoint(words) else MAX_ROW_COUNT

    def _is_repeatable(
        self, statements: list[Tokens], words: list[str], relations: dict[int, _Relation], written: set[int]
    ) -> bool:
        names = set(words)
        if any(each.kind == "v" and each.name in names for each in relations.values()):
            return False
        if (tokens := statements[0])[0] == "insert":
            has_column_list = tokens.find_token(0, "(") < tokens.find_token(0, "select", "values")
            listed = set(words[: words.index(")")]) if has_column_list and "default" not in names else set()
            defaults = self._session.execute(_DEFAULTS_SQL, (list(written),)).fetchall()
            if not all(
                name in listed or has_constant_result(Tokens(sql, "postgres")) for name, sql in defaults
            ):
                return False
        return all(map(is_repeatable, statements))

    def _record_rows(
        self,
        written: set[int],
        before: dict[int, _Relation],
        storage: dict[int, recording.TableStorage],
        max_copied_bytes: int,
        *,
        needs_copy: bool,
        repeats: bool,
    ) -> dict[int, list[str] | None]:
        """Copy the tables whose changes the triggers miss. Return an empty list for each recorded table."""
        [(row_count,)] = self._session.execute(f"SELECT last_value FROM {_COUNTER}")
        is_complete = not needs_copy and row_count <= MAX_ROW_COUNT
        if not is_complete:
            self._session.execute(f"TRUNCATE {recording.NAME}")
        rows: dict[int, list[str] | None] = {}
        for oid in sorted(written):
            if is_complete and oid in before and before[oid].is_recorded:
                rows[oid] = []
            elif self._may_be_logged(oid) and oid in storage and storage[oid].byte_count <= max_copied_bytes:
                self._session.execute(recording.build_copy_command(oid, is_repeatable=repeats))
                rows[oid] = []
            else:
                rows[oid] = None
        return rows

    def _take_statements(
        self, rows: dict[int, list[str] | None] | None = None, *, sets_sequences: bool
    ) -> list[str]:
        """Add the recorded statements to `rows`, and return those for the sequences that have changed."""
        self._session.execute(recording.build_flush_command(sets_sequences=sets_sequences))
        old_states, self._sequence_states = self._sequence_states, set()
        sequence_statements = []
        for encoded_sql, oid, state in self._session.execute(recording.TAKE_SQL):
            sql = recording.decode_text(encoded_sql)
            if state is not None:
                self._sequence_states.add(state)
                sequence_statements += [sql] * (state not in old_states)
            elif rows and (statements := rows[oid]) is not None:
                statements.append(sql)
        return sequence_statements


def _get_group_key(tokens: Tokens) -> object:
    """Consecutive statements that insert literal rows into the same columns are one step."""
    index = tokens.find_token(0, "values")
    is_literal = tokens[0] == "insert" and tokens[index] == "values" and is_repeatable(tokens)
    return tokens.get_text(0, index) if is_literal else object()


def _compare_relations(
    before: dict[int, _Relation], after: dict[int, _Relation], words: list[str]
) -> tuple[set[int], set[int]]:
    """Return the tables that a statement has altered, and those that it has read."""
    sources = {word for previous, word in pairwise(words) if previous in (".", "from", "join", "like")}
    altered_ids, read_ids = set(), set()
    for oid, relation in (before | after).items():
        old = before.get(oid)
        if relation.kind == "v":
            continue
        if old is None or oid not in after or old.version != relation.version:
            altered_ids.add(oid)
        elif old.scan_count != relation.scan_count or (
            relation.is_locked and (not old.is_locked or relation.name in sources)
        ):
            read_ids.add(oid)
    return altered_ids, read_ids


def wrap_statement(sql: str, requirement: Requirement) -> str:
    if requirement is Requirement.REQUIRED:
        return sql
    is_unmanaged = requirement is Requirement.UNMANAGED
    block = _OPTIONAL_BLOCK.format(
        sql=quote_executable_text(sql),
        condition=f"current_setting('{_SKIP_FLAG}', true) IS DISTINCT FROM 'on'" if is_unmanaged else "true",
        on_skip=f"SET LOCAL {_SKIP_FLAG} = on;" if is_unmanaged else "",
    )
    return f"DO {quote_text(block)}"
