"""Runs a migration statement by statement without committing it, and records the rows that each changes."""

import json
from collections.abc import Iterator, Set
from contextlib import contextmanager
from itertools import groupby, pairwise
from typing import NamedTuple

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.connection import Session
from dejima.backends.postgresql.scans import (
    build_execution,
    may_set_sequences,
)
from dejima.backends.postgresql.schema.migration_effects import SessionEffects
from dejima.backends.postgresql.schema.migration_replay import wrap_foreign_key, wrap_statement
from dejima.backends.postgresql.sessions import recording
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.engine.migrations.steps import (
    MAX_REPEATABLE_ROWS_LENGTH,
    MAX_ROW_COUNT,
    MAX_ROWS_LENGTH,
    RecordedStep,
    Recording,
    Requirement,
)
from dejima.sql.repeatability import has_constant_result, is_repeatable, list_called_names
from dejima.sql.tokens import Tokens, split_statements, split_words

_PLANNER_SETTINGS = tuple(f"enable_{name}" for name in ("bitmapscan", "hashjoin", "material", "seqscan"))
"""The connection that applies commits has them off."""
_SETTINGS_SQL = """SELECT 'SELECT pg_catalog.set_config(' || quote_literal(name) || ', '
    || quote_literal(current_setting(name)) || ', true)' FROM unnest(%s::text[]) AS name"""
_MAX_REPEATABLE_ROW_COUNT = 10_000
_COUNTER = "dejima.row_count"
_TRIGGER_SQL = f"""CREATE OR REPLACE TRIGGER {OWN_SCHEMA} AFTER INSERT OR UPDATE OR DELETE ON {{0}}
FOR EACH ROW WHEN ({recording.INCREMENT.format(_COUNTER)} <= {MAX_ROW_COUNT})
EXECUTE FUNCTION {recording.NAME}();
ALTER TABLE {{0}} ENABLE ALWAYS TRIGGER {OWN_SCHEMA}"""
_RELATIONS_SQL = f"""WITH locks AS MATERIALIZED (
    SELECT relation, mode FROM pg_locks WHERE pid = pg_backend_pid())
SELECT oid, oid::regclass::text AS sql_name, relname::text, relkind::text,
    relpersistence = 't' AS is_temporary,
    EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND {recording.IS_GUARD}) AS is_guarded,
    pg_has_role(relowner, 'USAGE'),
    EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '{OWN_SCHEMA}' AND tgenabled = 'A'),
    oid IN (SELECT relation FROM locks) AS is_locked,
    relkind = 'f' AND (oid, 'RowExclusiveLock') IN (TABLE locks) AS is_written_remotely,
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
_DETACHED_TABLES_SQL = f"""SELECT tgrelid FROM pg_trigger WHERE {recording.IS_GUARD}
GROUP BY tgrelid HAVING bool_and(tgtype & 1 = 0)"""
"""A detached partition loses its row triggers, and keeps its statement triggers."""
_DEFAULTS_SQL = """SELECT attname::text, pg_get_expr(adbin, adrelid)
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
WHERE adrelid = ANY (%s::oid[]) AND attgenerated = '' AND pg_get_expr(adbin, adrelid) !~ '^nextval'"""
_COMMAND_KEYWORDS = ("alter", "comment", "create", "drop", "grant", "reset", "revoke", "set")
"""Such a statement writes rows only together with the schema."""
_TEXT_KEYWORDS = (*_COMMAND_KEYWORDS, "analyze", "select")
"""Such a statement is logged even if it has had no effect on a table."""
_TARGET_KEYWORDS = ("delete", "lock", "update")


class _Relation(NamedTuple):
    sql_name: str
    name: str
    kind: str
    is_temporary: bool
    is_guarded: bool
    is_owned: bool
    is_recorded: bool
    is_locked: bool
    is_written_remotely: bool
    """It is a foreign table that this or an earlier statement has written, which no count shows."""
    scan_count: int
    write_count: int
    version: str
    """Changes with the definition."""


class Recorder:
    def __init__(self, session: Session, script: str) -> None:
        """`session` has an open transaction with the settings of a migration."""
        self._session, self._script = session, script
        names = [*recording.SCRIPT_SETTINGS, *_PLANNER_SETTINGS]
        self._settings = [sql for (sql,) in session.execute(_SETTINGS_SQL, (names,))]
        self.recording = Recording()
        self._sequence_states: set[str] = set()
        self._foreign_key_statements: set[str] = set()
        self.written_oids: set[int] = set()
        with self._use_own_settings() as suspended_values:
            self._effects = SessionEffects(session, script)
            session.execute(";".join(recording.PREPARATION_STATEMENTS))
            self._effects.take_setting_changes(suspended_values)
            relations = self._read_relations()
            self._take_statements(sets_sequences=False)
            self.recording.detached_ids = {oid for (oid,) in session.execute(_DETACHED_TABLES_SQL)}
        self.recording.old_names = {oid: each.name for oid, each in relations.items()}
        self.recording.old_managed_ids = {oid for oid, each in relations.items() if each.is_guarded}

    def run_script(self) -> None:
        """Run the script, and then remove the objects of the recording and restore the settings."""
        statements = (
            Tokens(sql, POSTGRESQL_SYNTAX) for sql in split_statements(self._script, POSTGRESQL_SYNTAX)
        )
        for _, group in groupby(statements, _get_group_key):
            self._run_step(list(group))
        resets = [*self._effects.list_restoring_statements(), *self._settings]
        self._session.execute(";".join(["SET LOCAL ROLE NONE", *resets, *recording.REMOVAL_STATEMENTS]))
        self.recording.final_ids = {
            oid for oid, each in self._read_relations().items() if not each.is_temporary
        }

    def build_script(self, managed_oids: Set[int]) -> str:
        """Return the script to log. `managed_oids` are the managed tables after the migration."""
        self.recording.final_managed_ids = set(managed_oids)
        settings = [(sql, Requirement.OPTIONAL) for sql in self._settings]
        statements = [
            *settings,
            *(
                (wrap_foreign_key(sql) if sql in self._foreign_key_statements else sql, requirement)
                for sql, requirement in self.recording.list_statements()
            ),
            ("SET LOCAL ROLE NONE", Requirement.REQUIRED),
            *((sql, Requirement.OPTIONAL) for sql in self._effects.list_restoring_statements()),
        ]
        return "\n;".join(wrap_statement(*each) for each in statements + settings if each[0])

    @contextmanager
    def _use_own_settings(self) -> Iterator[dict[str, str]]:
        """Suspend the script's role and search path, and yield their values."""
        [values] = self._session.execute(
            "SELECT current_setting('role') AS role, current_setting('search_path')"
        )
        sql = "SELECT set_config('role', %s, true) AS role, set_config('search_path', %s, true)"
        self._session.execute(sql, ("none", "pg_catalog"))
        yield dict(zip(("role", "search_path"), values, strict=True))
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
        words = split_words(sql, POSTGRESQL_SYNTAX)
        with self._use_own_settings():
            before = self._read_relations()
            if keyword not in _COMMAND_KEYWORDS and self._add_triggers(before):
                before = self._read_relations()
            repeats = self._has_repeatable_text(statements[0])  # Only repeatable ones share a step.
            max_row_count = self._get_max_row_count(keyword, words, before) if repeats else MAX_ROW_COUNT
            session.execute(f"SET LOCAL {_COUNTER} = {MAX_ROW_COUNT - max_row_count}")
            old_storage, catalog_write_count = self._read_storage(), self._count_catalog_writes()
        # In the subtransaction that created a table's file, TRUNCATE would leave no trace in the catalogs.
        has_notified = self._effects.execute_statement(
            f"SAVEPOINT step; {build_execution(sql)}; RELEASE step"
        )
        with self._use_own_settings() as suspended_values:
            setting_statements = self._effects.take_setting_changes(suspended_values)
            changes_schema = has_notified or self._count_catalog_writes() != catalog_write_count
            after, storage = self._read_relations(), self._read_storage()
            written = {
                oid
                for oid, each in after.items()
                if each.write_count != (before[oid].write_count if oid in before else 0)
            }
            written.update(recording.list_rewritten_tables(old_storage, storage))
            self.written_oids |= written
            changes_schema |= _may_write_remotely(sql, before, after, written)
            if keyword == "insert":
                repeats = repeats and self._has_constant_defaults(statements[0], words, written)
            if keyword not in ("alter", "do"):
                views = (each for each in after.values() if each.kind == "v" and each.is_locked)
                repeats &= {view.name for view in views}.isdisjoint(words)
            if changes_schema and not repeats:
                for oid in recording.list_extended_tables(old_storage, storage) - written:
                    fills = session.execute(recording.build_fill_query(oid, old_storage[oid].column_count))
                    sql += "".join(f"\n;{fill}" for (fill,) in fills)
            max_bytes = MAX_ROWS_LENGTH if max_row_count == MAX_ROW_COUNT else MAX_REPEATABLE_ROWS_LENGTH
            needs_copy = changes_schema or sql.startswith(recording.COPY_PREFIX)
            rows = self._record_rows(
                written, before, storage, max_bytes, needs_copy=needs_copy, repeats=repeats
            )
            is_plain_text = not written and (changes_schema or keyword in _TEXT_KEYWORDS)
            sets_sequences = not is_plain_text and may_set_sequences(session, sql)
            sequence_statements = self._take_statements(rows, sets_sequences=sets_sequences)
        if not (written or is_plain_text):
            sql = ""  # A write without an effect here could have one on a copy with other unmanaged rows.
        altered_ids, read_ids = _compare_relations(before, after, words)
        if keyword in ("alter", "drop"):  # A cascade reaches only the tables that a copy has.
            unnamed_ids = {oid for oid, each in before.items() if each.name not in words}
            unnamed_ids -= {oid for oid in unnamed_ids if self._may_be_logged(oid)}
            altered_ids, read_ids = altered_ids - unnamed_ids, read_ids - unnamed_ids
        logged_flags = {self._may_be_logged(oid) for oid in altered_ids | read_ids}
        if keyword == "alter" and "references" in words and logged_flags == {False, True} and not rows:
            self._foreign_key_statements.add(statements[0].sql)
        has_source = words.count("from") > (keyword == "delete") or "using" in words or "table" in words[2:]
        if keyword == "analyze" or (not (sql or has_source) and keyword in _TARGET_KEYWORDS):
            read_ids = set()  # It uses only its target, so no row can have been copied.
        if keyword not in ("alter", "do") or "add" in words:  # Widening an identity alters its sequence.
            repeats &= not sequence_statements
        state_statements = sequence_statements + ([] if is_plain_text else setting_statements)
        step = RecordedStep(sql, repeats, changes_schema, altered_ids, read_ids, rows, state_statements)
        step.uses_sequence = bool(sequence_statements)
        self.recording.steps.append(step)

    def _get_max_row_count(self, keyword: str, words: list[str], relations: dict[int, _Relation]) -> int:
        """Record only a few rows of a repeatable statement whose text can be logged in their place."""
        other_names = {
            each.name for oid, each in relations.items() if oid not in self.recording.old_managed_ids
        }
        is_plain = keyword != "insert" and other_names.isdisjoint(words)
        return _MAX_REPEATABLE_ROW_COUNT if is_plain else MAX_ROW_COUNT

    def _has_repeatable_text(self, tokens: Tokens) -> bool:
        if tokens.sql.startswith(recording.CHANGES_PREFIX):
            return True
        query = recording.IMMUTABLE_FUNCTIONS_SQL.format("%s")
        rows = self._session.execute(query, (json.dumps(list_called_names(tokens)),))
        return is_repeatable(tokens, {recording.decode_text(name) for (name,) in rows})

    def _has_constant_defaults(self, insert: Tokens, words: list[str], written: set[int]) -> bool:
        has_column_list = insert.find_token(0, "(") < insert.find_token(0, "select", "values")
        listed = set(words[: words.index(")")]) if has_column_list and "default" not in words else set()
        defaults = self._session.execute(_DEFAULTS_SQL, (list(written),)).fetchall()
        return all(
            name in listed or has_constant_result(Tokens(sql, POSTGRESQL_SYNTAX)) for name, sql in defaults
        )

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
        [(row_count,)] = self._session.execute(f"SELECT current_setting('{_COUNTER}')::bigint")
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


def _may_write_remotely(
    sql: str, before: dict[int, _Relation], after: dict[int, _Relation], written: set[int]
) -> bool:
    """Return whether the statement `sql`, which has changed the tables `written`, may write a foreign one."""
    return any(
        not (written and oid in before and before[oid].is_written_remotely) or each.name in sql.lower()
        for oid, each in after.items()
        if each.is_written_remotely
    )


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
