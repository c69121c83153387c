"""A peer that reopens its database does not continue on an older state of it."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from dejima.engine.interface import Commit
from dejima.errors import DatabaseUnavailableError
from dejima.runtime.tls import TlsIdentity
from dejima.server.peer_storage import PeerStorage
from dejima.tools.endpoints import find_peer_launch
from tests.support.alliances import create_note_alliance
from tests.support.storage import list_storage_parts


def test_reopening_refuses_a_database_that_lacks_commits(start_alliance, postgresql_url, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", database=postgresql_url))
    part = list_storage_parts(cluster, "a")["database"]
    dump = part.save_copy(tmp_path / "dump")
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'private')")
    cluster.stop_node("a")
    launch = find_peer_launch(cluster.directory, "a")
    migration = Commit("migration", [], [], migration="CREATE TABLE other (id int)")

    for reopen_database in (
        lambda database: database.install_shares(launch.alliance, replace(launch.peer, shares=())),
        lambda database: database.apply_migration(migration, database.position + 1, 0.0),
    ):
        with closing(PeerStorage(launch, TlsIdentity(launch))) as storage, closing(storage.managed_database):
            storage.recover_database()
            part.restore_copy(dump)
            with pytest.raises(DatabaseUnavailableError, match="another history"):
                reopen_database(storage.managed_database)

    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT body FROM note") == [("private",)]
