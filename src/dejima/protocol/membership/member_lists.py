"""Changes the members of a group's definition, and keeps its terms: its tables and their options."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from dejima.config.model import Group

MembersByTable = Mapping[str, tuple[str, ...]]


def _select_names(lists: MembersByTable, members: Collection[str]) -> dict[str, tuple[str, ...]]:
    return {table: tuple(name for name in names if name in members) for table, names in lists.items()}


def _add_names(lists: MembersByTable, additions: MembersByTable) -> dict[str, tuple[str, ...]]:
    merged = {
        table: tuple(sorted({*lists.get(table, ()), *additions.get(table, ())}))
        for table in (*lists, *additions)
    }
    return {table: names for table, names in merged.items() if names or table in lists}


def select_members(group: Group, members: Iterable[str]) -> Group:
    """Return `group` without the other members. A table whose last writer is removed takes no writes."""
    kept = set(members)
    return replace(
        group,
        members=tuple(member for member in group.members if member in kept),
        writers=_select_names(group.writers, kept),
        suspendable={
            table: names for table, names in _select_names(group.suspendable, kept).items() if names
        },
    )


def remove_member(group: Group, member: str) -> Group:
    return select_members(group, set(group.members) - {member})


def add_member(group: Group, member: str, suspendable: MembersByTable) -> Group:
    """`member` is suspendable from the tables for which `suspendable` lists it, and joins no `writers`."""
    additions = {table: (member,) for table in group.tables if member in suspendable.get(table, ())}
    return replace(
        group, members=(*group.members, member), suspendable=_add_names(group.suspendable, additions)
    )


def copy_members(terms: Group, current: Group) -> Group:
    """Return `terms` with the members of `current`. One that `terms` lacks keeps its options of `current`."""
    listed = select_members(terms, current.members)
    unlisted = select_members(current, set(current.members).difference(terms.members))
    writers = {table: names for table, names in unlisted.writers.items() if table in listed.writers}
    suspendable = {table: names for table, names in unlisted.suspendable.items() if table in listed.tables}
    return replace(
        listed,
        members=current.members,
        writers=_add_names(listed.writers, writers),
        suspendable=_add_names(listed.suspendable, suspendable),
    )


def has_same_terms(first: Group, second: Group) -> bool:
    """Return whether the definitions differ at most in the members that only one of them has."""
    common_members = set(first.members).intersection(second.members)
    first, second = (replace(select_members(each, common_members), members=()) for each in (first, second))
    return first == second


def is_viable(group: Group) -> bool:
    """Return whether `group` has two members, and one that can supply a catch-up."""
    return len(group.members) > 1 and bool(group.list_required_members())


def may_adopt_members(current: Group, reported: Group) -> bool:
    """Return whether switches without the vote of a member that has `current` can have led to `reported`."""
    adds_members = not set(reported.members).issubset(current.members)
    return has_same_terms(current, reported) and (current.has_standing_consent or not adds_members)
