"""A removed token, key or member stays removed, in whatever state the process was at the time."""

import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import httpx
import pytest

from dejima.runtime.framing import MIRROR_GREETING, NODE_GREETING
from dejima.runtime.sockets import parse_address
from dejima.tools.cluster import stop_cluster
from dejima.tools.publish import publish_alliance
from tests.operations.test_reconfigure import INCREMENT, add_member, install_files, wait_until_in_effect
from tests.support.alliances import AllianceBuilder, create_item_alliance, create_item_schema
from tests.support.clusters import run_command, wait_until
from tests.support.deployments import MIRROR_PROCESS, DeployedAlliance, allocate_address, invoke_command
from tests.support.greetings import encode_greeting_frame
from tests.support.replicas import create_replicated_alliance, find_primary, wait_until_in_sync

TOKEN = "a-token-that-is-removed"


def publish(cluster):
    cluster.alliance.write_directory(cluster.authority_directory, peers=[])
    return publish_alliance(cluster.authority_directory, cluster.authority_key_file)


def accepts_key(cluster, address, key_file, greeting=NODE_GREETING):
    """Return whether the node at `address` greets the holder of `key_file`."""
    context = ssl.create_default_context(cafile=cluster.manifest.authority_file)
    context.check_hostname = False
    context.load_cert_chain(key_file)
    plain_socket = socket.create_connection(parse_address(address), 60)
    with plain_socket, suppress(OSError), context.wrap_socket(plain_socket) as connection:
        connection.sendall(encode_greeting_frame(greeting))
        return bool(connection.recv(1))
    return False


class Replica:
    """A process of peer a with its own directory. Peers k and m never run, and only their keys connect."""

    def __init__(self, cluster, index):
        self.cluster, self.index, self.process = cluster, index, None
        self.directory = shutil.copytree(cluster.directory / "a", cluster.directory / f"replica{index}")
        self.addresses = {"http_address": allocate_address(), "sql_address": allocate_address()}
        self.log_file = self.directory / "log"
        self.write_files(TOKEN)

    def write_files(self, *tokens):
        self.cluster.alliance.peers["a"].update(self.addresses)
        self.cluster.alliance.write_directory(self.directory, peers=["a"])
        lines = [self.cluster.manifest.peers["a"].token, *tokens]
        (self.directory / "peers/a/write_tokens").write_text("\n".join(lines))

    def start(self):
        arguments = ["peer", "run", self.directory, "a", f"--standby={self.index}"]
        with self.log_file.open("w") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "dejima", *arguments], stdout=log, stderr=log
            )

    def kill(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def wait_for_event(self, event):
        wait_until(lambda: event in self.log_file.read_text())

    def request_status(self, token=None):
        headers = {"Authorization": f"Bearer {token or self.cluster.manifest.peers['a'].token}"}
        with suppress(httpx.TransportError):
            return httpx.get(
                f"http://{self.addresses['http_address']}/v1/status", headers=headers, trust_env=False
            )

    def wait_until_ready(self, *roles):
        def is_ready():
            status = response.json() if (response := self.request_status()) else {}
            current_roles = {replica["role"] for replica in status.get("replicas", ())}
            return status.get("state") == "ready" and current_roles.issuperset(roles)

        wait_until(is_ready)

    def list_accepted_credentials(self):
        entry = self.cluster.alliance.document["peers"]["a"]
        address = [entry["address"], *entry.get("standby_addresses", ())][self.index]
        results = {
            name: accepts_key(self.cluster, address, self.cluster.get_private_directory(peer) / "node.pem")
            for name, peer in (("key", "k"), ("member", "m"))
        }
        results["token"] = self.request_status(TOKEN).status_code != httpx.codes.UNAUTHORIZED
        return {name for name, is_accepted in results.items() if is_accepted}


@pytest.fixture
def start_replicas(tmp_path, request):
    def start(replica_count, *, publishes_member=False):
        """Return the cluster and the ready replicas of a. A single one has a mirror process."""
        alliance = AllianceBuilder(unreachable_timeout_ms=2000)
        for name in "akm":
            alliance.add_peer(name, create_item_schema())
        alliance.peers["a"]["mirror"] = MIRROR_PROCESS if replica_count == 1 else "none"
        if replica_count > 1:
            alliance.document["peers"]["a"]["standby_addresses"] = [allocate_address()]
            alliance.peers["a"]["min_log_copies"] = 2
        cluster = DeployedAlliance(alliance, tmp_path)
        request.addfinalizer(lambda: stop_cluster(tmp_path, signal.SIGKILL))
        peers = cluster.alliance.document["peers"]
        published_peers = {"m": peers.pop("m")} if publishes_member else {}
        for name in cluster.manifest.witnesses:
            cluster.write_configuration(name)
        for name in (*cluster.manifest.witnesses, *cluster.manifest.mirrors):
            cluster.start_node(name, wait=False)
        replicas = [Replica(cluster, index) for index in range(replica_count)]
        for replica in replicas:
            request.addfinalizer(replica.kill)
            replica.start()
        replicas[0].wait_until_ready(*["in_sync"] * (replica_count - 1))
        if publishes_member:
            peers |= published_peers
            publish(cluster)
        wait_until(lambda: replicas[0].list_accepted_credentials() == {"token", "key", "member"})
        return cluster, replicas

    return start


def hold_at_start(cluster, replica):
    """Restart `replica`, and return while it waits for its mirror process."""
    replica.kill()
    cluster.stop_node("a.mirror")
    replica.start()
    replica.wait_for_event("mirror_unavailable")


def replace_primary(primary, standby):
    """Kill `primary`, and return while the promoted `standby` waits for its second log copy."""
    primary.kill()
    standby.wait_for_event("promoted")


@pytest.mark.parametrize("method", ["reload", "publication"])
@pytest.mark.parametrize("state", ["ready", "starting", "standby", "promoted"])
def test_removal_holds_after_a_restart_and_a_failover(start_replicas, state, method):
    cluster, replicas = start_replicas(1 if state == "starting" else 2, publishes_member=method != "reload")
    target, other = replicas if state == "ready" else (replicas[-1], replicas[0])
    remaining_credentials = set() if method == "reload" else {"token"}
    if state == "starting":
        hold_at_start(cluster, target)
    elif state == "promoted":
        replace_primary(other, target)

    del cluster.alliance.document["peers"]["m"]
    cluster.alliance.document["peers"]["k"]["generation"] = 2
    if method == "reload":
        for replica in replicas:
            replica.write_files()
        target.process.send_signal(signal.SIGHUP)
        if state != "starting":
            target.wait_for_event("credentials_reloaded")
    elif publish(cluster)["a"]:
        assert state in ("starting", "promoted")

    if state == "starting":
        cluster.start_node("a.mirror", wait=False)
    elif state == "standby":
        replace_primary(other, target)
    if state in ("standby", "promoted"):
        other.start()
    target.wait_until_ready()
    wait_until(lambda: target.list_accepted_credentials() == remaining_credentials, 20)

    if other is not target:
        if method == "reload":
            wait_until(lambda: '"ready"' in other.log_file.read_text())
            invoke_command("reconfigure", other.directory)
        target.wait_until_ready("in_sync")
        replace_primary(target, other)
    target.kill()
    target.start()
    other.wait_until_ready()
    assert other.list_accepted_credentials() == remaining_credentials

    if other is not target:  # The restarted target serves again.
        other.wait_until_ready("in_sync")
        replace_primary(other, target)
        other.start()
        target.wait_until_ready()
        assert target.list_accepted_credentials() == remaining_credentials


@pytest.mark.parametrize("state", ["ready", "starting", "standby", "promoted"])
def test_reconfigure_succeeds_only_if_the_removal_has_taken_effect(start_replicas, state):
    cluster, replicas = start_replicas(1 if state in ("ready", "starting") else 2)
    target, other = replicas[-1], replicas[0]
    if state == "starting":
        hold_at_start(cluster, target)
    elif state == "promoted":
        replace_primary(other, target)
    del cluster.alliance.document["peers"]["m"]
    cluster.alliance.document["peers"]["k"]["generation"] = 2
    for replica in replicas:
        replica.write_files()

    with ThreadPoolExecutor() as pool:
        result = pool.submit(run_command, "reconfigure", target.directory)
        wait([result], timeout=3)  # The command may wait until the peer serves.
        if state == "starting":
            cluster.start_node("a.mirror", wait=False)
        elif state == "promoted":
            other.start()
    process = result.result()

    if process.returncode:
        assert state in ("starting", "promoted") and process.stderr, process
    if state == "standby":
        replace_primary(other, target)
        other.start()
    target.wait_until_ready()
    if process.returncode:
        invoke_command("reconfigure", target.directory)
    assert target.list_accepted_credentials() == set()


def test_reconfigure_keeps_its_timeout_at_a_promoted_standby_without_a_second_log_copy(start_replicas):
    _, (primary, standby) = start_replicas(2)
    standby.wait_for_event('"ready"')
    replace_primary(primary, standby)
    standby.write_files()

    process = run_command("reconfigure", standby.directory, "--timeout=1")

    assert (process.returncode, "Not in effect yet" in process.stdout) == (3, True)


@pytest.mark.parametrize("credential", ["token", "key", "member"])
def test_standby_does_not_take_over_with_what_the_primary_has_removed(start_replicas, credential):
    cluster, (primary, standby) = start_replicas(2)
    standby.write_files(TOKEN, "a-token-of-the-standby")
    peers = cluster.alliance.document["peers"]
    if credential == "key":
        peers["k"]["generation"] = 2
    elif credential == "member":
        del peers["m"]
    primary.write_files(*[TOKEN] * (credential != "token"))
    for replica in (primary, standby):
        wait_until(lambda replica=replica: '"ready"' in replica.log_file.read_text())
        invoke_command("reconfigure", replica.directory)

    primary.kill()

    wait_until(lambda: any(text in standby.log_file.read_text() for text in ("promoted", "tokens differ")))
    assert "promoted" not in standby.log_file.read_text()


def test_mirror_process_refuses_a_key_that_a_publication_has_revoked(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["mirror"] = MIRROR_PROCESS
    cluster = start_alliance(alliance, deployed=True)
    key_file, address = cluster.get_private_directory("a") / "node.pem", cluster.alliance.peers["a"]["mirror"]
    old_key_file = shutil.copy(key_file, cluster.directory / "old.pem")
    cluster.alliance.document["peers"]["a"]["generation"] = 2
    cluster.alliance.write_directory(cluster.authority_directory, peers=[])
    cluster.issue_certificate("a")
    shutil.copy(key_file, cluster.directory / "a.mirror/peers/a")
    assert cluster.reload_node("a.mirror") == cluster.reload_node("a") == "credentials_reloaded"

    assert not any(publish(cluster).values())

    cluster.commit_when_available("a", INCREMENT)
    cluster.stop_node("a")
    for _ in range(2):
        assert not accepts_key(cluster, address, old_key_file, MIRROR_GREETING)
        assert accepts_key(cluster, address, key_file, MIRROR_GREETING)
        cluster.stop_node("a.mirror")
        cluster.start_node("a.mirror")


def test_member_that_joined_by_publication_is_evicted_at_all_nodes(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    document, witnesses = cluster.alliance.document, list(cluster.manifest.witnesses)
    add_member(cluster.alliance, "c", "ab")
    cluster.provision_node("c")
    publish(cluster)
    cluster.start_node("c", wait=False)
    install_files(cluster, "a", "b")
    wait_until_in_effect(cluster, "a", "b")
    cluster.stop_node("c")

    def list_accepting_nodes():
        nodes, key_file = document["peers"] | document["witnesses"], cluster.get_private_directory("c")
        return [name for name in nodes if accepts_key(cluster, nodes[name]["address"], key_file / "node.pem")]

    del document["peers"]["c"]
    document["groups"]["ab"]["members"].remove("c")
    install_files(cluster, "a")
    assert list_accepting_nodes() == ["b", *witnesses]
    install_files(cluster, "b")

    wait_until(lambda: not list_accepting_nodes(), 20)
    cluster.commit_when_available("a", INCREMENT)
    cluster.stop_node("a")
    shutil.rmtree(cluster.manifest.peers["a"].data_directory)
    cluster.start_node("a")
    wait_until((cluster.get_private_directory("a") / "data/published-alliance.toml").exists)
    cluster.commit_when_available("a", INCREMENT)
    assert list_accepting_nodes() == []


def test_node_with_an_empty_disk_learns_an_eviction_while_the_evicting_partner_is_down(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    document = cluster.alliance.document
    cluster.alliance.add_peer("c", create_item_schema())
    cluster.provision_node("c")
    install_files(cluster, "b")
    document["groups"]["bc"] = document["groups"]["ab"] | {"members": ["b", "c"]}
    publish(cluster)
    del document["groups"]["bc"]
    entry, key_file = document["peers"].pop("c"), cluster.get_private_directory("c") / "node.pem"
    addresses = [node["address"] for node in (document["peers"]["a"], *document["witnesses"].values())]

    def list_accepting_addresses():
        return [address for address in addresses if accepts_key(cluster, address, key_file)]

    wait_until(lambda: list_accepting_addresses() == addresses, 20)
    install_files(cluster, "b")
    wait_until(lambda: not list_accepting_addresses(), 20)
    for name in "ba":
        cluster.stop_node(name)
    shutil.rmtree(data_directory := cluster.get_private_directory("a") / "data")

    cluster.start_node("a")

    wait_until((data_directory / "published-alliance.toml").exists)
    assert cluster.reload_node("a") == "credentials_reloaded"
    wait_until(lambda: not list_accepting_addresses(), 20)

    document["peers"]["c"] = entry  # Forwarded reports must not outlast b's own.
    cluster.write_configuration("b")
    cluster.start_node("b")
    wait_until(lambda: list_accepting_addresses() == addresses, 20)


def test_publication_from_the_future_does_not_block_a_revocation(start_replicas, monkeypatch):
    cluster, [replica] = start_replicas(1)
    future_time = time.time_ns() + 10**17
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: future_time)
        publish(cluster)
    cluster.alliance.document["peers"]["k"]["generation"] = 2

    assert publish(cluster)["a"] == ""

    assert "key" not in replica.list_accepted_credentials()
    cluster.alliance.document["peers"]["k"]["generation"] = 1
    assert publish(cluster)["a"] == ""
    assert "key" not in replica.list_accepted_credentials()


def test_publication_takes_effect_although_the_peer_refuses_its_own_files(start_replicas):
    cluster, [replica] = start_replicas(1)
    replica.kill()
    (replica.directory / "peers/a/migration.sql").write_text("DROP TABLE absent")
    replica.start()
    wait_until(lambda: (response := replica.request_status()) and response.json().get("refused_changes"))
    cluster.alliance.document["peers"]["k"]["generation"] = 2

    assert publish(cluster)["a"] == ""

    replica.wait_for_event("reload_failed")
    assert "key" not in replica.list_accepted_credentials()


def test_standby_with_invalid_rules_takes_over_with_those_in_effect(start_alliance):
    cluster = start_alliance(alliance := create_replicated_alliance(1, min_log_copies=1))
    primary, standby = replicas = ("a", "a.standby1")
    assert wait_until_in_sync(cluster, replicas) == primary
    alliance.get_share("a", "ab")["on_update"] = "UPDATE item SET typo = new.value WHERE id = old.id"
    assert run_command("reconfigure", alliance.write_directory(cluster.directory)).returncode == 1
    cluster.start_node(standby)  # This gives it the invalid file.
    wait_until_in_sync(cluster, replicas)

    cluster.kill_node(primary)

    find_primary(cluster, [standby])
    cluster.commit_when_available("b", INCREMENT)
    wait_until(lambda: "typo" in cluster.get_status(standby)["changes"]["peer.toml"])


def test_standby_of_a_deployment_refuses_invalid_rules(start_replicas):
    cluster, (_, standby) = start_replicas(2)
    cluster.alliance.add_group("ak", dict.fromkeys("ak", "SELECT id, typo AS value FROM item"))
    standby.write_files()
    wait_until(lambda: '"ready"' in standby.log_file.read_text())

    process = run_command("reconfigure", standby.directory)

    assert (process.returncode, "typo" in process.stderr) == (1, True)
