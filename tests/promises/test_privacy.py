"""P6 on real processes: a marker in each private column reaches no other node by any channel."""

import re
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pymysql
import pytest

from tests.frontends.mysql_port.fleet import get_login
from tests.support.alliances import AllianceBuilder
from tests.support.clusters import wait_until
from tests.support.proxies import record_traffic

PEERS, GROUPS = "abc", ("ab", "bc")
MARKER_PATTERN = re.compile(rb"MARKER_([a-c]+)_")
"""A marker lists the peers that may see it."""
SQLITE_SCHEMA = """
CREATE TABLE item (
    id INTEGER PRIMARY KEY, value INTEGER, label_ab TEXT, label_bc TEXT,
    secret TEXT DEFAULT '{marker}default', secret_bytes BLOB DEFAULT (CAST('{marker}bytes' AS BLOB)),
    CONSTRAINT {marker}constraint CHECK (value != -{number}1));
CREATE TABLE audit (id INTEGER PRIMARY KEY, {marker}column TEXT);
CREATE TRIGGER audit_item AFTER UPDATE ON item BEGIN
    SELECT RAISE(ABORT, 'refused for ' || new.secret) WHERE new.value = -{number}2;
    SELECT json_extract('1', new.secret) WHERE new.value = -{number}3;
    INSERT INTO audit VALUES (NULL, new.secret);
END;
INSERT INTO item (id, value) VALUES (1, 0), (2, 0);"""
POSTGRESQL_SCHEMA = """
CREATE TABLE item (
    id INTEGER PRIMARY KEY, value INTEGER, label_ab TEXT, label_bc TEXT,
    secret TEXT DEFAULT '{marker}default', secret_bytes BYTEA DEFAULT '{marker}bytes',
    CONSTRAINT "{marker}constraint" CHECK (value != -{number}1));
CREATE TABLE audit (id SERIAL PRIMARY KEY, "{marker}column" TEXT);
CREATE FUNCTION audit_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF new.value = -{number}2 THEN RAISE EXCEPTION 'refused for %', new.secret; END IF;
    IF new.value = -{number}3 THEN PERFORM new.secret::integer; END IF;
    INSERT INTO audit ("{marker}column") VALUES (new.secret);
    RETURN NULL;
END $$;
CREATE TRIGGER audit_item AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION audit_item();
INSERT INTO item (id, value) VALUES (1, 0), (2, 0);"""
MYSQL_SCHEMA = """
CREATE TABLE item (
    id INTEGER PRIMARY KEY, value INTEGER, label_ab TEXT, label_bc TEXT,
    secret TEXT DEFAULT '{marker}default', secret_bytes VARBINARY(40) DEFAULT '{marker}bytes',
    CONSTRAINT {marker}constraint CHECK (value != -{number}1));
CREATE TABLE audit (id INTEGER PRIMARY KEY, {marker}column TEXT);
CREATE TRIGGER audit_item AFTER UPDATE ON item FOR EACH ROW BEGIN
    DECLARE secret TEXT DEFAULT new.secret;
    IF new.value = -{number}2 THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = secret; END IF;
    INSERT INTO audit VALUES (IF(new.value = -{number}3, secret, NULL), secret);
END;
INSERT INTO item (id, value) VALUES (1, 0), (2, 0);"""
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"


def create_marked_alliance(postgresql_peers, mysql_peers):
    """Peer number N refuses the values -N1 to -N4 by a constraint, a trigger, an SQL error and a rule."""
    alliance = AllianceBuilder()
    for number, peer in enumerate(PEERS, 1):
        schema = POSTGRESQL_SCHEMA if peer in postgresql_peers else SQLITE_SCHEMA
        schema = MYSQL_SCHEMA if peer in mysql_peers else schema
        alliance.add_peer(peer, schema.format(marker=f"MARKER_{peer}_", number=number))
    for group in GROUPS:
        shares = {
            peer: {
                "view": f"SELECT id, value, label_{group} AS label FROM item",
                "on_delete": "DELETE FROM item WHERE id = old.id",
                "delegate": True,
                "reject": [
                    {
                        "when": f"new.value = -{PEERS.index(peer) + 1}4 OR new.label = 'MARKER_{peer}_rule'",
                        "message": "declared message",
                    }
                ],
            }
            for peer in group
        }
        alliance.add_group(group, shares, columns={"id": "integer", "value": "integer", "label": "text"})
    return alliance


def run_workload(cluster, sqlite_peer, mysql_peers):
    """Yield each peer together with each response to its clients."""
    for number, peer in enumerate(PEERS, 1):
        marker = f"MARKER_{peer}_"
        labels = ", ".join(f"label_{group} = 'MARKER_{group}_{number}'" for group in GROUPS if peer in group)
        statements = [
            f"INSERT INTO item (id, value, secret) VALUES ({10 + number}, 0, '{marker}insert')",
            f"UPDATE item SET {labels}, secret = '{marker}update' RETURNING * -- {marker}comment",
            f"DELETE FROM item WHERE id = {9 + number}",
        ]
        yield peer, cluster.commit_when_available(peer, *statements, idempotency_key=f"{marker}key")
        for value in (10 * refuser + cause for refuser in (1, 2, 3) for cause in (1, 2, 3, 4)):
            if value == 10 * number + 4:
                continue  # A peer's rules do not apply to its own clients.
            sql = f"UPDATE item SET value = -{value} WHERE id = 2"
            outcome = cluster.submit_transaction(peer, sql)
            assert outcome["error"]["peer"] == PEERS[value // 10 - 1]
            url = cluster.manifest.peers[peer].sql_url
            with (
                pymysql.connect(**get_login(url), autocommit=True, ssl_disabled=True)
                if peer in mysql_peers
                else psycopg.connect(url, autocommit=True) as connection,
                pytest.raises((psycopg.DatabaseError, pymysql.DatabaseError)) as error,
            ):
                connection.cursor().execute(sql)
            yield peer, (outcome, str(error.value))
    with ThreadPoolExecutor(12) as pool:
        yield from pool.map(lambda peer: (peer, cluster.commit_transaction(peer, INCREMENT)), PEERS * 30)
    cluster.kill_node("b")
    yield "a", cluster.submit_transaction("a", INCREMENT)
    cluster.start_node("b")
    yield "a", cluster.commit_when_available("a", INCREMENT)
    cluster.corrupt_database(sqlite_peer, "UPDATE item SET value = 7 WHERE id = 2")
    wait_until(lambda: "(id=2)" in str(cluster.get_status(sqlite_peer)["groups"]))
    for peer in PEERS:
        for path in ("/v1/verify", "/v1/status", "/v1/timings", "/metrics", "/console", "/console/overview"):
            yield peer, cluster.send_request(peer, "GET", path).raise_for_status().text


@pytest.mark.parametrize(
    ("postgresql_peers", "mysql_peers"),
    [(("b",), ()), (("a", "c"), ()), (("a",), ("b",))],
    ids=["relay", "ends", "mysql"],
    indirect=True,
)
def test_p6_markers_reach_exactly_the_members_that_may_see_them(
    postgresql_peers, mysql_peers, start_alliance
):
    cluster = start_alliance(create_marked_alliance(postgresql_peers, mysql_peers), deployed=True)
    messages, responses, files, logs = (defaultdict(set) for _ in range(4))

    def collect_markers(found, node, content):
        for marker in MARKER_PATTERN.findall(content):
            found[node].add(marker.decode())

    with record_traffic(cluster) as traffic:
        for peer, response in run_workload(
            cluster, max(set(PEERS) - {*postgresql_peers, *mysql_peers}), mysql_peers
        ):
            collect_markers(responses, peer, str(response).encode())
    for (_, receiver), content in traffic.items():
        collect_markers(messages, receiver, bytes(content))
    for node in cluster.manifest.nodes:
        collect_markers(logs, node, (cluster.directory / f".run/logs/{node}.log").read_bytes())
        for file in (cluster.directory / node).rglob("*"):
            collect_markers(files, node, file.read_bytes() if file.is_file() else b"")

    shared_markers = {peer: {group for group in GROUPS if peer in group} for peer in PEERS}
    assert {receiver for _, receiver in traffic} == cluster.manifest.nodes.keys()
    assert messages == shared_markers
    assert responses == files == {peer: shared_markers[peer] | {peer} for peer in PEERS}
    assert logs == {}
