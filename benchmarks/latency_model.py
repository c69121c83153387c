"""Predicts gimlet's latency on separate machines: the production protocol and rules, in virtual time.

Each node has one core, and an event-loop pass takes the time that `COST_SECONDS` assigns to its work. The
costs approximate the machines of docs/performance.md. The model compares policies; it measures nothing.

Usage: python -m benchmarks.latency_model [--rate 3000] [--duration 10]
"""

import argparse
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.model.transactions import Statement, Status, TransactionRequest
from dejima.protocol.consensus.witness import Witness
from dejima.protocol.peer import Peer
from dejima.protocol.recovery import RecoveredState
from dejima.verification.bench.benchmarks import create_workload, generate_directory
from dejima.verification.bench.parameters import GimletParameters
from dejima.verification.bench.pauses import list_relations, schedule_pauses
from dejima.verification.bench.workload import (
    SHARED_CLASSES,
    LatencyClass,
    Operation,
    Shard,
    StreamBlockedError,
)
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.scans import SimulatedScanRunner
from dejima.verification.simulation.scheduler import Scheduler

COST_SECONDS = {
    "pause": 1.0,
    "pass": 40e-6,
    "event": 30e-6,
    "frame": 50e-6,
    "request": 120e-6,
    "sync": 100e-6,
    "trial": 100e-6,
    "step": 90e-6,
    "apply": 130e-6,
    "operation": 12e-6,
}
ONE_WAY_SECONDS = 0.0025
JITTER_SECONDS = 0.0006
CLIENT_SECONDS = 0.003
SYNC_SECONDS = 0.0005
STALLS_PER_BUSY_SECOND = 100
STALL_SECONDS = 0.003
START_TIME = 1.8e9
WARMUP_SECONDS = 2.0


@dataclass
class Sample:
    operation: Operation
    start_time: float
    end_time: float = math.inf
    error_code: str = "pending"


class CountingDatabase:
    def __init__(self, adapter, work):
        self._adapter, self._work = adapter, work

    def __getattr__(self, name):
        return getattr(self._adapter, name)

    def run_trials(self, requests):
        for request in requests:
            self._work.update(trial=1, step=len(request.steps), operation=len(request.base))
        return self._adapter.run_trials(requests)

    def apply_commits(self, commits, position, now):
        self._work.update(apply=1, operation=sum(len(commit.operations) for commit in commits))
        self._adapter.apply_commits(commits, position, now)

    def sync_commits(self):
        self._work.update(sync=1)

    def close(self):
        """The contents are in memory, and must outlive a reopening."""


class Machine:
    def __init__(self, name, model):
        self.name, self.node = name, None
        self.work = Counter()
        self.link_seconds = 0.0
        self.busy_seconds = 0.0
        self.sync_seconds = SYNC_SECONDS
        self._model, self._scheduler = model, model.scheduler
        self._events = []
        self._is_running = self._needs_sync = self._is_syncing = False
        self._record_count = 0
        self._deadline = math.inf
        self._resume_time = 0.0

    def add_event(self, handler):
        """Call `handler` with the time in the next pass."""
        self._events.append(handler)
        if not self._is_running:
            self._run_pass()

    def start_fault(self, arguments):
        self.sync_seconds, self.link_seconds = arguments.slow_sync_ms / 1000, arguments.slow_link_ms / 1000
        self.work["pause"] = arguments.pause_seconds

    def pause_for(self, seconds):
        self._resume_time = self._scheduler.now + seconds

    def receive_frame(self, sender, messages, now):
        for message in messages:
            self.node.handle_message(sender, message, now)

    def _run_pass(self):
        self._is_running, now = True, START_TIME + self._scheduler.now
        if (seconds := self._resume_time - self._scheduler.now) > 1e-9:
            return self._scheduler.schedule(seconds, self._run_pass)
        events, self._events = self._events, []
        for handler in events:
            handler(now)
        effects = self.node.poll(now)
        for job, callback in effects.jobs:
            self._events.append(partial(self.node.handle_result, callback, self.database.run_job(job)))
        self.work.update({"pass": 1}, event=len(events), frame=len(effects.messages), sync=effects.needs_sync)
        seconds = sum(COST_SECONDS[kind] * count for kind, count in self.work.items())
        self.work.clear()
        self.busy_seconds += seconds
        if self._model.random.random() < seconds * STALLS_PER_BUSY_SECOND:
            seconds += self._model.draw_delay(STALL_SECONDS)
        self._scheduler.schedule(seconds, self._finish_pass, effects)

    def _finish_pass(self, effects):
        for name, messages in effects.messages.items():
            self._model.send_frame(self.name, name, messages)
        for reply, outcome in effects.replies:
            reply(outcome)
        self._record_count += len(effects.records)
        self._needs_sync |= effects.needs_sync
        if self._needs_sync and not self._is_syncing:
            self._needs_sync, self._is_syncing = False, True
            self._scheduler.schedule(
                self.sync_seconds, self.add_event, partial(self._finish_sync, self._record_count)
            )
        self._is_running = False
        if self._events:
            self._run_pass()
        elif (deadline := self.node.get_deadline() - START_TIME) < self._deadline:
            self._deadline = deadline
            self._scheduler.schedule(max(deadline - self._scheduler.now, 0), self._handle_timer, deadline)

    def _finish_sync(self, record_count, now):
        self._is_syncing = False
        self.node.handle_durable(record_count, now)

    def _handle_timer(self, deadline):
        if deadline == self._deadline:
            self._deadline = math.inf
            self.add_event(lambda now: None)


class Model:
    def __init__(self, directory, seed):
        self.scheduler, self.random = Scheduler(None), Random(seed)
        self.message_counts = Counter()
        self._arrival_times = defaultdict(float)
        alliance = load_alliance(directory)
        self.machines = {name: Machine(name, self) for name in (*alliance.witness_locations, *alliance.peers)}
        for name, machine in self.machines.items():
            if name in alliance.peers:
                machine.node = self._create_peer(machine, alliance, load_peer(directory, alliance, name))
            else:
                machine.node = Witness(name, alliance, [], self.random, START_TIME)
            self.scheduler.schedule(0, machine.add_event, lambda now: None)
        self.scheduler.run_for(2.0)

    def _create_peer(self, machine, alliance, config):
        storage = ReusableDatabase(alliance, config)
        database = ManagedDatabase(
            lambda *_: CountingDatabase(storage.adapter, machine.work), alliance, config
        )
        scans = SimulatedScanRunner(
            database.open_handle().adapter,
            lambda function: self.scheduler.schedule(0, machine.add_event, lambda now: function()),
        )
        machine.database, recovered = database, RecoveredState()
        peer = Peer(storage.files, database, scans, recovered, b"secret", self.random, START_TIME)
        database.run_procedure(peer.install_files(storage.files, recovered))
        return peer

    def draw_delay(self, mean_seconds):
        return self.random.expovariate(1 / mean_seconds)

    def send_frame(self, sender, receiver, messages):
        self.message_counts.update(type(message).__name__ for message in messages)
        now, machine = self.scheduler.now, self.machines[receiver]
        arrival_time = self._arrival_times[sender, receiver] = max(
            self._arrival_times[sender, receiver] + 1e-7,
            now + ONE_WAY_SECONDS + self.machines[sender].link_seconds + self.draw_delay(JITTER_SECONDS),
        )
        self.scheduler.schedule(
            arrival_time - now, machine.add_event, partial(machine.receive_frame, sender, messages)
        )


def run_load(model, workload, rate, duration):
    """Return a `Sample` for each write that arrives after the warm-up."""
    scheduler, samples = model.scheduler, []
    start_time = scheduler.now + WARMUP_SECONDS

    def handle_outcome(sample, outcome):
        sample.end_time = scheduler.now - start_time
        sample.tl = (*outcome.timeline, START_TIME + scheduler.now) if outcome.timeline else None
        if outcome.status is Status.COMMITTED:
            workload.handle_commit(sample.operation, scheduler.now)
            sample.error_code = ""
        elif outcome.error is not None:
            is_warranted = workload.handle_refusal(sample.operation, outcome.error.message, scheduler.now)
            sample.error_code = "" if is_warranted else outcome.error.code

    operation_rate = rate * workload.operations_per_shared_write
    for index in range(int(operation_rate * (WARMUP_SECONDS + duration))):
        scheduler.run_for(model.draw_delay(1 / operation_rate))
        try:
            operation = workload.create_operation(index, scheduler.now)
        except StreamBlockedError:
            continue
        if operation.latency_class is not LatencyClass.READ:
            machine = model.machines[operation.route[0]]
            statements = [Statement(sql, operation.parameters, 1) for sql in operation.statements]
            samples.append(Sample(operation, scheduler.now - start_time))
            reply = partial(handle_outcome, samples[-1])
            machine.work["request"] += 1
            machine.add_event(partial(machine.node.submit, TransactionRequest(statements), reply))
    scheduler.run_for(5.0)
    return [sample for sample in samples if sample.start_time >= 0]


def print_latencies(samples, slow_node):
    """Writes that need `slow_node`, or read a tariff whose change does, are listed separately."""
    tariffs = [
        each for each in samples if each.operation.kind == "tariff" and slow_node in each.operation.route
    ]
    groups = defaultdict(list)
    for sample in samples:
        operation = sample.operation
        is_slowed = slow_node in operation.route or any(
            operation.kind == "book"
            and tariff.operation.parameters["id"] == operation.parameters["pickup"]
            and max(tariff.start_time, sample.start_time) < min(tariff.end_time, sample.end_time)
            for tariff in tariffs
        )
        groups["slowed " * is_slowed + operation.latency_class].append(sample)
    for name, group in sorted(groups.items()):
        errors = Counter(sample.error_code for sample in group if sample.error_code)
        print(
            f"{name:16}",
            *(f"p{rank} {compute_percentile(group, rank):.0f}" for rank in (50, 90, 99)),
            dict(errors),
        )
        seconds = groupby(group, lambda sample: int(sample.start_time))
        print("  p99 of each second:", *(f"{compute_percentile(each, 99):.0f}" for _, each in seconds))


def print_pause_impact(samples, pauses):
    groups = defaultdict(list)
    for sample in samples:
        if sample.operation.latency_class in SHARED_CLASSES:
            for relation in list_relations(sample.start_time, sample.operation.route, pauses):
                groups[sample.operation.latency_class.value, relation].append(sample)
    for names, group in sorted(groups.items()):
        print(*names, *(f"p{rank} {compute_percentile(group, rank):.0f}" for rank in (50, 90, 99)))


def compute_percentile(samples, rank):
    latencies = sorted(math.inf if each.error_code else each.end_time - each.start_time for each in samples)
    return 1000 * (latencies[len(latencies) * rank // 100] + CLIENT_SECONDS)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=3000)
    parser.add_argument("--duration", type=float, default=10)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--slow-node", help="the node that has the faults below, from the second 1")
    parser.add_argument("--slow-sync-ms", type=float, default=1000 * SYNC_SECONDS)
    parser.add_argument("--pause-seconds", type=float, default=0)
    parser.add_argument("--slow-link-ms", type=float, default=0, help="added to what the slow node sends")
    parser.add_argument("--random-pauses", action="store_true", help="as for `dejima bench gimlet`")
    parser.add_argument("--no-delegation", action="store_true")
    arguments = parser.parse_args()
    parameters = GimletParameters(scale=0.05, rides_per_vehicle=1, delegation=not arguments.no_delegation)
    with TemporaryDirectory() as name:
        generate_directory(parameters, Path(name))
        model = Model(Path(name), arguments.seed)
    if arguments.slow_node:
        model.scheduler.schedule(
            WARMUP_SECONDS + 1, model.machines[arguments.slow_node].start_fault, arguments
        )
    workload = create_workload(parameters, Shard(0, 1), arguments.seed)
    peers = [name for name, machine in model.machines.items() if isinstance(machine.node, Peer)]
    pauses = list(schedule_pauses(peers, arguments.duration * arguments.random_pauses, arguments.seed))
    for pause in pauses:
        model.scheduler.schedule(
            WARMUP_SECONDS + pause.at_seconds, model.machines[pause.node].pause_for, pause.duration_seconds
        )
    samples = run_load(model, workload, arguments.rate, arguments.duration)
    print_latencies(samples, arguments.slow_node)
    if pauses:
        print_pause_impact(samples, pauses)
    counters = Counter()
    for machine in model.machines.values():
        counters.update(machine.node.get_status(0).counters if isinstance(machine.node, Peer) else {})
    print(dict(counters))
    busiest = sorted(model.machines.values(), key=lambda machine: -machine.busy_seconds)[:4]
    seconds = WARMUP_SECONDS + arguments.duration
    print("busy:", *(f"{machine.name} {machine.busy_seconds / seconds:.0%}" for machine in busiest))
    print(
        "per second:",
        *(f"{name} {count / seconds:.0f}" for name, count in model.message_counts.most_common(12)),
    )


if __name__ == "__main__":
    main()
