"""The entry point of every node process."""

import asyncio
import gc
import logging
import os
import signal
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, ExitStack
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from dejima.config.launch import Launch, PeerLaunch, WitnessLaunch
from dejima.errors import DatabaseUnavailableError, DejimaError, ReplacedError, StorageError
from dejima.runtime.descriptors import raise_descriptor_limit
from dejima.runtime.memory import compact_heap, compact_heap_when_idle, freeze_heap, retain_free_memory
from dejima.runtime.tls import TlsIdentity
from dejima.server.logs import configure_logging
from dejima.server.process import NodeProcess
from dejima.server.restarts import LoadedFiles, restart_process, take_inherited_files

PROFILE_DIRECTORY_VARIABLE = "DEJIMA_PROFILE_DIRECTORY"

logger = logging.getLogger(__name__)


def read_launch(launch_file: Path) -> Launch:
    try:
        launch: Launch = msgspec.json.decode(launch_file.read_bytes(), type=Launch)
    except (OSError, msgspec.DecodeError) as error:
        raise DejimaError(f"cannot read the launch file {launch_file}: {error}") from error
    return launch.add_file_tokens() if isinstance(launch, PeerLaunch) else launch


def run_node(load_launch: Callable[[], Launch]) -> None:
    """Run until SIGTERM or SIGINT, or raise `DejimaError`. SIGHUP calls `load_launch` again."""
    inherited_files = take_inherited_files()
    launch = inherited_files.launch if inherited_files else load_launch()
    configure_logging(launch.name)
    os.umask(0o077)  # Logs, snapshots and restored databases hold private rows.
    raise_descriptor_limit()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])  # The reload follows the start.
    with ExitStack() as stack:
        if profile_directory := os.environ.get(PROFILE_DIRECTORY_VARIABLE):
            _start_profiler(stack, Path(profile_directory) / f"{launch.name}-{os.getpid()}.prof")
        try:
            uvloop.run(_serve(launch, load_launch, inherited_files))
        except DejimaError:
            raise
        except OSError as error:
            raise StorageError(f"{launch.name} stopped after an I/O error: {error}") from error
        except Exception as error:
            logger.exception("internal_error")
            raise DejimaError(f"{launch.name} stopped after an internal {type(error).__name__}") from error
    logger.info("stopped")


async def _serve(
    launch: Launch, load_launch: Callable[[], Launch], inherited_files: LoadedFiles | None
) -> None:
    async with AsyncExitStack() as resources:
        process = NodeProcess(launch, resources, inherited_files)
        process.load_launch = load_launch
        start_role = _import_role(process)
        gc.freeze()
        gc.enable()  # The syntax trees of compiled rules are cyclic garbage, and would fragment the heap.
        await start_role()
        freeze_heap()
        retain_free_memory()
        compact_heap()
        resources.callback(asyncio.create_task(compact_heap_when_idle()).cancel)
        try:
            return await process.run_until_stopped(load_launch)
        except DatabaseUnavailableError as error:
            logger.warning("database_connection_lost", extra={"cause": str(error)})
        except ReplacedError as error:
            logger.warning("demoted", extra={"cause": str(error)})
    # The server may come back without its last commits, so recover exactly as after a crash.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    keeps_files = process.has_refused_files or not _can_load_files(load_launch)
    restart_process(process.get_loaded_files() if keeps_files else None)


def _can_load_files(load_launch: Callable[[], Launch]) -> bool:
    from dejima.frontends.certificate import load_tls_context

    try:
        launch = load_launch()
        assert isinstance(launch, PeerLaunch)
        TlsIdentity(launch)
        load_tls_context(launch)
    except (DejimaError, OSError) as error:
        logger.error("reload_failed", extra={"cause": str(error)})
        return False
    return True


def _import_role(process: NodeProcess) -> Callable[[], Awaitable[object]]:
    """Return the node's start function. Import only its role's modules: a witness needs no database."""
    launch = process.launch
    if isinstance(launch, PeerLaunch) and launch.replica_count > 1:
        from dejima.server.replica import start_replica
        from dejima.server.standby_reloads import install_standby_launch

        process.reloader.install_launch = partial(install_standby_launch, process)
        return partial(start_replica, process, launch)
    if isinstance(launch, PeerLaunch):
        from dejima.server.peer import start_peer

        return partial(start_peer, process, launch)
    if isinstance(launch, WitnessLaunch):
        from dejima.server.witness import start_witness

        return partial(start_witness, process, launch)
    from dejima.server.mirror import start_mirror

    return partial(start_mirror, process, launch)


def _start_profiler(stack: ExitStack, output_file: Path) -> None:
    import cProfile

    output_file.parent.mkdir(parents=True, exist_ok=True)
    profiler = cProfile.Profile()
    stack.callback(profiler.dump_stats, output_file)
    stack.enter_context(profiler)
