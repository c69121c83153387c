"""A vote names each group together with its members.

The coordinator is usually not a member, so its own alliance.toml may be ahead of or behind the group.
"""

from collections.abc import Iterable

from dejima.config.model import Group


def format_label(group: str, members: Iterable[str]) -> str:
    return " ".join([group, *sorted(members)])


def get_group_name(label: str) -> str:
    return label.partition(" ")[0]


class _MemberSets(dict[str, frozenset[str]]):
    def __missing__(self, label: str) -> frozenset[str]:
        members = self[label] = frozenset(label.split()[1:])
        return members


class GroupsByLabel(dict[str, Group]):
    def __init__(self) -> None:
        self.member_sets = _MemberSets()

    def __missing__(self, label: str) -> Group:
        group = self[label] = Group(tuple(label.split()[1:]), {})
        return group
