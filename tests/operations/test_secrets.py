import logging
import os
import shutil

import pytest
from psycopg.conninfo import conninfo_to_dict

from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.errors import ConfigurationError
from dejima.server.logs import MAX_REPEAT_COUNT, REPEAT_INTERVAL_SECONDS, RepeatFilter
from dejima.tools import credentials
from tests.support.alliances import create_item_alliance, create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import MIRROR_PROCESS, DeployedAlliance, invoke_command


def load_database_url(directory, url):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["database"] = url
    return load_peer(directory, load_alliance(alliance.write_directory(directory)), "a").database


@pytest.mark.parametrize(
    "password", ["x%secret", "x@secret", "x/secret", "1/secret", "x secret", "secret%00"]
)
def test_password_that_libpq_would_quote_is_refused_without_its_text(tmp_path, password):
    with pytest.raises(ConfigurationError, match="percent-encode") as error:
        load_database_url(tmp_path, f"postgresql://peer:{password}@127.0.0.1/taxi")

    assert "secret" not in str(error.value)


@pytest.mark.parametrize(
    "rest", ["", "u:p%25?#:@/taxi", "u@a:1,[::1]:2,b/taxi?sslmode=require&password=x", "/taxi?host=@socket"]
)
def test_urls_of_libpq_are_accepted(tmp_path, rest):
    url = f"postgresql://{rest}"
    conninfo_to_dict(url)

    assert load_database_url(tmp_path, url) == url


def test_credential_files_and_their_directories_are_synced(tmp_path, monkeypatch):
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    create_item_alliance("ab").write_directory(tmp_path)
    credentials.create_authority(tmp_path, tmp_path / "keys" / "key")
    credentials.add_token(tmp_path, "a", read_only=False)

    for name in ("authority.crt", "keys/key", "peers/a/write_tokens"):
        file = tmp_path / name
        assert file.parent.stat().st_ino in synced_inodes[synced_inodes.index(file.stat().st_ino) :]


def test_revoked_certificate_does_not_replace_the_installed_one(tmp_path):
    cluster = DeployedAlliance(create_item_alliance("ab"), tmp_path)
    credentials_file = cluster.get_private_directory("a") / "node.pem"
    expected_content = credentials_file.read_bytes()
    request_file = credentials.create_request(tmp_path / "a", "a")
    (tmp_path / "a.crt").write_bytes(
        credentials.sign_request(
            cluster.authority_directory, "a", request_file, cluster.authority_key_file, [], 9
        )
    )
    cluster.alliance.document["peers"]["a"]["generation"] = 2
    cluster.write_configuration("a")

    with pytest.raises(ConfigurationError, match="revoked generation=1"):
        credentials.install_certificate(tmp_path / "a", "a", tmp_path / "a.crt")
    assert credentials_file.read_bytes() == expected_content


def test_copies_of_a_database_are_private(start_alliance):
    previous_mask = os.umask(0o022)
    try:
        cluster = start_alliance(create_item_alliance("ab"), deployed=True)
        cluster.stop_node("a")
        for command in ("backup", "restore"):
            assert cluster.run_peer_command(command, "a", cluster.directory / "a/backup").returncode == 0
    finally:
        os.umask(previous_mask)

    modes = [file.stat().st_mode & 0o777 for file in (cluster.directory / "a").rglob("*.db")]
    assert len(modes) >= 3 and set(modes) == {0o600}


def test_repeated_warning_is_logged_at_a_bounded_rate():
    repeat_filter = RepeatFilter()

    def is_logged(cause, seconds):
        fields = {"msg": "connection_closed", "levelno": logging.WARNING, "cause": cause, "created": seconds}
        return repeat_filter.filter(logging.makeLogRecord(fields))

    assert sum(is_logged("evicted", 1) for _ in range(100)) == MAX_REPEAT_COUNT
    assert is_logged("expired", 1) and is_logged("evicted", REPEAT_INTERVAL_SECONDS)


def test_mirror_process_disconnects_a_revoked_key(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", mirror=MIRROR_PROCESS), deployed=True)
    cluster.alliance.document["peers"]["a"]["generation"] = 2
    cluster.write_configuration("a")
    cluster.issue_certificate("a")
    for name in ("alliance.toml", "peers/a/node.pem"):
        shutil.copy(cluster.directory / "a" / name, cluster.directory / "a.mirror" / name)

    invoke_command("reconfigure", cluster.directory / "a.mirror")

    wait_until(lambda: cluster.get_status("a")["state"] == "mirror_unavailable")
    assert any("revoked generation=1" in entry.get("cause", "") for entry in cluster.read_log("a.mirror"))
    invoke_command("reconfigure", cluster.directory / "a")
    cluster.commit_when_available("a", "UPDATE item SET value = 1")
