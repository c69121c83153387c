"""A promoted standby that is replaced before it has opened PostgreSQL leaves its successor's work alone."""

import asyncio
from contextlib import closing
from functools import partial

import psycopg
import pytest

from dejima.database.postgresql.prepared import INSERT_MARKER_SQL
from dejima.errors import ReplacedError
from dejima.runtime.tls import TlsIdentity
from dejima.server.peer_storage import PeerStorage
from dejima.tools.endpoints import find_peer_launch
from tests.support.alliances import create_note_alliance

PREPARED_QUERY = "SELECT split_part(gid, ':', 3) FROM pg_prepared_xacts WHERE database = current_database()"


class ReplacedPrimary:
    """Confirms its epoch once. Its successor then prepares a transaction."""

    def __init__(self, prepare_transaction):
        self._prepare_transaction = prepare_transaction

    def list_snapshot_sources(self):
        return []

    async def check_not_replaced(self):
        if self._prepare_transaction is None:
            raise ReplacedError("replica 1 has taken over")
        self._prepare_transaction("of_successor")
        self._prepare_transaction = None


def test_replaced_primary_rolls_back_no_transaction_of_its_successor(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql"))
    cluster.stop_node("a")
    launch = find_peer_launch(cluster.directory, "a")

    def prepare_transaction(transaction_id):
        with psycopg.connect(launch.database_url, autocommit=True) as connection:
            connection.execute("BEGIN")
            [(identifier,)] = connection.execute(INSERT_MARKER_SQL.replace("$1", "%s"), [transaction_id])
            connection.execute(f"PREPARE TRANSACTION '{identifier}'")

    prepare_transaction("aborted")
    primary = ReplacedPrimary(prepare_transaction)
    with closing(PeerStorage(launch, TlsIdentity(launch))) as storage, closing(storage.managed_database):
        recovery = storage.retry_while_unavailable(partial(storage.recover_database, primary), primary)
        with pytest.raises(ReplacedError):
            asyncio.run(recovery)

    assert ("of_successor",) in cluster.query_database("a", PREPARED_QUERY)
    cluster.start_node("a")
    assert cluster.query_database("a", PREPARED_QUERY) == []
