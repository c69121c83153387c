"""Turns the recorded run of a migration into a script that gives every copy the same managed rows.

A copy may have another physical row order and other indexes, and old unmanaged tables or none. So the script
has the rows of a statement in place of its text, unless they are many and the text determines them.
"""

import re
from collections.abc import Iterator, Sequence, Set
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

from dejima.engine.interface import Commit
from dejima.errors import DejimaError
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table

CONFLICT_CAUSE = "a transaction has changed the unmanaged rows that the migration changes"
MAX_ROW_COUNT = 1_000_000
"""Of the row images that are recorded for one statement."""
MAX_ROWS_LENGTH = 32 << 20
"""Of the SQL for all logged rows of a migration."""
MAX_REPEATABLE_ROWS_LENGTH = 256 << 10
"""A repeatable statement with more SQL for its rows is logged as text."""
_LAST_VALUE_PATTERN = re.compile(r"\blastval\s*\(", re.IGNORECASE)
_COLUMN_DROP_PATTERN = re.compile(r"\balter\b.*\bdrop\b", re.DOTALL | re.IGNORECASE)


class NewMigration(Commit):
    """A migration at its first apply, where no statement may be skipped. The log has a plain `Commit`."""


class InPlaceMigration(NewMigration):
    """It keeps the sets of managed and unmanaged tables, and the running shares still compile afterwards."""


class Requirement(Enum):
    """What a replay does if a statement fails."""

    REQUIRED = "required"
    """It stops."""
    OPTIONAL = "optional"
    """It continues. The statement changes no table."""
    UNMANAGED = "unmanaged"
    """It skips all further statements of this kind, so that none drops a table whose copy has failed."""


class RecordedMigration(NamedTuple):
    logged_sql: str
    catalog: Catalog
    """After the migration."""
    changed_tables: list[Table]
    """The managed tables whose rows may have changed, with their new definitions."""
    unmanaged_oids: Sequence[int] = ()
    """As in `MigrationVerdict`."""
    unlogged_tables: Sequence[str] = ()
    """The managed tables that have rows of a formerly unmanaged table, which `logged_sql` lacks."""


@dataclass
class RecordedStep:
    """The effect of one statement. A table's id stays the same when it is renamed."""

    sql: str
    """Empty for a statement that had no effect and is not logged."""
    is_repeatable: bool
    """Its result follows from the rows of the tables that it reads."""
    changes_schema: bool
    """Or it has another effect that only its text repeats."""
    altered_ids: Set[int]
    """The tables that it created, altered or dropped."""
    read_ids: Set[int]
    rows: dict[int, list[str] | None]
    """By written table, the statements that repeat the change, or None if they were not recorded."""
    state_statements: Sequence[str] = ()
    """They repeat its changes of sequences and settings."""
    uses_sequence: bool = False


@dataclass
class Recording:
    steps: list[RecordedStep] = field(default_factory=list)
    names: dict[int, str] = field(default_factory=dict)
    old_names: dict[int, str] = field(default_factory=dict)
    """Of the tables that existed before the migration."""
    old_managed_ids: set[int] = field(default_factory=set)
    detached_ids: set[int] = field(default_factory=set)
    """The former partitions among `old_managed_ids`. The log lacks the direct writes of their rows."""
    final_ids: set[int] = field(default_factory=set)
    """The permanent tables that exist after it."""
    final_managed_ids: set[int] = field(default_factory=set)
    source_ids: set[int] = field(default_factory=set)
    """Set by `list_statements`: the unmanaged sources of logged rows, if the script changes one."""

    @property
    def old_ids(self) -> Set[int]:
        return self.old_names.keys()

    def list_statements(self) -> list[tuple[str, Requirement]]:
        """Return the statements to log. Raise `DejimaError` if a replay could give other managed rows."""
        logged_ids = self.old_managed_ids | (self.final_managed_ids - self.old_ids)
        self._check_copied_tables(logged_ids)
        try:
            return list(self._convert_steps(logged_ids))
        except DejimaError:  # A managed table may be rebuilt through one that the migration drops again.
            return list(self._convert_steps(logged_ids | (self.names.keys() - self.old_ids - self.final_ids)))

    def list_changed_ids(self) -> set[int]:
        """Return the managed tables that are new, have replaced another, or whose rows may have changed."""
        written_ids = {table_id for step in self.steps for table_id, rows in step.rows.items() if rows != []}
        written_ids |= {
            table_id
            for table_id, name in self.old_names.items()
            if name != self.names[table_id] and self.names[table_id] in self.old_names.values()
        }
        return (written_ids & self.old_managed_ids) | (self.final_managed_ids - self.old_ids)

    def list_unmanaged_ids(self) -> set[int]:
        """Return the existing unmanaged tables that were altered or written, and `source_ids`."""
        changed_ids = {table_id for step in self.steps for table_id in (*step.altered_ids, *step.rows)}
        return changed_ids & (self.old_ids - self.old_managed_ids) | self.source_ids

    def list_adopted_ids(self) -> set[int]:
        """Return the existing unmanaged tables that become managed, whatever their new names."""
        return (self.final_managed_ids & self.old_ids) - self.old_managed_ids

    def _check_copied_tables(self, logged_ids: set[int]) -> None:
        """Refuse to change or drop an unmanaged table after a copy of its rows into the log.

        The copy has the rows of the recording, but the change also reaches those committed before the apply.
        """
        source_ids = {table_id: {table_id} for table_id in self.old_ids - self.old_managed_ids}
        """By table, the unmanaged tables from which its rows are derived."""
        copied_ids, logged_source_ids, changed_ids = (
            set[int](),
            set[int](),
            set(self.old_ids - self.final_ids),
        )
        for step in self.steps:
            read_ids = {each for table_id in step.read_ids for each in source_ids.get(table_id, ())}
            for table_id in step.rows:
                source_ids.setdefault(table_id, set()).update(read_ids)
                copied_ids |= read_ids - {table_id}
            if not (step.sql and logged_ids.isdisjoint(step.rows)):
                copied_ids |= read_ids
                logged_source_ids |= read_ids
            changed_ids |= copied_ids & step.rows.keys()
            if _COLUMN_DROP_PATTERN.search(step.sql):
                changed_ids |= copied_ids & step.altered_ids
        if refused_ids := logged_source_ids & changed_ids:
            raise DejimaError(
                f"it copies rows of the unmanaged table {self.old_names[min(refused_ids)]} and then changes "
                "or drops that table, which would lose direct writes that commit meanwhile; stop its "
                "writers, copy the rows in one migration, and change the table afterwards"
            )
        if not logged_source_ids.isdisjoint(self.list_unmanaged_ids()):
            self.source_ids = logged_source_ids

    def _convert_steps(self, logged_ids: set[int]) -> Iterator[tuple[str, Requirement]]:
        """Every copy has the rows of the tables with `logged_ids`."""
        varying_ids, total_length, has_last_value = set[int](), 0, True
        for step in self.steps:
            changed_ids = step.altered_ids | step.rows.keys()
            is_text = True
            if changed_ids.isdisjoint(logged_ids):
                if not has_last_value and _LAST_VALUE_PATTERN.search(step.sql) and step.rows:
                    raise DejimaError(
                        "lastval() cannot pass a key of a managed table to an unmanaged one; use currval()"
                    )
                if not step.is_repeatable or not varying_ids.isdisjoint(step.read_ids):
                    varying_ids |= step.rows.keys()
                yield step.sql, Requirement.UNMANAGED if changed_ids else Requirement.OPTIONAL
            else:
                other_ids = set((changed_ids | step.read_ids) - logged_ids)
                self._check_other_tables(step, other_ids, varying_ids & self.final_ids)
                detached_source_ids = (step.read_ids & self.detached_ids) - step.rows.keys()
                is_repeatable = step.is_repeatable and not (other_ids or detached_source_ids)
                max_length = MAX_REPEATABLE_ROWS_LENGTH if is_repeatable else MAX_ROWS_LENGTH - total_length
                rows = _join_rows(step, max_length)
                if rows is None and not is_repeatable:
                    raise DejimaError(
                        f"a statement computes too many rows of table {self.names[min(step.rows)]} for the "
                        "log, and a replay could compute others; fill the table with ordinary writes"
                    )
                is_text = rows is None or step.changes_schema
                statements = [step.sql] if is_text else []
                yield from ((sql, Requirement.REQUIRED) for sql in statements + (rows or []))
                total_length += sum(map(len, rows or ()))
            if step.uses_sequence:
                has_last_value = is_text and bool(step.sql)
            yield from ((sql, Requirement.OPTIONAL) for sql in step.state_statements)

    def _check_other_tables(self, step: RecordedStep, other_ids: set[int], varying_ids: set[int]) -> None:
        """`step` changes a managed table, and also uses the unmanaged tables with `other_ids`."""
        if step.changes_schema:
            # A new foreign key makes the table that it references managed.
            refused_ids = other_ids if step.rows else other_ids - self.final_managed_ids
        else:
            refused_ids = other_ids & (varying_ids | step.rows.keys())
        if refused_ids:
            raise DejimaError(
                f"a statement that changes a managed table depends on the unmanaged table "
                f"{self.names[min(refused_ids)]}, which a mirror or a backup may lack; change the two kinds "
                "of tables in separate migrations, and copy rows with INSERT or UPDATE"
            )


def _join_rows(step: RecordedStep, max_length: int) -> list[str] | None:
    statements: list[str] = []
    for table_statements in step.rows.values():
        if table_statements is None:
            return None
        statements += table_statements
    return statements if not statements or sum(map(len, statements)) <= max_length else None
