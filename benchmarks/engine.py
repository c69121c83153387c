"""CPU time of the database engine under the gimlet or chain workload, in one process with no protocol.

Usage: python -m benchmarks.engine gimlet [--batch-size 16] [--cold]
       python -m benchmarks.engine production --detailed [--fleets 60] [--counts]
"""

import argparse
import gc
import time
from collections import Counter, defaultdict, deque
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from benchmarks.members import read_server_usage
from benchmarks.work_counts import count_work
from dejima.backends.connect import open_database
from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.engine.interface import Commit, Step
from dejima.model.transactions import Statement
from dejima.tools import postgresql
from dejima.verification.bench.benchmarks import create_workload, generate_directory
from dejima.verification.bench.parameters import (
    ChainParameters,
    DatabaseKind,
    GimletParameters,
    KeyDistribution,
    Profile,
)
from dejima.verification.bench.workload import SHARED_CLASSES, LatencyClass, Shard

PARAMETERS = {
    "gimlet": GimletParameters(scale=0.005),
    "production": GimletParameters(
        scale=0.002,
        app_count=2,
        dispatcher_count=2,
        fleet_count=6,
        database=DatabaseKind.POSTGRESQL,
        profile=Profile.PRODUCTION,
        sql_fraction=0.5,
    ),
    "chain": ChainParameters(),
    "chain-one-row": ChainParameters(keys=KeyDistribution.ONE_ROW),
}
EVICTION_BYTES = 2 * 2**20
STORED_RESULT = bytes(90)


class Stopwatch:
    def __init__(self, is_cold, counts_work=False):
        self.counts_work = counts_work
        self.nanoseconds = Counter()
        self.counts = Counter()
        self.server_usage = defaultdict(Counter)
        self._eviction_buffer = bytearray(b"x" * EVICTION_BYTES * is_cold)

    def time_call(self, label, count, function, *arguments):
        self._eviction_buffer.find(b"y")
        start = time.thread_time_ns()
        result = function(*arguments)
        self.nanoseconds[label] += time.thread_time_ns() - start
        self.counts[label] += count
        return result

    def time_database_call(self, label, count, database, method, *arguments):
        if self.counts_work:
            with count_work(self.server_usage[label]):
                return self.time_call(label, count, getattr(database, method), *arguments)
        initial_usage = read_server_usage(database)
        result = self.time_call(label, count, getattr(database, method), *arguments)
        self.server_usage[label] += read_server_usage(database) - initial_usage
        return result


class InProcessAlliance:
    """Runs each cascade to its end, in breadth-first order, and then applies it."""

    def __init__(self, directory, create_database):
        self.alliance = alliance = load_alliance(directory)
        self.databases = {
            name: open_database(
                alliance,
                load_peer(directory, alliance, name),
                create_database(name),
                durable=False,
            )
            for name in alliance.peers
        }
        self.readers = {name: database.open_reader() for name, database in self.databases.items()}
        self.positions = Counter()
        self.now = 0.0
        self.stopwatch = Stopwatch(is_cold=False)

    def run_read(self, operation):
        statement = Statement(operation.statements[0], operation.parameters)
        execute_query = self.readers[operation.route[0]].execute_query
        return self.stopwatch.time_call(("read", "", ""), 1, execute_query, statement, 1.0)

    def run_trials(self, operations):
        """Return each participant's last trial of `operations`, which have one origin."""
        origin = operations[0].route[0]
        steps = defaultdict(lambda: [Step(incoming=[], origin=origin) for _ in operations])
        for step, operation in zip(steps[origin], operations, strict=True):
            step.statements = [Statement(sql, operation.parameters, 1) for sql in operation.statements]
            if operation.uses_sql_port:  # The relay has run the statements, and passes on their rows.
                [result] = self.databases[origin].run_trial([replace(step, is_partial=True)]).steps
                if not result.refusal:
                    step.replay, step.statements = result.operations, ()
        trials, sent, pending = {}, set(), deque([origin])
        while pending:
            peer = pending.popleft()
            label = ("trial", operations[0].kind, format_role(peer, origin) + format_input(steps[peer][0]))
            trials[peer] = self.stopwatch.time_database_call(
                label, len(operations), self.databases[peer], "run_trial", steps[peer]
            )
            for index, result in enumerate(trials[peer].steps):
                if peer == origin and not result.refusal:  # A change that returns runs no statement again.
                    steps[peer][index].replay, steps[peer][index].statements = result.client_operations, ()
                for group, changes in result.changes.items():
                    unsent = [change for change in changes if (index, group, change) not in sent]
                    sent.update((index, group, change) for change in unsent)
                    for member in self.alliance.groups[group].members if unsent else ():
                        if member != peer:
                            steps[member][index].incoming.append((group, unsent))
                            pending += [] if member in pending else [member]
        return trials

    def run_writes(self, operations):
        """Commit `operations` as one attempt, or return the first refusal."""
        origin = operations[0].route[0]
        keys = [f"key-{self.positions[origin]}-{index}" for index in range(len(operations))]
        for key in keys:
            self.stopwatch.time_call(("get_result", "", ""), 1, self.databases[origin].get_result, key)
        trials = self.run_trials(operations)
        if refusals := [step.refusal for trial in trials.values() for step in trial.steps if step.refusal]:
            return refusals[0]
        for peer, trial in trials.items():
            self.positions[peer] += 1
            results = [(key, STORED_RESULT) for key in keys if peer == origin]
            commits = [Commit(f"{origin}-{self.positions[origin]}", trial.operations, results)]
            if len(operations) > 1:
                commits[0].step_sizes = dict(enumerate(len(step.operations) for step in trial.steps))
            label = ("apply", "", format_role(peer, origin))
            arguments = (commits, self.positions[peer], time.time())
            self.stopwatch.time_database_call(
                label, len(operations), self.databases[peer], "apply_commits", *arguments
            )
        return None

    def close(self):
        for connection in (*self.readers.values(), *self.databases.values()):
            connection.close()


def format_role(peer, origin):
    return peer.partition("_")[0] + " (origin)" * (peer == origin)


def format_input(step):
    """Distinguish the steps of an origin."""
    return " return" if step.replay and step.incoming else " session" * bool(step.replay)


def run_workload(alliance, workload, write_count, batch_size):
    """Run operations until `write_count` of them were shared writes. Only chain writes are batched."""
    for index in range(0, write_count, batch_size):
        now = alliance.now = alliance.now + batch_size / 200
        while True:
            operations = [workload.create_operation(index, now) for _ in range(batch_size)]
            if operations[0].latency_class is LatencyClass.READ:
                alliance.run_read(operations[0])
            elif refusal := alliance.run_writes(operations):
                operations[0].route += (refusal.peer,)
                assert workload.handle_refusal(operations[0], refusal.message, now), refusal
            else:
                if lookup := operations[0].lookup:
                    [row] = alliance.run_read(lookup.query).rows
                    operations[0].parameters.update(zip(lookup.parameter_names, row, strict=True))
                workload.handle_commit(operations[0], now)
            if operations[0].latency_class in SHARED_CLASSES:
                break


def print_report(stopwatch, write_count, is_detailed):
    nanoseconds, counts, server_usage = Counter(), Counter(), defaultdict(Counter)
    for label, count in stopwatch.counts.items():
        name = " ".join(filter(None, label)) if is_detailed else label[0]
        nanoseconds[name] += stopwatch.nanoseconds[label]
        counts[name] += count
        server_usage[name] += stopwatch.server_usage[label]
    for name, count in sorted(counts.items()):
        usage = "".join(f"{amount / count:9.1f} {unit}" for unit, amount in server_usage[name].items())
        duration = "" if stopwatch.counts_work else f"{nanoseconds[name] / count / 1000:8.1f} us"
        print(f"{name:40}{duration}  x {count / write_count:.2f}{usage}")
    if not stopwatch.counts_work:  # Counting takes longer than the calls themselves.
        print(f"{'total per shared write':40}{nanoseconds.total() / write_count / 1000:8.1f} us")


def create_postgresql_database(directory, name):
    return postgresql.select_unix_socket(postgresql.create_database(directory, name))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=PARAMETERS)
    parser.add_argument("--write-count", type=int, default=8000)
    parser.add_argument("--batch-size", type=int, default=1, help="steps per trial (chain only)")
    parser.add_argument("--cold", action="store_true", help="evict the core's data caches before each call")
    parser.add_argument("--detailed", action="store_true", help="report each operation and role")
    parser.add_argument("--counts", action="store_true", help="count calls, statements and wake-ups")
    parser.add_argument("--database", type=DatabaseKind)
    parser.add_argument("--fleets", type=int, help="gimlet and production only")
    options = parser.parse_args()
    if options.batch_size > 1 and not options.workload.startswith("chain"):
        parser.error("--batch-size requires a chain workload")
    parameters = PARAMETERS[options.workload]
    parameters = replace(parameters, database=options.database or parameters.database)
    if options.fleets:
        parameters = replace(parameters, fleet_count=options.fleets)
    with TemporaryDirectory() as directory, ExitStack() as cleanup:
        generate_directory(parameters, Path(directory))
        create_database = f"sqlite:///{directory}/{{}}.db".format
        if parameters.database is DatabaseKind.POSTGRESQL:
            create_database = partial(create_postgresql_database, Path(directory, "server"))
            cleanup.callback(postgresql.stop_server, Path(directory, "server"), "immediate")
        alliance = InProcessAlliance(Path(directory), create_database)
        workload = create_workload(parameters, Shard(0, 1), seed=1)
        run_workload(alliance, workload, options.write_count, options.batch_size)
        gc.freeze()
        alliance.stopwatch = Stopwatch(options.cold, options.counts)
        run_workload(alliance, workload, options.write_count, options.batch_size)
        print_report(alliance.stopwatch, options.write_count, options.detailed)
        for name, amount in sum(alliance.stopwatch.server_usage.values(), Counter()).items():
            print(f"{name:40}{amount / options.write_count:8.2f} per shared write")
        alliance.close()


if __name__ == "__main__":
    main()
