"""Applies the history checker to a benchmark's loads, with faults from outside or with random ones."""

import time
from collections import Counter
from collections.abc import Iterator
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from dejima.model.transactions import Status
from dejima.tools.manifest import read_manifest
from dejima.tools.suspension import wait_for_resumptions
from dejima.verification.bench import unmanaged_notes
from dejima.verification.bench.benchmarks import find_violations, list_counter_columns, list_increments
from dejima.verification.bench.gimlet.counters import list_suspendable_counters
from dejima.verification.bench.gimlet.participants import read_participants
from dejima.verification.bench.history import History, format_clock_name
from dejima.verification.bench.load import run_shards
from dejima.verification.bench.parameters import GimletParameters, Load, Parameters, read_parameters
from dejima.verification.bench.regions import read_histories, read_roaming_histories
from dejima.verification.bench.report import Report, summarize_violations
from dejima.verification.bench.runs import create_cluster, list_shards, start_all_nodes
from dejima.verification.bench.verification import ClusterReader
from dejima.verification.bench.workload import SHARED_CLASSES, LatencyClass
from dejima.verification.history.checks.availability import check_shared_writes
from dejima.verification.history.checks.promises import check_promises, compute_boundary_order, count_evidence
from dejima.verification.history.faults.diagnosis import diagnose_delay, diagnose_failure
from dejima.verification.history.faults.kinds import FaultKind
from dejima.verification.history.faults.schedule import RECOVERY_TIMEOUT_SECONDS, run_random_rounds
from dejima.verification.history.files import open_recorder, read_observations
from dejima.verification.history.markers import scan_nodes
from dejima.verification.history.peers import record_final_state
from dejima.verification.history.records import WARNING, Evidence, HistoryError, Write

MAX_TRAILING_REFUSAL_COUNT = 20
MAX_RESUMPTION_DELAY_SECONDS = 3.0
"""Repeated suspensions lengthen the delay of a resumption, which an operator can then skip."""


def check_histories(
    directory: Path, history_directories: list[Path], region_index: int | None = None
) -> Report:
    """Check the running and idle cluster in `directory` against the history of every load that it took.

    With `region_index`, only that region's peers are checked, and `merge_verdicts` completes the check.
    Only recorded faults explain a refusal.
    """
    parameters = read_parameters(directory)
    columns = list_counter_columns(parameters, region_index)
    histories = read_histories(parameters, history_directories, region_index)
    evidence = Evidence([write for history in histories for write in list_writes(parameters, history)])
    for observations in (*map(read_observations, history_directories), scan_nodes(directory)):
        for observation in observations:
            evidence.add_observation(observation)
    if isinstance(parameters, GimletParameters):
        evidence.suspendable_counters = list_suspendable_counters(parameters)
    manifest = read_manifest(directory)
    nodes = {*manifest.nodes, *list_counter_columns(parameters)}
    if unknown_nodes := sorted(evidence.faults.keys() - nodes):
        raise HistoryError(f"the history has faults of {unknown_nodes}, which are not nodes of {directory}")
    record_final_state(directory, columns, evidence)
    evidence_counts = count_evidence(evidence)
    refusals = Counter(write.error.partition(":")[0] for write in evidence.writes if write.error)
    for history in read_roaming_histories(parameters, history_directories, region_index):
        evidence.writes += (
            write for write in list_writes(parameters, history) if write.peers & columns.keys()
        )
    anomalies = list(check_promises(evidence, columns, list_counter_columns(parameters)))
    anomalies += check_shared_writes(evidence, manifest.witnesses)
    violations = [f"{promise}: {message}" for promise, message in anomalies if promise != WARNING]
    violations += [f"progress: {message}" for message in check_progress(histories[-1])]
    violations += [f"refusal: {message}" for history in histories for message in check_refusals(history)]
    samples = (sample for history in histories for sample in history.read_samples())
    if mixed_writes := [sample for sample in samples if unmanaged_notes.PARAMETER in sample.parameters]:
        messages = unmanaged_notes.check_unmanaged_notes(ClusterReader(directory), mixed_writes)
        violations += [f"P2: {message}" for message in messages]
        evidence_counts["writes_with_unmanaged_rows"] = len(mixed_writes)
    participants = read_participants(parameters, ClusterReader(directory), region_index)
    violations += [
        f"final state: {message}"
        for message in find_violations(directory, histories, region_index, participants)
    ]
    report = {
        **summarize_violations(violations),
        "violation_counts": Counter(violation.partition(":")[0] for violation in violations),
        "stale_direct_reads": [message for promise, message in anomalies if promise == WARNING],
        "evidence": evidence_counts,
        "refusals": refusals,
    }
    if region_index is not None:
        report |= {
            "benchmark": parameters,
            "region_index": region_index,
            "start_time": histories[-1].summaries[0].start_time,
            "boundary_order": compute_boundary_order(evidence, set(columns)),
        }
    return report


def check_refusals(history: History) -> Iterator[str]:
    """Yield each write that was refused as `rejected` or `invalid` without cause. No fault excuses that."""
    for sample in history.read_samples():
        is_final = sample.status in (Status.REJECTED, Status.INVALID)
        if is_final and not sample.is_expected and sample.latency_class is not LatencyClass.READ:
            write = f"{sample.kind} at {sample.origin} (sent_time={sample.sent_time:.3f})"
            yield f"{write} was {sample.status}: {sample.error}"


def check_progress(history: History) -> Iterator[str]:
    """Yield each peer at which a class of shared writes was still being refused when the load ended."""
    commit_times: dict[str, float] = {}
    refusals: dict[str, list[tuple[float, str]]] = {}
    for sample in history.read_samples():
        if sample.latency_class in SHARED_CLASSES:
            for peer in history.get_route(sample):
                stream = f"{sample.latency_class} writes to {peer}"
                if sample.status is Status.COMMITTED:
                    commit_times[stream] = max(sample.sent_time, commit_times.get(stream, sample.sent_time))
                elif not sample.is_expected:
                    refusals.setdefault(stream, []).append((sample.sent_time, sample.error))
    for stream, entries in refusals.items():
        errors = [error for sent_time, error in entries if sent_time >= commit_times.get(stream, sent_time)]
        if len(errors) > MAX_TRAILING_REFUSAL_COUNT:
            yield f"the last {len(errors)} {stream} were refused, with {errors[-1]}"


def run_random_faults(
    parameters: Parameters,
    load: Load,
    fault_count: int,
    required_kind: FaultKind | None,
    directory: Path | None,
    template: Path | None,
) -> Report:
    """Run `load` on a new cluster until `fault_count` faults have been repaired, and check its history."""
    with create_cluster(parameters, directory, is_for_history=True, template=template) as cluster:
        cluster.insert_proxy(cluster.linked_nodes)
        start_all_nodes(cluster)
        history_directory = cluster.directory / "history"
        fault_counts: Counter[str] = Counter()
        with (
            run_shards(cluster.directory, history_directory, load, list_shards(load)) as running_load,
            open_recorder(history_directory) as record,
            diagnose_failure(cluster),
        ):
            log_step = partial(_log_step, running_load.start_time)
            members = (
                list_suspendable_counters(parameters) if isinstance(parameters, GimletParameters) else {}
            )
            for faults in run_random_rounds(
                cluster, load.seed, fault_count, required_kind, record, log_step, members
            ):
                log_step("every node is ready")
                if members:
                    wait_for_resumptions(
                        cluster.directory, RECOVERY_TIMEOUT_SECONDS, MAX_RESUMPTION_DELAY_SECONDS
                    )
                with diagnose_delay(cluster):
                    running_load.wait_for_progress()
                fault_counts.update(kind.value for kind, _ in faults)
                log_step(f"recovered after {fault_counts.total()} faults")
            running_load.stop_arrivals()
        log_step("checking the history")
        report = check_histories(cluster.directory, [history_directory])
        log_step("checked the history")
        return {"faults": fault_counts, **report}


def _log_step(start_time: float, step: str) -> None:
    """Print `step` with the time of the nodes' logs and the time of the samples."""
    print(f"{datetime.now(UTC):%T.%f} {time.time() - start_time:8.3f} s  {step}", flush=True)


def list_writes(parameters: Parameters, history: History) -> Iterator[Write]:
    clocks = {
        entry.shard.index: format_clock_name(entry.start_time, entry.shard) for entry in history.summaries
    }
    epochs = {each.shard.index: each.start_time + each.load.warmup_seconds for each in history.summaries}
    for sample in history.read_samples():
        if sample.latency_class is not LatencyClass.READ:
            yield Write(
                sample.kind,
                sample.origin,
                clocks[sample.shard_index],
                sample.sent_time,
                sample.finished_time,
                sample.status,
                sample.transaction_id,
                sample.error,
                list_increments(parameters, sample, history.get_route(sample)),
                sample.uses_sql_port,
                sample.conflict_count,
                epochs[sample.shard_index],
                sample.pending_count,
            )
