"""What the index advisor needs from a query planner."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from dejima.sql.syntax import Syntax
from dejima.sql.text import quote_name, quote_names


class Candidate(NamedTuple):
    """An index that does not exist."""

    table: str
    columns: tuple[str, ...]

    def build_sql(self, dialect: Syntax, name: str = "") -> str:
        name = quote_name(name or f"{self.table.split('.')[-1]}_by_{'_'.join(self.columns)}")
        return f"CREATE INDEX {name} ON {dialect.quote_table(self.table)} ({quote_names(self.columns)});"


class Plan(NamedTuple):
    scanned_tables: list[str]
    """One entry for each scan."""
    key_lengths: dict[Candidate, int]
    """The number of leading columns by which the plan searches each candidate that it uses."""


class Planner(Protocol):
    def explain_statement(self, sql: str, candidates: Sequence[Candidate] = ()) -> Plan:
        """Return the plan that `sql` would have on large tables if `candidates` existed."""


def name_candidates(candidates: Sequence[Candidate]) -> dict[str, Candidate]:
    return {f"dejima_candidate_{number}": candidate for number, candidate in enumerate(candidates)}
