import shutil
import subprocess
import sys
import time

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from dejima import certificates
from dejima.config.alliance import load_alliance
from dejima.config.launch import WitnessLaunch
from dejima.config.model import Alliance
from dejima.config.publication import EditReport, Node, Publication
from dejima.errors import DejimaError
from dejima.server.publications import PublicationStore
from tests.operations.test_reconfigure import INCREMENT, wait_until_in_effect, wait_until_serving
from tests.support.alliances import ITEM_VIEW, create_item_alliance, create_item_schema
from tests.support.clusters import wait_until
from tests.support.deployments import allocate_address, invoke_command
from tests.support.load import submit_continuously


def test_hazard_59_fleet_joins_through_a_publication_but_only_with_consent(start_alliance):
    alliance = create_item_alliance("ab")
    document, share = alliance.document, {"table": "item", "view": ITEM_VIEW}
    document["member_sets"] = {"fleets": []}
    template = {"for_each": "fleets", "members": ["b", "{member}"]}
    document["groups"]["with_{member}"] = document["groups"]["ab"] | template
    alliance.peers["b"]["shares"].append(share | {"for_each": "fleets", "group": "with_{member}"})
    cluster = start_alliance(alliance, deployed=True)
    alliance = cluster.alliance
    alliance.add_peer("c", create_item_schema(0))
    alliance.peers["c"]["shares"].append(share | {"group": "with_c"})
    alliance.document["member_sets"]["fleets"].append("c")
    cluster.provision_node("c")

    cluster.stop_node("a")
    options = cluster.authority_directory, "--key-file", cluster.authority_key_file
    assert "4 of 6 nodes" in invoke_command("alliance", "publish", *options)
    cluster.stop_node("b")
    for name in "abc":
        cluster.start_node(name, wait=False)
    for name in "abc":
        wait_until_serving(cluster, name)
    wait_until(lambda: cluster.get_status("c")["changes"]["with_c"].endswith("with b"))
    assert "with_c" not in cluster.get_status("b")["groups"]
    assert cluster.query_rows("c", "SELECT count(*) FROM item") == [(0,)]

    published_file = cluster.get_private_directory("b") / "data/published-alliance.toml"
    shutil.copy(published_file, cluster.directory / "b/alliance.toml")
    invoke_command("reconfigure", cluster.directory / "b")
    wait_until_in_effect(cluster, "c")
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.query_rows("c", "SELECT value FROM item WHERE id = 1") == [(1,)]


def test_fleet_joins_under_load_with_edits_by_the_authority_the_fleet_and_its_dispatchers(start_alliance):
    """App a writes through the dispatchers d and e to fleet f. Fleet g joins both dispatchers."""
    alliance = create_item_alliance("ad", "ae").add_peer("f", create_item_schema())
    document = alliance.document
    document["member_sets"] = {"fleets": ["f"]}
    views = {"d": f"{ITEM_VIEW} WHERE id <= 5", "e": f"{ITEM_VIEW} WHERE id > 5"}

    def list_shares(fleet):
        return [{"group": f"{name}_{fleet}", "table": "item", "view": view} for name, view in views.items()]

    alliance.peers["f"]["shares"] = list_shares("f")
    for name, share in zip(views, list_shares("{member}"), strict=True):
        for member in ("a", name):
            alliance.get_share(member, f"a{name}")["view"] = views[name]
        template = {"for_each": "fleets", "members": [name, "{member}"]}
        document["groups"][share["group"]] = document["groups"]["ad"] | template
        alliance.peers[name]["shares"].append(share | {"for_each": "fleets"})
    cluster = start_alliance(alliance, deployed=True)

    with submit_continuously(
        cluster, "af", "UPDATE item SET value = value + 1 WHERE id IN (1, 9)"
    ) as statuses:
        cluster.alliance.add_peer("g", create_item_schema(0)).peers["g"]["shares"] = list_shares("g")
        cluster.alliance.document["member_sets"]["fleets"].append("g")
        cluster.provision_node("g")
        invoke_command(
            "alliance", "publish", cluster.authority_directory, "--key-file", cluster.authority_key_file
        )
        cluster.start_node("g", wait=False)
        for name in views:
            published_file = cluster.get_private_directory(name) / "data/published-alliance.toml"
            shutil.copy(published_file, cluster.directory / name / "alliance.toml")
            invoke_command("reconfigure", cluster.directory / name)
        wait_until_in_effect(cluster, "g")
        cluster.commit_transaction("g", "UPDATE item SET value = value + 1")

    assert set(statuses) == {"committed"}
    for name in "afg":
        assert cluster.query_rows(name, "SELECT sum(value) FROM item") == [(10 + 2 * len(statuses),)]
    for name in ("a", "f", *cluster.manifest.witnesses):
        assert "g" not in load_alliance(cluster.directory / name).peers


def create_launch(directory, authority):
    addresses = {"a": "a:1", "b": "b:1"}
    (directory / "authority").write_bytes(authority.certificate)
    alliance = Alliance(
        "test", dict.fromkeys("ab", "main"), {"main": ()}, {}, addresses, generations={"b": 3}
    )
    fields = dict.fromkeys(
        ("name", "listen_address", "data_directory", "certificate_file", "private_key_file"), ""
    )
    return WitnessLaunch(alliance=alliance, authority_file=str(directory / "authority"), **fields)


def test_only_a_newer_signed_publication_is_adopted_and_local_edits_prevail(tmp_path):
    authority = certificates.create_authority("test")
    launch = create_launch(tmp_path, authority)

    def publish(signer, alliance_name, version):
        nodes = {name: Node(f"{name}:{version}", 2, "main") for name in "abc"}
        content = msgpack.encode(Publication(alliance_name, version, nodes, ""))
        PublicationStore(tmp_path).store_publication(certificates.sign_document(signer, content), launch)

    publish(authority, "test", 5)
    for arguments in (
        (certificates.create_authority("test"), "test", 6),
        (authority, "x", 6),
        (authority, "test", 4),
    ):
        with pytest.raises(DejimaError):
            publish(*arguments)

    merge_into = PublicationStore(tmp_path).merge_into
    assert merge_into(launch).alliance.addresses == {"a": "a:5", "b": "b:5", "c": "c:5"}
    assert merge_into(launch).alliance.generations == {"a": 2, "b": 3, "c": 2}
    edited = replace(launch, alliance=replace(launch.alliance, peers={"a": "main"}, addresses={"a": "a:9"}))
    assert merge_into(edited).alliance.addresses == {"a": "a:9", "c": "c:5"}


@pytest.mark.parametrize(("age_seconds", "expected_address"), [(60, "b:1"), (-60, "b:2")])
def test_edit_of_another_node_applies_only_to_a_late_publication_and_until_it_is_undone(
    tmp_path, age_seconds, expected_address
):
    authority, version = certificates.create_authority("test"), int(1000 * (time.time() - age_seconds))
    launch, store = create_launch(tmp_path, authority), PublicationStore(tmp_path)
    content = msgpack.encode(Publication("test", version, {"b": Node("b:2", 3, "main")}, ""))
    store.store_publication(certificates.sign_document(authority, content), launch)

    store.store_report("c", EditReport(frozenset(), version, {"b": Node("b:1", 3, "main")}))
    assert store.merge_into(launch).alliance.addresses["b"] == expected_address
    assert store.build_report(launch).edited_nodes == {}

    store.store_report("c", EditReport(frozenset(), version, {}))
    assert store.merge_into(launch).alliance.addresses["b"] == "b:2"


def test_published_standby_takes_over_and_accepts_the_commands(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    alliance, directory = cluster.alliance, cluster.directory / "standby"
    options = cluster.authority_directory, "--key-file", cluster.authority_key_file
    alliance.document["peers"]["a"]["standby_addresses"] = [allocate_address()]
    del alliance.peers["a"]["mirror"]
    alliance.peers["a"]["min_log_copies"] = 1
    cluster.stop_node("a")
    cluster.write_configuration("a")
    invoke_command("alliance", "publish", *options)
    shutil.copytree(cluster.directory / "a", directory, ignore=shutil.ignore_patterns("data", "mirror"))
    alliance.peers["a"].update(http_address=allocate_address(), sql_address=allocate_address())
    alliance.write_directory(directory, peers=["a"])
    cluster.start_node("a")
    with subprocess.Popen(
        [sys.executable, "-m", "dejima", "peer", "run", directory, "a", "--standby=1"]
    ) as standby:
        try:
            wait_until(lambda: cluster.get_status("a")["replicas"][1]["role"] == "in_sync")
            wait_until((directory / "peers/a/data/ready").exists)
            invoke_command("reconfigure", directory, "--timeout", 1)
            cluster.kill_node("a")

            cluster.commit_when_available("b", INCREMENT)
            assert "5 of 5 nodes" in invoke_command("alliance", "publish", *options)
        finally:
            standby.kill()
