"""The chain benchmark: one-row updates over origin - relay - hub - relay - origin.

Two origins give a chain of five peers. Further origins attach to the two relays in turn. With amendments, the
hub counts each write in a shared column, and both relays generate a `stamp` on every update.
"""

from collections.abc import Iterator
from pathlib import Path
from random import Random

from dejima.verification.bench.directory import AllianceBuilder, Document, define_table
from dejima.verification.bench.distributions import compute_zipf_weights, create_sampler
from dejima.verification.bench.history import Sample
from dejima.verification.bench.parameters import ChainParameters, KeyDistribution
from dejima.verification.bench.serial_order import check_serial_order
from dejima.verification.bench.verification import ClusterReader, Rows, group_samples, select_committed
from dejima.verification.bench.workload import LatencyClass, Operation
from dejima.verification.history.records import CounterColumn, CounterColumns

SCHEMA_SQL = """\
CREATE TABLE item (
    id BIGINT PRIMARY KEY, value BIGINT NOT NULL, version BIGINT NOT NULL,
    last_amount BIGINT NOT NULL
);
INSERT INTO item
WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n + 1 < {row_count})
SELECT n, 0, 0, 0 FROM series;
"""
UPDATE_SQL = (
    "UPDATE item SET value = value / 2 + :amount, version = version + 1, last_amount = :amount "
    "WHERE id = :id RETURNING version, value"
)
AUDIT_SQL = "SELECT id, version, value FROM item WHERE version > 0"
REJECTION_MESSAGE = "amount is below the auditor's minimum"
MAX_AMOUNT = 1_000_000

_COLUMNS = ("id", "value", "version", "last_amount")
_AMENDED_COLUMNS = ("write_count", "stamp")
_AMENDMENTS = {
    "hub": {"write_count": "write_count + CASE WHEN new.version = old.version THEN 0 ELSE 1 END"},
    "relay_1": {"stamp": "stamp + 1"},
    "relay_2": {"stamp": "stamp + 2"},
}
_ATTRIBUTION_RULE = {
    "when": "dejima_origin() <> 'hub' AND new.write_count <> old.write_count "
    "OR dejima_origin() NOT LIKE 'origin%' AND new.version <> old.version",
    "message": "a change has the wrong origin",
}
"""No write warrants it."""


def list_links(parameters: ChainParameters) -> list[tuple[str, str]]:
    """Return the members of each group. The auditor, which rejects writes, is four hops from each origin."""
    links = [(origin, f"relay_{index % 2 + 1}") for index, origin in enumerate(_list_origins(parameters))]
    links += [("relay_1", "hub"), ("relay_2", "hub")]
    if parameters.amendments:
        links.append(("relay_1", "relay_2"))
    if parameters.rejected_percent:
        links += [("relay_3", "hub"), ("auditor", "relay_3")]
    return links


def write_alliance(parameters: ChainParameters, directory: Path) -> None:
    builder = AllianceBuilder("chain", parameters.database, parameters.settings)
    amended_columns = _AMENDED_COLUMNS if parameters.amendments else ()
    schema_sql = SCHEMA_SQL.format(row_count=parameters.row_count)
    schema_sql += "".join(
        f"ALTER TABLE item ADD {name} BIGINT NOT NULL DEFAULT 0;\n" for name in amended_columns
    )
    for peer in _list_peers(parameters):
        builder.add_peer(peer, schema_sql)
    table = define_table(*_COLUMNS, *amended_columns)
    for link in list_links(parameters):
        for peer in link:
            rules: Document = {"view": f"SELECT {', '.join(table['columns'])} FROM item"}
            rules["delegate"] = parameters.delegation
            if parameters.amendments:
                rules |= _define_amendment_rules(peer)
            if peer == "auditor":
                condition = f"new.last_amount < {_get_min_amount(parameters)}"
                rules["reject"] = [{"when": condition, "message": REJECTION_MESSAGE}]
            builder.add_share(peer, "_".join(link), "item", table, rules)
    builder.write_directory(directory)


def _define_amendment_rules(peer: str) -> Document:
    rules: Document = {"reject": [_ATTRIBUTION_RULE]}
    if amendments := _AMENDMENTS.get(peer):
        values = {name: f"new.{name}" for name in (*_COLUMNS[1:], *_AMENDED_COLUMNS)} | amendments
        assignments = ", ".join(f"{name} = {value}" for name, value in values.items())
        rules |= {"amends": list(amendments), "on_update": f"UPDATE item SET {assignments} WHERE id = old.id"}
    return rules


class ChainWorkload:
    operations_per_shared_write = 1.0

    def __init__(self, parameters: ChainParameters, random: Random) -> None:
        self.origins = _list_origins(parameters)
        self._routes = [tuple(dict.fromkeys([origin, *_list_peers(parameters)])) for origin in self.origins]
        self._min_amount = _get_min_amount(parameters)
        self._random = random
        is_one_row = parameters.keys is KeyDistribution.ONE_ROW
        self._latency_class = LatencyClass.HOT if is_one_row else LatencyClass.STANDARD
        key_count = 1 if is_one_row else parameters.row_count
        exponent = parameters.skew if parameters.keys is KeyDistribution.ZIPF else 0.0
        self._choose_key = create_sampler(random, range(key_count), compute_zipf_weights(key_count, exponent))

    def create_operation(self, client_index: int, now: float) -> Operation:
        parameters = {"id": self._choose_key(), "amount": self._random.randrange(MAX_AMOUNT)}
        route = self._routes[client_index % len(self._routes)]
        return Operation("update", self._latency_class, route, [UPDATE_SQL], parameters)

    def handle_commit(self, operation: Operation, now: float) -> None:
        """No operation depends on an earlier one."""

    def handle_refusal(self, operation: Operation, message: str, now: float) -> bool:
        return message == REJECTION_MESSAGE and operation.parameters["amount"] < self._min_amount

    def create_cleanup_operation(self) -> Operation | None:
        return None


def check_writes(parameters: ChainParameters, reader: ClusterReader, writes: list[Sample]) -> Iterator[str]:
    for write in select_committed(writes):
        if write.parameters["amount"] < _get_min_amount(parameters):
            yield f"update {write.parameters} committed although the auditor's rule rejects it"
    yield from check_items(reader.read_rows("hub", AUDIT_SQL), writes)


def check_items(rows: Rows, writes: list[Sample]) -> Iterator[str]:
    """Compare `rows`, the result of `AUDIT_SQL`, with the values that `writes` returned."""
    updates = group_samples(writes, lambda write: write.parameters["id"])
    for key in rows.keys() | updates.keys():
        yield from check_serial_order(f"item {key}", updates[key], rows.get(key, (0, 0)))


def list_counter_columns(parameters: ChainParameters) -> CounterColumns:
    return dict.fromkeys(_list_peers(parameters), list_counters(parameters))


def list_counters(parameters: ChainParameters) -> list[CounterColumn]:
    """Each write adds 1 to each of these."""
    amended = [CounterColumn("amendment", "item", "id", "write_count")] if parameters.amendments else []
    return [CounterColumn("item", "item", "id", "version"), *amended]


def _list_origins(parameters: ChainParameters) -> list[str]:
    return [f"origin_{index + 1}" for index in range(parameters.origin_count)]


def _list_peers(parameters: ChainParameters) -> list[str]:
    return list({peer: None for link in list_links(parameters) for peer in link})


def _get_min_amount(parameters: ChainParameters) -> int:
    return MAX_AMOUNT * parameters.rejected_percent // 100
