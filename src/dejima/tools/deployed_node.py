"""The process of `dejima peer run`, `witness run` and `mirror run`.

It replaces that of the command, whose argument parser holds 13 MB (journal/resident-memory.md).
"""

import gc
import os
import signal
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

from dejima.config.launch import Launch
from dejima.errors import DejimaError
from dejima.tools.deployment import Deployment

_LAUNCH_FACTORIES: dict[str, Callable[[Deployment], Launch]] = {
    "peer": Deployment.create_peer_launch,
    "witness": Deployment.create_witness_launch,
    "mirror": Deployment.create_mirror_launch,
}


def execute_node(role: str, deployment: Deployment) -> None:
    """Raise `DejimaError` if the node's files are invalid. Otherwise do not return."""
    _LAUNCH_FACTORIES[role](deployment)
    fields = (
        deployment.directory,
        deployment.name,
        deployment.listen_address,
        deployment.data_directory,
        deployment.replica_index,
        deployment.monitoring_address,
    )
    arguments = [str(field or "") for field in fields]
    os.execv(sys.executable, [sys.executable, "-P", "-m", __name__, role, *arguments])


def _run_node(
    role: str,
    directory: str,
    name: str,
    listen_address: str,
    data_directory: str,
    replica_index: str,
    monitoring_address: str,
) -> None:
    gc.disable()  # `run_node` enables it after the imports.
    from dejima.server.main import run_node

    data_path = Path(data_directory) if data_directory else None
    deployment = Deployment(
        Path(directory),
        name,
        listen_address or None,
        data_path,
        int(replica_index or 0),
        monitoring_address or None,
    )
    run_node(partial(_LAUNCH_FACTORIES[role], deployment))


if __name__ == "__main__":
    try:
        _run_node(*sys.argv[1:])
    except (DejimaError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
