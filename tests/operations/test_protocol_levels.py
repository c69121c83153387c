"""The authority raises the protocol level of a running alliance. scripts/check-upgrade uses two releases."""

import json
import shutil
from pathlib import Path

import pytest

from dejima import __version__
from dejima.config.alliance import load_alliance
from dejima.errors import ConfigurationError, DejimaError
from dejima.runtime.framing import Capabilities
from dejima.runtime.levels import LEVEL_FILE_NAME
from dejima.tools.manifest import ClusterError
from dejima.tools.publish import needs_level_order, publish_alliance
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.deployments import MIRROR_PROCESS, invoke_command
from tests.support.load import submit_continuously
from tests.support.replicas import create_replicated_alliance, wait_until_in_sync, write_continuously

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"


def get_level_file(cluster, name):
    return Path(cluster.manifest.nodes[name].data_directory, LEVEL_FILE_NAME)


def read_stored_levels(cluster):
    return {
        json.loads(get_level_file(cluster, name).read_bytes())["level"] for name in cluster.manifest.nodes
    }


def test_raise_stops_no_write_and_enables_writers(start_alliance):
    alliance = create_item_alliance("ab", "bc")
    alliance.document["protocol_level"], alliance.peers["a"]["mirror"] = 3, MIRROR_PROCESS
    cluster = start_alliance(alliance, deployed=True)
    document, key_option = cluster.alliance.document, ("--key-file", cluster.authority_key_file)
    status = cluster.get_status("a")
    assert (status["release"], status["protocol_level"]) == (__version__, 3)
    assert status["node_releases"]["a.mirror"] == status["node_releases"]["witness_1"] == __version__

    document["protocol_level"], document["groups"]["ab"]["tables"]["item"]["writers"] = 4, ["a"]
    cluster.write_configuration("a")
    result = run_command("reconfigure", cluster.directory / "a")
    assert (
        "writers: the key needs protocol_level=4, and the level in effect is 3"
        in result.stderr + result.stdout
    )
    assert read_stored_levels(cluster) == {3}

    with submit_continuously(cluster, "abc", INCREMENT) as statuses:
        assert "6 of 6" in invoke_command("alliance", "publish", cluster.authority_directory, *key_option)
        wait_until(lambda: read_stored_levels(cluster) == {4})
    assert set(statuses) == {"committed"}

    cluster.write_configuration("b")
    assert cluster.reload_node("a") == cluster.reload_node("b") == "credentials_reloaded"
    wait_until(lambda: not any(cluster.get_status(name)["changes"] for name in "ab"))
    cluster.stop_node("a")
    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)
    outcome = cluster.submit_transaction("c", INCREMENT)
    assert (outcome["status"], outcome["error"]["code"]) == ("rejected", "not_a_writer")
    cluster.assert_copies_equal()


def test_standbys_and_an_excluded_node_get_the_level_from_other_nodes(start_alliance):
    alliance = create_replicated_alliance()
    alliance.document["protocol_level"] = 3
    cluster = start_alliance(alliance)
    wait_until_in_sync(cluster)
    alliance.document["protocol_level"] = 4
    alliance.write_directory(cluster.directory)
    cluster.stop_node("witness_3")
    with pytest.raises(DejimaError, match=r"nothing was published.*\n  witness_3: "):
        publish_alliance(cluster.directory, None)
    assert read_stored_levels(cluster) == {3}

    with write_continuously(cluster):
        assert "4 of 5" in invoke_command("alliance", "publish", cluster.directory, "--exclude", "witness_3")
        cluster.start_node("witness_3")
        wait_until(lambda: read_stored_levels(cluster) == {4})
    assert f"Release {__version__}: a.standby" in invoke_command("status", cluster.directory)

    alliance.document["protocol_level"] = 3
    alliance.write_directory(cluster.directory)
    with pytest.raises(DejimaError, match="4 is in effect and cannot be lowered"):
        publish_alliance(cluster.directory, None)
    cluster.stop_node("witness_1")
    shutil.rmtree(cluster.manifest.nodes["witness_1"].data_directory)
    cluster.start_node("witness_1")
    wait_until(lambda: get_level_file(cluster, "witness_1").exists() and read_stored_levels(cluster) == {4})


def test_only_the_authority_raises_the_level(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.document["protocol_level"] = 3
    cluster = start_alliance(alliance)
    alliance.document["protocol_level"] = 4
    alliance.write_directory(cluster.directory)
    cluster.stop_node("a")
    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)
    assert "protocol_level=4 of its alliance.toml awaits" in invoke_command("status", cluster.directory)

    cluster.stop_node("witness_1")
    shutil.rmtree(cluster.manifest.nodes["witness_1"].data_directory)
    cluster.start_node("witness_1", wait=False)
    expected_cause = "witness_1 has protocol_level=4 without the authority's signature"
    wait_until(lambda: any(expected_cause in each.get("cause", "") for each in cluster.read_log("witness_2")))
    alliance.document["protocol_level"] = 3
    alliance.write_directory(cluster.directory)
    cluster.stop_node("witness_1")
    cluster.start_node("witness_1")
    assert read_stored_levels(cluster) == {3}

    cluster.stop_node("b")
    get_level_file(cluster, "b").write_text('{"level": 5}')
    with pytest.raises(ClusterError, match=r"has protocol_level=5, but release .* supports levels 3 to 4"):
        cluster.start_node("b")


@pytest.mark.parametrize(
    ("reply", "expected_cause"),
    [
        (Capabilities("0.1.9", 2, 3, 3), "release 0.1.9 supports levels 2 to 3"),
        (
            Capabilities("0.2.0", 3, 4, 3, max_copy_level=3),
            "a standby or its mirror process supports levels up",
        ),
        (
            Capabilities("0.2.0", 3, 4, 3, max_copy_level=0),
            "a standby or its mirror process has not answered",
        ),
        ("Connection refused", "Connection refused"),
    ],
)
def test_raise_needs_the_support_of_every_node_that_is_not_excluded(reply, expected_cause):
    replies = {"a": Capabilities("0.2.0", 3, 4, 3), "b": reply}
    assert not needs_level_order(3, replies, ())
    with pytest.raises(DejimaError, match=f"b: {expected_cause}"):
        needs_level_order(4, replies, ())
    assert needs_level_order(4, replies, ["b"])
    assert needs_level_order(4, replies | {"a": Capabilities("0.2.0", 3, 4, 4, b"signed")}, ())


@pytest.mark.parametrize(
    ("level", "writers", "expected_message"),
    [
        (3, ["a"], r"groups.ab.tables.item.writers: the key needs protocol_level=4"),
        (5, ["a"], r"protocol_level: release .* supports levels 3 to 4, and not 5"),
        (2, ["a"], r"protocol_level: release .* supports levels 3 to 4, and not 2"),
        ("4", ["a"], r"protocol_level: wrong type"),
        (4, ["c"], r"writers: 'c' is not a member of the group"),
        (4, [], r"writers: the list is empty"),
        (4, "a", r"writers: wrong type"),
    ],
)
def test_invalid_level_or_writers_are_refused(tmp_path, level, writers, expected_message):
    alliance = create_item_alliance("ab", "bc")
    alliance.document["protocol_level"] = level
    alliance.document["groups"]["ab"]["tables"]["item"]["writers"] = writers
    with pytest.raises(ConfigurationError, match=expected_message):
        load_alliance(alliance.write_directory(tmp_path))
