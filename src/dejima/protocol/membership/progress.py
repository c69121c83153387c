"""Describes a proposal to the operator."""

from typing import TYPE_CHECKING

from dejima.protocol.messages import Stage

if TYPE_CHECKING:  # The command line imports this module.
    from dejima.protocol.membership.copy_receiver import CopyReceiver
    from dejima.protocol.membership.proposal import Proposal

SCANNING = "scanning the shared tables"


def describe_progress(proposal: "Proposal", receiver: "CopyReceiver | None") -> str:
    missing = proposal.list_missing_consents()
    if proposal.is_omitted:
        return (
            "this member was resynchronized without the group, and may lack its rows; "
            "have all members restore the definition in effect, and leave after the copy"
        )
    if proposal.is_unlisted:
        return f"waiting for the authority to publish {proposal.peer} as a member"
    if proposal.is_blocked:
        return (
            f"{proposal.offer.subject} is removed, but the group needs two members and one that is not "
            "suspendable; publish it again until another has joined, or change the group at all members"
        )
    if proposal.is_refused():
        return _describe_refusal(proposal, receiver)
    if proposal.copy is not None and proposal.copy.digests is None:
        if error := proposal.copy.scan_error:
            return f"repeating the scan of the shared tables after {error}"
        scan = proposal.copy.scan
        return f"{SCANNING}: {scan.finished_table_count} of {scan.table_count} done" if scan else SCANNING
    if proposal.offer.stage is Stage.INITIAL:
        hub = proposal.parties[0]
        return f"waiting to compare shared tables with {', '.join(missing) if hub == proposal.peer else hub}"
    if missing and proposal.offer.subject in proposal.target.definition.members:
        return (
            f"waiting for the consent of {', '.join(missing)}: each needs a publication that lists "
            f"{proposal.offer.subject}, and files that have the join_policy and withdraw nothing"
        )
    if missing:
        return f"waiting for {', '.join(missing)} to install the same definition"
    if proposal.obstacle:
        return proposal.obstacle
    if receiver is not None and not receiver.is_caught_up:
        return f"copying from {receiver.source}: {receiver.writer.written_count} rows"
    if busy := [party for party in proposal.list_contacts() if not proposal.offers[party].is_ready]:
        return f"waiting for {', '.join(busy)} to scan or copy the shared tables"
    return "switching"


def _describe_refusal(proposal: "Proposal", receiver: "CopyReceiver | None") -> str:
    offer = proposal.offer
    if others := [party for party, each in proposal.offers.items() if each.has_invalid_rows]:
        summary = (
            f"existing rows of {', '.join(others)} violate the key, a column type or a constraint of a share"
        )
        cause = proposal.copy.invalid_row_cause if proposal.copy else ""
        fix = "correct the rows, or make the view convert or exclude them"
        return "\n  ".join(filter(None, [summary, cause, fix]))
    if others := sorted(set(proposal.list_initial_conflicts()) & set(proposal.list_missing_consents())):
        return f"the alliance.toml of {', '.join(others)} defines group {offer.group} differently"
    if proposal.differences is None:
        return "locating the differences between the copies"
    lines = [
        "the copies differ" if offer.stage in (Stage.INITIAL, Stage.STOPPED) else "the copies would differ",
        *proposal.differences,
    ]
    if receiver is not None and receiver.writer.refused_keys:
        table, key = receiver.writer.refused_keys[-1]
        lines.append(f"{table} key {list(key)} cannot be copied: {receiver.writer.refusal_cause}")
    if offer.stage is Stage.INITIAL:
        lines.append("to repair rows through the running peers, run `dejima reconfigure` before and after")
    if offer.stage is Stage.JOINING and not offer.takes_rows:
        lines.append("to replace this member's rows with the group's, set replace_rows = true in its shares")
    if offer.stage is Stage.STOPPED:
        lines.append("undo the change or resynchronize the member that made it, and run `dejima reconfigure`")
    return "\n  ".join(lines)
