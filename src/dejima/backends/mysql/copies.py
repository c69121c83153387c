"""Copies a member's database to a scratch server, for `dejima check` and its relatives."""

import re
from collections.abc import Container
from contextlib import closing, suppress

from msgspec import msgpack

from dejima.backends.mysql.catalog import ROUTINES_SQL, MemberSchema, read_table_definitions
from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.errors import ServerError
from dejima.backends.mysql.installation import list_table_names
from dejima.backends.mysql.replay import BEGIN_REPLAY_SQL, Replayer, execute_checked
from dejima.backends.mysql.table_images import read_tables
from dejima.config.model import PeerConfig
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name

_DEFINER_PATTERN = re.compile(r"""DEFINER ?= ?(`[^`]*`|"[^"]*")@(`[^`]*`|"[^"]*") """)


def copy_database(source_url: str, target_url: str, *, copies_rows: bool) -> None:
    """Copy all but the peer's own tables and triggers. The target's account becomes the definer."""
    with closing(Connection(source_url)) as source, closing(Connection(target_url)) as target:
        schema = MemberSchema(source, PeerConfig("", "peer.toml", (), None))
        source.execute("SET sql_mode = ''")
        target.execute("SET sql_mode = '', foreign_key_checks = 0")
        for definition in read_table_definitions(source, schema.tables).values():
            target.execute(definition)
        for name, body, _, kind in source.fetch_rows(ROUTINES_SQL):
            if body is not None:
                [(_, sql_mode, sql, *_)] = source.fetch_rows(f"SHOW CREATE {kind} {_quote_name(name)}")
                target.execute(f"SET sql_mode = '{sql_mode}'")
                target.execute(_DEFINER_PATTERN.sub("", sql, count=1))
        target.execute(BEGIN_REPLAY_SQL)
        for (name, *_), chunks in read_tables(source_url, schema.tables.values() if copies_rows else ()):
            for chunk in chunks:
                insertions = [(name, None, row) for row in msgpack.decode(chunk)]
                execute_checked(target, Replayer({name: schema.tables[name]}).list_statements(insertions))
        _create_views(target, {schema.declared_names[name]: sql for name, sql in schema.views.items()})
        for trigger in schema.triggers:
            settings, _, creation = trigger.list_wrapping_statements()
            target.execute(settings)
            target.execute(_DEFINER_PATTERN.sub("", creation, count=1))


def _quote_name(name: str) -> str:
    """Without ANSI_QUOTES."""
    return f"`{name.replace('`', '``')}`"


def _create_views(connection: Connection, views: dict[str, str]) -> None:
    """A view may need a later one. One that cannot be created at all stays absent."""
    remaining_count = None
    while len(views) != remaining_count:
        remaining_count = len(views)
        for name, sql in list(views.items()):
            with suppress(ServerError):
                connection.execute(f"CREATE VIEW {quote_name(name)} AS {sql}")
                del views[name]


def truncate_tables(url: str, names: Container[str]) -> None:
    """TRUNCATE fires no guard."""
    with closing(Connection(url)) as connection:
        tables = (name for name in list_table_names(connection) if fold_name(name) in names)
        connection.execute(";".join([BEGIN_REPLAY_SQL, *(f"TRUNCATE {quote_name(name)}" for name in tables)]))
