"""Runs the shell blocks, the files and the sessions of a page of the manual."""

import os
import re
import signal
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from textwrap import dedent

from dejima.tools.cluster import stop_cluster

_FILE_PATTERN = re.compile(r"```\w+\n(?:#|--) (\S+)(?: of (.+?))?(?: on (\w+))?\n((?s:.*?))```")
_PROMPT_PATTERN = re.compile(r"^(\w+)( \(direct\))?> (.*)", re.MULTILINE)


def read_page(name):
    return (Path(__file__).parents[2] / "docs" / name).read_text(encoding="utf-8")


def read_section(name, heading):
    return re.search(rf"^##+ {heading}\n(.*?)(?=^##|\Z)", read_page(name), re.DOTALL | re.MULTILINE)[1]


def list_snippets(text, language):
    return re.findall(rf"```{language}\n(.*?) *```", text, re.DOTALL)


def collect_files(text, database=""):
    """Return the content of each path that a snippet's first line names, for members with `database`."""
    files = defaultdict(str)
    for name, members, snippet_database, content in _FILE_PATTERN.findall(text):
        for member in members.split(", ") if snippet_database in ("", database) else ():
            files[f"peers/{member}/{name}" if member else name] += content
    return files


def run_session(cluster, session):
    """Run the statements of a `console` snippet, compare their output with it, and return the outcomes."""
    lines, outcomes = [], []
    for prompt in _PROMPT_PATTERN.finditer(session):
        member, is_direct, sql = prompt.groups()
        lines.append(prompt[0])
        if sql.startswith("SELECT"):
            rows = (cluster.query_database if is_direct else cluster.query_rows)(member, sql)
            lines += ["|".join("NULL" if value is None else str(value) for value in row) for row in rows]
        elif is_direct:
            with cluster.connect_database(member) as connection:
                connection.execute(sql)
        else:
            outcomes.append(outcome := cluster.submit_transaction(member, sql))
            lines += [f"{outcome['status']}: {outcome['error']['message']}"] if "error" in outcome else []
    assert lines == session.splitlines(), "\n".join(lines)
    return outcomes


def run_page(name, alliance_directory, **environment):
    """Return the output, which must have the page's `#>` lines and text blocks in their order."""
    page = read_page(name)
    script, text = ("".join(map(dedent, list_snippets(page, language))) for language in ("sh", "text"))
    environment = {**os.environ, **environment, "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    try:
        process = subprocess.run(
            ["bash", "-ec", f"exec 2>&1\n{script}"],
            cwd=alliance_directory.parent,
            env=environment,
            capture_output=True,
            text=True,
        )
    finally:
        stop_cluster(alliance_directory, signal.SIGKILL)

    assert process.returncode == 0, process.stdout
    expected_lines = [*re.findall(r"^#> (.*)", script, re.MULTILINE), *map(str.strip, text.splitlines())]
    assert expected_lines
    remaining_output = process.stdout
    for line in expected_lines:
        if line != "...":
            assert line in remaining_output, f"{line!r} is missing from:\n{process.stdout}"
            remaining_output = remaining_output.partition(line)[2]
    return process.stdout
