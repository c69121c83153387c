"""Checks that a peer applied each committed write once and whole, and nothing else."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from dejima.model.transactions import Status
from dejima.verification.history.records import Commit, Increment, Violation, Write

Amounts = frozenset[tuple[str, int, int]]
"""The (name, key, amount) of each counter that changes."""


def check_effects(
    peer: str, commits: list[Commit], writes: list[Write], committed_ids: set[str]
) -> Iterator[Violation]:
    """`writes` are those that would affect `peer`. `committed_ids` covers the writes of all peers."""
    batches: defaultdict[str, list[Write]] = defaultdict(list)
    uncommitted: dict[Amounts, Write] = {}
    for write in writes:
        if write.status is Status.COMMITTED:
            batches[write.commit_id].append(write)
        else:
            uncommitted[_sum_amounts(_list_increments(peer, [write]))] = write
    positions: dict[str, int] = {}
    for commit in commits:
        if not commit.commit_id:
            continue
        if (position := positions.setdefault(commit.commit_id, commit.position)) != commit.position:
            yield _create_violation("P5", commit, f"was already applied at {position=}")
        elif batch := batches.get(commit.commit_id):
            yield from _compare_changes(commit, _list_increments(peer, batch))
        elif commit.commit_id in committed_ids:
            yield _create_violation("P6", commit, "belongs to a write that no view shares with this peer")
        elif source := uncommitted.get(_get_amounts(commit)):
            yield _create_violation(
                "P4", commit, f"matches {source}, which was {source.status} {source.error}"
            )
        else:
            yield _create_violation("P5", commit, "belongs to no write that was reported as committed")
    for commit_id in batches.keys() - positions.keys():
        yield Violation("P1", f"{peer} lacks {commit_id}, the acknowledged {batches[commit_id][0]}")


def _compare_changes(commit: Commit, increments: list[Increment]) -> Iterator[Violation]:
    actual, expected = _get_amounts(commit), _sum_amounts(increments)
    if actual < expected:
        yield _create_violation("P2", commit, f"lacks the (name, key, amount) {sorted(expected - actual)}")
    elif actual != expected:
        yield _create_violation(
            "P5", commit, f"should add exactly the (name, key, amount) {sorted(expected)}"
        )
    else:
        for name, key, old_value, _ in commit.changes:
            values = [entry.previous_value for entry in increments if entry.key == key and entry.name == name]
            if old_value not in values and None not in values:
                yield _create_violation("P3", commit, f"should have found {name}[{key}] in {values}")
            elif any(value is not None and count > 1 for value, count in Counter(values).items()):
                yield _create_violation(
                    "P3", commit, f"has writes that found the same {name}[{key}]: {values}"
                )


def _list_increments(peer: str, writes: list[Write]) -> list[Increment]:
    return [increment for write in writes for increment in write.increments if peer in increment.peers]


def _sum_amounts(increments: list[Increment]) -> Amounts:
    totals: defaultdict[tuple[str, int], int] = defaultdict(int)
    for increment in increments:
        totals[increment.name, increment.key] += increment.amount
    return frozenset((name, key, total) for (name, key), total in totals.items() if total)


def _get_amounts(commit: Commit) -> Amounts:
    return frozenset((name, key, new_value - old_value) for name, key, old_value, new_value in commit.changes)


def _create_violation(promise: str, commit: Commit, predicate: str) -> Violation:
    return Violation(promise, f"{commit} {predicate}")
