"""Compares an alliance with the reference evaluator under random updates."""

from collections import Counter
from pathlib import Path
from typing import Protocol

from benchmarks.datalog.generation import DataGenerator
from benchmarks.datalog.reference import Reference, Tables
from benchmarks.datalog.schemas import define_table, find_declared_key, list_writes, write_alliance
from dejima.config.document import read_text
from dejima.errors import DejimaError
from dejima.model.changes import Row
from dejima.verification.bench.parameters import DatabaseKind


class MismatchError(DejimaError):
    """The alliance and the reference evaluator disagree."""


class Peers(Protocol):
    def submit_statements(self, peer: str, statements: list[str]) -> bool:
        """Return True if the transaction commits, and False if it is rejected."""

    def read_table(self, peer: str, table: str) -> list[Row]: ...


class DifferentialTest:
    def __init__(self, rule_file: Path, seed: int) -> None:
        self.outcomes = Counter[str]()
        self._rule_file = rule_file
        self._reference = Reference(read_text(rule_file))
        self._program = self._reference.program
        self._generator = DataGenerator(self._reference, seed)
        self._state = self._generator.generate_state()

    def write_alliance(self, directory: Path, database: DatabaseKind, has_primary_keys: bool) -> None:
        statements = []
        for name, source in self._program.sources.items():
            key = find_declared_key(self._program, name) if has_primary_keys else ()
            statements += [define_table(source, key), *list_writes(source, set(), self._state[name])]
        view = self._reference.compute_view(self._state)
        write_alliance(directory, self._rule_file, self._program, statements, view, database)

    def run_updates(self, peers: Peers, update_count: int) -> None:
        """Update the view at the partner and the sources at the member, or raise `MismatchError`."""
        while self.outcomes.total() < update_count:
            is_put = self._generator.random.random() < 0.7
            statements, expected = self._generate_view_update() if is_put else self._generate_source_update()
            if not statements:
                continue
            context = f"state={self._state}, statements={statements}, expected={expected}"
            is_committed = peers.submit_statements("partner" if is_put else "member", statements)
            if is_committed != (expected is not None):
                raise MismatchError(f"is_committed={is_committed} for {context}")
            self._state = expected or self._state
            self._compare_tables(peers, context)
            self.outcomes[
                f"{'put' if is_put else 'local'}_{'committed' if is_committed else 'rejected'}"
            ] += 1

    def _generate_view_update(self) -> tuple[list[str], Tables | None]:
        reference, state = self._reference, self._state
        old = reference.compute_view(state)
        if reference.put_view(state, old) != state:
            raise MismatchError(f"GetPut fails for state={state}")
        new = self._generator.change_rows(reference.view, old)
        expected = reference.put_view(state, new)
        is_accepted = expected is not None and reference.compute_view(expected) == new
        return list_writes(self._program.view, old, new), expected if is_accepted else None

    def _generate_source_update(self) -> tuple[list[str], Tables | None]:
        name = self._generator.random.choice(list(self._state))
        expected = self._state | {name: self._generator.change_rows(name, self._state[name])}
        statements = list_writes(self._program.sources[name], self._state[name], expected[name])
        return statements, None if self._reference.count_violations(expected) else expected

    def _compare_tables(self, peers: Peers, context: str) -> None:
        view = {self._reference.view: self._reference.compute_view(self._state)}
        for peer, tables in (("member", self._state), ("partner", view)):
            for name, expected in tables.items():
                if Counter(actual := peers.read_table(peer, name)) != Counter(expected):
                    raise MismatchError(f"{peer} has {name}={actual} after {context}")
