"""Selects the groups that one node keeps in memory, so that their number does not grow with the alliance."""

from dejima.config.model import Alliance, Group

MIN_GROUP_COUNT = 256


def select_nearby_groups(alliance: Alliance, node: str) -> dict[str, Group]:
    """Return the groups within the smallest hop count of `node` that covers `MIN_GROUP_COUNT` groups.

    Only delegation reads other peers' groups, to find shortest paths, and those within the hop count are
    complete. A write whose queue host is farther away takes its turn without delegation. The search does
    not continue through a wide group, whose members together may have all groups of the alliance.
    """
    groups: dict[str, Group] = {}
    frontier = {node}
    while frontier and len(groups) < MIN_GROUP_COUNT:
        adjacent = {
            name: group
            for name, group in alliance.groups.items()
            if name not in groups and not frontier.isdisjoint(group.members)
        }
        groups |= adjacent
        frontier = {member for group in adjacent.values() if not group.is_wide for member in group.members}
    return groups
