"""What the status of a peer means for its operator. `dejima status` and the console show these lines."""

import time
from collections.abc import Iterator
from datetime import UTC, datetime

from dejima.protocol.interface import PeerStatus, PendingCommit
from dejima.runtime.tls import EXPIRY_NOTICE_SECONDS

MIN_REPORTED_VOTE_AGE_SECONDS = 1.0
"""Younger undecided votes are ordinary commits in progress."""
MAX_LISTED_COMMITS = 5
RECEIPT_LAG_NOTICE_SECONDS = 5
MAX_LISTED_HOT_KEYS = 5
"""Per queue host. Every row that a contended batch writes counts as hot, so there may be thousands."""


def list_problems(peer: str, status: PeerStatus) -> Iterator[str]:
    """Yield one line per condition that stops some transactions, except for unreachable nodes."""
    if status.state != "ready":
        yield f"{peer} is {status.state}: {status.fence_reason or status.suspension}".removesuffix(": ")
    if status.suspended_members:
        yield f"{peer}: writes that need the suspended {', '.join(status.suspended_members)} are refused"
    for member, obstacle in status.suspension_obstacles.items():
        yield f"{peer}: {member}: {obstacle}"
    if status.database_problem:
        yield f"{peer}: the database takes no writes: {status.database_problem}"
    for node in status.nodes_with_database_problem:
        yield f"{peer}: the database of {node} takes no writes, so neither do its groups"
    if status.replicas and all(replica.role != "in_sync" for replica in status.replicas):
        yield f"{peer} has no standby that could take over"
    for group, reason in status.groups.items():
        if reason:
            yield f"{peer}: group {group} takes no writes: {reason}"
    for subject, progress in status.changes.items():
        if not status.groups.get(subject):
            yield f"{peer}: the change of {subject} is not in effect: {progress}"
    for transaction_id, coordinator, age in status.undecided_attempts:
        if age >= MIN_REPORTED_VOTE_AGE_SECONDS:
            yield f"{peer}: {transaction_id} has waited {age:.1f} s for the decision of {coordinator}"
    for node in status.silent_nodes:
        yield f"{peer}: {node} has answered no ping for a second or more"
    yield from _describe_pending_commits(peer, status.pending_commits)


def _describe_pending_commits(peer: str, commits: list[PendingCommit]) -> Iterator[str]:
    commits_by_member: dict[str, list[PendingCommit]] = {}
    for commit in sorted(commits, key=lambda each: -each.age_seconds):
        for member in commit.awaited_members:
            commits_by_member.setdefault(member, []).append(commit)
    for member, awaiting in commits_by_member.items():
        ids = ", ".join(each.transaction_id for each in awaiting[:MAX_LISTED_COMMITS])
        others = f" and {len(awaiting) - MAX_LISTED_COMMITS} more" * (len(awaiting) > MAX_LISTED_COMMITS)
        yield (
            f"{peer}: the writes of {ids}{others} are committed, but have been pending for up to "
            f"{awaiting[0].age_seconds:.0f} s, because {member} has not confirmed them. Start it. "
            "If it is fenced, run `dejima peer resynchronize` there, or evict it."
        )


def list_notices(peer: str, status: PeerStatus) -> Iterator[str]:
    """Yield one line per condition that delays transactions, or will stop them later."""
    expiry_time = status.certificate_expiry_time
    if expiry_time is not None and expiry_time - time.time() < EXPIRY_NOTICE_SECONDS:
        yield f"{peer}: the certificate expires on {datetime.fromtimestamp(expiry_time, UTC):%F at %R} UTC"
    if status.configured_protocol_level > status.protocol_level:
        level = status.configured_protocol_level
        yield f"{peer}: protocol_level={level} of its alliance.toml awaits `dejima alliance publish`"
    for group, members in status.unreleased_groups.items():
        yield (
            f"{peer}: other members cannot change the rows of group {group}, which it shared with "
            f"the evicted {', '.join(members)}. Clean them up, and run `dejima group release`."
        )
    for member, seconds in status.receipt_lags.items():
        if seconds >= RECEIPT_LAG_NOTICE_SECONDS:
            yield f"{peer}: {member} has not signed the receipt of a change that is {seconds:.0f} s old"
    for node, seconds in status.slow_nodes.items():
        yield f"{peer}: {node} is slow, with a round trip of {1000 * seconds:.0f} ms"
    for index, replica in enumerate(status.replicas):
        yield f"{peer}: replica {index} is {replica.role}, with frame_lag={replica.frame_lag}"
    for transaction_id, holders in status.lock_waits:
        yield f"{peer}: {transaction_id} waits for a lock held by {', '.join(holders)}"
    keys_by_host: dict[str, list[str]] = {}
    for key, host in status.hot_keys:
        keys_by_host.setdefault(host, []).append(key)
    for host, keys in keys_by_host.items():
        for key in keys[:MAX_LISTED_HOT_KEYS]:
            yield f"{peer}: writes to {key} queue at {host}"
        if len(keys) > MAX_LISTED_HOT_KEYS:
            yield f"{peer}: writes to {len(keys)} keys in total queue at {host}"
