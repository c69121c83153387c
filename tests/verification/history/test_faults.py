"""The faults take effect, and the schedule stays within what an alliance tolerates."""

import math
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from random import Random

import pytest

from dejima.runtime.sockets import parse_address
from dejima.tools.manifest import Manifest, NodeEntry, PeerEntry
from dejima.verification.history.faults.disks import DiskCopies
from dejima.verification.history.faults.kinds import DATA_LOSS_KINDS, FaultKind
from dejima.verification.history.faults.proxy import Proxy
from dejima.verification.history.faults.relay import CHUNK_BYTES
from dejima.verification.history.faults.schedule import draw_round

MANIFEST = Manifest(
    dict.fromkeys(
        ("app", "fleet"), PeerEntry(host="", http_url="", token="", sql_url="", database_url="postgresql://")
    ),
    dict.fromkeys(("witness_1", "witness_2", "witness_3"), NodeEntry(host="")),
    {"app.mirror": NodeEntry(host="")},
)


def draw_rounds(seed):
    random = Random(seed)
    return [draw_round(MANIFEST, random, worker_peers=["app"]) for _ in range(500)]


def test_seed_fixes_a_schedule_with_every_kind_and_no_double_loss():
    rounds = draw_rounds(seed=1)
    assert rounds == draw_rounds(seed=1) != draw_rounds(seed=2)
    assert {kind for faults in rounds for kind, _ in faults} == set(FaultKind) - {FaultKind.PAUSE_WORKER}
    assert {node for faults in rounds for kind, node in faults if kind is FaultKind.KILL_WORKER} == {"app"}
    for faults in rounds:
        owners = [node[:3] for kind, node in faults if kind in DATA_LOSS_KINDS]
        assert len(owners) == len(set(owners))


@pytest.mark.parametrize("links_per_process", [1, 2])
def test_one_way_partition_withholds_data_and_disconnection_until_it_ends(links_per_process, monkeypatch):
    monkeypatch.setattr("dejima.verification.history.faults.proxy.LINKS_PER_PROCESS", links_per_process)
    links = [("fleet", "app"), ("app", "fleet")]
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        closing(Proxy(dict.fromkeys(links, listener.getsockname()[1]))) as proxy,
        socket.create_connection(parse_address(proxy.addresses["app", "fleet"])) as app,
        listener.accept()[0] as fleet,
    ):
        proxy.configure_links([("app", "fleet")], {})
        app.sendall(b"1")
        fleet.sendall(b"2")
        assert app.recv(1) == b"2"
        app.close()
        fleet.settimeout(0.2)
        with pytest.raises(TimeoutError):
            fleet.recv(1)

        proxy.configure_links([], {})
        fleet.settimeout(None)
        assert [fleet.recv(1), fleet.recv(1)] == [b"1", b""]


def test_delayed_data_arrives_late_and_in_order_when_the_delay_ends():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        closing(Proxy({("app", "fleet"): listener.getsockname()[1]})) as proxy,
        socket.create_connection(parse_address(proxy.addresses["app", "fleet"])) as app,
        listener.accept()[0] as fleet,
    ):
        proxy.configure_links([], {("app", "fleet"): 300_000})
        sent_time = time.monotonic()
        app.sendall(b"1")
        assert fleet.recv(1) == b"1"
        assert time.monotonic() - sent_time > 0.29

        app.sendall(b"2")
        proxy.configure_links([], {})
        app.sendall(b"3")
        assert fleet.recv(2, socket.MSG_WAITALL) == b"23"


def test_proxy_delivers_more_data_than_the_socket_buffers_hold_before_the_disconnection():
    data = Random(1).randbytes(20_000_000)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        closing(Proxy({("app", "fleet"): listener.getsockname()[1]})) as proxy,
        socket.create_connection(parse_address(proxy.addresses["app", "fleet"])) as app,
        listener.accept()[0] as fleet,
        ThreadPoolExecutor() as executor,
    ):
        proxy.configure_links([], {("app", "fleet"): 1000})
        proxy.measure_interval(0, math.inf)
        executor.submit(app.sendall, data).add_done_callback(lambda _: app.close())
        assert fleet.makefile("rb").read() == data
        [statistics] = proxy.fetch_statistics()
        assert statistics.lateness_counts.total() >= len(data) / CHUNK_BYTES
        assert statistics.cpu_seconds > 0


def test_proxy_closes_a_connection_that_its_target_refuses():
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        with (
            closing(Proxy({("app", "fleet"): unlistening.getsockname()[1]})) as proxy,
            socket.create_connection(parse_address(proxy.addresses["app", "fleet"])) as app,
        ):
            assert app.recv(1) == b""


def test_disk_is_replaced_by_an_old_copy_or_an_empty_directory(tmp_path):
    copies, disk = DiskCopies(tmp_path / "copies"), tmp_path / "disk"
    disk.mkdir()
    (disk / "log").write_text("old")
    copies.save_copy(disk)
    for _ in range(2):
        (disk / "log").write_text("new")
        copies.restore_copy(disk, Random(1))
        assert (disk / "log").read_text() == "old"
    copies.erase_directory(disk)
    assert list(disk.iterdir()) == []
