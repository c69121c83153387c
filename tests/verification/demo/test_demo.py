"""`dejima demo`, as a new user runs it."""

import shlex
import signal
import subprocess
import sys
from unittest.mock import Mock

import httpx

from dejima.client import OverloadedError
from dejima.verification.demo.bookings import BookingScenario

COMMAND = [sys.executable, "-m", "dejima", "demo"]


def read_line_containing(process, text):
    return next(line for line in process.stdout if text in line)


def test_demo_verifies_and_exits_after_its_duration():
    result = subprocess.run([*COMMAND, "--duration", "0.1"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "verified: 1 committed" in result.stdout


def test_booking_that_times_out_on_a_slow_machine_is_repeated():
    client = Mock(**{"execute_query.return_value.rows": []})
    client.execute_statement.side_effect = [OverloadedError("timeout", "no decision"), None]
    scenario = BookingScenario(dict.fromkeys(("app", "dispatcher", "red_cabs"), client), Mock())
    next(scenario.generate_steps())()
    scenario.recover_members()
    assert (scenario.outcomes, scenario.unfinished_writes) == ({"committed": 1}, [])


def test_demo_shows_each_case_accepts_its_curl_request_and_verifies_on_interrupt():
    with subprocess.Popen(COMMAND, stdout=subprocess.PIPE, text=True) as process:
        try:
            _, url, _, header, _, body = shlex.split(read_line_containing(process, "curl "))
            response = httpx.post(
                url, headers=[header.split(": ")], content=body, timeout=30, trust_env=False
            )
            assert response.json()["status"] == "committed"
            read_line_containing(process, "around the cycle")
            read_line_containing(process, "rejected by red_cabs: vehicle is out of service")
            read_line_containing(process, "rejected by dispatcher: vehicle already has a rider")
            while "pending" in (line := read_line_containing(process, "blue_taxis completes")):
                pass
            assert "committed" in line
        finally:
            process.send_signal(signal.SIGINT)
            remaining_output = process.stdout.read()
    assert process.returncode == 0
    assert "verified" in remaining_output


def test_demo_survives_stopped_members_and_shows_their_recovery():
    with subprocess.Popen(COMMAND, stdout=subprocess.PIPE, text=True) as process:
        try:
            stop, start = (shlex.split(read_line_containing(process, " cluster ")) for _ in range(2))
            read_line_containing(process, "around the cycle")
            subprocess.run(stop, check=True)
            read_line_containing(process, "unavailable")
            read_line_containing(process, "committed")
            subprocess.run(start, check=True)
            read_line_containing(process, "blue_taxis is back")
            read_line_containing(process, "around the cycle")
            subprocess.run([*stop[:-1], "app"], check=True)
            read_line_containing(process, "unavailable")
        finally:
            process.send_signal(signal.SIGINT)
            remaining_output = process.stdout.read()
    assert process.returncode == 0
    assert "app is back" in remaining_output
    assert "verified" in remaining_output
