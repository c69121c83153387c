"""Runs psycopg's own tests against a plain database and through the SQL port, and lists the differences.

Run from the repository root: python -m benchmarks.psycopg_suite SOURCE_DIRECTORY [PYTEST_ARGUMENT ...]
SOURCE_DIRECTORY is an unpacked source package with the tests, such as that of `apt-get source psycopg3`. The
tests use the driver in that directory. The exit code is 1 if any difference is not a refusal by the peer.
"""

import inspect
import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from xml.etree import ElementTree

import pytest
from psycopg import pq

from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.member_roles import create_member_database

REFUSAL_PATTERN = re.compile(r"(?:psycopg\.\S+|ERROR): +(.*)\n.*DETAIL: +status=invalid code=")
OTHER_ADDRESS_PATTERN = re.compile(r"host|\bport\b|nosuchdb|not_for_real")
DEFAULT_ARGUMENTS = ["tests", "--ignore=tests/crdb", "--ignore=tests/pool"]
EXCLUDED_MARKERS = "not (slow or timing or flakey or mypy or dns or proxy)"
"""These measure the driver's time or memory, or need other hosts or programs."""


def pytest_collection_modifyitems(items):
    """Keep the tests that use only the given server. pytest loads this module as a plugin."""
    items[:] = [
        item
        for item in items
        if "session_dsn" in item.fixturenames
        and not OTHER_ADDRESS_PATTERN.search(inspect.getsource(item.function))
    ]


@pytest.fixture(autouse=True)
def record_refusals(monkeypatch, request):
    """Report the refusals that a test receives, because it may catch one and fail later."""
    initialize_result = pq.PGresult.__init__

    def inspect_result(result, pointer):
        initialize_result(result, pointer)
        if match := REFUSAL_PATTERN.search(result.error_message.decode(errors="replace")):
            request.node.user_properties.append(("refusal", match[0]))

    monkeypatch.setattr(pq.PGresult, "__init__", inspect_result)


def describe_failure(case):
    """Return the failures of a JUnit test case and the refusals that it received, or "" if it passed."""
    failures = [f"{each.get('message')}\n{each.text}" for each in case if each.tag in ("error", "failure")]
    return "\n".join([*failures, *(each.get("value") for each in case.iter("property"))]) if failures else ""


def run_suite(source_directory, url, report_file, arguments):
    """Return the failure text of each test that was not skipped, which is empty if it passed."""
    options = [
        "-q",
        "-p",
        __spec__.name,
        "--cache-clear",
        "--timeout=60",
        "--tb=short",
        "-m",
        EXCLUDED_MARKERS,
    ]
    process = subprocess.run(
        [sys.executable, "-m", "pytest", *options, "-W", "ignore", f"--junit-xml={report_file}", *arguments],
        cwd=source_directory,
        env=os.environ
        | {"PSYCOPG_TEST_DSN": url, "PSYCOPG_IMPL": "python", "PYTHONPATH": f"psycopg:{Path.cwd()}"},
        capture_output=True,
        text=True,
    )
    if process.returncode not in (0, 1):
        sys.exit(f"pytest ended with {process.returncode}:\n{process.stdout[-2000:]}{process.stderr[-2000:]}")
    return {
        f"{case.get('classname')}::{case.get('name')}": describe_failure(case)
        for case in ElementTree.parse(report_file).iter("testcase")
        if case.find("skipped") is None
    }


def report_differences(direct_results, port_results):
    """Print the refusals by message, then every other difference, and return the number of the latter."""
    passing_names = [name for name, failure in direct_results.items() if not failure]
    refusals, differences = defaultdict(list), {}
    for name in passing_names:
        failure = port_results.get(name, "skipped through the port")
        if match := REFUSAL_PATTERN.search(failure):
            refusals[match[1]].append(name)
        elif failure:
            differences[name] = failure.partition("\n")[0]
    refused_count = sum(map(len, refusals.values()))
    print(f"{len(passing_names)} of {len(direct_results)} tests pass directly. Through the port:")
    print(f"{len(passing_names) - refused_count - len(differences):6} pass")
    for message, names in sorted(refusals.items(), key=lambda item: -len(item[1])):
        print(f"{len(names):6} refused: {message} (such as {names[0]})")
    print(f"{len(differences):6} differ otherwise")
    for name, failure in differences.items():
        print(f"       {name}: {failure:.200}")
    return len(differences)


def main(source_directory, *arguments):
    from tests.support.alliances import create_item_alliance  # In the plugin, `tests` is psycopg's package.

    alliance = create_item_alliance("ab")
    alliance.peers["a"]["database"] = "postgresql"
    with tempfile.TemporaryDirectory() as path, ExitStack() as resources:
        directory = alliance.write_directory(Path(path))
        resources.callback(stop_cluster, directory)
        port_url = start_cluster(directory).peers["a"].sql_url
        plain_url = create_member_database(directory / ".run" / "postgresql", "plain").peer_url
        direct_results, port_results = (
            run_suite(source_directory, url, directory / "report.xml", arguments or DEFAULT_ARGUMENTS)
            for url in (plain_url.partition("?")[0], port_url)
        )
    return int(report_differences(direct_results, port_results) > 0 or not direct_results)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
