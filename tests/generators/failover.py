"""Kills, pauses and restarts the replicas of a peer, its neighbor and the witnesses, under load.

Faults overlap, and one replica at a time returns with an old or empty disk. Every write must be applied once,
and no replica may answer a read that lacks an acknowledged write.
"""

import logging
import time

from tests.generators.runner import run_generator
from tests.support.replicas import (
    REPLICAS,
    create_replicated_alliance,
    wait_until_in_sync,
    write_continuously,
)
from tests.support.storage import DirectoryPart

ROUND_COUNT = 5


def run_round(case, cluster, replicas, old_disks):
    random, primary = case.random, wait_until_in_sync(cluster, replicas)
    candidates = [primary, primary, *replicas, "b", random.choice(list(cluster.manifest.witnesses))]
    faults = {
        name: random.choice(["kill", "kill", "pause", "stop"])
        for name in random.sample(candidates, random.randint(1, 4))
    }
    for name, fault in faults.items():
        getattr(cluster, f"{fault}_node")(name)
        role = "primary" if name == primary else "standby" if name in replicas else "other node"
        case.counts[f"{fault} {role}"] += 1
        time.sleep(random.choice([0, 0.03, 0.15, 1.0]))
    stopped_replicas = [name for name in replicas if faults.get(name) in ("kill", "stop")]
    if stopped_replicas and old_disks is not None:
        name = random.choice(stopped_replicas)
        disk = DirectoryPart(cluster.manifest.nodes[name].data_directory)
        copies = old_disks.setdefault(name, [None])
        copies.append(disk.save_copy(case.directory / f"{name}-{len(copies)}"))
        disk.restore_copy(source := random.choice(copies))
        case.counts[
            "empty disk" if source is None else "current disk" if source == copies[-1] else "old disk"
        ] += 1
    for name in random.sample(list(faults), len(faults)):
        if faults[name] == "pause":
            cluster.resume_node(name)
        else:
            cluster.start_node(name, wait=False)
        time.sleep(random.choice([0, 0.5]))


def run_case(case):
    standby_count, min_log_copies = case.random.choice([(2, 2), (2, 2), (2, 1), (1, 1), (1, 2)])
    alliance = create_replicated_alliance(standby_count, min_log_copies=min_log_copies)
    alliance.document["settings"] = {}
    cluster = case.start_alliance(alliance, case.random.choice(["", "a"]))
    old_disks = {} if min_log_copies > 1 else None
    with write_continuously(cluster, allows_refusals=True) as wait_for_writes:
        for _ in range(ROUND_COUNT):
            run_round(case, cluster, REPLICAS[: standby_count + 1], old_disks)
            wait_for_writes()


if __name__ == "__main__":
    logging.disable(logging.WARNING)  # Refusals are expected.
    run_generator(run_case, __doc__)
