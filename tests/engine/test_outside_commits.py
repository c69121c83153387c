"""The adapter tells the commits of other connections from its own sweeps."""

from contextlib import closing

import apsw
import pytest

from dejima.backends.connect import open_database
from dejima.config.model import Alliance, PeerConfig, Retention


@pytest.mark.parametrize("has_direct_commit", [False, True])
def test_sweep_neither_hides_nor_imitates_a_direct_commit(tmp_path, has_direct_commit):
    alliance, path = Alliance("test", {"a": "main"}, {"main": ("w",)}, {}), tmp_path / "database.db"
    config = PeerConfig("a", "peer.toml", (), "CREATE TABLE login (name)", exempt_tables=("login",))
    retention = Retention.from_files(alliance.settings, config)
    with closing(open_database(alliance, config, f"sqlite:///{path}")) as database:
        database.expire_rows(0.0, retention)
        database.check_server()
        version = database.get_outside_version()

        database.expire_rows(retention.sweep_seconds, retention)
        while path.with_name("database.db-wal").stat().st_size:
            database.expire_rows(retention.sweep_seconds, retention)
        if has_direct_commit:
            with closing(apsw.Connection(str(path))) as connection:
                connection.execute("INSERT INTO login VALUES ('direct')")
        database.check_server()

        assert (database.get_outside_version() != version) == has_direct_commit
