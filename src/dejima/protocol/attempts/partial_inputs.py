"""Keeps a row inside the member while a change that would hide it may still be on its way around a cycle."""

from msgspec import structs

from dejima.config.model import Group
from dejima.database.interface import Accepted
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.membership.roster import Roster, compute_distances


class PartialInputFilter:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._alliance = roster.alliance
        self._distances: dict[str, dict[str, int]] = {}
        """By coordinator, the peers that its changes can reach without passing this one."""

    def remove_withheld(
        self, participation: ParticipantState, results: Results
    ) -> tuple[Results, tuple[str, ...]]:
        """Return `results` without the changes that may yet be hidden, and the peers that could hide them."""
        released, awaited_peers = results, set[str]()
        for index, result in results.items():
            if type(result) is Accepted and result.awaited_groups:
                changes = result.changes.copy()
                for group, awaited_groups in result.awaited_groups.items():
                    if senders := self._list_possible_senders(
                        participation.header.coordinator, awaited_groups
                    ):
                        awaited_peers.update(senders)
                        changes.pop(group, None)
                released = released | {index: structs.replace(result, changes=changes)}
        return released, tuple(sorted(awaited_peers)) if awaited_peers else ()

    def _list_possible_senders(self, coordinator: str, group_names: tuple[str, ...]) -> list[str]:
        alliance, name = self._roster.alliance, self._roster.name
        if alliance is not self._alliance:
            self._alliance, self._distances = alliance, {}
        if coordinator not in self._distances:
            groups = [Group(tuple(set(group.members) - {name}), {}) for group in alliance.groups.values()]
            self._distances[coordinator] = compute_distances(groups, coordinator)
        return [
            member
            for group in alliance.groups.keys() & group_names
            for member in alliance.groups[group].members
            if member != name and member in self._distances[coordinator]
        ]
