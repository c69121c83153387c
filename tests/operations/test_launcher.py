import os
import signal

import psutil

from dejima.tools.cluster import stop_node
from tests.support.alliances import create_item_alliance


def test_forked_nodes_have_their_own_name_session_and_pid_lock(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    pids = {name: entry.pid for name, entry in cluster.manifest.nodes.items()}
    assert {psutil.Process(pid).name(): os.getsid(pid) for pid in pids.values()} == pids

    running_names = set(pids)
    for name in pids:
        stop_node(cluster.directory, name, signal.SIGKILL)
        running_names.remove(name)
        assert set(filter(cluster.is_running, pids)) == running_names
