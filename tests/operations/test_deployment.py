"""Three members and three witnesses that run from separate directories."""

import shutil
import ssl
import stat
from urllib.parse import urlsplit

import psycopg
import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_item_alliance
from tests.support.clusters import reset_items, run_command
from tests.support.deployments import invoke_command
from tests.support.load import submit_continuously

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"


@pytest.fixture(scope="module", params=[0, 2], ids="http_workers={}".format)
def module_cluster(start_module_alliance, request):
    alliance = create_item_alliance("ab", "bc")
    for peer in alliance.peers.values():
        peer["http_workers"] = request.param
    alliance.peers["b"]["client_certificate_file"] = "node.pem"
    return start_module_alliance(alliance, deployed=True)


@pytest.fixture
def cluster(module_cluster):
    return reset_items(module_cluster)


def test_each_directory_holds_only_its_own_private_files(cluster):
    cluster.commit_transaction("a", INCREMENT)

    assert cluster.query_rows("c", SELECT_VALUE) == [(1,)]
    for name in cluster.manifest.nodes:
        private_directory = cluster.get_private_directory(name)
        assert list((cluster.directory / name).glob("*/*")) == [private_directory]
        assert stat.S_IMODE((private_directory / "node.pem").stat().st_mode) == 0o600
        assert stat.S_IMODE((private_directory / "data").stat().st_mode) == 0o700


def test_commands_reach_a_peer_whose_certificate_names_another_host(cluster):
    cluster.issue_certificate("b", host="localhost")
    cluster.reload_node("b")
    try:
        for command in ("status", "verify", "reconfigure"):
            invoke_command(command, cluster.directory / "b")
    finally:
        cluster.issue_certificate("b")
        cluster.reload_node("b")


def test_explain_uses_the_current_rows_of_a_deployed_peer(cluster):
    cluster.commit_transaction("a", "UPDATE item SET value = 41")
    assert "42" in invoke_command("explain", cluster.directory / "a", "a", "--statement", INCREMENT)


def test_explain_names_a_data_directory_without_a_database(cluster, tmp_path):
    options = ["--statement", INCREMENT, "--data-directory", tmp_path]
    output = invoke_command("explain", cluster.directory / "a", "a", *options)
    assert f"{tmp_path}/database.db does not exist" in output


def test_check_accepts_the_directory_of_a_witness(cluster):
    assert "No errors" in run_command("check", cluster.directory / "witness_1").stdout


def test_sql_port_verifies_with_the_node_certificate(cluster):
    options = {"sslmode": "verify-full", "sslrootcert": cluster.manifest.authority_file}
    with psycopg.connect(cluster.manifest.peers["b"].sql_url, **options) as connection:
        connection.execute(INCREMENT)

    assert cluster.query_rows("c", SELECT_VALUE) == [(1,)]
    with pytest.raises(psycopg.OperationalError, match="TLS"):
        psycopg.connect(cluster.manifest.peers["b"].sql_url, sslmode="disable")


def test_certificates_rotate_without_a_refused_write(cluster):
    url = urlsplit(cluster.manifest.peers["b"].http_url)
    old_certificate = ssl.get_server_certificate((url.hostname, url.port))

    with submit_continuously(cluster, "abc", INCREMENT) as statuses:
        for name in cluster.manifest.nodes:
            cluster.issue_certificate(name)
            assert cluster.reload_node(name) == "credentials_reloaded"
        cluster.stop_node("witness_1")
        cluster.start_node("witness_1")
        cluster.stop_node("witness_2")  # Every majority now uses connections with the new certificates.

    assert set(statuses) == {"committed"}
    assert cluster.query_rows("c", SELECT_VALUE) == [(len(statuses),)]
    assert ssl.get_server_certificate((url.hostname, url.port)) != old_certificate


def test_tokens_rotate_and_never_reach_a_log(cluster):
    def get_status_codes(token):
        headers = {"Authorization": f"Bearer {token}"}
        bodies = {
            "/v1/query": {"sql": SELECT_VALUE},
            "/v1/transactions": {"statements": [{"sql": INCREMENT}]},
        }
        return [
            cluster.send_request("c", "POST", path, headers, json=body).status_code
            for path, body in bodies.items()
        ]

    command = ["token", "create", cluster.directory / "c", "c"]
    write_token, read_token = invoke_command(*command), invoke_command(*command, "--read-only")
    token_file = cluster.get_private_directory("c") / "write_tokens"
    with submit_continuously(cluster, "c", INCREMENT) as statuses:
        cluster.reload_node("c")
        assert (get_status_codes(write_token), get_status_codes(read_token)) == ([200, 200], [200, 403])
        token_file.write_text(token_file.read_text().replace(write_token, ""))
        cluster.reload_node("c")
        assert get_status_codes(write_token) == [401, 401]

    assert set(statuses) == {"committed"}
    log_text = str(cluster.read_log("c"))
    assert not any(
        token in log_text for token in (write_token, read_token, cluster.manifest.peers["c"].token)
    )


def test_failed_reload_keeps_the_previous_credentials(cluster):
    credentials_file = cluster.get_private_directory("a") / "node.pem"
    shutil.copy(cluster.get_private_directory("b") / "node.pem", credentials_file)

    assert cluster.reload_node("a") == "reload_failed"

    cluster.stop_node("b")
    cluster.start_node("b")
    cluster.commit_when_available("a", INCREMENT)
    cluster.issue_certificate("a")


@pytest.mark.parametrize("key", ["http_address", "sql_address", "client_certificate_file"])
def test_reload_refuses_a_change_of_the_client_ports(cluster, monkeypatch, key):
    with monkeypatch.context() as patch:
        patch.delitem(cluster.alliance.peers["b"], key)
        cluster.write_configuration("b")
    event = cluster.reload_node("b")
    cluster.write_configuration("b")

    assert event == "reload_failed"


def test_backup_of_a_missing_database_creates_nothing(cluster, tmp_path):
    process = cluster.run_peer_command("backup", "a", tmp_path / "backup", "--data-directory", tmp_path)

    assert "database.db does not exist" in process.stderr
    assert list(tmp_path.iterdir()) == []


def test_authority_refuses_a_request_for_another_name(cluster, tmp_path):
    invoke_command("certificate", "request", cluster.directory / "a", "a")
    request_file = cluster.get_private_directory("a") / "request.csr"
    options = ["--key-file", cluster.authority_key_file, "--output", tmp_path / "b.crt"]

    with pytest.raises(DejimaError, match="requests the name 'a'; expected 'b'"):
        invoke_command("certificate", "sign", cluster.authority_directory, "b", request_file, *options)
    with pytest.raises(DejimaError, match="was not issued for the request"):
        invoke_command(
            "certificate", "install", cluster.directory / "a", "a", cluster.authority_directory / "b.crt"
        )


@pytest.mark.parametrize("file_name", ["node.pem", "write_tokens"])
def test_secret_that_other_users_can_read_is_refused(cluster, file_name):
    secret_file = cluster.get_private_directory("a") / file_name
    secret_file.chmod(0o644)
    process = cluster.run_peer_command("run", "a")
    secret_file.chmod(0o600)

    assert process.returncode == 1
    assert f"chmod 600 {secret_file}" in process.stderr


def test_database_password_in_a_file_that_other_users_can_read_is_refused(tmp_path):
    alliance = create_item_alliance("ab")
    alliance.peers["a"].update(mirror="none", database="postgresql://a:secret@127.0.0.1/a")
    (alliance.write_directory(tmp_path) / "peers/a/peer.toml").chmod(0o644)

    with pytest.raises(DejimaError, match=r"chmod 600 .*peer\.toml"):
        invoke_command("peer", "run", tmp_path, "a")


def test_second_process_on_one_data_directory_is_refused(cluster):
    process = cluster.run_peer_command("run", "a")

    assert (process.returncode, "in use by another process" in process.stderr) == (1, True)
    cluster.commit_transaction("a", INCREMENT)
