"""Runs the shell blocks of a page of the manual."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from textwrap import dedent

from dejima.tools.cluster import stop_cluster


def run_page(name, alliance_directory, **environment):
    """Return the output, which must have the page's `#>` lines and text blocks in their order."""
    page = (Path(__file__).parents[2] / "docs" / name).read_text()
    script, text = (
        "".join(map(dedent, re.findall(rf"```{language}\n(.*?) *```", page, re.DOTALL)))
        for language in ("sh", "text")
    )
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
