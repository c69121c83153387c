"""The row locks of a peer's own concurrent writes never make one of them `database_busy`."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tests.frontends.postgresql_relay.member import get_result

WRITE_COUNT = 20
UPSERT = "INSERT INTO job VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET worker = job.worker + 1"
INCREMENT = "UPDATE item SET value = value + 1000 WHERE id = {}"


def test_contended_writes_on_both_ports_get_no_database_busy(cluster, connect):
    def run_client(client_index):
        connection, results = connect(), Counter()
        for index in range(WRITE_COUNT):
            sql = (UPSERT, INCREMENT)[index % 2].format(1 + index // 2 % 2)
            if client_index % 2:
                outcome = cluster.submit_transaction("a", sql)
                results[outcome["error"]["code"] if outcome.get("error") else outcome["status"]] += 1
            else:
                results[get_result(connection, sql)] += 1
        return results

    with ThreadPoolExecutor(8) as pool:
        results = sum(pool.map(run_client, range(8)), Counter())

    assert results.keys().isdisjoint({"database_busy", "database_contended", "58000"}), results
    assert results["committed"] and results["UPDATE 1"]
