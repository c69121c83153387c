"""A rolling upgrade, a rollback and a raise of the protocol level, under the history checker."""

import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import tomli_w
import typer

from dejima.config.alliance import ALLIANCE_FILE_NAME
from dejima.errors import DejimaError
from dejima.model.transactions import Status
from dejima.protocol.interface import PeerStatus
from dejima.tools.cluster import stop_cluster, wait_until_ready
from dejima.tools.manifest import ClusterError, RunDirectory, read_manifest
from dejima.tools.ports import LOOPBACK, allocate_ports
from dejima.tools.status import fetch_statuses, get_cluster_endpoints
from dejima.verification.bench.benchmarks import generate_directory
from dejima.verification.bench.directory import add_peer_keys
from dejima.verification.bench.display import publish_verdict
from dejima.verification.bench.history import read_history
from dejima.verification.bench.load import RunningLoad, run_shards
from dejima.verification.bench.parameters import BenchmarkError, DatabaseKind, GimletParameters, Load
from dejima.verification.bench.promises import check_histories, list_writes
from dejima.verification.bench.report import summarize_violations
from dejima.verification.bench.runs import list_shards
from dejima.verification.history.faults.kinds import SWITCHOVER, FaultKind
from dejima.verification.history.files import open_recorder
from dejima.verification.history.records import Fault, Write

REPLICATED_PEERS = ("app_1", "dispatcher_1")
"""Each has two standbys."""
MIRRORED_PEER = "dispatcher_2"
"""It has a mirror process, and is the peer that rolls back."""
LOAD = Load(100, duration_seconds=1e7, warmup_seconds=0, is_audited=True, has_faults=True)
TIMEOUT_SECONDS = 60.0
POLL_SECONDS = 0.1

_START_NODE = (
    "import pathlib, sys, dejima.tools.cluster as c; c.start_node(pathlib.Path(sys.argv[1]), sys.argv[2])"
)
_PRINT_LEVELS = "import dejima.config.levels as c; print(c.MIN_PROTOCOL_LEVEL, c.MAX_PROTOCOL_LEVEL)"


@dataclass(frozen=True)
class Release:
    source_directory: Path

    def run_python(self, *arguments: str | Path) -> str:
        """Return the output, or raise `BenchmarkError` with it. Processes that it starts use this release."""
        environment = os.environ | {"PYTHONPATH": str(self.source_directory)}
        result = subprocess.run(
            [sys.executable, "-P", *arguments], env=environment, capture_output=True, text=True, check=False
        )
        if result.returncode:
            raise BenchmarkError(f"{self.source_directory}: {result.stdout}{result.stderr}".strip())
        return result.stdout

    def read_levels(self) -> range:
        if not (self.source_directory / "dejima/config/levels.py").exists():
            raise BenchmarkError("a release without protocol levels is upgraded by stopping all nodes")
        min_level, max_level = map(int, self.run_python("-c", _PRINT_LEVELS).split())
        return range(min_level, max_level + 1)


def _set_level(directory: Path, level: int) -> None:
    file = directory / ALLIANCE_FILE_NAME
    document = tomllib.loads(file.read_text())
    document["protocol_level"] = level
    for peer in REPLICATED_PEERS:
        document["peers"][peer]["standby_count"] = 2
    file.write_text(tomli_w.dumps(document))


def _expect_error(action: Callable[[], object], expected_text: str) -> None:
    try:
        action()
    except (BenchmarkError, ClusterError) as error:
        if expected_text not in str(error):
            raise
    else:
        raise BenchmarkError(f"expected an error with {expected_text!r}, but the step succeeded")


@dataclass
class RollingUpgrade:
    directory: Path
    old: Release
    new: Release
    load: RunningLoad

    def __post_init__(self) -> None:
        self.outages: list[Fault] = []
        """The restarts of members without standbys. Nothing else explains a refusal."""
        self.switchovers: list[Fault] = []
        self._manifest = read_manifest(self.directory)

    def run_steps(self, old_level: int, new_level: int) -> None:
        for node in self._manifest.nodes:
            self._restart_node("upgrade", node, self.new)
        for node in (MIRRORED_PEER, f"{REPLICATED_PEERS[0]}.standby1"):
            self._restart_node("roll back", node, self.old)
            self._log_step("expect a refused raise")
            _expect_error(lambda: self._publish_level(new_level), f"\n  {node.partition('.')[0]}: ")
            _set_level(self.directory, old_level)
            self._wait_for_level(old_level)
            self._restart_node("upgrade", node, self.new)

        self._log_step(f"raise protocol_level to {new_level}")
        self._publish_level(new_level)
        self._wait_for_level(new_level)
        self.load.wait_for_progress()

        witness = next(iter(self._manifest.witnesses))
        _set_level(self.directory, old_level)  # The earlier release refuses a file with the new level.
        _expect_error(
            lambda: self._restart_node("expect a refused rollback of", witness, self.old),
            f"has protocol_level={new_level}",
        )
        _set_level(self.directory, new_level)
        for node in (witness, *REPLICATED_PEERS):
            self._restart_node("restart", node, self.new)

    def _log_step(self, step: str) -> None:
        print(f"{time.time() - self.load.start_time:8.3f} s  {step}", flush=True)

    def _publish_level(self, level: int) -> None:
        _set_level(self.directory, level)
        self.new.run_python("-m", "dejima", "alliance", "publish", self.directory)

    def _restart_node(self, step: str, node: str, release: Release) -> None:
        self._log_step(f"{step} {node}")
        start_time, member = time.time(), node.partition(".")[0]
        release.run_python("-c", _START_NODE, self.directory, node)
        wait_until_ready(self.directory, timeout_seconds=TIMEOUT_SECONDS)
        self._wait_for_statuses(
            "all standbys are in sync",
            lambda status: all(each.role in ("primary", "in_sync") for each in status.replicas),
        )
        self.load.wait_for_progress()
        if member in REPLICATED_PEERS:
            self.switchovers.append(Fault(SWITCHOVER, member, start_time, time.time()))
        elif member in self._manifest.peers:
            self.outages.append(Fault(FaultKind.TERMINATE, member, start_time, time.time()))

    def _wait_for_level(self, level: int) -> None:
        self._wait_for_statuses(f"protocol_level={level}", lambda status: status.protocol_level == level)

    def _wait_for_statuses(self, description: str, condition: Callable[[PeerStatus], bool]) -> None:
        deadline, endpoints = time.monotonic() + TIMEOUT_SECONDS, get_cluster_endpoints(self._manifest)
        while peers := [
            peer
            for peer, status in fetch_statuses(endpoints).items()
            if isinstance(status, str) or status.state != "ready" or not condition(status)
        ]:
            if time.monotonic() > deadline:
                raise BenchmarkError(f"{peers} did not report within {TIMEOUT_SECONDS:g} s: {description}")
            time.sleep(POLL_SECONDS)


def _list_unexplained_refusals(writes: Iterable[Write], outages: list[Fault]) -> Iterator[str]:
    """The history checker also accepts `overloaded`, and a wait for a lock whose holder needs the member."""
    for write in writes:
        if write.status not in (Status.COMMITTED, Status.REJECTED) and not any(
            each.member in (write.origin, *write.peers) and write.overlaps(each.start_time, each.end_time)
            for each in outages
        ):
            yield f"upgrade: {write} needed no restarting member, but was {write.status}: {write.error}"


def _run_upgrade(directory: Path, old: Release, new: Release, database: DatabaseKind) -> None:
    old_level, new_levels = old.read_levels()[-1], new.read_levels()
    if old_level not in new_levels[:-1]:
        raise BenchmarkError(
            f"the highest level of the earlier release is {old_level}; "
            f"expected one below {new_levels[-1]} that the new release supports"
        )
    parameters = GimletParameters(
        scale=0.001, app_count=2, dispatcher_count=2, fleet_count=4, database=database, sql_fraction=0.5
    )
    generate_directory(parameters, directory)
    add_peer_keys(directory, MIRRORED_PEER, {"mirror": f"{LOOPBACK}:{allocate_ports(1)[0]}"})
    _set_level(directory, old_level)
    history_directory = directory / "history"
    try:
        old.run_python("-m", "dejima", "cluster", "up", directory)
        with run_shards(directory, history_directory, LOAD, list_shards(LOAD)) as load:
            upgrade = RollingUpgrade(directory, old, new, load)
            upgrade.run_steps(old_level, new_levels[-1])
            load.stop_arrivals()
        with open_recorder(history_directory) as record:
            for fault in (*upgrade.outages, *upgrade.switchovers):
                record(fault)
        report = check_histories(directory, [history_directory])
    except DejimaError as error:
        logs = RunDirectory(directory).path.glob("logs/*.log")
        if any("unknown message type or field" in log.read_text() for log in logs):
            raise BenchmarkError(
                f"the two commits encode the messages of level {old_level} differently"
            ) from error
        raise
    finally:
        stop_cluster(directory)
    writes = list_writes(parameters, read_history(history_directory))
    if refusals := list(_list_unexplained_refusals(writes, upgrade.outages)):
        report |= summarize_violations([*report["violations"], *refusals])
    publish_verdict(report, None)


def check_upgrade(
    old_source: Path,
    new_source: Path,
    database: Annotated[DatabaseKind, typer.Option(help="The members' databases.")] = DatabaseKind.SQLITE,
    directory: Annotated[Path | None, typer.Option(help="Keep the alliance and its logs here.")] = None,
) -> None:
    """Upgrade a small Gimlet node by node between two `src` directories. Exit 1 on a violation."""
    with tempfile.TemporaryDirectory(prefix="dejima-upgrade-") as temporary_directory:
        directory = (directory or Path(temporary_directory)).resolve()
        try:
            _run_upgrade(directory, Release(old_source.resolve()), Release(new_source.resolve()), database)
        except DejimaError as error:
            sys.exit(f"error: {error}")


if __name__ == "__main__":
    typer.run(check_upgrade)
