import pytest
from msgspec import msgpack
from msgspec.structs import replace

from dejima import certificates
from dejima.config.launch import NodeLaunch, PeerLaunch, WitnessLaunch
from dejima.config.model import Alliance, PeerConfig
from dejima.config.publication import Node, Publication
from dejima.server.publications import PublicationStore
from dejima.server.reloads import Reloader
from tests.operations.test_publish import create_launch
from tests.operations.test_reconfigure import INCREMENT, install_files
from tests.operations.test_revocations import accepts_key
from tests.support.alliances import create_item_alliance, create_item_schema
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command


def test_reload_that_a_publication_overtakes_reports_its_real_result(tmp_path):
    authority = certificates.create_authority("test")
    (tmp_path / "authority").write_bytes(authority.certificate)
    names = ("name", "listen_address", "data_directory", "certificate_file", "private_key_file")
    fields = dict.fromkeys(names, "") | {"authority_file": str(tmp_path / "authority")}
    launch = WitnessLaunch(alliance=Alliance("test", {}, {}, {}), **fields)
    reloader, requests, reports = Reloader(launch, PublicationStore(tmp_path)), [], []

    def replace_request(_, activate, on_finished):
        if requests:
            requests.pop()[1]("newer files replaced these")
        requests.append((activate, on_finished))

    reloader.install_launch = replace_request
    reloader.reload_files(launch, reports.append)
    content = msgpack.encode(Publication("test", 1, {}, ""))
    reloader.adopt_publication(certificates.sign_document(authority, content))
    [(activate, on_finished)] = requests
    activate()
    on_finished("")

    assert reports == [""]


def test_refused_reload_does_not_restore_a_token_that_a_stalled_reload_removed(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.add_peer("k", create_item_schema())
    cluster = start_alliance(alliance, deployed=True)
    peers = cluster.alliance.document["peers"]
    directory, paused_witnesses = cluster.get_private_directory("a"), list(cluster.manifest.witnesses)[:2]
    token = invoke_command("token", "create", cluster.directory / "a", "a")
    install_files(cluster, "a")

    def get_status_code():
        headers = {"Authorization": f"Bearer {token}"}
        return cluster.send_request("a", "GET", "/v1/status", headers).status_code

    wait_until(lambda: get_status_code() == 200)
    cluster.commit_when_available("a", INCREMENT)
    for name in paused_witnesses:
        cluster.pause_node(name)
    assert cluster.submit_transaction("a", INCREMENT, timeout_ms=1000)["status"] == "pending"
    (directory / "write_tokens").write_text(cluster.manifest.peers["a"].token)
    peers["k"]["generation"] = 2
    install_files(cluster, "a")
    wait_until(lambda: get_status_code() == 401)
    (directory / "migration.sql").write_text("DROP TABLE absent")
    install_files(cluster, "a")

    for name in paused_witnesses:
        cluster.resume_node(name)

    wait_until(lambda: cluster.get_status("a")["refused_changes"])
    cluster.commit_when_available("a", INCREMENT)
    assert get_status_code() == 401
    assert not accepts_key(cluster, peers["a"]["address"], cluster.get_private_directory("k") / "node.pem")


@pytest.mark.parametrize("publishes_early", [False, True])
@pytest.mark.parametrize(
    ("generations", "expected_generation"),
    [([4], 3), ([4, 4], 3), ([4, 5], 4), ([4, 5, 5], 4), ([4, 5, 6], 5)],
)
def test_refusal_restores_the_last_other_files_that_were_in_effect(
    tmp_path, generations, expected_generation, publishes_early
):
    authority = certificates.create_authority("test")
    launch = create_launch(tmp_path, authority)
    reloader, requests = Reloader(launch, PublicationStore(tmp_path)), []

    def stall_request(_, activate, on_finished):
        if requests:
            requests.pop()("newer files replaced these")
        requests.append(on_finished)
        activate()

    def publish_peer(name, version):
        content = msgpack.encode(Publication("test", version, {name: Node(f"{name}:1", 1, "main")}, ""))
        reloader.adopt_publication(certificates.sign_document(authority, content))

    reloader.install_launch = stall_request
    reloader.load_initial_files(launch, lambda: None)
    for generation in generations:
        reloader.reload_files(
            replace(launch, alliance=replace(launch.alliance, generations={"b": generation}))
        )
    if publishes_early:
        publish_peer("c", 1)

    requests.pop()("the migration is invalid")

    assert reloader.get_accepted_launch().alliance.generations["b"] == expected_generation
    publish_peer("d", 2)
    requests.pop()("")
    assert reloader.get_accepted_launch().alliance.generations["b"] == expected_generation


def test_publication_does_not_install_the_migration_of_a_replaced_reload(tmp_path):
    authority = certificates.create_authority("test")
    witness_launch = create_launch(tmp_path, authority)
    launch = PeerLaunch(
        **{name: getattr(witness_launch, name) for name in NodeLaunch.__struct_fields__},
        peer=PeerConfig("a", "peer.toml", ()),
        database_url="sqlite:///a.db",
        mirror="none",
        http_address="",
        sql_address=None,
        write_tokens=("revoked",),
    )
    reloader, requests = Reloader(launch, PublicationStore(tmp_path)), []

    def stall_request(requested_launch, activate, on_finished):
        if requests:
            requests.pop()[1]("newer files replaced these")
        requests.append((requested_launch, on_finished))
        activate()

    reloader.install_launch = stall_request
    reloader.load_initial_files(launch, lambda: None)
    for script in ("DELETE FROM memo", "invalid"):
        config = replace(launch.peer, migration_sql=script)
        reloader.reload_files(replace(launch, peer=config, write_tokens=("new",)))
    requests.pop()[1]("the migration is invalid")
    assert reloader.get_active_launch().peer == launch.peer

    content = msgpack.encode(Publication("test", 1, {"c": Node("c:1", 1, "main")}, ""))
    reloader.adopt_publication(certificates.sign_document(authority, content))

    [(requested_launch, _)] = requests
    assert (requested_launch.peer, requested_launch.write_tokens) == (launch.peer, ("new",))
