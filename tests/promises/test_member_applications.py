"""What an application needs of the HTTP API besides single writes: filters, arrays and exact errors."""

from itertools import islice

import pytest

from dejima.client import Client, CursorExpiredError, InvalidError, RefusedError, Statement
from tests.support.alliances import create_note_alliance


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    alliance = create_note_alliance("ab", database=create_postgresql_database())
    alliance.schemas["b"] = alliance.schemas["a"]
    alliance.schemas["a"] += "CREATE TABLE label (id int PRIMARY KEY, names text[], document jsonb);"
    return start_module_alliance(alliance)


@pytest.fixture(params="ab", ids=["postgresql", "sqlite"])
def peer(request):
    return request.param


@pytest.fixture
def client(cluster, peer):
    entry = cluster.manifest.peers[peer]
    with Client(entry.http_url, entry.token, timeout_seconds=60) as client:
        yield client


@pytest.mark.parametrize("sql", ["INSERT INTO item VALUES (1, 0)", "UPDATE missing SET id = 1", "SELEC 1"])
@pytest.mark.parametrize("index", [0, 2])
def test_refusal_names_the_statement_that_failed(client, sql, index):
    statements = [f"UPDATE item SET value = 1 WHERE id = {key}" for key in (1, 2, 3)]
    statements.insert(index, sql)
    with pytest.raises(RefusedError, match=f"statement_index={index}"):
        client.execute_transaction(list(map(Statement, statements)))


def test_consumer_of_one_table_outlasts_a_huge_write_of_another(cluster, peer, client):
    position = cluster.get_status(peer)["position"]
    rows = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n <= 100000) SELECT n FROM s"
    client.execute_statement("INSERT INTO note VALUES (0, 'private')")
    cluster.commit_transaction(peer, f"INSERT INTO note (id) {rows}", "INSERT INTO item VALUES (77, 1)")
    client.execute_statement("DELETE FROM item WHERE id = 77")

    commits = islice(client.stream_changes(position, tables=["item"]), 2)
    assert [[each.new for each in commit.changes] for commit in commits] == [[{"id": 77, "value": 1}], [None]]
    unfiltered = client.stream_changes(position)
    assert next(unfiltered).changes[0].table == "note"
    with pytest.raises(CursorExpiredError, match="too much of note"):
        next(unfiltered)
    with pytest.raises(InvalidError, match="'items' is not a managed base table"):
        next(client.stream_changes(position, tables=["items"]))


def test_list_binds_as_an_array_where_postgresql_expects_one(cluster):
    names = ["a,b", 'quote " and \\', "NULL", None, "", "é"]
    insert = {"sql": "INSERT INTO label VALUES (1, :names, :document)"}
    cluster.commit_transaction("a", insert | {"parameters": {"names": names, "document": [1, 2]}})
    assert cluster.query_database("a", "SELECT names, document FROM label") == [(names, [1, 2])]
    update = {"sql": "UPDATE item SET value = 9 WHERE id = ANY (:ids)"}
    for ids in ([], [4, 5]):
        outcome = cluster.commit_transaction("a", update | {"parameters": {"ids": ids}})
        assert outcome["results"][0]["row_count"] == len(ids)
    assert cluster.query_rows("a", "SELECT value FROM item WHERE id = ANY (:ids)", ids=[4, 5]) == [(9,), (9,)]
