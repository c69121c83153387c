import os
import subprocess
import sys
from collections import Counter
from contextlib import closing

import pytest

from dejima.protocol.consensus.startup_validator import HEARTBEAT_SECONDS
from dejima.verification.simulation.run import Run, run_seed
from dejima.verification.simulation.scale import measure_alliance

QUICK_SEEDS = range(30)
POWER_LOSS_SEEDS = range(34, 39)
ONCE_FAILED_SEEDS = [
    *(127, 181, 246, 364, 370, 1409, 1730, 2210, 2542, 2894, 3299, 7371),
    *(11373, 15369, 15545, 19420, 21974, 28859, 31274, 41393, 53240, 56308, 56333, 59728),
    *(62428, 69173, 72763, 74172, 79858, 84800, 85865, 88747, 92722),
    *(337, 1115, 16677, 40514, 93919),
]
"""A change of the protocol changes what a seed does, so each protocol bug also has a scripted test."""

REQUIRED_COVERAGE = [
    "database.power_losses",
    "fault.jump_clock",
    "fault.partition_network",
    "fault.pause_node",
    "fault.restore_witness_log",
    "log.lost_buffers",
    "message.Enlist",
    "outcome.committed",
    "outcome.rejected",
    "outcome.unavailable",
    "peer.delegated_writes",
    "peer.floor_requests",
    "peer.large_trials",
    "peer.seals",
    "peer.turns",
    "peer.wounded_attempts",
    "peer.yielded_attempts",
    "session.committed",
]


class PowerLossRun(Run):
    """Each peer also crashes with an unsynced commit, which the random faults cause in few seeds."""

    def _run_traffic(self):
        for peer in self.cluster.list_peer_processes():
            peer.database.track_unsynced_commits()
            peer.crash_point = "after_apply"
        self._run_traffic_under_faults()


def run_command(*arguments, hash_seed=0):
    command = [sys.executable, "-m", "dejima", "simulate", *arguments]
    return subprocess.check_output(command, text=True, env=os.environ | {"PYTHONHASHSEED": str(hash_seed)})


def test_quick_seeds_pass_and_reach_every_mechanism():
    counts = Counter()
    for seed in QUICK_SEEDS:
        print("seed", seed)
        counts += run_seed(seed)
    for seed in POWER_LOSS_SEEDS:
        print("seed with power losses", seed)
        with closing(PowerLossRun(seed, None)) as run:
            counts += run.execute_phases()
    assert [name for name in REQUIRED_COVERAGE if not counts[name]] == []


@pytest.mark.parametrize("seed", ONCE_FAILED_SEEDS)
def test_seed_that_once_failed_passes(seed):
    assert run_seed(seed)["events"] > 0


def test_seed_replays_exactly_in_another_process():
    trace = []
    run_seed(3, trace.append)

    for hash_seed in (1, 2):
        assert run_command("--seed", "3", hash_seed=hash_seed).splitlines()[: len(trace)] == trace
    assert len(trace) > 1000


def test_sweep_ends_with_a_summary():
    output = run_command("--seed", "5", "--count", "2", "--processes", "2")

    assert "outcome.committed" in output
    assert output.endswith("2 of 2 seeds passed\n")


@pytest.mark.timeout(300)  # The idle periods simulate a million heartbeats.
def test_costs_do_not_grow_with_the_alliance():
    small, large = measure_alliance(2, seed=0), measure_alliance(6, seed=0)

    assert large.commit_count == 3 * small.commit_count > 0
    assert large.idle_message_count == 0
    receiver_count = 4  # Three witnesses and one neighbor.
    assert large.heartbeats_per_peer_second == pytest.approx(receiver_count / HEARTBEAT_SECONDS, rel=0.01)
    assert large.messages_per_commit == pytest.approx(small.messages_per_commit, rel=0.05)
    assert large.max_peer_state_bytes == pytest.approx(small.max_peer_state_bytes, rel=0.1)
    assert large.max_witness_state_bytes == pytest.approx(small.max_witness_state_bytes, rel=0.1)
