"""The checker accepts a correct catch-up of a suspended fleet, and names what each doctored one violates."""

import pytest

from dejima.verification.history.checks.promises import check_promises, count_evidence
from dejima.verification.history.records import Evidence, Fault, Increment
from tests.verification.history.test_checks import PEERS, add_commit, add_write


def list_violations(evidence):
    return [f"{promise}: {message}" for promise, message in check_promises(evidence, PEERS)]


def add_missed_write(evidence, commit_id, *changes):
    add_write(
        evidence, commit_id, [Increment(PEERS, name, key, new - old, old) for name, key, old, new in changes]
    )
    for peer in ("app", "hub"):
        add_commit(evidence, peer, commit_id, *changes)


@pytest.fixture
def evidence():
    """The fleet misses two writes of the tariff, of which the first changes two rows."""
    evidence = Evidence(suspendable_counters={"fleet": {"tariff"}})
    evidence.add_observation(Fault("kill", "fleet", 0.0, 9.0))
    add_missed_write(evidence, "first", ("tariff", 1, 0, 1), ("tariff", 2, 0, 1))
    add_missed_write(evidence, "second", ("tariff", 1, 1, 2))
    return evidence


def add_catch_up(evidence, *values, commit_id="resumption"):
    add_commit(evidence, "fleet", commit_id, *(("tariff", *each) for each in values))


def test_net_changes_in_one_commit_pass(evidence):
    add_catch_up(evidence, (1, 0, 2), (2, 0, 1))
    assert list_violations(evidence) == []
    assert count_evidence(evidence)["missed_writes"] == 2


def test_missing_catch_up(evidence):
    assert list_violations(evidence)[0].startswith("P1: no catch-up of fleet has all of the acknowledged")


def test_catch_up_without_the_last_write(evidence):
    add_catch_up(evidence, (1, 0, 1), (2, 0, 1))
    [violation] = list_violations(evidence)
    assert violation.startswith("P1: no catch-up") and "(tariff[1]+1;" in violation


def test_catch_up_in_two_commits(evidence):
    add_catch_up(evidence, (1, 0, 2))
    add_catch_up(evidence, (2, 0, 1), commit_id="remainder")
    [violation] = list_violations(evidence)
    assert violation.startswith("P2: fleet got") and "positions [1, 2]" in violation


def test_catch_up_with_a_change_that_nobody_wrote(evidence):
    add_catch_up(evidence, (1, 0, 3), (2, 0, 1))
    [violation] = list_violations(evidence)
    assert violation.startswith("P5: Commit(")


def test_omitted_member_without_a_fault(evidence):
    add_catch_up(evidence, (1, 0, 2), (2, 0, 1))
    evidence.faults.clear()
    assert ["omitted fleet, which had no fault" in each for each in list_violations(evidence)] == [True, True]


def test_missed_write_of_a_table_that_needs_the_member(evidence):
    add_missed_write(evidence, "booking", ("ride", 7, 0, 1))
    add_catch_up(evidence, (1, 0, 2), (2, 0, 1))
    [violation] = list_violations(evidence)
    assert violation.startswith("P1: fleet lacks booking")


def test_member_that_takes_a_later_write_before_its_catch_up(evidence):
    add_missed_write(evidence, "booking", ("ride", 7, 0, 1))
    add_commit(evidence, "fleet", "booking", ("ride", 7, 0, 1))
    add_catch_up(evidence, (1, 0, 2), (2, 0, 1))
    assert [violation[:3] for violation in list_violations(evidence)] == ["P3:"]
