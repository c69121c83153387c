"""The procedures of docs/operations.md for tunnels and for the authority, and the monitoring of all nodes."""

import re
import shlex
import shutil
import socket
import socketserver
import threading
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import httpx

from dejima.runtime.sockets import parse_address
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.deployments import MIRROR_PROCESS, allocate_address, invoke_command
from tests.support.load import submit_continuously
from tests.support.manual import list_snippets, read_section

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
ALERT_FILE = Path(__file__).parents[2] / "deploy/prometheus-alerts.yml"


def copy_stream(source, target):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    for each in source, target:
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


@contextmanager
def open_tunnel(public_address, private_address):
    """Forward TCP as `ssh -R` does: accept first, and close if nothing listens at `private_address`."""
    clients = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            clients.append(self.request)
            with suppress(OSError), socket.create_connection(parse_address(private_address)) as node:
                threading.Thread(target=copy_stream, args=(node, self.request), daemon=True).start()
                copy_stream(self.request, node)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 64

    with Server(parse_address(public_address), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield
        finally:
            server.shutdown()
            for client in clients:
                with suppress(OSError):
                    client.shutdown(socket.SHUT_RDWR)


def test_two_members_behind_tunnels_vote_on_each_others_writes(start_alliance):
    """The origin of a write needs a connection with the last member of the chain a - b - c."""
    cluster = start_alliance(create_item_alliance("ab", "bc"), deployed=True)
    addresses = {
        name: (cluster.alliance.document["peers"][name]["address"], allocate_address()) for name in "ac"
    }
    cluster.stop_all_nodes()
    for name, (_, private_address) in addresses.items():
        cluster.node_options[name] = ["--listen", private_address]
    with ExitStack() as tunnels:
        tunnels.enter_context(open_tunnel(*addresses["a"]))
        cluster.start_all_nodes()
        result = run_command("status", cluster.directory / "a", "--connectivity")
        assert result.returncode == 1
        assert f"c at {addresses['c'][0]}: the TCP connection failed: Connection refused" in result.stdout
        assert "a reaches 5 of 6 addresses." in result.stdout

        tunnels.enter_context(open_tunnel(*addresses["c"]))
        for name in "a", "c", "witness_1":
            assert "reaches 6 of 6" in invoke_command("status", cluster.directory / name, "--connectivity")
        for name in "ac":
            cluster.commit_when_available(name, INCREMENT)
        cluster.kill_node("c")
        assert cluster.submit_transaction("a", INCREMENT)["status"] == "unavailable"
        assert (
            "the TLS handshake failed"
            in run_command("status", cluster.directory / "a", "--connectivity").stdout
        )
        cluster.start_node("c")
        cluster.commit_when_available("a", INCREMENT)
        assert cluster.query_rows("c", "SELECT value FROM item WHERE id = 1") == [(3,)]


def test_connectivity_names_a_node_that_refuses_this_one_and_disturbs_no_write(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    cluster.alliance.add_peer("c", "")
    cluster.provision_node("c")
    with submit_continuously(cluster, "ab", INCREMENT) as statuses:
        assert "a reaches 5 of 5" in invoke_command("status", cluster.directory / "a", "--connectivity")
        output = run_command("status", cluster.directory / "c", "--connectivity").stdout
        assert output.count("it refuses c") == 5
        cluster.publish_alliance()
        assert "c reaches 5 of 6" in run_command("status", cluster.directory / "c", "--connectivity").stdout
        assert "a reaches 5 of 6" in run_command("status", cluster.directory / "a", "--connectivity").stdout
    assert set(statuses) == {"committed"}


def test_authority_is_rotated_under_load(start_alliance):
    alliance = create_item_alliance("ab")
    cluster = start_alliance(alliance, deployed=True)
    names, new_key_file = list(cluster.manifest.nodes), cluster.authority_directory / "new.key"
    old_directory = shutil.copytree(
        cluster.directory / "a", cluster.directory / "old", ignore=shutil.ignore_patterns("data", "mirror")
    )
    [script] = list_snippets(read_section("operations.md", "Rotating the authority"), "sh")
    rotate, publish, retire = (
        [
            {"alliance": cluster.authority_directory, "new.key": new_key_file}.get(word, word)
            if index
            else word
            for index, word in enumerate(shlex.split(line, comments=True)[1:])
        ]
        for line in script.strip().splitlines()
    )

    def distribute_authorities():
        for name in names:
            shutil.copy(cluster.authority_directory / "authority.crt", cluster.directory / name)
            invoke_command("reconfigure", cluster.directory / name)

    cluster.publish_alliance()
    with submit_continuously(cluster, "ab", INCREMENT) as statuses:
        invoke_command(*rotate)
        distribute_authorities()
        shutil.copy(cluster.authority_directory / "authority.crt", old_directory)
        cluster.authority_key_file = new_key_file
        for name in names:
            cluster.issue_certificate(name)
            invoke_command("reconfigure", cluster.directory / name)
        assert "5 of 5 nodes" in invoke_command(*publish)
        assert "reaches 5 of 5" in invoke_command("status", old_directory, "--connectivity")
        invoke_command(*retire)
        distribute_authorities()
    assert set(statuses) == {"committed"}
    assert "a reaches 0 of 5" in run_command("status", old_directory, "--connectivity").stdout

    cluster.stop_all_nodes()
    cluster.start_all_nodes()
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(len(statuses) + 1,)]


def test_witnesses_and_mirrors_have_health_and_every_alert_has_its_metrics(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["mirror"] = MIRROR_PROCESS
    alliance.document["groups"]["ab"]["tables"]["item"] |= {"suspendable": ["b"], "receipts": True}
    alliance.document["suspension"] = {"controller": "a", "timeout_seconds": 600}
    cluster = start_alliance(alliance, deployed=True)
    urls = {}
    for name in "witness_1", "b.mirror":
        cluster.node_options[name] = ["--http-address", address := allocate_address()]
        urls[name] = f"http://{address}"
    cluster.add_standbys("a", 2)
    cluster.commit_when_available("b", INCREMENT)

    def fetch_path(name, path):
        return httpx.get(urls[name] + path, trust_env=False, timeout=60)

    assert [fetch_path(name, "/health").status_code for name in urls] == [200, 200]
    assert fetch_path("witness_1", "/v1/status").status_code == 404
    texts = [fetch_path(name, "/metrics").text for name in urls]
    assert "dejima_witness_recovering 0.0" in texts[0]
    assert "dejima_mirror_connected 1.0" in texts[1]
    texts += [
        cluster.send_request(name, "GET", "/metrics").text for name in ("a", "a.standby1", "a.standby2", "b")
    ]
    exported_names = set(re.findall(r"^dejima_\w+", "".join(texts), re.MULTILINE))
    alert_names = set(re.findall(r"dejima_\w+", ALERT_FILE.read_text()))
    assert len(alert_names) > 10
    assert alert_names - exported_names == set()

    cluster.stop_all_nodes()
    for name in urls:
        cluster.start_node(name, wait=False)
    wait_until(
        lambda: all([each["event"] for each in cluster.read_log(name)].count("started") == 3 for name in urls)
    )
    assert fetch_path("witness_1", "/health").status_code == 503
    assert "dejima_witness_recovering 1.0" in fetch_path("witness_1", "/metrics").text
    assert "dejima_mirror_connected 0.0" in fetch_path("b.mirror", "/metrics").text
