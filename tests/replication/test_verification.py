"""`dejima verify` ends whatever happens to the replica that it asks."""

import subprocess
import sys

from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync


def test_verification_skips_a_silent_replica(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    wait_until_in_sync(cluster)
    cluster.pause_node("a")
    find_primary(cluster, REPLICAS[1:])

    command = [sys.executable, "-m", "dejima", "verify", cluster.directory]
    process = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)

    assert process.returncode == 0, process.stdout + process.stderr
