"""Starts nodes as forks of a process that has loaded their modules, which saves each new cluster the imports.

Only the first start of a fixture's cluster uses it. A restart keeps its real duration (journal/ci-time.md).
"""

import gc
import importlib
import json
import os
import runpy
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from itertools import cycle
from pathlib import Path
from unittest.mock import patch

from dejima.cli.main import main
from dejima.tools import launcher
from dejima.tools.manifest import RunDirectory
from dejima.tools.processes import get_running_pid

_PRELOADED_MODULES = (
    *launcher.SHARED_MODULES,
    *("dejima.server.replica", "dejima.server.witness", "dejima.tools.deployment", "psycopg"),
)
"""Like `SHARED_MODULES`, they generate no random value. The PostgreSQL back end does."""
_RUNTIME_VARIABLES = ("DEJIMA_DEBUG", "DEJIMA_PORT_OWNER", "PYTEST_CURRENT_TEST")
"""No import reads them, so a fork can take their current values."""
_SERVER_COUNT = 2
"""Successive deployed nodes use different servers, and so have different hash seeds."""


def _get_inherited_state():
    environment = {name: value for name, value in os.environ.items() if name not in _RUNTIME_VARIABLES}
    os.umask(mask := os.umask(0o022))
    return environment, Path.cwd(), mask


class ForkServers:
    def __init__(self):
        self._inherited_state = _get_inherited_state()
        self._processes, self._indexes = {}, cycle(range(_SERVER_COUNT))

    @contextmanager
    def replace_starts(self, deployed_alliance=None):
        """Fork the nodes that start in this block, unless the test has changed what they would inherit."""
        with ExitStack() as stack:
            if _get_inherited_state() == self._inherited_state:
                stack.enter_context(patch.object(launcher, "run_launcher", self._send_request))
                if deployed_alliance is not None:
                    stack.enter_context(patch.object(deployed_alliance, "start_command", self._start_command))
            yield

    def _start_command(self, directory, name, arguments):
        self._send_request(directory, [name], arguments)
        return get_running_pid(RunDirectory(directory).get_pid_file(name))

    def _send_request(self, directory, names, arguments=None):
        index, pipe = next(self._indexes), subprocess.PIPE
        # After an interruption, a server's next reply would belong to this request, so it is not reused.
        process = self._processes.pop(index, None) or subprocess.Popen(
            [sys.executable, "-P", __file__], stdin=pipe, stdout=pipe, text=True
        )
        with launcher.adopt_orphans():
            request = json.dumps([str(directory), names, arguments, dict(os.environ)])
            print(request, file=process.stdin, flush=True)
            exit_code = process.stdout.readline()
        assert exit_code == "0\n", f"the fork of {names} in {directory} failed with {exit_code=}"
        self._processes[index] = process

    def close(self):
        for process in self._processes.values():
            with process:
                process.kill()


class _ExecCalled(BaseException):
    pass


def _raise_exec_called(_, arguments):
    raise _ExecCalled(*arguments)


def _run_command(arguments):
    """Run `dejima ARGUMENTS`, and then the module with which it replaces its process."""
    sys.argv[1:] = arguments
    try:
        with patch.object(os, "execv", _raise_exec_called):
            main()
    except _ExecCalled as call:
        sys.orig_argv = list(call.args)
    module, *sys.argv[1:] = sys.orig_argv[sys.orig_argv.index("-m") + 1 :]
    del sys.modules[module]
    runpy.run_module(module, run_name="__main__")


def _serve_requests():
    gc.disable()
    for module in _PRELOADED_MODULES:
        importlib.import_module(module)
    for line in sys.stdin:
        directory, names, arguments, environment = json.loads(line)
        if pid := os.fork():
            print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), flush=True)
            continue
        os.environ.clear()
        os.environ.update(environment)
        with Path(os.devnull).open("rb") as file:
            os.dup2(file.fileno(), sys.stdin.fileno())
        if arguments is None:
            return launcher.fork_nodes(RunDirectory(Path(directory)), names)
        if launcher.fork_node(RunDirectory(Path(directory)), *names):
            return _run_command(arguments)
        os._exit(0)


if __name__ == "__main__":
    _serve_requests()
