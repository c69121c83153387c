"""Builds an operation from its origin's SQL, for the HTTP port or the SQL port."""

import itertools
import time
from functools import cache
from random import Random

from dejima.verification.bench.gimlet.templates import get_statements, load_schema
from dejima.verification.bench.workload import LatencyClass, Operation, Route, Shard

LOCK_STATEMENTS = {
    "book": "lock_rider",
    **dict.fromkeys(("cancel", "accept", "pick_up", "complete"), "lock_ride"),
    **dict.fromkeys(("off_duty", "on_duty"), "lock_duty"),
    "tariff": "lock_tariff",
    "local": "lock_balance",
}
"""The SELECT ... FOR UPDATE with which each kind of write begins an interactive transaction."""


class OperationFactory:
    def __init__(self, sql_fraction: float, shard: Shard, random: Random) -> None:
        # Microseconds since 1970 exceed the ride ids of the initial data and of every earlier load.
        first_id = time.time_ns() // 1000 // shard.count * shard.count + shard.index
        self.unique_ids = itertools.count(first_id, shard.count)
        self._sql_fraction = sql_fraction
        self._random = random

    def create_operation(
        self, kind: str, latency_class: LatencyClass, route: Route, schema: str, parameters: dict[str, int]
    ) -> Operation:
        """Return an operation that uses the SQL port with the probability `sql_fraction`."""
        statements, column = get_statements(schema, kind), ""
        uses_sql_port = self._sql_fraction > 0 and self._random.random() < self._sql_fraction
        if uses_sql_port and latency_class is not LatencyClass.READ:
            lock, note = get_statements(schema, LOCK_STATEMENTS[kind]), get_statements(schema, "insert_note")
            statements = [*lock, *statements, *note]
            parameters = parameters | {"note": next(self.unique_ids)}
            column = _get_counter_column(schema, LOCK_STATEMENTS[kind].removeprefix("lock_"))
        return Operation(kind, latency_class, route, statements, parameters, uses_sql_port, column)


@cache
def _get_counter_column(schema: str, counter_name: str) -> str:
    return next((entry[-1] for entry in load_schema(schema)["counters"] if entry[0] == counter_name), "")
