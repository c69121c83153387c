"""Asks the witnesses which replica was the last primary, for a command that cannot read the others' files."""

import asyncio
from contextlib import closing
from pathlib import Path
from random import SystemRandom

from msgspec import msgpack

from dejima.config.launch import PeerLaunch
from dejima.errors import DejimaError
from dejima.protocol.consensus.witness_messages import ReplicaConfiguration, ReplicaReply
from dejima.replication.epochs import read_primary_epoch
from dejima.replication.register import ConfigurationRegister
from dejima.runtime.framing import Origin
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.transport import Transport

TIMEOUT_SECONDS = 10.0


def check_last_primary(launch: PeerLaunch) -> None:
    """Raise `DejimaError` unless no replica has been promoted since the one in `launch.data_directory`."""
    try:
        configuration = asyncio.run(_fetch_configuration(launch))
    except TimeoutError:
        raise DejimaError(
            f"no majority of recovered witnesses answers, so it is unknown whether {launch.data_directory} "
            f"has all writes of {launch.name}; start them and repeat this command.\n"
            "If they are gone or have evicted the member, pass --discard-log at the replica whose data "
            "directory has the highest number in the file primary_epoch."
        ) from None
    # The epoch of a provisional primary is higher than that of the witnesses.
    if read_primary_epoch(Path(launch.data_directory)) < configuration.epoch:
        addresses = dict(enumerate(launch.alliance.list_addresses(launch.name)))
        address = addresses.get(configuration.primary, "an address that alliance.toml lacks")
        raise DejimaError(
            f"the replica in {launch.data_directory} was not the last primary of {launch.name}, and may lack "
            f"acknowledged writes; run this command at the replica at {address}.\n"
            "If that is refused too, start all replicas, and stop the primary last."
        )


async def _fetch_configuration(launch: PeerLaunch) -> ReplicaConfiguration:
    alliance, decode_replies = launch.alliance, msgpack.Decoder(list[ReplicaReply]).decode
    origin = Origin(0, launch.replica_index)
    with closing(Transport(alliance, TlsIdentity(launch), decode_replies, origin)) as transport:
        witnesses = alliance.witness_sets[alliance.peers[launch.name]]
        register = ConfigurationRegister(witnesses, transport.send_messages, SystemRandom())
        await transport.start(None, register)
        return await asyncio.wait_for(register.peek_configuration(), TIMEOUT_SECONDS)
