"""Connects the state machine of a peer or a witness to its log and to the network."""

from collections.abc import Callable

from msgspec import msgpack

from dejima.protocol.interface import Node
from dejima.protocol.messages import Message
from dejima.runtime.driver import Driver
from dejima.runtime.jobs import JobRunner
from dejima.runtime.transport import Transport
from dejima.runtime.writer import LogWriter
from dejima.server.process import NodeProcess


async def start_driver(
    process: NodeProcess,
    node: Node,
    writer: LogWriter,
    create_job_runner: Callable[[Callable[[Exception], None]], JobRunner] | None = None,
    create_transport: Callable[..., Transport] = Transport,
) -> Driver:
    transport = create_transport(
        process.launch.alliance, process.identity, msgpack.Decoder(list[Message]).decode
    )
    driver = Driver(node, writer, transport, process.failure)
    if create_job_runner is not None:
        driver.job_runner = create_job_runner(driver.report_failure)
    process.resources.push_async_callback(driver.close)
    transport.gossip = process.gossip
    await transport.start(process.launch.listen_address, driver)
    process.resources.callback(transport.close)
    process.reloader.hooks.append(lambda launch: transport.reload_alliance(launch.alliance))
    process.is_ready = node.is_ready
    driver.schedule_poll()
    return driver
