"""Logs the result of CREATE INDEX CONCURRENTLY and DROP INDEX CONCURRENTLY, without a lock."""

from dejima.backends.postgresql.schema.indexes import INDEX_TABLE, build_restoration, list_definition_queries
from dejima.backends.postgresql.schema.migration_replay import wrap_statement
from dejima.backends.postgresql.sessions.recording import ENCODED_TEXT, decode_text
from dejima.engine.migrations.steps import Requirement
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.protocol.interface import Captured


async def capture_index_command(channel: Channel, sql: str) -> Captured:
    """Return a commit that has the effect of the finished command `sql` on a restored backup."""
    *queries, last_query = list_definition_queries(sql)
    columns = ", ".join(map(ENCODED_TEXT.format, ("name", "definition")))
    queries.append(f"SELECT {columns} FROM ({last_query}) AS indexes (name, definition)")
    rows = await channel.run_calls(*map(channel.backend.build_call, queries))
    definitions = ([decode_text(value) for value in row] for row in rows)
    # A later row may not fit an index that was dropped since, and must not stop the recovery.
    command = wrap_statement(build_restoration(sql, definitions), Requirement.OPTIONAL)
    return Captured([], [(INDEX_TABLE, None, (command,))])
