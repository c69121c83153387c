"""Commits or rolls back the transactions that sessions have left with PREPARE TRANSACTION.

Such a transaction has rows of unmanaged tables, which no replay could reproduce. It is prepared before its
position is known, so it inserts a marker, and the transaction that stores the position deletes that.
"""

import logging
from collections import deque
from collections.abc import Container, Iterable

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.connection import Connection, Session, build_call
from dejima.backends.postgresql.errors import ServerError, describe_cause
from dejima.errors import DejimaError, LogGapError
from dejima.sql.text import quote_text

MARKERS_TABLE = f"{OWN_SCHEMA}.prepared_commits"
CREATE_MARKERS_SQL = f"CREATE TABLE IF NOT EXISTS {MARKERS_TABLE} (transaction_id text PRIMARY KEY)"
DELETE_MARKER_SQL = f"""WITH deleted AS (DELETE FROM {MARKERS_TABLE} WHERE transaction_id = $1 RETURNING 1)
SELECT 1 / count(*) FROM deleted"""
"""Fails on a server that lacks the committed transaction."""

_PREFIX = "(SELECT 'dejima:' || oid || ':' FROM pg_catalog.pg_database WHERE datname = current_database())"
"""All databases of a server share the identifiers of prepared transactions."""
INSERT_MARKER_SQL = f"INSERT INTO {MARKERS_TABLE} VALUES ($1) RETURNING {_PREFIX} || transaction_id"
"""Returns the argument of PREPARE TRANSACTION."""
_PREPARED_SQL = f"""SELECT substr(gid, length({_PREFIX}) + 1), gid FROM pg_catalog.pg_prepared_xacts
WHERE database = current_database() AND starts_with(gid, {_PREFIX}) AND owner = current_user"""

BLOCKING_LOCK_SQL = """SELECT relation::regclass FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND (
    mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
        AND EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = relation AND tgname ~ '^dejima_')
    OR mode = 'AccessExclusiveLock'
        AND EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = relation AND relpersistence <> 't'))
LIMIT 1"""
"""Returns a relation whose lock would keep a restarted peer from reading views or compiling rules."""
_WAITING_DDL_SQL = f"""WITH locks AS MATERIALIZED (SELECT * FROM pg_catalog.pg_locks)
SELECT DISTINCT waiter.pid FROM ({_PREPARED_SQL}) AS own
JOIN pg_catalog.pg_prepared_xacts AS prepared USING (gid)
JOIN locks AS owner ON owner.transactionid = prepared.transaction AND owner.pid IS NULL
JOIN locks AS held ON held.virtualtransaction = owner.virtualtransaction AND held.pid IS NULL
JOIN locks AS waiter ON (waiter.database, waiter.relation) = (held.database, held.relation)
WHERE NOT waiter.granted AND waiter.locktype = 'relation' AND 0 = ANY (pg_blocking_pids(waiter.pid))
UNION SELECT waiter.pid FROM ({_PREPARED_SQL}) AS own
JOIN pg_catalog.pg_prepared_xacts AS prepared USING (gid)
JOIN locks AS waiter ON waiter.transactionid = prepared.transaction AND NOT waiter.granted
JOIN locks AS held ON (held.pid, held.locktype, held.mode) = (waiter.pid, 'relation', 'AccessExclusiveLock')
JOIN pg_catalog.pg_class ON pg_class.oid = held.relation AND relpersistence <> 't'"""
"""`pg_blocking_pids` reports a prepared transaction as process 0.

The second branch selects transactions that wait for a row while their earlier DDL locks a relation.
"""
_BLOCKING_SQL = f"""WITH locks AS MATERIALIZED (SELECT * FROM pg_catalog.pg_locks)
SELECT DISTINCT own.* FROM ({_PREPARED_SQL}) AS own
JOIN pg_catalog.pg_prepared_xacts AS prepared USING (gid)
JOIN locks AS owner ON owner.transactionid = prepared.transaction AND owner.pid IS NULL
JOIN locks AS held ON held.virtualtransaction = owner.virtualtransaction AND held.pid IS NULL
JOIN locks AS waiter ON waiter.pid = $1 AND NOT waiter.granted AND waiter.locktype = held.locktype
    AND (waiter.transactionid = held.transactionid OR waiter.relation = held.relation)"""
"""Selects the prepared transactions that hold the lock for which backend $1 waits."""
_CONSENT_SQL = f"SELECT 1 FROM {OWN_SCHEMA}.metadata WHERE name = 'accepts_partial_commits'"
"""The operator inserts this row. See docs/managed-tables.md."""
_MAX_DISCARDED_COUNT = 4096

logger = logging.getLogger(__name__)


def check_nothing_is_prepared(connection: Connection) -> None:
    """Raise `DejimaError` if a transaction still waits for the peer. Its locks would block DDL."""
    if identifiers := [identifier for _, identifier in connection.fetch_rows(_PREPARED_SQL)]:
        raise DejimaError(
            f"transactions {identifiers} are still prepared: run the peer until it has resolved them"
        )


def check_resolved(connection: Connection, transaction_ids: Container[str]) -> None:
    """Raise `DejimaError` if a command would have to give up one of `transaction_ids`."""
    identifiers = [
        identifier for each, identifier in connection.fetch_rows(_PREPARED_SQL) if each in transaction_ids
    ]
    if identifiers:
        raise DejimaError(
            f"transactions {identifiers} are still prepared and may have committed: start the peer with its "
            "complete log, or restore a later state of the server. To roll them back, pass --discard-log."
        )


def cancel_waiting_ddl(connection: Connection) -> None:
    """Only a started peer resolves its prepared transactions, and a start would queue behind this DDL."""
    for (pid,) in connection.fetch_rows(_WAITING_DDL_SQL):
        try:
            connection.fetch_rows("SELECT pg_cancel_backend($1)", pid)
            logger.warning("waiting_ddl_canceled", extra={"backend_pid": pid})
        except ServerError as error:
            cause = f"cancel backend {pid}, which waits for a prepared transaction: {describe_cause(error)}"
            logger.warning("start_blocked", extra={"cause": cause})


def roll_back_blocking(connection: Connection, writer_pid: int, transaction_ids: Container[str]) -> None:
    """Roll back those of `transaction_ids` that block the apply in backend `writer_pid`.

    They were aborted: otherwise their locks would have blocked the first apply of that commit too.
    """
    for transaction_id, identifier in connection.fetch_rows(_BLOCKING_SQL, writer_pid):
        if transaction_id in transaction_ids:
            connection.execute_command(*build_call(f"ROLLBACK PREPARED {quote_text(identifier)}"))


def has_prepared_transaction(session: Session) -> bool:
    return bool(session.execute(_PREPARED_SQL).rowcount)


class PreparedTransactions:
    """Its methods raise `StorageError`, and can then be repeated."""

    def __init__(self, connection: Connection) -> None:
        markers = connection.fetch_rows(f"SELECT transaction_id FROM {MARKERS_TABLE}")
        self.transaction_ids = {row[0] for row in (*markers, *connection.fetch_rows(_PREPARED_SQL))}
        """Those that may be prepared or committed in the server, and may still get a position."""
        self._discarded_ids: deque[str] = deque(maxlen=_MAX_DISCARDED_COUNT)

    def discard_transactions(self, transaction_ids: Iterable[str]) -> bool:
        """Leave `transaction_ids` to `roll_back_discarded`. Return whether any of them may be prepared."""
        discarded_ids = self.transaction_ids.intersection(transaction_ids)
        self.transaction_ids -= discarded_ids
        self._discarded_ids += discarded_ids
        return bool(discarded_ids)

    def commit_transaction(self, connection: Connection, transaction_id: str) -> bool:
        """Return whether the server has the transaction's rows. One that was restored may have lost them.

        Raise `LogGapError` in that case, unless the operator accepts a commit of only the managed rows.
        """
        identifiers: dict[str, str] = dict(connection.fetch_rows(_PREPARED_SQL))
        if identifier := identifiers.get(transaction_id):
            connection.execute_command(*build_call(f"COMMIT PREPARED {quote_text(identifier)}"))
            return True
        if connection.fetch_rows(f"SELECT 1 FROM {MARKERS_TABLE} WHERE transaction_id = $1", transaction_id):
            return True
        if not connection.fetch_rows(_CONSENT_SQL):
            raise LogGapError(
                f"the server lacks the unmanaged rows of transaction {transaction_id}, which no log has. "
                'Restore a later state of it, or see "Lost unmanaged rows" in docs/managed-tables.md'
            )
        cause = f"the server has lost transaction {transaction_id}, so only its managed rows are committed"
        logger.error("prepared_transaction_lost", extra={"cause": cause})
        return False

    def roll_back_discarded(self, connection: Connection, *, has_writer_lock: bool) -> None:
        """With `has_writer_lock`, also roll back what a replaced primary has prepared since the takeover.

        A successor prepares nothing before it has that lock, so `connection` sees none of its transactions.
        """
        for transaction_id, identifier in connection.fetch_rows(_PREPARED_SQL):
            is_orphan = has_writer_lock and transaction_id not in self.transaction_ids
            if is_orphan or transaction_id in self._discarded_ids:
                connection.execute_command(*build_call(f"ROLLBACK PREPARED {quote_text(identifier)}"))
