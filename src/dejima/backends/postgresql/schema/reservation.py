"""Keeps other connections from changing the unmanaged tables of a migration until it is applied."""

from collections.abc import Collection
from contextlib import ExitStack, suppress
from functools import partial

import psycopg

from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection, Session
from dejima.backends.postgresql.scans import execute_trial_run
from dejima.backends.postgresql.schema.installation import LOCK_HOLDER_SETTINGS
from dejima.config.model import PeerConfig
from dejima.engine.migrations.sources import check_sources
from dejima.errors import ConfigurationError, DejimaError

_LOCK_TIMEOUT = "5s"
_TABLES_SQL = """SELECT oid::regclass::text FROM pg_class WHERE oid = ANY (%s::oid[])
AND relkind IN ('p', 'r') AND has_table_privilege(oid, 'DELETE, TRUNCATE, UPDATE') ORDER BY oid"""


def lock_tables(session: Session, table_oids: Collection[int]) -> list[str]:
    """Block other writers of the tables that the peer may write, and return their names."""
    names = [name for (name,) in session.execute(_TABLES_SQL, (list(table_oids),))]
    for name in names:
        session.execute(f"LOCK TABLE {name} IN SHARE ROW EXCLUSIVE MODE")
    return names


def summarize_table(session: Session, sql_name: str) -> list[object]:
    """A `RowReader` that hashes the rows at the server."""
    return list(
        session.execute(f"SELECT sum(hashtextextended(ROW(t.*)::text, 0))::text FROM {sql_name} AS t")
    )


def reserve_tables(url: str, config: PeerConfig, table_oids: list[int], script: str) -> Connection:
    """Return a connection whose open transaction locks the tables, and in which `script` has succeeded once.

    The apply must run in that transaction. Raise `DejimaError` if the script fails. The tables that
    `config` manages stay unlocked, because the peer adds their guards before the apply.
    """
    with ExitStack() as cleanup:
        connection = Connection(url, LOCK_HOLDER_SETTINGS)
        cleanup.callback(connection.close)
        try:
            with connection.open_session() as session:
                session.execute(f"BEGIN; SET LOCAL lock_timeout = '{_LOCK_TIMEOUT}'")
                oids = set(table_oids)
                with suppress(ConfigurationError):
                    oids -= {relation.oid for relation in MemberSchema(session, config).guarded_relations}
                lock_tables(session, oids)
                check_sources(script, partial(summarize_table, session))
                session.execute("SAVEPOINT trial")
                execute_trial_run(session, script)
                session.execute("ROLLBACK TO trial; RELEASE trial; SET LOCAL lock_timeout = 0")
        except psycopg.Error as error:
            raise DejimaError(f"the database refuses it\n  {error}") from None
        cleanup.pop_all()
    return connection
