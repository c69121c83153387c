"""A promoted standby serves with the credentials that it has loaded, whatever their files contain by then."""

import pytest

from tests.support.alliances import create_note_alliance
from tests.support.replicas import INCREMENT, REPLICAS, find_primary, wait_until_in_sync


@pytest.mark.parametrize("http_workers", [0, 1])
def test_standby_is_promoted_after_a_failed_reload(start_alliance, http_workers):
    alliance = create_note_alliance("ab", client_certificate_file="node.pem", http_workers=http_workers)
    cluster, standby = start_alliance(alliance, deployed=True), REPLICAS[1]
    cluster.alliance.peers["a"]["min_log_copies"] = 1
    cluster.add_standbys("a", 1)
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"
    credentials_file = cluster.directory / standby / "peers/a/node.pem"
    content = credentials_file.read_text()
    credentials_file.write_text(content.replace("CERTIFICATE", "INVALID"))
    assert cluster.reload_node(standby) == "reload_failed"

    cluster.kill_node("a")

    cluster.commit_when_available(find_primary(cluster, [standby]), INCREMENT.format(1))
    credentials_file.write_text(content)
    assert cluster.reload_node(standby) == "credentials_reloaded"
