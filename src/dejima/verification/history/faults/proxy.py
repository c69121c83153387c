"""Processes that relay the connections between nodes, and can stop or delay each direction of each link.

A blocked direction delivers neither data nor a disconnection. What was sent arrives after the partition ends,
as it does when TCP retransmits.
"""

import asyncio
import math
import multiprocessing
import resource
import signal
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

import uvloop

from dejima.tools.ports import LOOPBACK

CHUNK_BYTES = 1 << 16
MAX_QUEUED_CHUNK_COUNT = 4096
LINKS_PER_PROCESS = 1000

Link = tuple[str, str]
"""(sender, receiver)."""


@dataclass
class _LinkState:
    unblocked: asyncio.Event = field(default_factory=asyncio.Event)
    delay_seconds: float = 0.0


class Proxy:
    def __init__(self, target_ports: dict[Link, int]) -> None:
        """Relay each link to the loopback port of its receiver."""
        context = multiprocessing.get_context("spawn")
        entries, process_count = list(target_ports.items()), math.ceil(len(target_ports) / LINKS_PER_PROCESS)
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
        for pipe in self._pipes:
            pipe.send((set(blocked_links), dict(delay_microseconds)))
        for pipe in self._pipes:
            pipe.recv()

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.join()


def _run_process(target_ports: dict[Link, int], pipe: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The nodes need their links while they drain.
    raise_file_limit()
    with suppress(EOFError):
        uvloop.run(_serve_links(target_ports, pipe))


def raise_file_limit() -> None:
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))


async def _serve_links(target_ports: dict[Link, int], pipe: Connection) -> None:
    states: defaultdict[Link, _LinkState] = defaultdict(_LinkState)
    servers = {
        link: await asyncio.start_server(
            partial(_relay_connection, port, states[link], states[link[::-1]]), LOOPBACK, 0
        )
        for link, port in target_ports.items()
    }
    pipe.send({link: f"{LOOPBACK}:{server.sockets[0].getsockname()[1]}" for link, server in servers.items()})
    for state in states.values():
        state.unblocked.set()
    while True:
        blocked_links, delay_microseconds = await asyncio.to_thread(pipe.recv)
        for link, state in states.items():
            (state.unblocked.clear if link in blocked_links else state.unblocked.set)()
            state.delay_seconds = delay_microseconds.get(link, 0) / 1e6
        pipe.send(None)


async def _relay_connection(
    port: int,
    forward: _LinkState,
    backward: _LinkState,
    client_reader: asyncio.StreamReader,
    client_writer: asyncio.StreamWriter,
) -> None:
    with closing(client_writer), suppress(OSError):
        await forward.unblocked.wait()
        await backward.unblocked.wait()
        target_reader, target_writer = await asyncio.open_connection(LOOPBACK, port)
        await asyncio.gather(
            _relay_data(client_reader, target_writer, forward),
            _relay_data(target_reader, client_writer, backward),
        )


async def _relay_data(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: _LinkState) -> None:
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_QUEUED_CHUNK_COUNT)
    reading = asyncio.create_task(_read_chunks(reader, chunks, link))
    with suppress(OSError):
        while True:
            due_time, data = await chunks.get()
            if (remaining_seconds := due_time - time.monotonic()) > 0:
                await asyncio.sleep(remaining_seconds)
            await link.unblocked.wait()
            if not data or writer.is_closing():
                break
            writer.write(data)
            await writer.drain()
    reading.cancel()
    await link.unblocked.wait()
    writer.close()


async def _read_chunks(
    reader: asyncio.StreamReader, chunks: asyncio.Queue[tuple[float, bytes]], link: _LinkState
) -> None:
    """Queue each chunk with the time of its delivery. An empty chunk ends the stream."""
    with suppress(OSError):
        while data := await reader.read(CHUNK_BYTES):
            await chunks.put((time.monotonic() + link.delay_seconds, data))
    await chunks.put((time.monotonic() + link.delay_seconds, b""))
