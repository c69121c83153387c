"""Observes in the members' own audit logs which of them each write of the production profile reached."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from dejima.model.transactions import Status
from dejima.verification.bench.gimlet.counters import list_increments
from dejima.verification.bench.gimlet.templates import load_schema
from dejima.verification.bench.gimlet.topology import INITIAL_FARE_CENTS, create_regions
from dejima.verification.bench.history import History, Sample
from dejima.verification.bench.parameters import GimletParameters, Parameters, Profile
from dejima.verification.bench.verification import ClusterReader
from dejima.verification.bench.workload import LatencyClass, Route

AUDITED_ROW_TYPES = {"ride": "ride", "claim": "vehicle", "duty": "vehicle"}
"""By the name of a counter."""

RowId = tuple[str, int]
"""An audited row type or the name of another counter, and a key."""


@dataclass
class Participants:
    change_counts: defaultdict[RowId, Counter[str]]
    """How often each peer changed a row. A changed row without an audit trigger counts once."""

    def list_peers(self, write: Sample) -> Route:
        """Return the peers that changed the rows of `write`."""
        return tuple({peer for row_id, _ in _list_rows(write, ()) for peer in self.change_counts[row_id]})

    def check_routes(self, histories: Iterable[History]) -> Iterator[str]:
        """Check that each committed write was audited once at each peer of its route, and nowhere else."""
        expected: defaultdict[RowId, Counter[str]] = defaultdict(Counter)
        for history in histories:
            for write in history.read_samples():
                if write.latency_class is LatencyClass.STANDARD:
                    for row_id, peers in _list_rows(write, history.get_route(write)):
                        if row_id[0] in AUDITED_ROW_TYPES.values():
                            expected[row_id].update(peers if write.status is Status.COMMITTED else ())
        for row_id, counts in expected.items():
            if (actual := self.change_counts[row_id]) != counts:
                yield f"audit logs have {dict(actual)} changes of {row_id}, expected {dict(counts)}"


def read_participants(
    parameters: Parameters, reader: ClusterReader, region_index: int | None
) -> Participants | None:
    """Read the idle cluster. Return None unless its schemas are those of the production profile."""
    if not isinstance(parameters, GimletParameters) or parameters.profile is not Profile.PRODUCTION:
        return None
    schemas = {
        member.name: load_schema(member.schema)
        for region in create_regions(parameters, region_index)
        for member in (*region.members, *region.roaming_apps.values())
    }
    change_counts: defaultdict[RowId, Counter[str]] = defaultdict(Counter)
    queries = {
        (peer, query): row_type
        for peer, schema in schemas.items()
        for row_type, query in (_format_query(*each) for each in schema["counters"] if each[0] != "note")
    }
    for ((peer, _), row_type), rows in zip(
        queries.items(), reader.read_concurrently(list(queries)), strict=True
    ):
        for (key,) in rows.values():
            change_counts[row_type, key][peer] += 1
    return Participants(change_counts)


def _format_query(name: str, table: str, key_column: str, value_column: str) -> tuple[str, str]:
    """Return the row type of the counter `name`, and a query with the key of each change."""
    if row_type := AUDITED_ROW_TYPES.get(name):
        key = f"CAST(new_row ->> '{key_column}' AS BIGINT)"
        return (
            row_type,
            f"SELECT audit_id AS id, {key} AS row_key FROM audit_log WHERE table_name = '{table}'",
        )
    initial_value = INITIAL_FARE_CENTS if name == "tariff" else 0
    return (
        name,
        f"SELECT {key_column} AS id, {key_column} FROM {table} WHERE {value_column} <> {initial_value}",
    )


def _list_rows(write: Sample, route: Route) -> Iterator[tuple[RowId, Route]]:
    """Yield each row that `write` changes, with the peers of `route` that hold it."""
    for increment in list_increments(write, route):
        yield (AUDITED_ROW_TYPES.get(increment.name, increment.name), increment.key), increment.peers
