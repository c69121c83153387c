"""The encodings of released protocol levels stay as they are. docs/upgrades.md has the rules."""

import json
from copy import deepcopy

import pytest

from dejima.config.levels import MIN_PROTOCOL_LEVEL
from tests.compatibility.encodings import (
    RELEASED_DIRECTORY,
    describe_exchanged_encodings,
    describe_stored_encodings,
)

STORED_SECTIONS = ("stored_types", "stored_values")


@pytest.fixture(scope="module")
def current():
    return json.loads(json.dumps(describe_stored_encodings() | describe_exchanged_encodings()))


def is_compatible_layout(released, current, *, runs_together):
    """A release that `runs_together` with this one must also read what this one writes."""
    if "values" in released:
        return current.get("values", [])[: len(released["values"])] == released["values"]
    field_count = len(released["fields"])
    if any(current.get(key) != released[key] for key in ("tag", "is_array")):
        return False
    new_fields = current["fields"][field_count:]
    return (
        current["fields"][:field_count] == released["fields"]
        and all(" = " in field for field in new_fields)
        and not (runs_together and new_fields and not current["omits_defaults"])
    )


def list_incompatibilities(released, current):
    runs_together = released["max_level"] >= MIN_PROTOCOL_LEVEL
    incompatibilities = []
    for section in released.keys() - {"max_level"} if runs_together else STORED_SECTIONS:
        for name, expected in released[section].items():
            actual = current[section].get(name)
            if actual != expected and not (
                section.endswith("_types")
                and actual is not None
                and is_compatible_layout(expected, actual, runs_together=runs_together)
            ):
                incompatibilities.append(f"{section}: {name}: released {expected}, now {actual}")
    return incompatibilities


@pytest.mark.parametrize("file", sorted(RELEASED_DIRECTORY.glob("*.json")), ids=lambda file: file.stem)
def test_released_encodings_are_unchanged(file, current):
    assert list_incompatibilities(json.loads(file.read_bytes()), current) == []


@pytest.mark.parametrize(
    ("section", "name", "edit", "breaks_stored_data", "breaks_mixed_releases"),
    [
        ("stored_types", "Prepared", lambda layout: layout["fields"].reverse(), True, True),
        ("stored_types", "Prepared", lambda layout: layout["fields"].pop(), True, True),
        ("stored_types", "Prepared", lambda layout: layout.update(tag=99), True, True),
        ("stored_types", "Prepared", lambda layout: layout["fields"].append("new: Int"), True, True),
        ("stored_types", "Prepared", lambda layout: layout["fields"].append("new: Int = 0"), False, True),
        ("stored_types", "Group", lambda layout: layout["fields"].append("new: Int = 0"), False, False),
        ("stored_types", "Stage", lambda layout: layout["values"].pop(0), True, True),
        ("stored_values", "locks of UPDATE ride SET fare = fare + 1", list.pop, True, True),
        ("node_types", "Vote", lambda layout: layout["fields"].append("new: Int = 0"), False, True),
    ],
)
def test_comparison_finds_a_change(current, section, name, edit, breaks_stored_data, breaks_mixed_releases):
    edited = deepcopy(current)
    edit(edited[section][name])
    for max_level, is_broken in (0, breaks_stored_data), (MIN_PROTOCOL_LEVEL, breaks_mixed_releases):
        assert bool(list_incompatibilities(current | {"max_level": max_level}, edited)) == is_broken
