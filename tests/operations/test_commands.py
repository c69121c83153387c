"""Commands that run in the wrong directory, as the wrong user or with wrong arguments."""

import os

import pytest

from dejima import __version__
from dejima.errors import DejimaError
from dejima.tools import postgresql
from tests.support.alliances import create_item_alliance
from tests.support.deployments import DeployedAlliance, invoke_command

NODE_UID = 54321

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")


@pytest.fixture
def deployment(tmp_path):
    """No node is started."""
    return DeployedAlliance(create_item_alliance("ab"), tmp_path)


def test_version_is_that_of_the_package():
    assert invoke_command("--version") == f"dejima {__version__}"


@requires_root
def test_rotation_by_root_keeps_the_files_readable_by_the_node(deployment):
    private_directory = deployment.get_private_directory("a")
    os.chown(private_directory / "node.pem", NODE_UID, -1)

    deployment.issue_certificate("a")
    invoke_command("token", "create", deployment.directory / "a", "a", "--read-only")

    assert {(private_directory / name).stat().st_uid for name in ("node.pem", "read_tokens")} == {NODE_UID}


@requires_root
@pytest.mark.parametrize(("command", "arguments"), [("restore", ["backup"]), ("resynchronize", [])])
def test_root_cannot_replace_the_data_of_another_user(deployment, command, arguments):
    private_directory = deployment.get_private_directory("a")
    os.chown(private_directory / "node.pem", NODE_UID, -1)

    with pytest.raises(DejimaError, match=f"uid={NODE_UID}"):
        invoke_command("peer", command, deployment.directory / "a", "a", *arguments)
    assert not (private_directory / "data").exists()


def test_certificate_hosts_are_names_or_addresses(deployment):
    for host in ("a.example", "*.a.example", "::1", "2001:db8::7"):
        deployment.issue_certificate("a", host)
    for host in ("a.example:7480", "db:7480", "https://a.example", "a.example,b.example", "bücher.example"):
        with pytest.raises(DejimaError, match="one ASCII host name"):
            deployment.issue_certificate("a", host)


def test_cluster_up_refuses_a_deployment(deployment):
    with pytest.raises(DejimaError, match="is a deployment"):
        invoke_command("cluster", "up", deployment.directory / "a")


def test_missing_driver_is_reported_before_a_server_starts(tmp_path, monkeypatch):
    monkeypatch.setattr(postgresql, "find_spec", lambda _: None)

    with pytest.raises(DejimaError, match=r"dejima-peer\[postgres\]"):
        postgresql.create_database(tmp_path, "a")
    assert list(tmp_path.iterdir()) == []


def test_cluster_accepts_a_created_token(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    token = invoke_command("token", "create", cluster.directory, "a", "--read-only")
    invoke_command("reconfigure", cluster.directory)

    headers, body = {"Authorization": f"Bearer {token}"}, {"statements": [{"sql": "DELETE FROM item"}]}
    responses = [cluster.send_request(peer, "POST", "/v1/transactions", headers, json=body) for peer in "ab"]
    assert [response.status_code for response in responses] == [403, 401]
