"""CPU time per commit record of three real witness processes, with TLS and fsync.

This process stands in for the coordinators. Each has one record in flight, so no frame holds two records.

Usage: python -m benchmarks.witness_capacity
"""

import asyncio
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
from msgspec import msgpack

from dejima.config.launch import PeerLaunch
from dejima.protocol.consensus.witness_messages import Accept, BallotReply, CommitRecord, Trim
from dejima.protocol.identifiers import BOOT_SHIFT
from dejima.protocol.messages import Message
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.transport import Transport
from dejima.tools import cluster
from dejima.tools.manifest import RunDirectory, read_generated_file, read_manifest
from dejima.verification.bench.directory import AllianceBuilder, define_table
from dejima.verification.bench.parameters import DatabaseKind

COORDINATOR_COUNT = 64
PARTICIPANT_COUNT = 4
DURATION_SECONDS = 3


class Coordinator:
    def __init__(self, launch):
        self.launch = launch
        self.transport = Transport(
            launch.alliance, TlsIdentity(launch), msgpack.Decoder(list[Message]).decode
        )
        (self.witnesses,) = launch.alliance.witness_sets.values()
        (self.group,) = launch.alliance.get_groups(launch.name).values()
        self.number = 1 << BOOT_SHIFT
        self.reply_count = 0

    def send_to_witnesses(self, message):
        for witness in self.witnesses:
            self.transport.send_messages(witness, [message])

    def propose_record(self):
        self.number, self.reply_count = self.number + 1, 0
        record = CommitRecord(1, dict.fromkeys(self.group.members, self.number))
        self.send_to_witnesses(Accept(self.launch.name, self.number, 0, record))

    def handle_messages(self, sender, messages):
        for message in messages:
            if isinstance(message, BallotReply) and message.number == self.number:
                assert message.accepted == 0
                self.reply_count += 1
                if 2 * self.reply_count > len(self.witnesses):
                    self.propose_record()

    def handle_unreachable(self, node):
        raise SystemExit(f"{node} is unreachable")


async def measure_witnesses(directory):
    manifest, run_directory = read_manifest(directory), RunDirectory(directory)
    launches = [
        read_generated_file(run_directory.get_launch_file(name), PeerLaunch) for name in manifest.peers
    ]
    coordinators = list(map(Coordinator, launches))
    processes = [psutil.Process(entry.pid) for entry in manifest.witnesses.values()]
    for coordinator in coordinators:
        await coordinator.transport.start(coordinator.launch.listen_address, coordinator)
        coordinator.propose_record()
    samples = []
    for _ in range(DURATION_SECONDS + 1):
        await asyncio.sleep(1)
        cpu_seconds = [sum(process.cpu_times()[:2]) for process in processes]
        samples.append([sum(coordinator.number for coordinator in coordinators), *cpu_seconds])
        for coordinator in coordinators:
            coordinator.send_to_witnesses(Trim(coordinator.number, frozenset(), {}))
    for coordinator in coordinators:
        coordinator.transport.close()
    record_count, *cpu_seconds = (last - first for first, last in zip(samples[0], samples[-1], strict=True))
    costs = [round(1e6 * seconds / record_count) for seconds in cpu_seconds]
    return f"{record_count / DURATION_SECONDS:.0f} records/s, CPU microseconds per record by witness {costs}"


def report_capacity():
    builder = AllianceBuilder("capacity", DatabaseKind.SQLITE, {})
    for index in range(COORDINATOR_COUNT):
        peer, group = f"peer_{index}", f"group_{index // PARTICIPANT_COUNT}"
        builder.add_peer(peer, "CREATE TABLE item (id BIGINT PRIMARY KEY, value BIGINT)")
        builder.add_share(peer, group, "item", define_table("id", "value"), {"view": "SELECT * FROM item"})
    with TemporaryDirectory() as path:
        builder.write_directory(directory := Path(path))
        witnesses = list(cluster.prepare_cluster(directory).witnesses)
        try:
            cluster.start_prepared_nodes(directory, witnesses)
            cluster.wait_until_ready(directory, witnesses)
            print(asyncio.run(measure_witnesses(directory)), flush=True)
        finally:
            cluster.stop_cluster(directory)


if __name__ == "__main__":
    for _ in range(3):
        report_capacity()
