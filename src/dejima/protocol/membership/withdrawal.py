"""Keeps a member from sending what its files no longer share, while a group's old definition is in effect."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from decimal import Decimal, InvalidOperation

from dejima.config.model import SharedTable
from dejima.engine.amendments.versions import decode_version
from dejima.engine.chunks.encoding import get_chunks
from dejima.engine.interface import Step, StepResult
from dejima.model.changes import Row, RowChange
from dejima.model.transactions import Refusal, Status
from dejima.protocol.membership import plan
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.messages import Stage


@dataclass(eq=False)
class Withdrawals:
    _groups: Groups
    _list_proposals: Callable[[str], list[Proposal]]
    _get_uninstalled_files: Callable[[], plan.Files | None]

    def find_refusal(self, step: Step, result: StepResult) -> Refusal | None:
        """`result` must still have the changes of the proposed views."""
        files = self._get_uninstalled_files()
        for name in result.changes:
            if files and self._may_withdraw(name, files) and _list_sent_changes(name, step, result):
                peer = files.config.name
                message = f"the files of {peer} change group {name}, and their migration has not run yet"
                return Refusal(Status.UNAVAILABLE, "share_withdrawn", message, peer)
            for proposal in self._list_proposals(name):
                if proposal.offer.is_requested and self._is_withdrawn(name, proposal, step, result):
                    message = (
                        f"the files of {proposal.peer} no longer share this change with group {name}, "
                        "and their reconfiguration is not in effect"
                    )
                    return Refusal(Status.UNAVAILABLE, "share_withdrawn", message, proposal.peer)
        return None

    def _may_withdraw(self, name: str, files: plan.Files) -> bool:
        """The views of `files` may need their migration to compile, so any edit counts."""
        record = self._groups.records.get(name)
        if record is None or record.stage is not Stage.STARTED:
            return False
        target = files.create_target(name, record)
        members = set(target.definition.members)
        if target.definition.has_standing_consent:
            members &= files.alliance.peers.keys() & files.alliance.get_allowlist(name).members
        keeps_members = members.issuperset(record.definition.members)
        return not (keeps_members and plan.has_same_views(record, target))

    def _is_withdrawn(self, name: str, proposal: Proposal, step: Step, result: StepResult) -> bool:
        record, target = self._groups.records[name], proposal.target
        is_packed, changes = bool(get_chunks(result.changes[name])), _list_sent_changes(name, step, result)
        if record.stage is not Stage.STARTED or not changes:
            return False
        removed = set(record.definition.members).difference(target.definition.members)
        consenting = set(proposal.parties).difference(proposal.list_missing_consents())
        # With a subject, the allowlist or an eviction has removed it, whether it consents or not.
        if target.stage is Stage.LEFT or proposal.offer.subject or not removed <= consenting:
            return True
        if (view := plan.get_proposed_view(record, target)) == name:
            return False
        proposed_changes = [decode_version(change)[:4] for change in result.changes.get(view, [])]
        if is_packed or get_chunks(proposed_changes):
            return True
        return not all(
            _is_still_shared(
                table,
                target.definition.tables.get(table_name),
                [change for change in changes if change[0] == table_name],
                [change[3] for change in proposed_changes if change[0] == table_name and change[3]],
            )
            for table_name, table in record.definition.tables.items()
        )


def _list_sent_changes(name: str, step: Step, result: StepResult) -> list[RowChange]:
    """Return the changes of group `name` that `step` has not received from it, or all if they are packed."""
    if get_chunks(changes := result.changes[name]):
        return changes
    received = {
        each for group, rows in step.incoming if group == name and not get_chunks(rows) for each in rows
    }
    return [decode_version(change)[:4] for change in changes if change not in received]


def _is_still_shared(
    table: SharedTable, proposed: SharedTable | None, changes: list[RowChange], proposed_rows: list[Row]
) -> bool:
    """Return whether the same step writes each new value of `changes` to the `proposed` table too."""
    if proposed is None:
        return not changes
    kept = table.columns.keys() & proposed.columns.keys()
    added = proposed.columns.keys() - table.columns.keys()
    retyped = {name for name in kept if table.columns[name] is not proposed.columns[name]}
    common_key = [name for name in table.key if name in kept]
    shared_values = set()
    for row in proposed_rows:
        values = _convert_row(row, proposed, retyped)
        key = tuple(values[name] for name in common_key)
        # An added column may be a dropped one under a new name.
        shared_values |= {(key, name if name in kept else "", values[name]) for name in kept | added}
    for _, _, before, after in changes:
        if after is None:
            continue
        values = _convert_row(after, table, retyped)
        old_values = _convert_row(before, table, retyped) if before else {}
        key = tuple(values[name] for name in common_key)
        for name, value in values.items():
            is_shared = (key, name if name in kept else "", value) in shared_values
            if value is not None and value != old_values.get(name) and not is_shared:
                return False
    return True


def _convert_row(row: Row, table: SharedTable, retyped_columns: set[str]) -> dict[str, object]:
    """Return the values of `row` by column. Those of `retyped_columns` compare as numbers or as text."""
    values: dict[str, object] = dict(zip(table.columns, row, strict=True))
    for name in retyped_columns:
        if values[name] is not None and not isinstance(values[name], int | bytes):
            values[name] = text = str(values[name])
            with suppress(InvalidOperation):
                values[name] = number if (number := Decimal(text)).is_finite() else text
    return values
