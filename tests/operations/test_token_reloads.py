"""SIGHUP adds and revokes the tokens of a peer that `cluster up` has started."""

import psycopg
import pytest

from tests.support.alliances import create_item_alliance
from tests.support.deployments import invoke_command


@pytest.mark.parametrize("worker_count", [0, 1])
def test_sighup_adds_and_revokes_tokens(start_alliance, tmp_path, worker_count):
    def get_status_code(token):
        headers, body = (
            {"Authorization": f"Bearer {token}"},
            {"statements": [{"sql": "UPDATE item SET value = 1"}]},
        )
        return cluster.send_request("a", "POST", "/v1/transactions", headers, json=body).status_code

    alliance = create_item_alliance("ab")
    alliance.peers["a"]["http_workers"] = worker_count
    command = "token", "create", alliance.write_directory(tmp_path), "a"
    old_token, token_file = invoke_command(*command), tmp_path / "peers" / "a" / "write_tokens"
    cluster = start_alliance(tmp_path)
    write_token, read_token = invoke_command(*command), invoke_command(*command, "--read-only")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, password=old_token, autocommit=True) as session:
        token_file.write_text(token_file.read_text().replace(old_token, ""))
        assert cluster.reload_node("a") == "credentials_reloaded"
        tokens = old_token, write_token, read_token, cluster.manifest.peers["a"].token
        assert list(map(get_status_code, tokens)) == [401, 200, 403, 200]
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT 1")

    token_file.write_text("short")
    assert cluster.reload_node("a") == "reload_failed"
    assert get_status_code(write_token) == 200
