"""Runs `check` on one rule file and, if it passes, compares a cluster with the reference evaluator."""

from contextlib import ExitStack
from pathlib import Path

from benchmarks.datalog.comparison import DifferentialTest
from benchmarks.datalog.schemas import define_table, write_alliance
from dejima.client import Client, RejectedError
from dejima.config.model import ColumnType
from dejima.model.changes import Row
from dejima.model.transactions import Statement
from dejima.rules.datalog.program import DatalogError, Declaration, Program
from dejima.tools.check import check_alliance
from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.verification.bench.parameters import DatabaseKind


class ClusterPeers:
    """Implements `comparison.Peers`."""

    def __init__(self, directory: Path, resources: ExitStack) -> None:
        resources.callback(stop_cluster, directory)
        manifest = start_cluster(directory)
        self._clients = {
            name: resources.enter_context(
                Client(
                    entry.http_url, entry.token, authority_file=manifest.authority_file, timeout_seconds=60
                )
            )
            for name, entry in manifest.peers.items()
        }

    def submit_statements(self, peer: str, statements: list[str]) -> bool:
        try:
            self._clients[peer].execute_transaction(list(map(Statement, statements)))
        except RejectedError:
            return False
        return True

    def read_table(self, peer: str, table: str) -> list[Row]:
        return list(map(tuple, self._clients[peer].execute_query(f'SELECT * FROM "{table}"').rows))


def verify_file(
    rule_file: Path, directory: Path, database: DatabaseKind, update_count: int, seed: int
) -> tuple[str, str]:
    """Return "refused" and the error of `check`, or "verified" and the outcomes. Raise `MismatchError`."""
    try:
        test = DifferentialTest(rule_file, seed)
    except DatalogError:
        view = Declaration("placeholder", {"id": ColumnType.INTEGER}, True, (1, 1))
        write_alliance(directory, rule_file, Program({}, view), [define_table(view, (0,))], set(), database)
        return "refused", check_alliance(directory).errors[0]
    test.write_alliance(directory, database, has_primary_keys=seed % 2 == 1)
    if errors := check_alliance(directory).errors:
        return "refused", errors[0]
    with ExitStack() as resources:
        test.run_updates(ClusterPeers(directory, resources), update_count)
    return "verified", ", ".join(f"{name}={count}" for name, count in sorted(test.outcomes.items()))
