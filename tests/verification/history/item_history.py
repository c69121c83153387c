"""Applies the history checker to an alliance whose members share all of the table `item`."""

import math
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count, dropwhile

import httpx
from msgspec.structs import replace

from dejima.model.transactions import Status
from dejima.verification.history.checks.promises import check_promises, count_evidence
from dejima.verification.history.checksums import format_checksum_query
from dejima.verification.history.peers import FeedReader, create_http_client
from dejima.verification.history.records import (
    FINAL_CLOCK,
    CounterColumn,
    Evidence,
    Fault,
    Increment,
    Read,
    Write,
)
from tests.support.clusters import TIMEOUT_SECONDS, wait_until

COLUMNS = [CounterColumn("item", "item", "id", "value")]
CLOCK = "test"
ALL_MEMBERS = ()
"""As the peers of an increment, this means the members at the time of each check."""
REQUEST_INTERVAL_SECONDS = 0.02


class ItemHistory:
    """The history of `cluster` since its start. Every write before the last check must use this class."""

    def __init__(self, cluster, suspendable_members=""):
        self._cluster = cluster
        self._suspendable_members = suspendable_members
        self.evidence_counts = {}
        """Of the last check."""
        self._row_ids = count(1_000_000)
        self._writes = {}
        """The last outcome of each idempotency key."""
        self._error_counts = Counter()
        """Since the start of the last load."""
        self._feed_cursors = defaultdict(int)
        self._commits = defaultdict(list)
        self._reads = defaultdict(list)

    def submit_transaction(self, origin, sql, *, is_local=False, **options):
        """Submit `sql`, which must change no `value`, as its own idempotency key, and return its status."""
        increment = Increment((origin,) if is_local else ALL_MEMBERS, "item", 0, 0)
        return self._submit_write(origin, [sql], [increment], sql, **options)["status"]

    def commit_transaction(self, origin, sql, **options):
        assert self.submit_transaction(origin, sql, **options) == Status.COMMITTED

    @contextmanager
    def run_load(self, origins, members, *, may_refuse=True, joiners=""):
        """Write at `origins` and read at `members` during the block, then check the whole history.

        A change feed omits the commits that precede a join. For `joiners`, another member's feed supplies
        those commits, and the reads verify their effect.
        """
        statuses, is_finished = [], threading.Event()
        self._error_counts.clear()

        def submit_repeatedly(origin):
            while not is_finished.wait(REQUEST_INTERVAL_SECONDS):
                row_id = next(self._row_ids)
                statuses.append(wait_until(lambda: self._submit_increments(origin, row_id)))  # noqa: B023

        def wait_for_commits():
            start = len(statuses)
            wait_until(lambda: statuses[start:].count(Status.COMMITTED) >= 2 * len(origins))

        with ThreadPoolExecutor(len(origins) + len(members)) as pool:
            writers = [pool.submit(submit_repeatedly, origin) for origin in origins]
            observers = {
                peer: pool.submit(self._observe_peer, peer, writers)
                for peer in members
                if peer not in joiners
            }
            try:
                wait_for_commits()
                yield
                wait_for_commits()
            finally:
                is_finished.set()
        for writer in writers:
            writer.result()
        allowed_statuses = {Status.COMMITTED, Status.UNAVAILABLE} if may_refuse else {Status.COMMITTED}
        assert set(statuses) <= allowed_statuses, f"{self._error_counts=}"

        for peer, observer in observers.items():
            self._commits[peer] += observer.result()
        reference = self._commits[next(iter(observers))]
        write_ids = {commit.commit_id for commit in reference if commit.commit_id}
        for peer in joiners:
            commits = dropwhile(
                lambda commit: commit.commit_id not in write_ids, self._observe_peer(peer, [])
            )
            self._fill_gap(peer, list(commits), reference)
        self._check_promises(tuple(members))

    def _submit_write(self, origin, statements, increments, idempotency_key, **options):
        sent_time = time.monotonic()
        outcome = self._cluster.submit_transaction(
            origin, *statements, idempotency_key=idempotency_key, **options
        )
        if "error" in outcome:
            self._error_counts[f"{origin}: {outcome['error']}"] += 1
        self._writes[idempotency_key] = Write(
            kind=f"write {idempotency_key}",
            origin=origin,
            clock=CLOCK,
            sent_time=sent_time,
            finished_time=time.monotonic(),
            status=Status(outcome["status"]),
            transaction_id=outcome.get("transaction_id", ""),
            error=outcome.get("error", {}).get("code", ""),
            increments=increments,
        )
        return outcome

    def _submit_increments(self, origin, row_id):
        """Update one of ten rows and insert `row_id`. Return the status, or None if it is unknown."""
        update = Increment(ALL_MEMBERS, "item", 1 + row_id % 10, 1)
        insertion = Increment(ALL_MEMBERS, "item", row_id, 1, previous_value=0)
        statements = [
            f"UPDATE item SET value = value + 1 WHERE id = {update.key} RETURNING value - 1",
            f"INSERT INTO item (id, value) VALUES ({row_id}, 1)",
        ]
        with suppress(httpx.TransportError):
            outcome = self._submit_write(origin, statements, [update, insertion], str(row_id))
            if outcome["status"] == Status.COMMITTED:
                [[update.previous_value]] = outcome["results"][0]["rows"]
            return None if outcome["status"] == Status.PENDING else Status(outcome["status"])

    def _observe_peer(self, peer, writers):
        """Record reads of `peer` until after `writers` have ended, and return the new part of its feed."""
        observations = Evidence()
        with create_http_client(self._cluster.manifest, peer, TIMEOUT_SECONDS) as http:
            feed = FeedReader(peer, http, COLUMNS, self._feed_cursors[peer])

            def record_state():
                with suppress(httpx.HTTPError):
                    sent_time = time.monotonic()
                    response = http.post("/v1/query", json={"sql": format_checksum_query(COLUMNS)})
                    [[checksum]] = response.json()["rows"]
                    self._reads[peer].append(Read(peer, CLOCK, sent_time, time.monotonic(), int(checksum)))
                    feed.record_commits(observations.add_observation)
                    return True

            while not all(writer.done() for writer in writers):
                record_state()
                time.sleep(REQUEST_INTERVAL_SECONDS)
            wait_until(record_state)
        self._feed_cursors[peer] = feed.cursor
        return observations.commits[peer]

    def _fill_gap(self, peer, later_commits, reference):
        """Append the missing shared commits to those of `peer`, and then `later_commits`."""
        commits = self._commits[peer]
        missing_ids = {write.commit_id for write in self._writes.values() if write.peers != {write.origin}}
        missing_ids -= {"", *(commit.commit_id for commit in commits + later_commits)}
        missing_commits = [commit for commit in reference if commit.commit_id in missing_ids]
        self._commits[peer] = commits + missing_commits + later_commits

    def _check_promises(self, members):
        evidence = Evidence(suspendable_counters={name: {"item"} for name in self._suspendable_members})
        for name in self._suspendable_members:
            evidence.add_observation(Fault("kill", name, 0.0, math.inf))
        for write in self._writes.values():
            increments = [replace(entry, peers=entry.peers or members) for entry in write.increments]
            evidence.writes.append(replace(write, increments=increments))
        for peer in members:
            evidence.reads[peer] = [*self._reads[peer], replace(self._reads[peer][-1], clock=FINAL_CLOCK)]
            for position, commit in enumerate(self._commits[peer], 1):
                evidence.add_observation(replace(commit, peer=peer, position=position))
        violations = [f"{promise}: {message}" for promise, message in check_promises(evidence, members)]
        self.evidence_counts = count_evidence(evidence)
        assert not violations, "\n".join(violations)
