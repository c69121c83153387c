"""Reads the members' schemas, rules and client statements from `schemas/`."""

import tomllib
from functools import cache
from importlib.resources import files
from string import Template
from typing import Any

from dejima.verification.bench.directory import Document

PRODUCTION_PREFIX = "production/"
TAKEN_MESSAGE = "vehicle is taken"
ZONE_MESSAGE = "fleet does not serve this zone"
CAPACITY_MESSAGE = "airport pickup queue is full"


@cache
def read_template(file_name: str) -> str:
    return (files(__package__) / "schemas" / file_name).read_text()


@cache
def load_schema(name: str) -> Document:
    """Return the template `name`.

    Those of apps and fleets include `member.toml`. `production/NAME` overrides keys of `NAME`.
    """
    base_name = name.removeprefix(PRODUCTION_PREFIX)
    schema = _merge_tables(*(tomllib.loads(read_template(f"{stem}.toml")) for stem in (base_name, name)))
    if base_name.startswith(("app_", "fleet_")):
        common = load_schema("member")
        schema["schema"] += "\n" + common["schema"]
        schema["counters"] += common["counters"]
        schema["shares"] |= common["shares"]
        schema["statements"] |= common["statements"]
    return schema


def _merge_tables(base: Document, overrides: Document) -> Document:
    return base | {
        key: _merge_tables(base.get(key, {}), value) if isinstance(value, dict) else value
        for key, value in overrides.items()
    }


def substitute_variables(template: Any, variables: Document) -> Any:
    """Return a copy of a TOML value with each `$name` replaced."""
    if isinstance(template, dict):
        return {key: substitute_variables(value, variables) for key, value in template.items()}
    if isinstance(template, list):
        return [substitute_variables(value, variables) for value in template]
    return Template(template).substitute(variables)


@cache
def get_statements(schema: str, kind: str) -> list[str]:
    """Return the SQL with which a member that has `schema` runs an operation of `kind`."""
    return list(load_schema(schema)["statements"][kind])
