"""What the three kinds of node process share: identity, readiness, signals and shutdown."""

import asyncio
import logging
import math
import os
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

from dejima import __version__
from dejima.config.alliance import ALLIANCE_FILE_NAME
from dejima.config.document import split_address
from dejima.config.gated_keys import check_gated_keys
from dejima.config.launch import (
    RELOAD_MODE_FILE_NAME,
    Launch,
    NodeLaunch,
    PeerLaunch,
    ReloadMode,
    WitnessLaunch,
)
from dejima.errors import DejimaError
from dejima.protocol.interface import PeerStatus
from dejima.runtime.gossip import Gossip
from dejima.runtime.tls import EXPIRY_NOTICE_SECONDS, TlsIdentity
from dejima.server.publications import PublicationStore
from dejima.server.reloads import Activation, Reloader, list_repairable_groups
from dejima.server.restarts import LoadedFiles, read_credentials

EXPIRY_CHECK_SECONDS = 3600
READY_CHECK_SECONDS = 0.02
FENCE_CHECK_SECONDS = 1.0
REFUSAL_RETENTION_SECONDS = 5.0

logger = logging.getLogger(__name__)


def get_directory_owner(launch: NodeLaunch) -> str:
    return f"{launch.alliance.name}/{launch.name}"


def _list_copies(launch: Launch) -> dict[str, str]:
    """Return the names of a peer's mirror process and of its other replicas, by address."""
    if not isinstance(launch, PeerLaunch):
        return {}
    names = {
        address: f"{launch.name}.standby{index}"
        for index, address in enumerate(launch.alliance.list_addresses(launch.name))
        if index != launch.replica_index
    }
    return names | ({launch.mirror: f"{launch.name}.mirror"} if split_address(launch.mirror) else {})


class NodeProcess:
    """A role adds what it opens to `resources`, which close in reverse order, and sets the hooks."""

    def __init__(
        self, launch: Launch, resources: AsyncExitStack, inherited_files: LoadedFiles | None
    ) -> None:
        self.data_directory = Path(launch.data_directory)
        publications = PublicationStore(self.data_directory)
        self.launch = publications.merge_into(launch)
        self.resources = resources
        self.client_key_copy: str | None = None
        """If set, the path of the client certificate and key with which the client ports start."""
        self.has_refused_files = inherited_files is not None
        self._client_expiry_time = math.inf
        self._reload_count = 0
        self._report_timer: asyncio.TimerHandle | None = None
        credentials_launch = launch
        if inherited_files is not None:
            from dejima.frontends.certificate import copy_client_key

            credentials_launch = inherited_files.copy_credentials()
            self.client_key_copy = copy_client_key(credentials_launch).client_certificate_file
        self.identity = TlsIdentity(publications.merge_into(credentials_launch))
        self.identity.levels.owns_directory = True
        self.identity.levels.copy_names = _list_copies(self.launch)
        self._check_level(launch)
        self.credentials = read_credentials(credentials_launch)
        self.reloader = Reloader(launch, publications)
        self.reloader.loaders += [self._check_level, self.identity.prepare_reload, self._load_credentials]
        self.reloader.hooks.append(self._use_launch)
        self.gossip = Gossip(
            publications,
            self.reloader.adopt_publication,
            self.reloader.adopt_report,
            self.reloader.adopt_revocations,
        )
        if isinstance(launch, WitnessLaunch):
            self.reloader.announce_report = self.gossip.announce_report
        self.owner = get_directory_owner(launch)
        self.failure: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()
        """Setting a result stops the process."""
        self.load_launch: Callable[[], Launch] = lambda: launch
        """Reads the files on disk without installing them. It may raise `DejimaError` or `OSError`."""
        self.is_ready: Callable[[], bool] = lambda: True
        self.get_fence_reason: Callable[[], str] = lambda: ""
        self.drain: Callable[[], Awaitable[None]] | None = None
        self.allow_repairs: Callable[[set[str]], None] = lambda _: None
        self.are_standbys_informed: Callable[[], bool] = lambda: True
        """Whether the standbys that could take over know the credentials that this process has removed."""

    def _check_level(self, launch: Launch) -> Activation:
        """The level in the files may not have been published yet."""
        if isinstance(launch, PeerLaunch):
            groups = launch.alliance.get_groups(launch.name)
            check_gated_keys(ALLIANCE_FILE_NAME, launch.alliance, groups, self.identity.levels.level)
        return lambda: None

    def _load_credentials(self, launch: Launch) -> Activation:
        return partial(setattr, self, "credentials", read_credentials(launch))

    def get_loaded_files(self) -> LoadedFiles:
        launch = self.reloader.get_active_launch()
        assert isinstance(launch, PeerLaunch)
        return LoadedFiles(launch, self.credentials)

    def _use_launch(self, launch: Launch) -> None:
        self.launch = launch
        self.identity.reload_alliance(launch.alliance)
        self.identity.levels.copy_names = _list_copies(launch)

    async def run_until_stopped(self, reload_launch: Callable[[], Launch]) -> None:
        loop = asyncio.get_running_loop()
        stop_event = asyncio.Event()
        (self.data_directory / RELOAD_MODE_FILE_NAME).unlink(missing_ok=True)
        self._erase_refusal()
        self.reloader.record_nodes()
        loop.add_signal_handler(signal.SIGTERM, stop_event.set)
        loop.add_signal_handler(signal.SIGINT, stop_event.set)
        loop.add_signal_handler(signal.SIGHUP, self._reload_configuration, reload_launch)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
        self.failure.add_done_callback(lambda _: stop_event.set())
        logger.info("started", extra={"pid": os.getpid(), "address": self.launch.listen_address})
        self._read_client_expiry_time(self.launch)
        self.reloader.hooks.append(self._read_client_expiry_time)
        self._check_certificate_expiry()

        reporter = asyncio.create_task(self._report_readiness())
        await stop_event.wait()
        reporter.cancel()

        if self.drain is not None and not self.failure.done():
            logger.info("draining")
            await self.drain()
        if self.failure.done():
            raise self.failure.result()

    def report_failure(self, error: BaseException) -> None:
        if not self.failure.done():
            self.failure.set_result(error)

    def add_process_status(self, status: PeerStatus) -> None:
        status.certificate_expiry_time = self.get_certificate_expiry_time()
        status.release, status.protocol_level = __version__, self.identity.levels.level
        status.configured_protocol_level = self.launch.alliance.protocol_level
        status.node_releases = self.identity.levels.list_releases()

    def get_certificate_expiry_time(self) -> float:
        """Return the Unix time at which the first of the loaded certificates expires."""
        return min(self.identity.contexts.own_certificate.expiry_time, self._client_expiry_time)

    def _read_client_expiry_time(self, launch: Launch) -> None:
        if isinstance(launch, PeerLaunch) and launch.client_certificate_file:
            from dejima.certificates import get_expiry_time

            with suppress(KeyError, ValueError):  # The client ports report an unusable file.
                self._client_expiry_time = get_expiry_time(self.credentials["client_certificate_file"])

    def _check_certificate_expiry(self) -> None:
        """The metrics of witnesses and mirrors are optional, so every node also logs this."""
        if (remaining_seconds := self.get_certificate_expiry_time() - time.time()) < EXPIRY_NOTICE_SECONDS:
            logger.warning("certificate_expires_soon", extra={"remaining_seconds": round(remaining_seconds)})
        asyncio.get_running_loop().call_later(EXPIRY_CHECK_SECONDS, self._check_certificate_expiry)

    async def _report_readiness(self) -> None:
        """Keep the file `ready` from the end of the start until the node stops or is fenced."""
        try:
            while not (self.is_ready() or self.get_fence_reason()):
                await asyncio.sleep(READY_CHECK_SECONDS)
            if self.is_ready():
                ready_file = self._write_file("ready", str(os.getpid()))
                self.resources.callback(ready_file.unlink, missing_ok=True)
                logger.info("ready")
                while self.is_ready() or not self.get_fence_reason():
                    await asyncio.sleep(FENCE_CHECK_SECONDS)
                ready_file.unlink()
            logger.error("fenced", extra={"cause": self.get_fence_reason()})
        except OSError as error:
            self.failure.set_result(error)

    def _reload_configuration(self, reload_launch: Callable[[], Launch]) -> None:
        mode_file = self.data_directory / RELOAD_MODE_FILE_NAME
        self._reload_count += 1
        self.has_refused_files = False
        report = partial(self._report_reload, self._reload_count)
        previous, certificate = self.reloader.get_accepted_launch(), self.identity.contexts.own_certificate

        def report_activation(cause: str) -> None:
            if (
                not cause
                and mode == ReloadMode.REPAIR
                and certificate == self.identity.contexts.own_certificate
            ):
                self.allow_repairs(list_repairable_groups(previous, self.reloader.get_accepted_launch()))
            report(cause)

        try:
            mode = mode_file.read_text() if mode_file.exists() else ReloadMode.INSTALL
            mode_file.unlink(missing_ok=True)
            if mode == ReloadMode.DRY_RUN:
                self.reloader.check_files(reload_launch(), report)
            else:
                self.reloader.reload_files(reload_launch(), report_activation)
        except (DejimaError, OSError) as error:
            logger.error("reload_failed", extra={"cause": str(error)})
            report(str(error))

    def _report_reload(self, number: int, cause: str) -> None:
        """Answer the latest signal in the file `reloaded`. A refusal may quote rows, so it expires."""
        if number != self._reload_count:
            return
        loop = asyncio.get_running_loop()
        if self._report_timer is not None:
            self._report_timer.cancel()
        if cause:
            self.has_refused_files = True
            self._write_file("reloaded", cause)
            self._report_timer = loop.call_later(REFUSAL_RETENTION_SECONDS, self._erase_refusal)
        elif self.are_standbys_informed():
            self._write_file("reloaded", "")
        else:
            self._report_timer = loop.call_later(READY_CHECK_SECONDS, self._report_reload, number, "")

    def _erase_refusal(self) -> None:
        with suppress(FileNotFoundError):
            if (self.data_directory / "reloaded").read_text():
                self._write_file("reloaded", "its cause was not read in time; repeat the command")

    def _write_file(self, name: str, text: str) -> Path:
        temporary_file = self.data_directory / f"{name}.tmp"
        temporary_file.write_text(text)
        return temporary_file.replace(self.data_directory / name)
