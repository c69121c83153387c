"""Turns the nodes' trace and the server's statement log into the text of a record."""

import json
import math
import re
import struct
import time
from collections import Counter, defaultdict
from typing import NamedTuple

import psutil

from tests.costs.tracing import STOP_TIME_FILE_NAME, TRACE_FILE_NAME
from tests.support.clusters import wait_until

SERVER_SETTINGS = {"fsync": "off", "log_statement": "all", "log_line_prefix": "@@ %d %p %v "}

_STATEMENT_PATTERN = re.compile(r"(\w+) (\d+ \S+) LOG:  (?:statement|execute [^:]*): (.*)", re.DOTALL)
_LITERAL_PATTERN = re.compile(r"'(?:[^']|'')*'|(?<![\w$])\d+(?:\.\d+)?")
_END_KINDS = {"receive": "send", "job_end": "job", "sync_end": "sync"}


class Event(NamedTuple):
    node: str
    is_worker: bool
    kind: str
    name: str
    other_node: str


class Recorder:
    """Create it before the nodes start with `directory` in their PYTHONPATH."""

    def __init__(self, directory, server_directory):
        self._trace_file, self._stop_time_file = directory / TRACE_FILE_NAME, directory / STOP_TIME_FILE_NAME
        self._server_directory = server_directory
        self._trace_file.touch()
        self._stop_time_file.write_bytes(struct.pack("2d", math.inf, math.inf))
        (directory / "sitecustomize.py").write_text(
            f"from tests.costs.tracing import install_tracing\ninstall_tracing({str(directory)!r})\n"
        )

    def stop_time(self, cluster):
        self._nodes = {entry.pid: name for name, entry in cluster.manifest.nodes.items()}
        self._workers = {
            child.pid: name for pid, name in self._nodes.items() for child in psutil.Process(pid).children()
        }
        stop_times = time.time() + 0.1, time.monotonic() + 0.1
        with self._stop_time_file.open("r+b") as file:
            file.write(struct.pack("2d", *stop_times))
        wait_until(lambda: time.monotonic() > stop_times[1])
        self._wait_until_idle()

    def record_action(self, action):
        """Run `action`, wait until all its work has ended, and return the record of that work."""
        log_file = self._server_directory / "server.log"
        trace_offset, log_offset = self._trace_file.stat().st_size, log_file.stat().st_size
        action()
        self._wait_until_idle(trace_offset)
        return _format_record(self._read_events(trace_offset), log_file.read_bytes()[log_offset:].decode())

    def run_until_blocked(self, start_request):
        """Call `start_request`, and wait until that request has reached a node and can get no further."""
        trace_size = self._trace_file.stat().st_size
        start_request()
        wait_until(lambda: self._trace_file.stat().st_size > trace_size)
        self._wait_until_idle()

    def _read_events(self, offset):
        lines = self._trace_file.read_bytes()[offset:].split(b"\n")[:-1]
        return [
            Event(self._nodes.get(pid) or self._workers[pid], pid in self._workers, *fields)
            for pid, *fields in map(json.loads, lines)
        ]

    def _wait_until_idle(self, trace_offset=None):
        """Wait until every thread sleeps, and all work traced after `trace_offset` has ended."""

        def is_idle():
            states = self._read_thread_states()
            counts = Counter(
                event.kind for event in (self._read_events(trace_offset) if trace_offset else ())
            )
            return (
                all(counts[end] == counts[start] for end, start in _END_KINDS.items())
                and all(status in (psutil.STATUS_SLEEPING, psutil.STATUS_STOPPED) for status, _ in states)
                and states == self._read_thread_states()
            )

        wait_until(is_idle)

    def _read_thread_states(self):
        postmaster_pid = int((self._server_directory / "data" / "postmaster.pid").read_text().split()[0])
        processes = [*map(psutil.Process, self._nodes | self._workers)]
        try:
            backends = psutil.Process(postmaster_pid).children()
            processes += [each for each in backends if "127.0.0.1" in " ".join(each.cmdline())]
            threads = [psutil.Process(thread.id) for each in processes for thread in each.threads()]
            return [(thread.status(), thread.num_ctx_switches()) for thread in threads]
        except psutil.NoSuchProcess:
            return [(psutil.STATUS_DEAD, None)]


def _format_record(events, server_log):
    sections = defaultdict(list)
    for event in events:
        if event.kind in ("job", "log", "sync"):
            sections[event.node].append(f"  {event.kind} {event.name}".rstrip())
    for event, count in sorted(Counter(event for event in events if event.kind == "ipc").items()):
        sections[event.node].append(f"  {'from' if event.is_worker else 'to'} worker {event.name} x{count}")
    for peer, transactions in _list_transactions(server_log).items():
        sections[peer].append(f"  statement_count={sum(map(len, transactions))}")
        for statements in sorted(transactions):
            sections[peer] += ["  transaction", *(f"    {sql}" for sql in statements)]
    lines = _format_hops(events)
    for node in sorted(sections):
        lines += ["", node, *sections[node]]
    return "\n".join(lines) + "\n"


def _format_hops(events):
    """A message's hop is one more than the highest hop that its sender had received."""
    node_hops, in_flight, hops = Counter(), defaultdict(list), []
    for node, _, kind, name, other_node in events:
        if kind == "send":
            in_flight[node, other_node].append(node_hops[node] + 1)
            hops.append((node_hops[node] + 1, f"{node} -> {other_node} {name}"))
        elif kind == "receive":
            node_hops[node] = max(node_hops[node], in_flight[other_node, node].pop(0))
        elif kind == "reply":
            hops.append((node_hops[node], f"then {node} replies {name}"))
    return [
        f"hop {hop}: {text}"
        for hop, text in sorted(hops, key=lambda each: (each[0], "->" not in each[1], each))
    ]


def _list_transactions(server_log):
    """Return the statements of each transaction by database, with `?` in place of literals."""
    statements = defaultdict(list)
    for entry in server_log.split("@@ "):
        if match := _STATEMENT_PATTERN.match(entry):
            statements[match[1], match[2]].append(" ".join(_LITERAL_PATTERN.sub("?", match[3]).split()))
    transactions = defaultdict(list)
    for (database, _), texts in statements.items():
        transactions[database].append(texts)
    return transactions
