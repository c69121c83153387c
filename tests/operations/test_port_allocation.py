"""A port whose node is down is not allocated again while its owner runs."""

import subprocess
import tempfile

import pytest

from dejima.tools import ports


@pytest.fixture(autouse=True)
def use_four_ports(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(ports, "_list_candidate_ports", lambda: list(range(10_000, 10_004)))
    monkeypatch.setattr(ports, "is_port_free", lambda _: True)


def allocate_for_finished_owner(monkeypatch, port_count):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as owner, monkeypatch.context() as environment:
        environment.setenv("DEJIMA_PORT_OWNER", str(owner.pid))
        return ports.allocate_ports(port_count)


def test_cursor_skips_the_ports_of_a_running_owner(monkeypatch):
    owned_ports = ports.allocate_ports(2)
    for _ in range(3):
        assert set(allocate_for_finished_owner(monkeypatch, 2)).isdisjoint(owned_ports)


def test_oldest_owned_ports_are_allocated_if_no_other_is_free():
    owned_ports = ports.allocate_ports(4)
    assert ports.allocate_ports(2) + ports.allocate_ports(2) == owned_ports
