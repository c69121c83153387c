"""`dejima verify` from one member, while the others write."""

import asyncio
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from dejima.config.model import ColumnType, SharedTable
from dejima.engine.copies import range_digests as ranges
from dejima.engine.copies.comparison import compare_scans
from dejima.engine.copies.scans import ScanPriority
from dejima.protocol.messages import SummaryRequest, VerifyRequest, VerifyState
from dejima.server.verification import responder
from dejima.server.verification.responder import MAX_SESSION_COUNT
from dejima.server.verification.verifier import Verifier
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.load import submit_continuously

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    return start_module_alliance(create_item_alliance("ab", "bcd", "cd"), deployed=True)


@contextmanager
def corrupt_row(cluster, peer, value):
    cluster.corrupt_database(peer, f"UPDATE item SET value = {value!r} WHERE id = 7")
    yield
    cluster.corrupt_database(peer, "UPDATE item SET value = 0 WHERE id = 7")


def verify_at(cluster, peer):
    return cluster.send_request(peer, "GET", "/v1/verify").json()


def test_concurrent_verifications_under_writes_find_no_difference(cluster):
    with submit_continuously(cluster, "abcd", INCREMENT) as statuses, ThreadPoolExecutor(4) as pool:
        reports = list(pool.map(lambda peer: verify_at(cluster, peer), "abcd" * 6))

    assert [report for report in reports if not report["verified"]] == []
    assert [table["row_count"] for table in reports[1]["tables"]] == [20, 30]
    assert set(statuses) == {"committed"}


@pytest.mark.parametrize("value", [5, "text"])
def test_member_finds_a_corrupt_row_at_a_neighbor_under_writes(cluster, value):
    with corrupt_row(cluster, "d", value), submit_continuously(cluster, "ac", INCREMENT):
        neighbor, stranger = (run_command("verify", cluster.directory / peer) for peer in "ba")

    expected_output = f"The copies differ:\n  bcd_item (id=7): value=0 at b, c; value={value!r} at d\n"
    assert (neighbor.returncode, neighbor.stdout) == (1, expected_output)
    assert (stranger.returncode, stranger.stdout) == (
        0,
        "Verified: all copies are equal. Shared tables: 1. Rows: 20.\n",
    )


def test_group_of_other_members_cannot_be_verified(cluster):
    response = cluster.send_request("a", "GET", "/v1/verify?group=cd")
    assert (response.status_code, response.json()["error"]["code"]) == (400, "unknown_group")


def test_failed_scanner_leaves_only_its_groups_unverified_and_is_replaced(cluster):
    def verify_after_killing_scanner():
        for scanner in psutil.Process(cluster.manifest.peers["a"].pid).children():
            scanner.kill()
        report = verify_at(cluster, "b")
        return not report["verified"] and report

    report = wait_until(verify_after_killing_scanner)

    assert [table["error"].startswith("a restarted, or could not read") for table in report["tables"]] == [
        True,
        False,
    ]
    wait_until(lambda: verify_at(cluster, "b")["verified"])


def test_stopped_members_of_a_local_cluster_are_read_from_their_databases(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", "bc"))
    cluster.stop_node("c")
    with corrupt_row(cluster, "c", 5):
        process = run_command("verify", cluster.directory)

    assert process.returncode == 1
    assert "bc_item (id=7): value=0 at b; value=5 at c\nNot running: c." in process.stdout
    cluster.stop_all_nodes()
    assert "Shared tables: 2. Rows: 40." in run_command("verify", cluster.directory).stdout


def test_comparison_descends_until_the_samples_are_complete(monkeypatch):
    monkeypatch.setattr(ranges, "MAX_SAMPLE_ROW_COUNT", 20)
    table = SharedTable(("id",), {"id": ColumnType.INTEGER, "body": ColumnType.TEXT})
    rows = [(index, "x" * 100) for index in range(20_000)]
    corrupt_rows = [(0, "x" * 99 + "y"), *rows[2:], rows[2]]

    def list_differences(other_rows):
        return compare_scans("g_t", table, {"a": lambda: rows, "b": lambda: reversed(other_rows)}).differences

    changed, missing, duplicated = list_differences(corrupt_rows)
    assert changed.startswith("g_t (id=0): body='xxx") and len(changed) < 200
    assert (missing, duplicated) == (
        "g_t (id=1): present at a; missing at b",
        "g_t (id=2): present at a; 2 rows at b",
    )
    assert list_differences([])[10:] == ["g_t: more rows differ; `dejima diff` lists all"]
    assert list_differences(rows) == []


def test_member_of_more_groups_than_scanners_is_verified_from_all_sides_under_writes(start_alliance):
    neighbors = "bcdefg"
    cluster = start_alliance(create_item_alliance(*(f"a{name}" for name in neighbors)))
    with submit_continuously(cluster, "ab", INCREMENT), ThreadPoolExecutor(7) as pool:
        reports = list(pool.map(lambda peer: verify_at(cluster, peer), f"a{neighbors}" * 3))

    assert [report for report in reports if not report["verified"]] == []
    assert [table["table"] for table in reports[0]["tables"]] == [f"a{name}_item" for name in neighbors]
    children = psutil.Process(cluster.manifest.peers["a"].pid).children()
    assert 1 < len(children) <= MAX_SESSION_COUNT


def test_member_runs_one_background_scan_at_a_time_and_then_pauses(monkeypatch):
    replies, clock, priorities = [], [0.0], []

    async def summarize_views(scans, priority):
        priorities.append(priority)
        clock[0] += 30
        return [ranges.RangeSummary(0, {}, [])]

    monkeypatch.setattr(responder, "monotonic", lambda: clock[0])
    monkeypatch.setattr(
        responder, "Scanner", lambda: AsyncMock(summarize_views=summarize_views, close=Mock())
    )
    peer, driver, database = Mock(), Mock(poll_listeners=[]), Mock(position=0)
    peer.barrier.inbox = deque()
    peer.barrier.send_message = lambda _, reply: replies.append(reply)
    database.adapter.describe_shared_table.return_value = ("", None)

    async def send_request(session, sequence, **fields):
        peer.barrier.inbox.append(("a", VerifyRequest("ab", session, sequence, **fields)))
        driver.poll_listeners[0]()
        for _ in range(20):
            await asyncio.sleep(0)
        return replies[-1].state

    async def run_sessions():
        Verifier(Mock(database_url="postgresql://"), database, peer, driver)
        tables = [SummaryRequest("ab", 0, False, "item", ranges.KeyRanges())]
        assert await send_request(1, 1, is_background=True) is VerifyState.DONE
        assert await send_request(2, 1, is_background=True) is VerifyState.RUNNING
        assert await send_request(3, 1) is VerifyState.DONE
        await send_request(1, 2, tables=tables, is_background=True)
        await send_request(1, 3, is_last=True)
        clock[0] += 29
        assert await send_request(2, 1, is_background=True) is VerifyState.RUNNING
        clock[0] += 2
        assert await send_request(2, 1, is_background=True) is VerifyState.DONE
        await send_request(3, 2, tables=tables)
        database.position += 1
        await send_request(3, 3, tables=tables)

    asyncio.run(run_sessions())
    assert priorities == [ScanPriority.LOW, ScanPriority.HIGH, ScanPriority.NORMAL]
