"""Checks deferred constraints, which the server would check only at a commit that a trial never reaches."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.backends.postgresql.statements import Query
from dejima.engine.backend import Operation
from dejima.engine.refusals import FOREIGN_KEY_VIOLATION, UNIQUE_VIOLATION
from dejima.model.changes import Row
from dejima.rules.rows import RowGetter, build_getter
from dejima.sql.text import quote_name


class KeyCheck(NamedTuple):
    query: Query
    """Returns a row if the constraint is violated for the key in its parameters."""
    refusal: tuple[str, str, str]
    get_key: RowGetter
    reads_new_image: bool


def _build_mode_queries(constraint_names: Sequence[str]) -> list[Query]:
    """Return the queries that make the constraints immediate and deferred, or none without constraints."""
    names = ", ".join(constraint_names)
    return [Query(f"SET CONSTRAINTS {names} {mode}", ()) for mode in ("IMMEDIATE", "DEFERRED") if names]


class DeferredConstraints:
    """Keys are checked by queries, so that replayed operations are covered too."""

    def __init__(self, tables: Mapping[str, StoredTable], *, checks_all_deferrable: bool) -> None:
        self.key_checks: dict[str, list[KeyCheck]] = {}
        trigger_names = []
        for table in tables.values():
            for constraint in table.constraints:
                if not (constraint.condeferrable if checks_all_deferrable else constraint.condeferred):
                    continue
                parent = next((each for each in tables.values() if each.oid == constraint.parent), None)
                if constraint.is_simple_key and (parent or constraint.contype != "f"):
                    self._add_key_checks(constraint, table, parent)
                else:
                    trigger_names.append(constraint.sql_name)
        self.trigger_queries = _build_mode_queries(trigger_names)
        """These fire the pending events of all other constraints."""
        self.exclusion_queries = _build_mode_queries(
            [
                constraint.sql_name
                for table in tables.values()
                for constraint in table.constraints
                if constraint.contype == "x" and constraint.condeferrable and not constraint.condeferred
            ]
        )
        """For the exclusion constraints that the server checks at the end of each statement."""

    def _add_key_checks(self, constraint: Any, table: StoredTable, parent: StoredTable | None) -> None:
        columns = list(map(quote_name, constraint.columns))
        selection = " AND ".join(
            f"c.{quote_name(name)} = "
            + POSTGRESQL_DIALECT.format_key_value(f"${number}", table.columns[name].declared_type)
            for number, name in enumerate(constraint.columns, 1)
        )
        sql = f"SELECT 1 FROM {table.sql_name} AS c WHERE {selection}"
        sides = [(table, constraint.columns, True)]
        if parent is None:
            sql, violation = f"{sql} OFFSET 1", UNIQUE_VIOLATION
        else:
            pairs = zip(columns, constraint.parent_columns, strict=True)
            link = " AND ".join(f"p.{quote_name(target)} = c.{name}" for name, target in pairs)
            sql += f" AND NOT EXISTS (SELECT FROM {parent.sql_name} AS p WHERE {link})"
            violation = FOREIGN_KEY_VIOLATION
            sides.append((parent, constraint.parent_columns, False))
        query = Query(f"{sql} LIMIT 1", range(len(columns)))
        refusal = (*violation, f"constraint {constraint.sql_name}")
        for side, names, reads_new_image in sides:
            check = KeyCheck(query, refusal, build_getter(side.layout.columns, names), reads_new_image)
            self.key_checks.setdefault(side.name, []).append(check)

    def list_key_checks(self, operations: Sequence[Operation]) -> Iterator[tuple[KeyCheck, Row]]:
        for table, old, new in operations:
            for check in self.key_checks.get(table, ()):
                image = new if check.reads_new_image else old
                is_unchanged = old and new and check.get_key(old) == check.get_key(new)
                if image and not is_unchanged and None not in (key := check.get_key(image)):
                    yield check, key
