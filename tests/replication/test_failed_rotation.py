"""A promoted standby serves with the credentials that it has loaded, whatever their files contain by then."""

import subprocess

import pytest

from dejima.config.idempotency_secret import read_idempotency_secret
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.replicas import INCREMENT, REPLICAS, find_primary, wait_until_in_sync


def start_with_standby(start_alliance, http_workers=0):
    alliance = create_note_alliance("ab", client_certificate_file="node.pem", http_workers=http_workers)
    cluster = start_alliance(alliance, deployed=True)
    cluster.alliance.peers["a"]["min_log_copies"] = 1
    cluster.add_standbys("a", 1)
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"
    return cluster


@pytest.mark.parametrize("http_workers", [0, 1])
def test_standby_is_promoted_after_a_failed_reload(start_alliance, http_workers):
    cluster, standby = start_with_standby(start_alliance, http_workers), REPLICAS[1]
    credentials_file = cluster.directory / standby / "peers/a/node.pem"
    content = credentials_file.read_text()
    credentials_file.write_text(content.replace("CERTIFICATE", "INVALID"))
    assert cluster.reload_node(standby) == "reload_failed"

    cluster.kill_node("a")

    cluster.commit_when_available(find_primary(cluster, [standby]), INCREMENT.format(1))
    credentials_file.write_text(content)
    assert cluster.reload_node(standby) == "credentials_reloaded"


def test_promoted_standby_reports_the_expiry_of_its_loaded_certificate(start_alliance):
    cluster, standby = start_with_standby(start_alliance), REPLICAS[1]
    expected = cluster.get_status("a")["certificate_expiry_time"]
    command = "openssl req -x509 -newkey rsa -nodes -days 1 -subj /CN=a -keyout new.key -out node.pem"
    subprocess.run(command.split(), cwd=cluster.directory / standby / "peers/a", check=True)
    assert cluster.reload_node(standby) == "reload_failed"

    cluster.kill_node("a")

    assert cluster.get_status(find_primary(cluster, [standby]))["certificate_expiry_time"] == expected


def demote_primary(cluster):
    """Let the standby replace a, and wait until a has restarted."""

    def count_starts():
        return sum(entry["event"] == "started" for entry in cluster.read_log("a"))

    start_count = count_starts()
    cluster.pause_node("a")
    find_primary(cluster, REPLICAS[1:2])
    cluster.resume_node("a")
    wait_until(lambda: not cluster.is_running("a") or count_starts() > start_count)
    assert cluster.is_running("a")
    wait_until_in_sync(cluster, REPLICAS[:2])


@pytest.mark.parametrize(
    ("file_name", "is_reloaded", "http_workers"),
    [("node.pem", True, 0), ("node.pem", False, 1), ("peer.toml", True, 0)],
)
def test_demoted_primary_becomes_a_standby_after_a_failed_reload(
    start_alliance, file_name, is_reloaded, http_workers
):
    cluster = start_with_standby(start_alliance, http_workers)
    file = cluster.directory / "a/peers/a" / file_name
    content = file.read_text()
    file.write_text("invalid")
    if is_reloaded:
        assert cluster.reload_node("a") == "reload_failed"

    demote_primary(cluster)

    cluster.kill_node(REPLICAS[1])
    cluster.commit_when_available(find_primary(cluster, ["a"]), INCREMENT.format(1))
    file.write_text(content)
    assert cluster.reload_node("a") == "credentials_reloaded"


def test_demotion_does_not_install_refused_files(start_alliance):
    cluster = start_with_standby(start_alliance)
    file = cluster.directory / "a/peers/a/peer.toml"
    file.write_text(f"feed_retention_seconds = 1000\n{file.read_text()}")
    assert cluster.reload_node("a") == "reload_failed"

    demote_primary(cluster)

    assert cluster.reload_node("a") == "reload_failed"


def test_idempotency_secret_is_derived_from_the_loaded_key(tmp_path):
    key_file, loaded_key = tmp_path / "node.pem", b"PRIVATE KEY-----loaded-----END"
    key_file.write_bytes(loaded_key)
    expected = read_idempotency_secret(key_file)
    key_file.write_text("invalid")
    assert read_idempotency_secret(key_file, loaded_key) == expected
