"""Processes that relay the connections between nodes, and can stop or delay each direction of each link.

A blocked direction delivers neither data nor a disconnection. What was sent arrives after the partition ends,
as it does when TCP retransmits.
"""

import math
import multiprocessing
import os
import resource
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any

from dejima.verification.history.faults.relay import Link, Relay, RelayStatistics

LINKS_PER_PROCESS = 1000


class Proxy:
    def __init__(self, target_ports: dict[Link, int], min_process_count: int = 1) -> None:
        """Relay each link to the loopback port of its receiver."""
        context = multiprocessing.get_context("spawn")
        entries = list(target_ports.items())
        process_count = max(min_process_count, math.ceil(len(entries) / LINKS_PER_PROCESS))
        self.processes: list[BaseProcess] = []
        self._pipes: list[Connection] = []
        for index in range(process_count):
            pipe, child_pipe = context.Pipe()
            arguments = (dict(entries[index::process_count]), child_pipe)
            process = context.Process(target=_run_process, args=arguments, daemon=True)
            process.start()
            child_pipe.close()
            self.processes.append(process)
            self._pipes.append(pipe)
        self.addresses: dict[Link, str] = dict(entry for pipe in self._pipes for entry in pipe.recv().items())
        """What the sender of each link must use as the address of its receiver."""

    def configure_links(
        self, blocked_links: Collection[Link], delay_microseconds: Mapping[Link, int]
    ) -> None:
        self._call_relays(Relay.configure_links, set(blocked_links), dict(delay_microseconds))

    def measure_interval(self, start_time: float, end_time: float) -> None:
        """Choose the interval, in Unix time, that `fetch_statistics` covers."""
        self._call_relays(Relay.measure_interval, start_time, end_time)

    def fetch_statistics(self) -> list[RelayStatistics]:
        """Return the statistics of each process."""
        return self._call_relays(Relay.get_statistics)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.join()

    def _call_relays(self, method: Callable[..., Any], *arguments: object) -> list[Any]:
        for pipe in self._pipes:
            pipe.send((method, arguments))
        return [pipe.recv() for pipe in self._pipes]


def _run_process(target_ports: dict[Link, int], pipe: Connection) -> None:
    def answer_call() -> None:
        method, arguments = pipe.recv()
        pipe.send(method(relay, *arguments))

    # In its own session, it gets no SIGINT while the nodes drain, and the same share of CPU time as a node.
    os.setsid()
    raise_file_limit()
    relay = Relay(target_ports)
    relay.add_reader(pipe.fileno(), answer_call)
    pipe.send(relay.addresses)
    with suppress(EOFError):
        relay.run_forever()


def raise_file_limit() -> None:
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
