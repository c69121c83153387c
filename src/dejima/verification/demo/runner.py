"""Starts the demo alliance in a temporary directory, runs the scenario and verifies the result."""

import json
import shlex
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from rich.console import Console

from dejima.client import Client
from dejima.errors import DejimaError
from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.manifest import PeerEntry
from dejima.tools.verify import verify_alliance
from dejima.verification.demo.bookings import BookingScenario

ALLIANCE_DIRECTORY = Path(__file__).parent / "alliance"
STEP_INTERVAL_SECONDS = 0.4
CLIENT_TIMEOUT_SECONDS = 2.0
"""A write that needs a stopped member is retried for this long."""
RECOVERY_TIMEOUT_SECONDS = 30.0


def run_demo(duration_seconds: float) -> None:
    """Run for `duration_seconds` or until a signal arrives. Raise `DejimaError` if verification fails."""
    console = Console(highlight=False, soft_wrap=True)
    with ExitStack() as stack:
        received_signals = stack.enter_context(_defer_signals())
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="dejima-demo-")))
        shutil.copytree(ALLIANCE_DIRECTORY, directory, dirs_exist_ok=True)
        console.print(f"Starting 4 members, each with its own database, and 3 witnesses in {directory}")
        stack.callback(stop_cluster, directory)
        peers = start_cluster(directory).peers
        console.print("Press Ctrl-C to verify and stop. Book a ride from another terminal:\n")
        console.print(format_curl_command(peers["app"]) + "\n", style="cyan", markup=False)
        console.print("Stop a member, and start it again:\n")
        for verb in ("stop", "start"):
            command = [sys.executable, "-m", "dejima", "cluster", verb, str(directory), "blue_taxis"]
            console.print(shlex.join(command), style="cyan", markup=False)
        console.print()

        def open_clients(timeout_seconds: float) -> dict[str, Client]:
            return {
                name: stack.enter_context(Client(peer.http_url, peer.token, timeout_seconds=timeout_seconds))
                for name, peer in peers.items()
            }

        scenario = BookingScenario(open_clients(CLIENT_TIMEOUT_SECONDS), console)
        deadline = time.monotonic() + duration_seconds
        for run_step in scenario.generate_steps():
            scenario.recover_members()
            run_step()
            time.sleep(STEP_INTERVAL_SECONDS)
            if received_signals or time.monotonic() >= deadline:
                break
        _finish_writes(directory, scenario)
        report = verify_alliance(directory)
        clients = open_clients(RECOVERY_TIMEOUT_SECONDS)
        if violations := [*report.differences, *scenario.find_violations(clients)]:
            raise DejimaError("verification failed:\n  " + "\n  ".join(violations))
        unavailable = f", {count} unavailable" if (count := scenario.outcomes["unavailable"]) else ""
        console.print(
            f"\n[green]verified[/]: {scenario.outcomes['committed']} committed, "
            f"{scenario.outcomes['rejected']} rejected{unavailable}; "
            f"{report.table_count} shared tables have equal copies"
        )


def _finish_writes(directory: Path, scenario: BookingScenario) -> None:
    """Start the nodes that the user has stopped, because the verification needs every member."""
    start_cluster(directory)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    scenario.recover_members()
    while scenario.unfinished_writes:
        if time.monotonic() > deadline:
            raise DejimaError(f"{len(scenario.unfinished_writes)} writes have no outcome")
        time.sleep(STEP_INTERVAL_SECONDS)
        scenario.recover_members()


def format_curl_command(app: PeerEntry) -> str:
    statement = {
        "sql": "INSERT INTO booking (id, rider, car) VALUES (1, :rider, 7)",
        "parameters": {"rider": "You"},
    }
    body = json.dumps({"statements": [statement]})
    return shlex.join(
        ["curl", f"{app.http_url}/v1/transactions", "-H", f"Authorization: Bearer {app.token}", "-d", body]
    )


@contextmanager
def _defer_signals() -> Iterator[list[int]]:
    """Collect termination signals in the yielded list, so that none leaves an outcome unknown."""
    received: list[int] = []
    with ExitStack() as stack:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            previous_handler = signal.signal(number, lambda signal_number, _: received.append(signal_number))
            stack.callback(signal.signal, number, previous_handler)
        yield received
