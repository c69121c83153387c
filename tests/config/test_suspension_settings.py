"""`[suspension]` and `suspendable` in alliance.toml."""

import pytest

from dejima.config.alliance import load_alliance
from dejima.config.model import Suspension
from dejima.errors import ConfigurationError
from tests.support.alliances import create_item_alliance


def load_edited_alliance(directory, *, first=("b",), second=(), **keys):
    """`first` and `second` are the suspendable members of the groups ab and bc."""
    alliance = create_item_alliance("ab", "bc")
    for group, members in ("ab", first), ("bc", second):
        alliance.document["groups"][group]["tables"]["item"]["suspendable"] = members
    keys = {"suspension": {"controller": "a"}} | keys
    alliance.document |= {key: value for key, value in keys.items() if value is not None}
    return load_alliance(alliance.write_directory(directory))


def test_suspendable_members_are_collected(tmp_path):
    alliance = load_edited_alliance(tmp_path, suspension={"controller": "a", "timeout_seconds": 3})
    assert alliance.suspension == Suspension("a", 3.0, ("b",))
    assert [group.suspendable for group in alliance.groups.values()] == [{"item": ("b",)}, {}]


def test_group_template_names_its_member(tmp_path):
    alliance = create_item_alliance("ab", "ac")
    table = alliance.document["groups"]["ab"]["tables"]["item"] | {"suspendable": ["{member}"]}
    group = {"for_each": "fleets", "members": ["a", "{member}"], "tables": {"item": table}}
    alliance.document |= {"member_sets": {"fleets": ["b", "c"]}, "groups": {"a{member}": group}}
    alliance.document["suspension"] = {"controller": "a"}
    groups = load_alliance(alliance.write_directory(tmp_path)).groups
    assert [group.suspendable for group in groups.values()] == [{"item": ("b",)}, {"item": ("c",)}]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ({"suspension": None}, "b is suspendable, but no controller could suspend it"),
        ({"suspension": {}}, "suspension.controller: required key is missing"),
        ({"suspension": {"controller": "z"}}, "'z' is not a peer"),
        ({"suspension": {"controller": "b"}}, "'b' is suspendable"),
        ({"suspension": {"controller": "a", "timeout_seconds": 0}}, "0 is out of range"),
        ({"suspension": {"controller": "a", "timeout_seconds": float("nan")}}, "nan is out of range"),
        ({"suspension": {"controller": "a", "timeout": 5}}, "suspension.timeout: unknown key"),
        ({"first": ["c"]}, "suspendable: 'c' is not a member of the group"),
        ({"first": "b"}, "suspendable: wrong type"),
        ({"second": ["c"]}, "groups.bc.tables.item.suspendable: each member of the group is suspendable"),
        ({"protocol_level": 3}, "groups.ab.tables.item.suspendable: the key needs protocol_level=4"),
        ({"protocol_level": 3, "first": []}, "suspension: the key needs protocol_level=4"),
    ],
)
def test_invalid_suspension_is_refused(tmp_path, arguments, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        load_edited_alliance(tmp_path, **arguments)
