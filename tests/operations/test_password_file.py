"""`cluster up` applies the same check to peer.toml as `peer run`."""

import pytest

from dejima.errors import ConfigurationError
from dejima.tools.cluster import prepare_cluster
from tests.support.alliances import create_item_alliance


@pytest.mark.parametrize("url", ["postgresql://a:secret@127.0.0.1/a", "postgresql:///a?password=secret"])
def test_cluster_refuses_a_database_password_that_other_users_can_read(tmp_path, url):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["database"] = url
    peer_file = alliance.write_directory(tmp_path) / "peers/a/peer.toml"
    peer_file.chmod(0o644)
    with pytest.raises(ConfigurationError, match=r"chmod 600 .*peer\.toml"):
        prepare_cluster(tmp_path)
    peer_file.chmod(0o600)
    assert prepare_cluster(tmp_path).peers.keys() == {"a", "b"}
