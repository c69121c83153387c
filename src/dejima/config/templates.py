"""`for_each`: one group or share that stands for a copy per member of a member set."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from dejima.config.document import Section, suggest_name

PLACEHOLDER = "{member}"

MemberSets = Mapping[str, tuple[str, ...]]


def expand_template(section: Section, member_sets: MemberSets) -> list[tuple[str, Section]]:
    """Return each member of the set that `section` names, with its copy of `section`.

    Without `for_each`, return `section` itself, with `PLACEHOLDER` so that substituting it changes nothing.
    """
    set_name = section.get_value("for_each", str, None)
    if set_name is None:
        return [(PLACEHOLDER, section)]
    if set_name not in member_sets:
        fix = suggest_name(set_name, member_sets) if member_sets else "add [member_sets] to alliance.toml"
        raise section.create_error("for_each", f"unknown member set {set_name!r}", fix)
    values = {key: value for key, value in section.values.items() if key != "for_each"}
    return [
        (member, replace(section, values=_substitute(values, member))) for member in member_sets[set_name]
    ]


def _substitute(value: Any, member: str) -> Any:
    """`member` has only letters, digits and underscores, so it needs no quoting in SQL."""
    if isinstance(value, dict):
        return {key: _substitute(item, member) for key, item in value.items()}
    if isinstance(value, list):
        return [_substitute(item, member) for item in value]
    return value.replace(PLACEHOLDER, member) if isinstance(value, str) else value
