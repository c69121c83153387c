"""The entry point of a worker. Its arguments are the peer's pid and those of `run_worker`."""

import ctypes
import gc
import os
import signal
import sys

PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    peer_pid, *arguments = map(int, sys.argv[1:])
    # A terminal or a service manager signals every process of the peer, which then drains its workers.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL)) or os.getppid() != peer_pid:
        sys.exit(f"error: the worker cannot follow the lifetime of {peer_pid=}")

    from dejima.runtime.memory import GC_THRESHOLDS, retain_free_memory

    gc.set_threshold(*GC_THRESHOLDS)  # Most imports follow the first message of the peer.
    import uvloop

    from dejima.server.workers.worker_side import run_worker

    gc.freeze()
    retain_free_memory()
    uvloop.run(run_worker(*arguments))
