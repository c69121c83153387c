"""Keeps other members' writes away from the rows that were shared only with an evicted member.

Deleting such rows would cascade to other groups, and leaving them writable would book vehicles that nobody
dispatches. So the views of the dissolved group stay compiled until the operator releases it.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from dejima.engine.chunks.encoding import expand_changes
from dejima.engine.copies.scans import ScanRunner
from dejima.engine.interface import Step, StepResult
from dejima.model.changes import Row, RowChange
from dejima.model.transactions import Refusal, Status
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.plan import RETAINED_SUFFIX
from dejima.rules.views.columns import find_column_sources


class _RowIdentity(NamedTuple):
    """How the keys of a shared table relate to base rows."""

    tables: frozenset[str]
    key_signature: frozenset[tuple[str, ...]]
    has_filter: bool


@dataclass(eq=False)
class EvictedRows:
    _peer: str
    _groups: Groups
    _scans: ScanRunner

    def __post_init__(self) -> None:
        self.members_by_group: dict[str, tuple[str, ...]] = {}
        """The evicted members of each group whose views are retained."""
        self._identities: dict[tuple[str, str], _RowIdentity] = {}
        self._groups.listeners.append(self._handle_reconfiguration)

    def _handle_reconfiguration(self) -> None:
        self._identities.clear()
        self.members_by_group = {
            name: record.retained.definition.members
            for name, record in self._groups.records.items()
            if record.retained and record.retained.shares
        }

    def find_refusal(self, step: Step, result: StepResult) -> Refusal | None:
        """`result` must still have the changes of the retained views."""
        if step.origin in ("", self._peer):
            return None
        for group, members in self.members_by_group.items():
            changes = result.changes.get(view := group + RETAINED_SUFFIX)
            if changes and not self._are_rows_still_shared(view, changes, step, result):
                message = (
                    f"the write changes a row that {self._peer} shared with the evicted member {members[0]}, "
                    f"and {self._peer} has not released group {group}"
                )
                return Refusal(Status.UNAVAILABLE, "member_evicted", message, members[0])
        return None

    def _are_rows_still_shared(
        self, view: str, changes: list[RowChange], step: Step, result: StepResult
    ) -> bool:
        """A row that enters a filtered view is being assigned to the evicted member, whoever else sees it."""
        shared_keys: dict[_RowIdentity, set[Row]] = {}
        for group, table, key in self._iterate_shared_rows(step, result.changes):
            shared_keys.setdefault(self._get_identity(group, table), set()).add(key)
        for table, key, before, after in (change[:4] for change in expand_changes(changes)):
            identity = self._get_identity(view, table)
            if before is None and after is not None and identity.has_filter:
                return False
            if before != after and not any(
                # Keys of different forms cannot be compared, so any row of the same table counts.
                key in keys
                if identity.key_signature & other.key_signature
                else identity.tables & other.tables
                for other, keys in shared_keys.items()
            ):
                return False
        return True

    def _iterate_shared_rows(
        self, step: Step, changes: Mapping[str, Sequence[RowChange]]
    ) -> Iterator[tuple[str, str, Row]]:
        """Yield the group, table and key of each row that `step` receives, or that a group showed before."""
        for group, incoming in step.incoming:
            yield from ((group, *change[:2]) for change in expand_changes(list(incoming)))
        for group in changes.keys() & self._groups.states.keys():
            yield from ((group, *change[:2]) for change in expand_changes(list(changes[group])) if change[2])

    def _get_identity(self, view: str, table: str) -> _RowIdentity:
        if (view, table) not in self._identities:
            sql, definition = self._scans.describe_shared_table(view, table)
            sources = find_column_sources(sql, definition, self._scans.get_catalog())
            columns = dict(zip(definition.columns, sources.base_columns, strict=True))
            tables = frozenset(name for column in definition.key for name, _ in columns[column])
            self._identities[view, table] = _RowIdentity(tables, sources.key_signature, sources.has_filter)
        return self._identities[view, table]
