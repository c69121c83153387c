"""Sampling the resource usage of real processes."""

import psutil

from dejima.verification.bench.resources import read_usage, record_usage
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until


def test_usage_of_a_peer_includes_its_child_processes_and_its_mirror(tmp_path, start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.assert_copies_equal()
    peer = psutil.Process(cluster.manifest.peers["a"].pid)
    [scanner] = peer.children()
    min_cpu_seconds = sum(peer.cpu_times()[:2]) + sum(scanner.cpu_times()[:2]) / 2
    min_resident_bytes = peer.memory_info().rss + scanner.memory_info().rss / 2

    with record_usage(cluster.directory, tmp_path / "history", {}):
        [[sample, *_]] = wait_until(lambda: list(read_usage(tmp_path / "history")))

    usage = sample.processes["a"]
    assert usage.cpu_seconds > min_cpu_seconds
    assert usage.main_thread_seconds > 0
    assert 0 < usage.worker_seconds <= usage.cpu_seconds - usage.main_thread_seconds + 0.03
    assert usage.resident_bytes > min_resident_bytes
    log_files = list(cluster.directory.glob(".run/*/a/log/*"))
    assert {file.parts[-4] for file in log_files} == {"data", "mirrors"}
    assert usage.log_bytes == sum(file.stat().st_size for file in log_files)
