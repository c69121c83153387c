"""Prometheus metrics, computed from the peer's counters at scrape time."""

from collections.abc import Iterator, Mapping
from itertools import accumulate

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from dejima.frontends.context import ApiContext
from dejima.frontends.monitor import BUCKET_BOUNDS_SECONDS, Histogram
from dejima.protocol.interface import PeerStatus


def encode_metrics(context: ApiContext) -> bytes:
    registry = CollectorRegistry()
    registry.register(PeerCollector(context))
    ProcessCollector(namespace="dejima", registry=registry)
    return generate_latest(registry)


class PeerCollector(Collector):
    def __init__(self, context: ApiContext) -> None:
        self._context = context

    def collect(self) -> Iterator[Metric]:
        status = self._context.service.get_status()
        yield from self._collect_client_metrics()
        yield from self._collect_gauges(status)
        yield from self._collect_availability(status)
        refusals = CounterMetricFamily(
            "dejima_incoming_rejections",
            "Other members' writes that this one rejected.",
            labels=["code", "rule"],
        )
        for each in status.incoming_rejections:
            refusals.add_metric([each.code, each.rule], each.count)
        yield refusals
        yield _create_family(
            CounterMetricFamily, "protocol_events", "Protocol events.", "event", status.counters
        )

    def _collect_client_metrics(self) -> Iterator[Metric]:
        monitor, queries = self._context.monitor, self._context.query_counts.values()
        monitor.count_records()
        latencies = {status.value: histogram for status, histogram in monitor.latencies.items()}
        counts = {status: sum(histogram.bucket_counts) for status, histogram in latencies.items()}
        yield _create_family(
            CounterMetricFamily, "transactions", "Outcomes sent to clients.", "status", counts
        )
        yield _create_histograms(
            "transaction_seconds", "Time from submission to outcome.", "status", latencies
        )
        yield _create_histograms(
            "phase_seconds", "Time per phase of a shared write.", "phase", monitor.phases
        )
        counts = {
            "event_loop": sum(entry.inline_count for entry in queries),
            "worker": sum(entry.thread_count for entry in queries),
        }
        yield _create_family(CounterMetricFamily, "queries", "Queries of clients.", "thread", counts)

    def _collect_gauges(self, status: PeerStatus) -> Iterator[Metric]:
        oldest_age = max((age for _, _, age in status.undecided_attempts), default=0.0)
        for name, description, value in (
            ("ready", "Whether the peer answers reads.", self._context.service.is_ready()),
            ("database_writable", "0 while the status has a database_problem.", not status.database_problem),
            (
                "certificate_expiry_timestamp_seconds",
                "When the node certificate expires.",
                status.certificate_expiry_time,
            ),
            ("position", "Commits applied to the database.", status.position),
            ("open_requests", "Transactions of clients without an outcome.", status.open_request_count),
            ("undecided_votes", "Attempts that await a decision.", len(status.undecided_attempts)),
            ("oldest_undecided_vote_seconds", "Age of the oldest undecided attempt.", oldest_age),
            (
                "pending_commits",
                "Commits that a member has not confirmed in 1 s.",
                len(status.pending_commits),
            ),
            ("unreleased_groups", "Groups with rows of an evicted member.", len(status.unreleased_groups)),
            ("lock_waits", "Transactions that wait for a lock.", len(status.lock_waits)),
            ("hot_keys", "Lock keys that use a contention queue.", len(status.hot_keys)),
            (
                "queued_queries",
                "Reads on or waiting for a worker thread.",
                sum(entry.queued_count for entry in self._context.query_counts.values()),
            ),
        ):
            yield GaugeMetricFamily(f"dejima_{name}", description, value)

    def _collect_availability(self, status: PeerStatus) -> Iterator[Metric]:
        if status.replicas:
            replicas = {str(index): replica for index, replica in enumerate(status.replicas)}
            for name, description, values in (
                (
                    "replica_primary",
                    "Whether it is the primary.",
                    {key: each.role == "primary" for key, each in replicas.items()},
                ),
                (
                    "replica_in_sync",
                    "Whether it could take over.",
                    {key: each.role == "in_sync" for key, each in replicas.items()},
                ),
                (
                    "replica_frame_lag",
                    "Log frames that it lacks.",
                    {key: each.frame_lag for key, each in replicas.items()},
                ),
            ):
                yield _create_family(GaugeMetricFamily, name, description, "replica", values)
        groups = {group: not reason for group, reason in status.groups.items()}
        yield _create_family(GaugeMetricFamily, "group_writable", "Whether it takes writes.", "group", groups)
        service = self._context.service
        members = {
            name for group in service.alliance.get_groups(service.name).values() for name in group.members
        }
        failed_nodes = {*status.unreachable_nodes, *status.silent_nodes}
        names = members.union(self._context.get_witnesses(), failed_nodes) - {service.name}
        nodes = {name: name not in failed_nodes for name in sorted(names)}
        yield _create_family(GaugeMetricFamily, "node_reachable", "0 if it stopped answering.", "node", nodes)
        nodes = {name: name in status.slow_nodes for name in sorted(names.union(status.slow_nodes))}
        yield _create_family(GaugeMetricFamily, "node_slow", "1 if it answers slowly.", "node", nodes)
        if signers := {
            name
            for group in service.alliance.get_groups(service.name).values()
            if group.receipts
            for name in group.members
        }.union(status.receipt_lags):
            lags = {name: status.receipt_lags.get(name, 0.0) for name in sorted(signers - {service.name})}
            description = "Age of the oldest change that it has yet to sign."
            yield _create_family(GaugeMetricFamily, "receipt_lag_seconds", description, "member", lags)
        if suspension := service.alliance.suspension:
            suspended = {*status.suspended_members, *[service.name] * (status.state == "suspended")}
            names = suspended.union(members.intersection(suspension.members))
            nodes = {name: name in suspended for name in sorted(names)}
            yield _create_family(
                GaugeMetricFamily, "member_suspended", "1 if it is suspended.", "member", nodes
            )


def _create_family(
    family_type: type[CounterMetricFamily | GaugeMetricFamily],
    name: str,
    description: str,
    label: str,
    values: Mapping[str, float],
) -> Metric:
    family = family_type(f"dejima_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family


def _create_histograms(
    name: str, description: str, label: str, histograms: Mapping[str, Histogram]
) -> Metric:
    family = HistogramMetricFamily(f"dejima_{name}", description, labels=[label])
    bounds = [*map(str, BUCKET_BOUNDS_SECONDS), "+Inf"]
    for label_value, histogram in histograms.items():
        buckets = list(zip(bounds, accumulate(histogram.bucket_counts), strict=True))
        family.add_metric([label_value], buckets, histogram.sum_seconds)
    return family
