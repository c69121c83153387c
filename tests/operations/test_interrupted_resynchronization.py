"""`dejima peer resynchronize` ends between its writes to the database, the log and the mirror."""

import subprocess
import sys

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SCRIPT = """import itertools, os, runpy, signal, sys
from dejima.storage.directory import LogDirectory
method, call_numbers = LogDirectory.{0}, itertools.count(1)
def call_or_kill(*arguments):
    if sys._getframe(1).f_code.co_name == "prepare_resynchronization" and next(call_numbers) == {1}:
        os.kill(os.getpid(), signal.SIGKILL)
    return method(*arguments)
LogDirectory.{0} = call_or_kill
runpy.run_module("dejima", run_name="__main__")"""


@pytest.mark.parametrize("call_number", [1, 2])
@pytest.mark.parametrize("method_name", ["erase_archive", "install_segment"])
def test_killed_command_loses_no_row_and_no_key(start_alliance, method_name, call_number):
    cluster = start_alliance(create_note_alliance("ab"))
    cluster.commit_transaction("a", INCREMENT, idempotency_key="payment")
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'private')")
    cluster.corrupt_database("a", "DELETE FROM item WHERE id = 2")
    wait_until(lambda: any(entry["event"] == "copies_differ" for entry in cluster.read_log("a")))
    cluster.stop_node("a")
    arguments = "peer", "resynchronize", cluster.directory, "a"

    assert subprocess.call([sys.executable, "-c", SCRIPT.format(method_name, call_number), *arguments]) == -9

    try:
        cluster.start_node("a")
    except DejimaError as error:
        assert "is fenced" in str(error)
        cluster.stop_node("a")
        invoke_command(*arguments)
        cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT, idempotency_key="payment")
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.query_all_peers("SELECT count(*), sum(value) FROM item") == {
        name: [(10, 2)] for name in "ab"
    }
    assert cluster.query_rows("a", "SELECT body FROM note") == [("private",)]
