"""Tests a rule on random databases. Requested rows come from the views of earlier ones."""

from collections.abc import Iterator
from contextlib import suppress

from dejima.engine.refusals import StepError
from dejima.model.changes import Row
from dejima.proofs.obligations import GET_PUT, PUT_GET
from dejima.proofs.replay import Counterexample, Replayer, ViewRows
from dejima.proofs.sampling import DatabaseSampler
from dejima.proofs.scenarios import Scenario, Tables

REQUEST_COUNT = 300
MAX_DATABASE_COUNT = 300
_NEW_ROW_COUNT = 8
"""Tried on each database."""
_MUTATION_PROBABILITY = 0.75


class RandomTest:
    def __init__(self, replayer: Replayer, sampler: DatabaseSampler, rule: str) -> None:
        self.request_count = 0
        self.accepted_count = 0
        self._replayer = replayer
        self._sampler = sampler
        self._rule = rule
        self._witnesses: dict[tuple[Row, Row], Tables] = {}
        """A database that shows each (key, row) seen so far."""
        self._previous_tables: Tables = {}
        self._previous_view: ViewRows = {}

    def find_counterexample(self) -> Counterexample | None:
        sampler = self._sampler
        for _ in range(MAX_DATABASE_COUNT):
            is_mutation = self._previous_view and sampler.random.random() < _MUTATION_PROBABILITY
            tables = (
                sampler.mutate_tables(self._previous_tables) if is_mutation else sampler.generate_tables()
            )
            scenario = self._test_database(tables)
            if scenario and (counterexample := self._replayer.minimize_counterexample(scenario)):
                return counterexample
            if self.request_count >= REQUEST_COUNT:
                break
        return None

    def _test_database(self, tables: Tables) -> Scenario | None:
        with suppress(StepError), self._replayer.open_database(tables) as before:
            for requested, witness in self._iterate_requests(before):
                if self._replayer.is_covered(before, requested) and self._is_violated(before, requested):
                    new_rows = [row for key, row in requested.items() if before.get(key) != row]
                    return Scenario(
                        tables, new_rows, [key for key in before if key not in requested], witness
                    )
            self._witnesses |= dict.fromkeys(before.items(), tables)
            if before:
                self._previous_tables, self._previous_view = tables, before
        return None

    def _iterate_requests(self, before: ViewRows) -> Iterator[tuple[ViewRows, Tables | None]]:
        """Yield views that differ in one row, or for a Datalog file also in several, and their witnesses."""
        if self._rule == GET_PUT:
            yield before, None
            return
        for deleted_key in before:
            yield {key: row for key, row in before.items() if key != deleted_key}, None
        items = list(self._witnesses)
        for key, row in self._sampler.random.sample(items, min(len(items), _NEW_ROW_COUNT)):
            yield before | {key: row}, self._witnesses[key, row]
        if self._rule == PUT_GET and self._previous_view != before:
            yield self._previous_view, None

    def _is_violated(self, before: ViewRows, requested: ViewRows) -> bool:
        self.request_count += 1
        with suppress(StepError):
            if self._replayer.run_putback(before, requested):
                return True
            self.accepted_count += 1
        return False
