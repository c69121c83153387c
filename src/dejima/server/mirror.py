"""Assembles a mirror process."""

from contextlib import closing
from pathlib import Path

from dejima.config.launch import MirrorLaunch
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.mirror_server import DirectoryMirrorServer
from dejima.runtime.sockets import start_listener
from dejima.server.process import NodeProcess
from dejima.storage.files import replace_file
from dejima.storage.mirror import DirectoryMirror


class _KeyGeneration:
    """A mirror gets no publications, so the newest certificate of its peer revokes the earlier ones."""

    def __init__(self, data_directory: Path) -> None:
        self._file = data_directory / "generation"
        self._generation = int(self._file.read_text()) if self._file.exists() else 1

    def check_generation(self, generation: int) -> None:
        if generation < self._generation:
            raise ProtocolViolationError(f"the certificate has the revoked {generation=}")
        if generation > self._generation:
            temporary_file = self._file.with_suffix(".tmp")
            temporary_file.write_text(str(generation))
            replace_file(temporary_file, self._file)
            self._generation = generation


async def start_mirror(process: NodeProcess, launch: MirrorLaunch) -> None:
    mirror = process.resources.enter_context(closing(DirectoryMirror(process.data_directory, process.owner)))
    process.identity.check_generation = _KeyGeneration(process.data_directory).check_generation
    server = DirectoryMirrorServer(mirror, process.identity, process.failure)
    process.resources.callback(server.close_connection)
    listener = await start_listener(server.create_connection, launch.listen_address)
    process.resources.callback(listener.close)
    if launch.monitoring_address:
        from dejima.server.monitoring_port import start_monitoring_port

        start_monitoring_port(
            process,
            launch.monitoring_address,
            lambda: [("mirror_connected", "Whether its peer is connected.", server.is_connected())],
        )
