"""The rate that a real dispatcher sustains when stubs without databases replace the other peers.

The stubs have the peers' certificates and speak the protocol over TLS. They accept every change, and delay
each decision by `DECISION_SECONDS`, so a latency is that delay plus the dispatcher's own. The witnesses are real.

Usage: python -m benchmarks.dispatcher_alone DIRECTORY SCALE LABEL,SOURCE_TREE,CORES,FIRST_RATE[,NAME=VALUE...]...
"""

import asyncio
import gc
import itertools
import json
import logging
import math
import multiprocessing
import os
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import psutil
import psycopg
import uvloop

from benchmarks import dispatcher as benchmark
from dejima.config.launch import Launch
from dejima.config.model import ColumnType
from dejima.model.values import canonicalize_value
from dejima.protocol import messages
from dejima.protocol.key_digests import DIGEST_BYTES
from dejima.protocol.membership.groups import compute_fingerprint
from dejima.protocol.membership.labels import format_label
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.transport import Transport
from dejima.tools.cluster import (
    get_postgresql_directory,
    start_nodes,
    start_prepared_nodes,
    stop_cluster,
    stop_node,
)
from dejima.tools.manifest import RunDirectory, read_manifest
from dejima.verification.bench.distributions import compute_zipf_weights, create_sampler
from dejima.verification.bench.report import compute_percentiles

ORDERED = bool(os.environ.get("ORDERED"))
DISPATCHER = "dispatcher_1" if ORDERED else "dispatcher_2"
DECISION_SECONDS, VOTE_SECONDS = 0.010, 0.005
"""The second applies to a batch that the dispatcher coordinates, whose witnesses take the rest."""
PROCESS_COUNT = 4
WARMUP_SECONDS, DURATION_SECONDS = 1.0, 3.0
RATE_FACTOR = 1.25
P50_LIMIT_MS = 80
"""The last step is the first above it. A single stall does not raise the median."""
TIMESTAMP = canonicalize_value("2027-01-01 12:00:00.25+00", ColumnType.TIMESTAMP)


STATS = Counter()


class Booking(msgspec.Struct):
    scheduled_time: float
    floor: int = 0
    vehicle_id: int = 0
    latency: float = math.inf
    is_decided: bool = False
    is_refused: bool = False
    is_proposed: bool = False
    is_blocked: bool = False
    is_wounded: bool = False


class Stub:
    """One peer. A booking's number is also its ride id."""

    def __init__(self, launch: Any, bookings: dict[int, Booking]) -> None:
        self.launch, self._bookings, self._random = launch, bookings, Random()
        self._loop = asyncio.get_running_loop()
        decode_messages = msgspec.msgpack.Decoder(list[messages.Message]).decode
        self.transport = Transport(launch.alliance, TlsIdentity(launch), decode_messages)
        self._group = f"{launch.name}_{DISPATCHER}"
        self._fingerprint = compute_fingerprint(launch.alliance.groups[self._group])
        self._label = format_label(self._group, (launch.name, DISPATCHER))
        self._tickets: dict[int, dict[int, int]] = {}
        self._undecided_tickets: dict[int, dict[int, int]] = {}
        self._unsent: list[Any] = []
        self._state = {}

    def _send_message(self, message: Any) -> None:
        if not self._unsent:
            self._loop.call_soon(self._flush_messages)
        self._unsent.append(message)

    def _flush_messages(self) -> None:
        unsent, self._unsent = self._unsent, []
        self.transport.send_messages(DISPATCHER, unsent)

    def send_booking(self, number: int, zone: int) -> None:
        now = int(time.time() * 1e6)
        header = messages.Header(self.launch.name, number, now, (0, 0, 0), timestamp=now, may_transfer=True, lead_microseconds=8000)
        row = (number, 2, zone, self._random.randrange(100), 1, "booked", "12.5", TIMESTAMP, '{"seats":1}')
        steps = {0: [("request", (number,), None, row)]}
        tag, digests = self._random.getrandbits(63), {0: self._random.randbytes(DIGEST_BYTES)}
        delta = messages.Delta(header, self._group, self._fingerprint, tag, (), steps, digests)
        delta.is_only_delta = True
        self._send_message(delta)

    def _retry(self, number):
        STATS["wounded"] += 1
        self._bookings[number].is_refused = self._bookings[number].is_proposed = True
        self._send_message(messages.Finished(number))

    def handle_unreachable(self, node: str) -> None: ...

    def handle_messages(self, sender: str, received: list[Any]) -> None:
        bookings = self._bookings
        for message in received:
            match message:
                case messages.Delta():
                    self._handle_delta(message)
                case messages.Vote(number, vote_type=messages.VoteType.YES):
                    b = bookings[number]
                    if not message.conditions and not b.is_proposed:
                        b.is_proposed = True
                        self._loop.call_later(DECISION_SECONDS, self._decide_booking, b, message)
                case messages.Vote(number, vote_type=messages.VoteType.WAITING):
                    STATS["waiting"] += 1
                    self._send_message(messages.Proceed(number))
                case messages.Wound(number) if not bookings[number].is_proposed and bookings[number].is_blocked:
                    self._retry(number)
                case messages.Wound(number):
                    bookings[number].is_wounded = True
                case messages.Vote(number, vote_type=messages.VoteType.BLOCKED):
                    bookings[number].is_blocked = True
                    if bookings[number].is_wounded and not bookings[number].is_proposed:
                        self._retry(number)
                case messages.Vote(number, vote_type=messages.VoteType.ABORTED | messages.VoteType.NO):
                    STATS[str(message.refusals and [r.code for r in message.refusals.values()])] += 1
                    if not bookings[number].is_proposed:
                        bookings[number].is_refused = True
                        self._send_message(messages.Finished(number))
                case messages.Confirm(number):
                    bookings[number].latency = time.time() - bookings[number].scheduled_time
                case messages.FloorRequest(number, timestamp) if not bookings[number].is_decided:
                    bookings[number].floor = max(bookings[number].floor, timestamp)
                    self._send_message(messages.Floor(number, timestamp))
                case messages.Decision(number):
                    self._tickets[number] = self._undecided_tickets.pop(number, {})
                    self._send_message(messages.Confirm(number, b""))
                case messages.Finished(number, steps) if tickets := self._tickets.get(number):
                    for booking in [bookings[tickets.pop(index)] for index in steps or list(tickets)]:
                        booking.latency = time.time() - booking.scheduled_time
                case messages.Ping(send_time):
                    self._send_message(messages.Pong(send_time))

    def _handle_delta(self, delta: messages.Delta) -> None:
        for table, key, _, row in itertools.chain(*delta.steps.values()):
            if table == "assignment" and row:
                self._bookings[key[0]].vehicle_id = row[1]
        if (header := delta.header).coordinator == DISPATCHER:
            assert header.batch is not None
            tickets = header.batch.tickets.items()
            own = {index: number for index, (number, path) in tickets if path[0] == self.launch.name}
            self._undecided_tickets.setdefault(header.number, {}).update(own)
            own = self._undecided_tickets[header.number]
            st = self._state.setdefault(header.number, [0, 0])
            st[0] += 1
            st[1] ^= delta.tag
            vote = messages.Vote(header.number, st[0], messages.VoteType.YES, {self._label: st[1]}, (1 << 40) + (header.number & 0xFFFFFFFF) + 100000)
            vote.proposal, vote.has_clients, vote.steps = header.timestamp, bool(own), tuple(delta.steps)
            self._loop.call_later(VOTE_SECONDS, self._send_message, vote)

    def _decide_booking(self, booking: Booking, vote: messages.Vote) -> None:
        booking.is_decided = True
        self._send_message(messages.Decision(vote.number, max(vote.proposal, booking.floor, int(time.time() * 1e6) - 5000), vote.revision))


async def run_stubs(directory: Path, names: list[str], index: int, pipe: Connection) -> None:
    """Answer each (rate, start time, warm-up) from `pipe` with the latencies and the vehicles by ride."""
    bookings: dict[int, Booking] = {}
    files = map(RunDirectory(directory).get_launch_file, names)
    stubs = [Stub(msgspec.json.decode(file.read_bytes(), type=Launch), bookings) for file in files]
    for stub in stubs:
        await stub.transport.start(stub.launch.listen_address, stub)
    apps, random = [stub for stub in stubs if stub.launch.name.startswith("app")], Random(index)
    choose_zone = create_sampler(random, range(100), compute_zipf_weights(100, 1.0))
    numbers = itertools.count(time.time_ns() // 10**9 * 10**6 + index, PROCESS_COUNT)
    gc.disable()
    while request := await asyncio.to_thread(pipe.recv):
        rate, start_time, warmup_seconds = request
        arrival_time, sent = start_time, {}
        while (
            arrival_time := arrival_time + random.expovariate(rate)
        ) < start_time + warmup_seconds + DURATION_SECONDS:
            if (delay := arrival_time - time.time()) > 0:
                await asyncio.sleep(max(delay, 0.001))
            number = next(numbers)
            sent[number] = bookings[number] = Booking(arrival_time)
            random.choice(apps).send_booking(number, choose_zone())
        while time.time() < arrival_time + 6 and any(
            each.latency == math.inf and not each.is_refused for each in sent.values()
        ):
            await asyncio.sleep(0.1)
        latencies = [
            each.latency for each in sent.values() if each.scheduled_time >= start_time + warmup_seconds
        ]
        if STATS and not index: print(dict(STATS), flush=True)
        STATS.clear()
        pipe.send(
            (latencies, {number: each.vehicle_id for number, each in sent.items() if each.latency < math.inf})
        )


def run_stub_process(*arguments: Any) -> None:
    logging.disable(logging.WARNING)  # Each restart of the dispatcher refuses connections.
    uvloop.run(run_stubs(*arguments))


def restart_dispatcher(directory: Path, tree: str, cores: list[int], variables: list[str]) -> None:
    stop_node(directory, DISPATCHER, 9)
    pid_file = (
        get_postgresql_directory(read_manifest(directory).peers[DISPATCHER]) / "data" / "postmaster.pid"
    )
    server = psutil.Process(int(pid_file.read_text().split()[0]))
    for process in (server, *server.children()):
        with suppress(psutil.NoSuchProcess):
            process.cpu_affinity(cores)
    environment = os.environ | dict(each.split("=") for each in variables) | {"PYTHONPATH": tree}
    command = [sys.executable, "-m", "dejima", "cluster", "up", str(directory), "--host", "dispatcher"]
    with benchmark.run_on_cores(cores):
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
    time.sleep(5)  # The workers compile the rules.


def measure_rate(
    directory: Path, pipes: list[Connection], rate: float, warmup_seconds: float, vehicles: dict[int, int]
) -> dict[str, Any]:
    for pipe in pipes:
        pipe.send((rate / len(pipes), time.time(), warmup_seconds))
    time.sleep(warmup_seconds)
    start_seconds, start_times = benchmark.read_cpu_seconds(directory, DISPATCHER), psutil.cpu_times()
    if os.environ.get("SPY") and rate >= int(os.environ["SPY"]):
        main = psutil.Process(read_manifest(directory).peers[DISPATCHER].pid)
        for i, q in enumerate([main, main.children()[-1]]):
            subprocess.Popen(f"/var/tmp/scratch/sequencer/tools/bin/py-spy record -p {q.pid} -d 3 -r 400 -f raw --nonblocking -o /var/tmp/scratch/sequencer/alone.{rate}.{i}.raw".split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(DURATION_SECONDS)
    seconds = benchmark.read_cpu_seconds(directory, DISPATCHER) - start_seconds
    seconds += Counter(
        {name: getattr(psutil.cpu_times(), name) - getattr(start_times, name) for name in ("idle", "steal")}
    )
    latencies: list[float] = []
    for new_latencies, new_vehicles in (pipe.recv() for pipe in pipes):
        latencies += new_latencies
        vehicles |= new_vehicles
    percentiles = compute_percentiles(latencies)
    cores = {name: round(each / DURATION_SECONDS, 2) for name, each in seconds.items() if each > 0.05}
    return {"rate": rate, "p50_ms": percentiles["p50_ms"], "p99_ms": percentiles["p99_ms"], "cores": cores}


def verify_rows(directory: Path, vehicles: dict[int, int]) -> bool:
    """Return whether the database has exactly the confirmed bookings, each with the vehicle that was sent."""
    with psycopg.connect(read_manifest(directory).peers[DISPATCHER].database_url) as connection:
        queries = (
            "SELECT ride_id, vehicle_id FROM ride WHERE status = 'booked'",
            "SELECT ride_id, vehicle_id FROM vehicle WHERE ride_id IS NOT NULL",
        )
        return all(dict(connection.execute(query).fetchall()) == vehicles for query in queries)


def measure_variants(directory: Path, all_cores: list[int]) -> None:
    manifest = read_manifest(directory)
    start_prepared_nodes(directory, list(manifest.witnesses))
    start_nodes(directory, benchmark.DISPATCHER_HOST)
    os.sched_setaffinity(0, all_cores[:-8] or all_cores)
    names = [name for name in manifest.peers if name.startswith(("app", "fleet"))]
    context, pipes, vehicles = multiprocessing.get_context("spawn"), [], {}
    for index in range(PROCESS_COUNT):
        pipe, child_pipe = context.Pipe()
        arguments = directory, names[index::PROCESS_COUNT], index, child_pipe
        context.Process(target=run_stub_process, args=arguments, daemon=True).start()
        pipes.append(pipe)
    for variant in sys.argv[3:]:
        label, tree, core_count, first_rate, *variables = variant.split(",")
        restart_dispatcher(directory, tree, all_cores[-int(core_count) :], variables)
        measure_rate(directory, pipes, 400, 1, vehicles)
        rate, p50_ms = int(first_rate), 0
        while p50_ms <= P50_LIMIT_MS:
            step = measure_rate(directory, pipes, rate, WARMUP_SECONDS, vehicles)
            print(json.dumps({"label": label, **step}), flush=True)
            rate, p50_ms = round(rate * RATE_FACTOR), step["p50_ms"]
        print(json.dumps({"label": label, "verified": verify_rows(directory, vehicles)}), flush=True)
    for pipe in pipes:
        pipe.send(None)
    stop_node(directory, DISPATCHER, 9)


def main() -> None:
    """A run without variants only prepares the directory, for one later run."""
    directory, all_cores = Path(sys.argv[1]), sorted(os.sched_getaffinity(0))
    if not directory.exists():
        parameters = benchmark.create_parameters(
            int(os.environ.get("FLEETS", "20")), float(sys.argv[2]), not ORDERED
        )
        parameters = msgspec.structs.replace(parameters, rides_per_vehicle=1) if isinstance(parameters, msgspec.Struct) else __import__("dataclasses").replace(parameters, rides_per_vehicle=1)
        from dejima.verification.bench.directory import add_peer_keys
        generate = benchmark.generate_directory
        benchmark.generate_directory = lambda p, d: (generate(p, d), add_peer_keys(d, DISPATCHER, {"trial_workers": int(os.environ.get("NW", 3)), "http_workers": 0, "attempt_placement": os.environ.get("PLACEMENT", "workers")}))
        with benchmark.start_split_cluster(parameters, directory, all_cores[-8:], all_cores):
            pass
    if sys.argv[3:]:
        try:
            measure_variants(directory, all_cores)
        finally:
            stop_cluster(directory, 9)


if __name__ == "__main__":
    main()
