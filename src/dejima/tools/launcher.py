"""Starts the nodes of one machine as forks of one process.

The forks share its imported modules, which saves start-up time and memory (journal/process-layout.md).
The parent reads no configuration, so no node inherits a secret.
"""

import ctypes
import gc
import importlib
import os
import runpy
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from threading import Lock

from dejima.tools.manifest import ClusterError, RunDirectory
from dejima.tools.processes import open_process_files, start_process

_NODE_MODULE = "dejima.server"
SHARED_MODULES = (
    "caio",
    "dejima.server.main",
    "dejima.server.peer",
    "dejima.frontends.pgwire.server",
    "dejima.backends.sqlite.database",
)
"""Importing them must not start a thread or generate a random value."""
_PR_SET_CHILD_SUBREAPER = 36

_subreaper_lock = Lock()


def launch_nodes(directory: Path, names: list[str]) -> None:
    """Start each node as a child in its own session, and return once each holds the lock on its pid file."""
    if len(names) > 1:
        run_launcher(directory, names)
    elif names:
        run_directory, name = RunDirectory(directory), names[0]
        arguments = _format_node_arguments(run_directory, name)
        start_process(arguments, run_directory.get_pid_file(name), run_directory.get_log_file(name))


def _format_node_arguments(run_directory: RunDirectory, name: str) -> list[str]:
    return [sys.executable, "-P", "-m", _NODE_MODULE, str(run_directory.get_launch_file(name))]


def run_launcher(directory: Path, names: list[str]) -> None:
    # Every node shows this command line, so it must name none of them.
    arguments = [sys.executable, "-P", "-m", __name__, str(directory)]
    with adopt_orphans():
        result = subprocess.run(
            arguments, input="\n".join(names), capture_output=True, text=True, check=False
        )
    if result.returncode:
        cause = result.stderr.strip().rpartition("\n")[2] or f"exit_code={result.returncode}"
        raise ClusterError(f"cannot start the nodes: {cause}")


@contextmanager
def adopt_orphans() -> Iterator[None]:
    prctl = ctypes.CDLL(None).prctl
    with _subreaper_lock:
        prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
        try:
            yield
        finally:
            prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(0))


def fork_node(run_directory: RunDirectory, name: str) -> bool:
    """Return True in the child."""
    pid_file, log_file = run_directory.get_pid_file(name), run_directory.get_log_file(name)
    with open_process_files(pid_file, log_file) as (pid_descriptor, log_descriptor):
        if pid := os.fork():
            os.write(pid_descriptor, f"{pid}\n".encode())
            return False
        os.setsid()
        os.set_inheritable(os.dup(pid_descriptor), True)  # A peer may restart itself with `exec`.
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log_descriptor, stream.fileno())
    Path("/proc/self/comm").write_text(name)
    return True


def fork_nodes(run_directory: RunDirectory, names: list[str]) -> None:
    """Return only in a node, after it has stopped."""
    gc.disable()
    for module in SHARED_MODULES:
        importlib.import_module(module)
    for name in names:
        if fork_node(run_directory, name):
            sys.orig_argv = _format_node_arguments(run_directory, name)
            sys.argv[1:] = sys.orig_argv[-1:]
            runpy.run_module(_NODE_MODULE, run_name="__main__")
            return
    os._exit(0)  # Finalizing the imported modules would delay the caller.


if __name__ == "__main__":
    fork_nodes(RunDirectory(Path(sys.argv[1])), sys.stdin.read().split())
