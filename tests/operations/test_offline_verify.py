"""`dejima verify` changes nothing in the database of a stopped peer."""

import pytest

from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command
from tests.support.deployments import invoke_command


@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], ids=["sqlite", "postgresql"], indirect=True)
def test_verify_neither_removes_nor_installs_guards(start_alliance):
    alliance = create_note_alliance("ab")
    cluster = start_alliance(alliance)
    cluster.stop_node("a")
    alliance.peers["a"]["exempt_tables"] = ["note"]
    alliance.write_directory(cluster.directory)
    insert = "INSERT INTO note VALUES (1, 'direct') RETURNING id"

    assert "all copies are equal" in invoke_command("verify", cluster.directory)
    with pytest.raises(Exception, match="is managed by the dejima peer"):
        cluster.query_database("a", insert)

    invoke_command("peer", "uninstall", cluster.directory, "a")
    run_command("verify", cluster.directory)
    assert cluster.query_database("a", "DELETE FROM item WHERE id = 1 RETURNING id") == [(1,)]
