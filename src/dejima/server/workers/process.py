"""Starts the worker processes of a peer."""

import os
import subprocess
import sys
from collections.abc import Sequence


def start_worker_process(
    module: str, descriptors: Sequence[int], inherited_descriptors: Sequence[int] = ()
) -> subprocess.Popen[bytes]:
    """Run the coroutine `run_worker(*descriptors)` of `module` in a child that dies with the peer."""
    return subprocess.Popen(
        [sys.executable, "-P", "-m", __package__, module, *map(str, [os.getpid(), *descriptors])],
        stdin=subprocess.DEVNULL,
        pass_fds=[*descriptors, *inherited_descriptors],
    )
