"""The gimlet workload has no false lock conflicts, and withholds no change."""

from collections import defaultdict
from contextlib import closing
from itertools import combinations

from msgspec.structs import replace

from benchmarks.engine import PARAMETERS, InProcessAlliance, run_workload
from dejima.model.changes import READ
from dejima.verification.bench.benchmarks import create_workload, generate_directory
from dejima.verification.bench.parameters import GimletParameters
from dejima.verification.bench.workload import LatencyClass, Shard
from tests.support.members import have_conflict


def list_entities(operation):
    """Return what an operation writes, and what it only reads."""
    parameters = operation.parameters
    if "vehicle" not in parameters:
        return (operation.kind, parameters["id"]), None
    return ("vehicle", parameters["vehicle"]), operation.kind == "book" and ("tariff", parameters["pickup"])


def test_writes_conflict_only_if_they_share_an_entity(tmp_path):
    parameters = GimletParameters(scale=0.001, app_count=2, fleet_count=6, hot_origin_count=4)
    generate_directory(parameters, tmp_path)
    workload = create_workload(parameters, Shard(0, 1), seed=1)
    trials = defaultdict(list)
    with closing(InProcessAlliance(tmp_path, f"sqlite:///{tmp_path}/{{}}.db".format)) as alliance:
        for index in range(500):
            now = index / 1000
            operation = workload.create_operation(index, now)
            if operation.latency_class is LatencyClass.READ:
                continue
            for peer, trial in alliance.run_trials([operation]).items():
                assert trial.steps[0].refusal or not trial.steps[0].awaited_groups
                trials[peer].append((list_entities(operation), trial))
            if refusal := alliance.run_writes([operation]):
                assert workload.handle_refusal(operation, refusal.message, now)
            else:
                workload.handle_commit(operation, now)
    conflicts = [
        (first, second)
        for peer_trials in trials.values()
        for (first, first_trial), (second, second_trial) in combinations(peer_trials, 2)
        if have_conflict(first_trial, second_trial)
    ]
    assert conflicts
    assert [
        (first, second) for first, second in conflicts if first[0] not in second and second[0] not in first
    ] == []


def test_production_profile_reads_no_whole_table_and_defers_no_booking(
    tmp_path, create_postgresql_database, monkeypatch
):
    parameters = replace(PARAMETERS["production"], scale=0.001, fleet_count=3)
    generate_directory(parameters, tmp_path)
    read_keys, booking_steps = set(), []
    with closing(InProcessAlliance(tmp_path, lambda _: create_postgresql_database())) as alliance:

        def record_trials(operations, run_trials=alliance.run_trials):
            trials = run_trials(operations)
            read_keys.update(
                key for each in trials.values() for key, mode in each.locks.items() if mode & READ
            )
            if operations[0].kind == "book":
                booking_steps.extend(
                    step for each in trials.values() for step in each.steps if not step.refusal
                )
            return trials

        monkeypatch.setattr(alliance, "run_trials", record_trials)
        run_workload(alliance, create_workload(parameters, Shard(0, 1), seed=1), 150, batch_size=1)
    assert any(key[0] == "vehicle(zone_id)" for key in read_keys)
    assert booking_steps
    assert [step for step in booking_steps if step.awaited_groups or step.completing_groups] == []
    assert [key for key in read_keys if len(key) == 1] == []
