"""Random runs with suspendable members find no violation, and do find the removal of each of these rules."""

from collections import Counter

import pytest

from dejima.protocol.attempts import executor, trials
from dejima.protocol.membership.suspension import catch_up
from dejima.protocol.membership.suspension.catch_up import CatchUp
from dejima.protocol.membership.suspension.state import SuspensionState
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.suspension import run_seed
from tests.protocol.test_mutations import SAFETY, replace_method, return_constant

MAX_SEED_COUNT = 100
MIN_SEED_COUNT = 4
REQUIRED_COVERAGE = [
    "fault.crash_during_switch",
    "outage.inbound",
    "outage.maintenance",
    "outage.old_disk",
    "outage.outbound",
    "outage.partition",
    "outage.pause",
    "peer.caught_up_rows",
    "peer.rejected_catch_ups",
    "peer.resumptions",
    "replica.promotions",
]


@replace_method(catch_up, "_create_step")
def omit_deletions(original, changes):
    return original([(group, change) for group, change in changes if change[3] is not None])


@replace_method(CatchUp, "handle_chunk")
def ignore_final_rows(original, self, sender, chunk):
    if self.is_accepted:
        chunk.rows = []
    original(self, sender, chunk)


MUTATIONS = {
    "missed_keys_are_stored": return_constant(SuspensionState, "add_missed_keys", []),
    "catch_up_deletes_rows": omit_deletions,
    "catch_up_includes_concurrent_writes": ignore_final_rows,
    "rejected_catch_up_does_not_resume": return_constant(catch_up, "_describe_refusal", ""),
    "write_that_needs_the_member_is_refused": return_constant(executor, "find_suspension_refusal"),
    "switch_is_ordered_with_writes": return_constant(trials, "list_group_locks", {}),
}


def test_random_seeds_pass_and_reach_every_mechanism():
    counts = Counter()
    for seed in range(MAX_SEED_COUNT):
        print("seed", seed)
        counts += run_seed(seed)
        if seed + 1 >= MIN_SEED_COUNT and all(counts[name] for name in REQUIRED_COVERAGE):
            break
    assert [name for name in REQUIRED_COVERAGE if not counts[name]] == []


@pytest.mark.parametrize("seed", [1, 2])
def test_random_seed_passes_with_workers(seed):
    assert run_seed(seed, has_workers=True)["events"] > 0


@pytest.mark.timeout(400)  # The first seed that detects a removal changes with the protocol.
@pytest.mark.parametrize("rule", MUTATIONS)
def test_random_seeds_detect_the_removal_of_a_rule(rule, monkeypatch):
    monkeypatch.setattr(*MUTATIONS[rule])

    with pytest.raises(ViolationError, match=SAFETY):
        for seed in range(MAX_SEED_COUNT):
            print("seed", seed)
            try:
                run_seed(seed)
            except ViolationError as error:
                if not str(error).startswith("progress:"):  # A stall does not count as a detection.
                    raise
