"""Runs the recipes of the manual as they are written."""

import re
import tomllib
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.config.model import Share, SharedTable
from dejima.model.transactions import Statement
from tests.support.members import Member, submit_statements

DOCUMENTATION_DIRECTORY = Path(__file__).parents[2] / "docs"
RECIPES = [
    pytest.param(dict(re.findall(r"```(\w+)\n(.*?)```", section, re.DOTALL)), id=section.partition("\n")[0])
    for page in ("rules.md", "datalog.md")
    for section in re.split(r"\n##+ ", (DOCUMENTATION_DIRECTORY / page).read_text(encoding="utf-8"))
    if "```console" in section
]


def parse_share(text):
    configuration = tomllib.loads(text)
    share = msgspec.convert(configuration["shares"][0], Share)
    return share, msgspec.convert(configuration["groups"][share.group]["tables"][share.table], SharedTable)


def open_partner(member, share, table):
    names = ", ".join(table.columns)
    schema = f"CREATE TABLE {share.table} ({names}, PRIMARY KEY ({', '.join(table.key)}))"
    view = f"SELECT {names} FROM {share.table}"
    partner = Member(MEMORY_URL, schema, (Share(share.group, share.table, view), table))
    for row in member.database.scan_shared_table(share.group, share.table):
        sql = f"INSERT INTO {share.table} VALUES (:{', :'.join(table.columns)})"
        partner.commit_statements(Statement(sql, dict(zip(table.columns, row, strict=True))))
    return partner


@pytest.mark.parametrize("snippets", RECIPES)
def test_recipe_session_has_the_documented_output(snippets, open_member, tmp_path, monkeypatch):
    share, table = parse_share(snippets["toml"])
    if share.datalog:
        monkeypatch.chdir(tmp_path)
        Path(share.datalog).write_text(snippets["prolog"], encoding="utf-8")
    member = open_member(snippets["sql"], (share, table))
    transcript = []
    with closing(open_partner(member, share, table)) as partner:
        for prompt, sql in re.findall(r"^(member|partner)> (.*)", snippets["console"], re.MULTILINE):
            origin, receiver = (member, partner) if prompt == "member" else (partner, member)
            transcript.append(f"{prompt}> {sql}")
            if sql.startswith("SELECT"):
                transcript += sorted("|".join(map(str, row)) for row in origin.select_rows(sql))
            elif refusal := submit_statements(origin, receiver, sql):
                transcript.append(f"{refusal.status}: {refusal.code}")
    assert transcript == snippets["console"].splitlines()
