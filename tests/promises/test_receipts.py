"""Real peers of the chain a - b - c sign each committed change of a table with `receipts`."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
import tomli_w

from dejima.receipts.verification import verify_receipt
from tests.operations.test_reconfigure import wait_until_serving
from tests.support.alliances import ITEM_VIEW, create_item_alliance, create_item_schema
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import (
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    open_client,
    wait_until_in_sync,
)
from tests.support.storage import list_storage_parts

ROW_COUNT = 700
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = {} RETURNING value"
ON_BOTH_DATABASES = pytest.mark.parametrize("postgresql_peers", [(), tuple("ab")], indirect=True)
ON_SHARED_CLUSTER = pytest.mark.parametrize(
    ("postgresql_peers", "default_worker_count"), [(tuple("bc"), 1)], indirect=True
)


def enable_receipts(alliance, is_enabled=True):
    for group in alliance.document["groups"].values():
        group["tables"]["item"]["receipts"] = is_enabled
    return alliance


def request_receipt(cluster, peer, transaction_id, signer, **parameters):
    parameters |= {"transaction_id": transaction_id, "signer": signer}
    return cluster.send_request(peer, "GET", "/v1/receipts", params=parameters)


def wait_for_changes(cluster, peer, transaction_id, signer, **parameters):
    """Return the (group, old row, new row) of each change in the verified receipt."""

    def get_content():
        response = request_receipt(cluster, peer, transaction_id, signer, **parameters)
        return response.is_success and response.content

    receipt = verify_receipt(wait_until(get_content), Path(cluster.manifest.authority_file).read_bytes())
    changes = [proved.change for proved in receipt.changes]
    assert receipt.signer == signer
    assert {(change.transaction_id, change.table) for change in changes} == {(transaction_id, "item")}
    return [(change.group, change.old, change.new) for change in changes]


def increment_row(cluster, peer, row_id):
    """Return the transaction id, and the change that a receipt of group ab must have."""
    outcome = cluster.commit_when_available(peer, INCREMENT.format(row_id))
    [[value]] = outcome["results"][0]["rows"]
    return outcome["transaction_id"], (
        "ab",
        {"id": row_id, "value": value - 1},
        {"id": row_id, "value": value},
    )


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_item_alliance("ab", "bc", row_count=ROW_COUNT, large_transaction_rows=50, chunk_rows=20)
    alliance.get_share("c", "bc")["reject"] = [{"when": "new.value < 0", "message": "negative"}]
    for peer in "ab":
        alliance.schemas[peer] += create_item_schema().replace("item", "note")
    alliance.add_group("ab", dict.fromkeys("ab", ITEM_VIEW.replace("item", "note")), table="note")
    return start_module_alliance(enable_receipts(alliance))


@ON_SHARED_CLUSTER
def test_each_member_exports_the_signature_of_each_member_of_its_groups(cluster):
    transaction_id, (_, old, new) = increment_row(cluster, "a", 1)

    for peer, signer, groups in (
        ("a", "b", ["ab"]),
        ("b", "a", ["ab"]),
        ("c", "b", ["bc"]),
        ("b", "c", ["bc"]),
        ("b", "b", ["ab", "bc"]),
    ):
        changes = wait_for_changes(cluster, peer, transaction_id, signer)
        assert sorted(changes) == [(group, old, new) for group in groups]
    assert wait_for_changes(cluster, "b", transaction_id, "b", group="bc") == [("bc", old, new)]
    assert request_receipt(cluster, "a", transaction_id, "c").json()["error"]["code"] == "no_receipt"


@ON_SHARED_CLUSTER
def test_commands_export_and_verify_a_receipt(cluster, tmp_path):
    transaction_id, (_, _, new) = increment_row(cluster, "c", 2)
    wait_for_changes(cluster, "a", transaction_id, "b")
    file, options = tmp_path / "receipt.json", ["--authority-file", cluster.manifest.authority_file]

    export = ["receipt", "export", cluster.directory, "a", "--signer", "b", "--output", file]
    result = run_command(*export, "c-1-0")
    assert (result.returncode, file.exists()) == (1, False)
    assert "a gives no receipt" in result.stderr
    assert run_command(*export, transaction_id).returncode == 0
    result = run_command("receipt", "verify", file, *options)
    assert result.returncode == 0
    assert "Valid: b has signed" in result.stdout
    assert f'new: {{"id":2,"value":{new["value"]}}}' in result.stdout

    receipt = json.loads(file.read_text())
    receipt["changes"][0]["change"]["new"]["value"] += 1
    file.write_text(json.dumps(receipt))
    result = run_command("receipt", "verify", file, *options)
    assert (result.returncode, result.stdout) == (1, "")
    assert "changes[0] is not what b signed" in result.stderr


@ON_SHARED_CLUSTER
def test_concurrent_writes_of_one_row_get_their_own_changes_and_rejected_ones_none(cluster):
    def write_row(index):
        if index % 5:
            return increment_row(cluster, "abc"[index % 3], 3)
        assert (
            cluster.submit_transaction("a", "UPDATE item SET value = -1 WHERE id = 3")["status"] == "rejected"
        )
        return None

    with ThreadPoolExecutor(12) as pool:
        writes = list(filter(None, pool.map(write_row, range(60))))

    for transaction_id, change in writes:
        assert wait_for_changes(cluster, "a", transaction_id, "b") == [change]
    wait_until(lambda: not any(cluster.get_status(peer)["receipt_lags"] for peer in "abc"))


@ON_SHARED_CLUSTER
def test_interactive_transaction_gets_its_net_changes_without_other_tables(cluster):
    position = cluster.get_status("a")["position"]
    with psycopg.connect(cluster.manifest.peers["b"].sql_url) as connection:
        connection.execute("INSERT INTO item VALUES (1000, 1), (1001, 1)")
        connection.execute("UPDATE item SET value = 2 WHERE id = 1000")
        connection.execute("DELETE FROM item WHERE id = 1001")
        connection.execute("UPDATE note SET value = 9")
    with open_client(cluster) as client:
        transaction_id = next(iter(client.stream_changes(str(position)))).transaction_id

    assert wait_for_changes(cluster, "a", transaction_id, "b") == [("ab", None, {"id": 1000, "value": 2})]


@ON_SHARED_CLUSTER
def test_large_transaction_gets_every_row_at_each_member(cluster):
    sql = f"UPDATE item SET value = id * 7 WHERE id BETWEEN 10 AND {ROW_COUNT}"
    transaction_id = cluster.commit_transaction("a", sql, "UPDATE note SET value = value + 1")[
        "transaction_id"
    ]

    expected = [({"id": id, "value": 0}, {"id": id, "value": id * 7}) for id in range(10, ROW_COUNT + 1)]
    for peer, signer in ("ab", "ba", "bc", "cb"):
        changes = [change[1:] for change in wait_for_changes(cluster, peer, transaction_id, signer)]
        assert sorted(changes, key=lambda change: change[0]["id"]) == expected
    assert len(wait_for_changes(cluster, "a", transaction_id, "b", offset=len(expected) - 5)) == 5


@ON_SHARED_CLUSTER
@pytest.mark.parametrize("query", ["", "signer=b", "transaction_id=x&signer=b&offset=-1", "x=1"])
def test_malformed_query_is_refused(cluster, query):
    assert cluster.send_request("a", "GET", f"/v1/receipts?{query}").json()["status"] == "invalid"


@pytest.mark.parametrize(
    ("postgresql_peers", "mysql_peers"), [((), ()), (tuple("ab"), ()), ((), ("a",))], indirect=True
)
def test_crash_and_restore_lose_no_receipt(start_alliance, postgresql_peers, tmp_path):
    cluster = start_alliance(enable_receipts(create_item_alliance("ab")))
    database = list_storage_parts(cluster, "a")["database"]
    cluster.stop_node("a")
    backup = database.save_copy(tmp_path / "backup")
    cluster.start_node("a")
    writes = [increment_row(cluster, "a", 1)]
    wait_for_changes(cluster, "a", writes[0][0], "b")
    writes.append(increment_row(cluster, "b", 2))

    for peer in "ab":
        cluster.kill_node(peer)
    database.restore_copy(backup)
    cluster.start_node("a", wait=False)  # Its group may take no writes until b is back.
    wait_until_serving(cluster, "a")
    assert wait_for_changes(cluster, "a", writes[0][0], "b") == [writes[0][1]]

    cluster.start_node("b")
    for transaction_id, change in writes:
        for peer, signer in ("ab", "ba"):
            assert wait_for_changes(cluster, peer, transaction_id, signer) == [change]


def test_standby_has_the_receipts_of_a_signer_that_is_gone(start_alliance):
    cluster = start_alliance(enable_receipts(create_replicated_alliance()))
    primary = wait_until_in_sync(cluster)
    first_id, first_change = increment_row(cluster, "b", 1)
    wait_for_changes(cluster, primary, first_id, "b")
    last_id, last_change = increment_row(cluster, "b", 2)

    cluster.kill_node(primary)
    successor = find_primary(cluster, [name for name in REPLICAS if name != primary])

    assert wait_for_changes(cluster, "b", last_id, "a") == [last_change]
    cluster.kill_node("b")
    assert wait_for_changes(cluster, successor, first_id, "b") == [first_change]


def test_receipts_begin_and_end_with_a_change_of_the_group(start_alliance):
    alliance = create_item_alliance("ab")
    cluster = start_alliance(alliance)
    writes = []
    for is_enabled in (False, True, False, True):
        (cluster.directory / "alliance.toml").write_text(
            tomli_w.dumps(enable_receipts(alliance, is_enabled).document)
        )
        result = run_command("reconfigure", cluster.directory)
        assert result.returncode == 0, result.stderr
        writes.append(increment_row(cluster, "a", 1))

    for transaction_id, change in writes[1::2]:
        assert wait_for_changes(cluster, "a", transaction_id, "b") == [change]
    for transaction_id, _ in writes[::2]:
        assert request_receipt(cluster, "a", transaction_id, "b").status_code == 404


def test_members_that_stop_right_after_the_end_of_receipts_sign_on_request(start_alliance):
    alliance = enable_receipts(create_item_alliance("ab"))
    cluster = start_alliance(alliance)
    transaction_id, change = increment_row(cluster, "a", 1)
    enable_receipts(alliance, is_enabled=False)
    (cluster.directory / "alliance.toml").write_text(tomli_w.dumps(alliance.document))
    assert run_command("reconfigure", cluster.directory).returncode == 0
    cluster.stop_all_nodes()
    for peer in "ab":  # As if neither had signed yet.
        cluster.corrupt_database(peer, "DELETE FROM dejima_receipts")

    cluster.start_all_nodes()

    assert wait_for_changes(cluster, "a", transaction_id, "b") == [change]


@ON_BOTH_DATABASES
def test_receipt_expires_after_its_own_retention(start_alliance, postgresql_peers):
    alliance = enable_receipts(create_item_alliance("ab", idempotency_retention_seconds=1))
    alliance.peers["a"]["receipt_retention_seconds"] = 8
    cluster = start_alliance(alliance)
    transaction_id, change = increment_row(cluster, "a", 1)
    table = "dejima_internal.receipts" if postgresql_peers else "dejima_receipts"

    wait_until(lambda: cluster.query_database("a", f"SELECT 1 FROM {table} WHERE key LIKE 'changes %'"))
    wait_until(lambda: cluster.query_database("a", f"SELECT key FROM {table}") == [("progress",)])

    assert request_receipt(cluster, "a", transaction_id, "a").status_code == 404
    assert wait_for_changes(cluster, "b", transaction_id, "a") == [change]
