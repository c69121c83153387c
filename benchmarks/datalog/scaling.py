"""Times a one-row update of one rule file on SQLite databases of different sizes.

A database consists of copies of one small random state. Each copy renames every value, except the constants
of the rules and the values of the sources that a constraint requires to be non-empty, which are not copied.
"""

import re
import time
from contextlib import ExitStack, closing
from pathlib import Path
from statistics import median

from benchmarks.datalog.generation import DataGenerator
from benchmarks.datalog.reference import Reference, Tables
from benchmarks.datalog.schemas import (
    GROUP,
    TABLE,
    define_table,
    find_declared_key,
    format_value,
    get_view_key,
    list_writes,
    write_alliance,
)
from dejima.backends.connect import open_database
from dejima.config.alliance import load_alliance
from dejima.config.document import read_text
from dejima.config.peer import load_peer
from dejima.engine.interface import Commit, Database, Step
from dejima.errors import DejimaError
from dejima.model.changes import Row, RowChange
from dejima.proofs.plans.advice import IndexAdvisor

_COPY_OFFSET = 10_000
_MAX_ATTEMPT_COUNT = 600
_ROUND_COUNT = 9
_UPDATES_PER_ROUND = 100


class Workload:
    """A state that can be copied, and a change of one view row that the rules accept in each copy."""

    def __init__(self, rule_file: Path, seed: int) -> None:
        self._rule_file = rule_file
        self._reference = reference = Reference(read_text(rule_file))
        self._program = reference.program
        self._generator = generator = DataGenerator(reference, seed)
        self.random = generator.random
        requirements = [
            rule for rule in self._program.constraints if all(atom.is_negated for atom in rule.atoms)
        ]
        self._fixed_sources = {atom.predicate for rule in requirements for atom in rule.atoms}
        for attempt in range(_MAX_ATTEMPT_COUNT):
            self._state = state = generator.generate_state(attempt % 20)
            self._fixed_values = {
                v for name in self._fixed_sources for row in state.get(name, ()) for v in row
            }
            if view := sorted(reference.compute_view(state)):
                self._old = self.random.choice(view)
                self._new = generator.change_column(reference.view, self._old)
                if self._new not in view and self._is_accepted():
                    return
        raise DejimaError(f"no one-row update is accepted after attempt_count={_MAX_ATTEMPT_COUNT}")

    def _is_renamed(self, relation: str, index: int, value: object) -> bool:
        constants = self._generator.constants.get((relation, index), ())
        return not (isinstance(value, bool) or value in constants or value in self._fixed_values)

    def _copy_row(self, relation: str, row: Row, number: int) -> Row:
        return tuple(
            value + (f"-{number}" if isinstance(value, str) else number * _COPY_OFFSET)
            if self._is_renamed(relation, index, value)
            else value
            for index, value in enumerate(row)
        )

    def _is_accepted(self) -> bool:
        reference, numbers = self._reference, (1, 2, 3)
        state: Tables = {
            name: {self._copy_row(name, row, number) for row in rows for number in numbers}
            for name, rows in self._state.items()
        }
        copied = state.keys() - self._fixed_sources
        if any(
            len(state[name]) != len(numbers) * len(self._state[name]) or not state[name] for name in copied
        ):
            return False
        view = reference.compute_view(state)
        old, new = (
            {self._copy_row(reference.view, row, n) for n in (1, 2)} for row in (self._old, self._new)
        )
        if len(old | new) < 4 or not old <= view or reference.count_violations(state):
            return False
        result = reference.put_view(state, view - old | new)
        return result is not None and reference.compute_view(result) == view - old | new

    def count_copies(self, row_count: int) -> int:
        """Return the number of copies that give the largest source `row_count` rows."""
        return row_count // max(
            len(rows) for name, rows in self._state.items() if name not in self._fixed_sources
        )

    def build_changes(self, copy_number: int) -> list[RowChange]:
        old, new = (self._copy_row(self._reference.view, row, copy_number) for row in (self._old, self._new))
        old_key, new_key = (tuple(row[index] for index in get_view_key(self._program)) for row in (old, new))
        if old_key == new_key:
            return [(TABLE, old_key, old, new)]
        return [(TABLE, old_key, old, None), (TABLE, new_key, None, new)]

    def _build_copy_statement(self, name: str, row: Row, copy_count: int) -> str:
        items = list(map(format_value, row))
        for index, value in enumerate(row):
            if self._is_renamed(name, index, value):
                items[index] += " || '-' || n" if isinstance(value, str) else f" + n * {_COPY_OFFSET}"
        numbers = f"SELECT 1 UNION ALL SELECT n + 1 FROM copy_number WHERE n < {copy_count}"
        query = f"WITH RECURSIVE copy_number(n) AS ({numbers}) SELECT {', '.join(items)} FROM copy_number"
        return f'INSERT INTO "{name}" {query}'

    def create_database(self, directory: Path, row_count: int) -> Database:
        """Load the copies, with the declared keys and the indexes that `check` suggests."""
        sources = self._program.sources
        statements = [define_table(sources[name], find_declared_key(self._program, name)) for name in sources]
        with closing(self._open_member(directory / "empty", statements)) as database:
            warnings = IndexAdvisor(database).list_warnings(database.views[f"{GROUP}_{TABLE}"])
        for name, rows in self._state.items():
            if name in self._fixed_sources:
                statements += list_writes(sources[name], set(), rows)
            else:
                statements += [
                    self._build_copy_statement(name, row, self.count_copies(row_count))
                    for row in sorted(rows)
                ]
        statements += dict.fromkeys(re.findall(r"(CREATE INDEX .*);", "\n".join(warnings)))
        return self._open_member(directory / "loaded", [*statements, "ANALYZE"])

    def _open_member(self, directory: Path, statements: list[str]) -> Database:
        write_alliance(directory, self._rule_file, self._program, statements, set())
        alliance = load_alliance(directory)
        config = load_peer(directory, alliance, "member")
        return open_database(alliance, config, f"sqlite:///{directory}/member.db", durable=False)


def _time_update(database: Database, changes: list[RowChange]) -> float:
    """Return the CPU seconds of the trial and the commit of one incoming change."""
    position = database.get_applied_position() + 1
    start = time.process_time()
    trial = database.run_trial([Step(incoming=[(GROUP, changes)])])
    database.apply_commits([Commit(str(position), trial.operations, [])], position, 0.0)
    seconds = time.process_time() - start
    if set(trial.steps[0].changes.get(GROUP, ())) != set(changes):
        raise DejimaError(f"changes={changes} have the result {trial.steps[0]}")
    return seconds


def measure_file(rule_file: Path, directory: Path, row_counts: list[int], seed: int) -> list[float]:
    """Return the median seconds per update for each of `row_counts`. The databases take turns."""
    workload = Workload(rule_file, seed)
    update_count = _ROUND_COUNT * _UPDATES_PER_ROUND
    samples: list[list[float]] = [[] for _ in row_counts]
    with ExitStack() as resources:
        databases = [
            resources.enter_context(closing(workload.create_database(directory / str(index), row_count)))
            for index, row_count in enumerate(row_counts)
        ]
        numbers = [
            workload.random.sample(range(1, workload.count_copies(n) + 1), update_count) for n in row_counts
        ]
        for start in range(0, update_count, _UPDATES_PER_ROUND):
            for database, copies, times in zip(databases, numbers, samples, strict=True):
                for number in copies[start : start + _UPDATES_PER_ROUND]:
                    times.append(_time_update(database, workload.build_changes(number)))
    return list(map(median, samples))
