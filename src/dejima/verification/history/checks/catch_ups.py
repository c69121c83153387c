"""Checks that a suspended member missed only what it may, and got all of that in one commit.

The counters of suspendable tables only grow, so their values tell which catch-up contains a write.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from dejima.model.transactions import Status
from dejima.verification.history.records import Commit, Evidence, Violation, Write

CounterId = tuple[str, int]


class CatchUps:
    """Separates the missed writes and the catch-ups of `peer` from its other writes and commits."""

    def __init__(self, peer: str, commits: list[Commit], writes: list[Write], evidence: Evidence) -> None:
        self._peer, self._commits, self._evidence = peer, commits, evidence
        self._names = names = evidence.suspendable_counters.get(peer, set())
        self.orders: dict[str, list[str]] = {}
        """After `check_commits`, each missed commit between the peer's commits before and at its catch-up."""
        self._missed: defaultdict[str, list[Write]] = defaultdict(list)
        applied_ids = {commit.commit_id for commit in commits}
        for write in writes if names else ():
            if write.status is Status.COMMITTED and write.commit_id not in applied_ids:
                self._missed[write.commit_id].append(write)
        for commit_id, batch in list(self._missed.items()):
            if any(
                each.name not in names for write in batch for each in write.increments if peer in each.peers
            ):
                del self._missed[commit_id]
        write_ids = {write.commit_id for write in writes}
        self._catch_ups = {
            commit.position: commit
            for commit in (commits if self._missed else ())
            if commit.commit_id not in write_ids
            and commit.changes
            and {each[0] for each in commit.changes} <= names
        }
        self.other_commits = [commit for commit in commits if commit.position not in self._catch_ups]
        self.other_writes = [write for write in writes if write.commit_id not in self._missed]

    def check_commits(self) -> Iterator[Violation]:
        values: defaultdict[CounterId, list[tuple[int, int]]] = defaultdict(list)
        for position, commit in self._catch_ups.items():
            for name, key, _, new_value in commit.changes:
                values[name, key].append((new_value, position))
        amounts: defaultdict[int, Counter[CounterId]] = defaultdict(Counter)
        for commit in self._list_missed_commits():
            write, positions = self._missed[commit.commit_id][0], set()
            if not any(
                write.overlaps(each.start_time, each.end_time) for each in self._evidence.faults[self._peer]
            ):
                yield Violation("P1", f"{write} omitted {self._peer}, which had no fault")
            for name, key, old_value, new_value in commit.changes:
                if name in self._names:
                    later_values = values[name, key][bisect_left(values[name, key], (new_value, 0)) :]
                    positions.add(position := later_values[0][1] if later_values else 0)
                    amounts[position][name, key] += new_value - old_value
            if 0 in positions:
                yield Violation("P1", f"no catch-up of {self._peer} has all of the acknowledged {write}")
            elif len(positions) > 1:
                yield Violation("P2", f"{self._peer} got {write} in parts, at positions {sorted(positions)}")
            elif positions:
                self._add_order(commit.commit_id, positions.pop())
        for position, commit in self._catch_ups.items():
            if {(name, key): new - old for name, key, old, new in commit.changes} != amounts[position]:
                yield Violation("P5", f"{commit} should add exactly the missed {dict(amounts[position])}")

    def _list_missed_commits(self) -> list[Commit]:
        """Return each as its origin has applied it."""
        origins = sorted({batch[0].origin for batch in self._missed.values()})
        commits = (commit for origin in origins for commit in self._evidence.commits[origin])
        return list({each.commit_id: each for each in commits if each.commit_id in self._missed}.values())

    def _add_order(self, commit_id: str, position: int) -> None:
        earlier_ids = (self._commits[index].commit_id for index in reversed(range(position - 1)))
        order = [next(filter(None, earlier_ids), ""), commit_id, self._catch_ups[position].commit_id]
        self.orders[f"{self._peer}, which had missed {commit_id},"] = list(filter(None, order))
