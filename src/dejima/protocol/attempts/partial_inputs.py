"""Keeps a row inside the member while a change that would hide it may still be on its way around a cycle."""

from collections.abc import Container
from itertools import chain

from msgspec import structs

from dejima.engine.interface import Accepted
from dejima.model.changes import RowChange
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.membership.labels import get_group_name
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Header


def may_be_partial(participation: ParticipantState, results: Results) -> bool:
    """Return False if `remove_withheld` and `remove_deferred` would remove nothing from `results`."""
    for result in results.values():
        if type(result) is Accepted and (result.awaited_groups or result.completing_groups):
            return True
    return bool(participation.cascade.provisional_inputs)


class PartialInputFilter:
    def __init__(self, membership_view: MembershipView) -> None:
        self._membership_view = membership_view
        self._alliance = membership_view.alliance
        self._components: dict[str, Container[str]] = {}
        """By coordinator or origin, the peers that its changes can reach without passing this one."""

    def remove_withheld(
        self, participation: ParticipantState, results: Results
    ) -> tuple[Results, tuple[str, ...]]:
        """Return `results` without the changes that may yet be hidden, and the peers that could hide them."""
        released, awaited_peers = results, set[str]()
        for index, result in results.items():
            if type(result) is Accepted and result.awaited_groups:
                changes = result.changes.copy()
                for group, awaited_groups in result.awaited_groups.items():
                    if self._is_released(participation, group, is_deferred=False):
                        continue
                    if senders := self._list_possible_senders(participation.header, index, awaited_groups):
                        awaited_peers.update(senders)
                        changes.pop(group, None)
                released = released | {index: structs.replace(result, changes=changes)}
        for index, input_groups in participation.cascade.provisional_inputs.items():
            if type(kept := released.get(index)) is Accepted and (
                withheld_groups := self._list_unreleased_groups(participation, index, kept)
            ):
                groups = self._membership_view.alliance.groups
                for group in groups.keys() & map(get_group_name, input_groups):
                    awaited_peers.update(set(groups[group].members) - {self._membership_view.name})
                changes = {
                    group: each for group, each in kept.changes.items() if group not in withheld_groups
                }
                released = released | {index: structs.replace(kept, changes=changes)}
        return released, tuple(sorted(awaited_peers)) if awaited_peers else ()

    def remove_deferred(
        self, participation: ParticipantState, results: Results
    ) -> tuple[Results, tuple[str, ...]]:
        """Like `remove_withheld`, for the inputs that this peer cannot rule out.

        Any neighbor may get the write through groups that this peer does not know, and any receiver may
        filter on a column that is not final yet. The returned peers are those with a known path.
        """
        released, completing_peers = results, set[str]()
        for index, result in results.items():
            if type(result) is Accepted and (result.awaited_groups or result.completing_groups):
                changes = result.changes.copy()
                for group, inputs in chain(
                    (result.awaited_groups or {}).items(), (result.completing_groups or {}).items()
                ):
                    if self._is_released(participation, group, is_deferred=True):
                        continue
                    if (
                        group in result.changes
                        and not self._membership_view.alliance.groups.keys().isdisjoint(inputs)
                    ):
                        completing_peers.update(
                            self._list_possible_senders(participation.header, index, inputs)
                        )
                        changes.pop(group, None)
                released = released | {index: structs.replace(result, changes=changes)}
        return released, tuple(sorted(completing_peers))

    def release_sole_steps(self, participation: ParticipantState, results: Results) -> Results:
        """Return `results`, in which a step that no other peer can continue awaits no further input.

        Such a step is quiescent, so the coordinator would answer with `Proceed` (model/sole_receiver.pml).
        """
        cascade, released = participation.cascade, results
        for index, result in results.items():
            step = {index: result}
            if type(result) is not Accepted or not may_be_partial(participation, step):
                continue
            undeferred = self.remove_withheld(participation, step)[0]
            immediate = self.remove_deferred(participation, undeferred)[0]
            groups, undeferred_groups, immediate_groups = (
                cascade.list_news_groups(index, each[index]) for each in (step, undeferred, immediate)
            )
            if immediate_groups == groups:
                continue
            if index not in cascade.sole_steps or immediate_groups or undeferred_groups not in ([], groups):
                break  # The deltas of a later step could carry what this one withholds.
            released = released | {
                index: structs.replace(result, awaited_groups=None, completing_groups=None)
            }
        return released

    def filter_alternative(
        self,
        participation: ParticipantState,
        candidates: list[tuple[str, list[RowChange]]],
        alternatives: dict[frozenset[int], Results],
        subset: frozenset[int],
    ) -> Results:
        """Like `remove_withheld`, for the trial of a `subset` of contradicting `candidates`.

        After `Proceed`, it still removes what one of the other candidates may hide.
        """
        result = alternatives[subset][0]
        released = self.remove_withheld(participation, {0: result})[0]
        if participation.may_withhold or type(result) is not Accepted:
            return released
        changes = dict(released[0].changes)
        for group, awaited_groups in (result.awaited_groups or {}).items():
            harmless_subsets = (
                other
                for other, results in alternatives.items()
                if not result.has_masks
                and _shows_rows(results[0].changes.get(group, []), result.changes.get(group, []))
            )
            omitted = set(range(len(candidates))).difference(subset, *harmless_subsets)
            if all(candidates[index][0] not in awaited_groups for index in omitted):
                changes[group] = result.changes.get(group, [])
        return {0: structs.replace(result, changes=changes)}

    def _list_unreleased_groups(
        self, participation: ParticipantState, index: int, result: Accepted
    ) -> set[str]:
        """Return the groups that lack a change of `result`, unless a `Proceed` has named their members."""
        groups = participation.cascade.iterate_untold_groups({index: result})
        return {group for group in groups if not self._is_released(participation, group, is_deferred=False)}

    def _is_released(self, participation: ParticipantState, group_name: str, *, is_deferred: bool) -> bool:
        group = self._membership_view.alliance.groups.get(group_name)
        return group is not None and any(
            receiver in group.members
            for release in participation.partial_releases
            if is_deferred or not release.only_deferred
            for receiver in release.receivers
        )

    def _list_possible_senders(self, header: Header, index: int, group_names: tuple[str, ...]) -> list[str]:
        """If step `index` is delegated, its changes start at its origin as well as at the coordinator."""
        alliance, name = self._membership_view.alliance, self._membership_view.name
        if alliance is not self._alliance:
            self._alliance, self._components = alliance, {}
        ticket = header.batch and header.batch.tickets.get(index)
        starts = (header.coordinator, *(ticket[1] if ticket else ()))
        for start in starts:
            if start not in self._components:
                known = next((each for each in self._components.values() if start in each), None)
                self._components[start] = known or alliance.group_graph.compute_distances(start, [name])
        return [
            member
            for group in alliance.groups.keys() & group_names
            for member in alliance.groups[group].members
            if member != name and any(member in self._components[start] for start in starts)
        ]


def _shows_rows(changes: list[RowChange], others: list[RowChange]) -> bool:
    """Return whether the views, after `changes`, show every row that `others` insert or update."""
    images = {change[:2]: change[3] for change in changes}
    return all(images.get((table, key), before) for table, key, before, after in others if after)
