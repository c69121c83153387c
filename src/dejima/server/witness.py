"""Assembles a witness process."""

import asyncio
import logging
import time
from contextlib import closing
from functools import partial
from random import SystemRandom

from dejima.config.launch import WitnessLaunch
from dejima.protocol.consensus.witness import Witness
from dejima.runtime.writer import LogWriter
from dejima.server.node import start_driver
from dejima.server.process import READY_CHECK_SECONDS, NodeProcess
from dejima.storage.directory import LogDirectory
from dejima.storage.log import Log
from dejima.storage.replay import read_current_records

logger = logging.getLogger(__name__)


async def start_witness(process: NodeProcess, launch: WitnessLaunch) -> None:
    local = process.resources.enter_context(closing(LogDirectory(process.data_directory, process.owner)))
    witness = Witness(launch.name, launch.alliance, read_current_records(local), SystemRandom(), time.time())
    process.reloader.hooks.append(lambda new_launch: witness.reload_alliance(new_launch.alliance))
    await start_driver(process, witness, LogWriter(Log(local)))
    process.resources.callback(asyncio.create_task(_log_recovery(witness)).cancel)
    if launch.monitoring_address:
        from dejima.server.monitoring_port import start_monitoring_port

        start_monitoring_port(process, launch.monitoring_address, partial(_list_gauges, witness))


def _list_gauges(witness: Witness) -> list[tuple[str, str, float]]:
    decision_count = sum(len(log.ballots) for log in witness.store.logs.values())
    return [
        ("witness_recovering", "1 until it has copied the other witnesses' state.", witness.is_recovering),
        ("witness_decisions", "Attempts that it stores until their participants have them.", decision_count),
    ]


async def _log_recovery(witness: Witness) -> None:
    while witness.is_recovering:
        await asyncio.sleep(READY_CHECK_SECONDS)
    logger.info("recovered")
