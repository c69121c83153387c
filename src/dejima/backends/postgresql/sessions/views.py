"""Makes the shared tables available to a session's statements."""

from collections.abc import Iterable, Sequence

from dejima.backends.postgresql.reader import SharedViews
from dejima.backends.postgresql.statements import build_shared_view_sql
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.text import quote_name, quote_names, quote_text
from dejima.sql.tokens import Tokens, split_words

_SCHEMA_CHECK = """IF current_user <> session_user THEN
    SELECT nspname INTO denied_schema FROM (
        SELECT DISTINCT ON (relname) nspname
        FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace AS n ON n.oid = relnamespace
        WHERE relname = ANY ({words}) AND nspname = ANY ({schemas})
        ORDER BY relname, array_position({schemas}, nspname)
    ) AS visible WHERE NOT has_schema_privilege(nspname, 'USAGE');
    IF FOUND THEN
        RAISE insufficient_privilege USING MESSAGE = 'permission denied for schema ' || denied_schema;
    END IF;
END IF"""
"""The server skips a schema that the role may not use, and could find a base table's name in a later one."""


def build_search_path(schemas: Sequence[str]) -> str:
    """Unless pg_temp is listed, a client's temporary tables come first."""
    return ", ".join([*map(quote_name, schemas), "pg_temp"])


def _build_array(names: Iterable[str]) -> str:
    return f"ARRAY[{', '.join(map(quote_text, names))}]::name[]"


class SharedTables:
    def __init__(self, views: SharedViews, schemas: Sequence[str]) -> None:
        """`schemas` are the search path under which the peer defines `views`."""
        self.names = frozenset(views)
        self._views = views
        self._schemas = schemas

    def find_names(self, sql: str) -> frozenset[str]:
        return self.names.intersection(split_words(sql, POSTGRESQL_SYNTAX))

    def list_words(self, names: Iterable[str]) -> list[str]:
        """Return the words in the definitions of `names`."""
        return [word for name in names for word in split_words(self._views[name][1], POSTGRESQL_SYNTAX)]

    def build_view_sql(self, names: Iterable[str], dropped_names: Iterable[str]) -> str:
        """Return one statement that drops the temporary views `dropped_names` and then creates `names`."""
        words, search_path = sorted(set(self.list_words(names))), build_search_path(self._schemas)
        statements = [
            f"PERFORM pg_catalog.set_config('search_path', {quote_text(search_path)}, true)",
            _SCHEMA_CHECK.format(words=_build_array(words), schemas=_build_array(self._schemas)),
            "SET LOCAL client_min_messages = error",
            *(f"DROP VIEW IF EXISTS pg_temp.{quote_name(name)} CASCADE" for name in dropped_names),
            *(
                f"EXECUTE {quote_text(sql)}"
                for name in sorted(names)
                for sql in build_shared_view_sql(name, *self._views[name])
            ),
            "PERFORM pg_catalog.set_config('search_path', path, true)",
            "PERFORM pg_catalog.set_config('client_min_messages', level, true)",
        ]
        variables = (
            "denied_schema text; path text := current_setting('search_path'); "
            "level text := current_setting('client_min_messages')"
        )
        return "DO " + quote_text(f"DECLARE {variables}; BEGIN {'; '.join(statements)}; END")

    def add_definitions(self, query: str, names: Iterable[str]) -> str:
        """Return `query` with a WITH item for each of `names`, for where no view can be created."""
        items = ", ".join(
            f"{quote_name(name)} ({quote_names(self._views[name][0])}) AS NOT MATERIALIZED "
            f"({self._views[name][1]}\n)"
            for name in sorted(names)
        )
        tokens = Tokens(query, POSTGRESQL_SYNTAX)
        if tokens[0] != "with":
            return f"WITH {items} {query}"
        offset = tokens.items[tokens[1] == "recursive"].end
        return f"{query[:offset]} {items}, {query[offset:]}"
