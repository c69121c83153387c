"""Background processes, identified by a locked pid file.

A process inherits the lock on its pid file, and the kernel releases it at exit. A reused pid, a zombie, a
reboot or a copied directory is therefore never mistaken for a running node.
"""

import fcntl
import os
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from dejima.tools.files import lock_file

STOP_TIMEOUT_SECONDS = 30.0
POLL_INTERVAL_SECONDS = 0.01


@contextmanager
def open_process_files(pid_file: Path, log_file: Path) -> Iterator[tuple[int, int]]:
    """Yield the descriptors of `pid_file`, locked and empty, and of `log_file`."""
    log_file.parent.mkdir(mode=0o700, exist_ok=True)
    log_file.touch(mode=0o600)
    with lock_file(pid_file) as descriptor, log_file.open("ab") as log:
        os.ftruncate(descriptor, 0)
        yield descriptor, log.fileno()


def start_process(arguments: Sequence[str], pid_file: Path, log_file: Path) -> int:
    """Start `arguments` in its own session with its output appended to `log_file`, and return the pid."""
    with open_process_files(pid_file, log_file) as (descriptor, log):
        process = subprocess.Popen(
            arguments,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            pass_fds=[descriptor],
            start_new_session=True,
        )
        os.write(descriptor, f"{process.pid}\n".encode())
    process.returncode = 0  # The process outlives this object, and `stop_processes` waits for it.
    return process.pid


def get_running_pid(pid_file: Path, locked_file: Path | None = None) -> int | None:
    """Return the pid in `pid_file` if a process holds the lock on `locked_file`, by default the same file."""
    with suppress(FileNotFoundError), (locked_file or pid_file).open() as stream:
        try:
            fcntl.flock(stream, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return int(pid_file.read_text() or 0) or None
    return None


def stop_processes(pid_files: Iterable[Path], signal_number: int = signal.SIGTERM) -> None:
    """Signal the processes, paused or not, and wait for their exit. SIGKILL follows after a timeout."""
    pids = {file: pid for file in pid_files if (pid := get_running_pid(file))}
    for pid in pids.values():
        _send_signal(pid, signal_number)
        _send_signal(pid, signal.SIGCONT)
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    for file, pid in pids.items():
        while get_running_pid(file) == pid:
            if time.monotonic() > deadline:
                _send_signal(-pid, signal.SIGKILL)
            time.sleep(POLL_INTERVAL_SECONDS)
        with suppress(ChildProcessError):
            os.waitpid(pid, 0)


def _send_signal(pid: int, signal_number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal_number)
