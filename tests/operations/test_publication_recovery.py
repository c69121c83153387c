"""A node that gets a publication late does not undo what its own alliance.toml has changed since."""

import shutil

import pytest
from msgspec.structs import replace

from dejima.server.publications import PublicationStore
from dejima.server.reloads import Reloader
from dejima.tools.deployment import Deployment
from tests.operations.test_reconfigure import INCREMENT, install_files
from tests.operations.test_revocations import accepts_key, publish
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import allocate_address


def start_with_empty_disk(cluster, name):
    data_directory = cluster.get_private_directory(name) / "data"
    shutil.rmtree(data_directory)
    cluster.start_node(name)
    wait_until((data_directory / "published-alliance.toml").exists)


def restart_alone(cluster, witness, *, loses_disk):
    """Peer b must be down."""
    for name in ("a", *cluster.manifest.witnesses):
        cluster.stop_node(name)
    if loses_disk:
        shutil.rmtree(cluster.get_private_directory(witness) / "data")
    log_size = len(cluster.read_log(witness))
    cluster.start_node(witness, wait=False)
    wait_until(lambda: any(entry["event"] == "started" for entry in cluster.read_log(witness)[log_size:]))


def test_witness_that_loses_its_disk_keeps_its_evictions(start_alliance):
    cluster = start_alliance(create_item_alliance("abcd"), deployed=True)
    document, witnesses = cluster.alliance.document, list(cluster.manifest.witnesses)
    publish(cluster)
    for name in "cd":
        cluster.stop_node(name)
        del document["peers"][name]
        document["groups"]["abcd"]["members"].remove(name)
    install_files(cluster, "a", "b", *witnesses)
    cluster.stop_node(witnesses[0])

    start_with_empty_disk(cluster, witnesses[0])

    address = document["witnesses"][witnesses[0]]["address"]
    key_files = {name: cluster.get_private_directory(name) / "node.pem" for name in "acd"}
    wait_until(
        lambda: [name for name in "acd" if accepts_key(cluster, address, key_files[name])] == ["a"], 20
    )


@pytest.mark.parametrize("loses_disk", [True, False], ids=["disk_loss", "down_at_publication"])
def test_publication_does_not_replace_a_newer_address(start_alliance, loses_disk):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    moved_witness, *other_witnesses = cluster.manifest.witnesses
    if not loses_disk:
        cluster.stop_node("a")
    publish(cluster)
    for name in (moved_witness, *(["a"] if loses_disk else [])):
        cluster.stop_node(name)
    cluster.alliance.document["witnesses"][moved_witness]["address"] = allocate_address()
    install_files(cluster, "b", *other_witnesses)
    for name in (moved_witness, "a"):
        cluster.write_configuration(name)
    cluster.start_node(moved_witness)

    if loses_disk:
        start_with_empty_disk(cluster, "a")
    else:
        cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)
    cluster.stop_node("a")  # This closes the connections from before the publication.
    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)
    cluster.stop_node(other_witnesses[0])

    wait_until(
        lambda: cluster.submit_transaction("a", INCREMENT, timeout_ms=2000)["status"] == "committed", 20
    )


@pytest.mark.parametrize("loses_disk", [True, False], ids=["disk_loss", "down_at_publication"])
@pytest.mark.parametrize("later_generation", [2, 1])
def test_revocation_reaches_a_node_that_lacks_its_publication(start_alliance, loses_disk, later_generation):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    document, witness = cluster.alliance.document, next(iter(cluster.manifest.witnesses))
    for name in ("b", *([] if loses_disk else [witness])):
        cluster.stop_node(name)
    for generation in (2, later_generation):
        document["peers"]["b"]["generation"] = generation
        assert publish(cluster)["a"] == ""

    def list_accepted_peers():
        address = document["witnesses"][witness]["address"]
        key_files = {name: cluster.get_private_directory(name) / "node.pem" for name in "ab"}
        return [name for name, key_file in key_files.items() if accepts_key(cluster, address, key_file)]

    if loses_disk:
        cluster.stop_node(witness)
        start_with_empty_disk(cluster, witness)
    else:
        cluster.start_node(witness)

    wait_until(lambda: list_accepted_peers() == ["a"], 20)
    restart_alone(cluster, witness, loses_disk=False)
    assert list_accepted_peers() == ["a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only other nodes have the publication")
def test_isolated_node_with_an_empty_disk_refuses_a_key_that_a_publication_has_revoked(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    document, witness = cluster.alliance.document, next(iter(cluster.manifest.witnesses))
    cluster.stop_node("b")
    document["peers"]["b"]["generation"] = 2
    publish(cluster)

    restart_alone(cluster, witness, loses_disk=True)

    key_file = cluster.get_private_directory("b") / "node.pem"
    assert not accepts_key(cluster, document["witnesses"][witness]["address"], key_file)


def test_publication_does_not_replace_an_address_that_was_reloaded_after_its_signing(
    start_alliance, tmp_path
):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    launch = Deployment(cluster.directory / "a", "a").create_peer_launch()
    witness = next(iter(cluster.manifest.witnesses))
    store = PublicationStore(tmp_path)
    reloader = Reloader(launch, store)
    publish(cluster)
    partner_store = PublicationStore(cluster.get_private_directory("b") / "data")
    addresses = launch.alliance.addresses | {witness: allocate_address()}
    edited_launch = replace(launch, alliance=replace(launch.alliance, addresses=addresses))

    reloader.reload_files(edited_launch)
    reloader.adopt_publication(partner_store.signed_publication)
    reloader.adopt_report("b", partner_store.build_report(edited_launch))

    assert store.merge_into(edited_launch).alliance.addresses == addresses
