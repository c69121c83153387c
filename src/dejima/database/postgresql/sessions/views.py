"""Makes the shared tables available to a session's statements."""

from collections.abc import Iterable

from dejima.database.postgresql.reader import SharedViews
from dejima.database.postgresql.statements import build_shared_view_sql
from dejima.sql.text import quote_name, quote_names, quote_text
from dejima.sql.tokens import Tokens, split_words


class SharedTables:
    def __init__(self, views: SharedViews, search_path: str) -> None:
        """`search_path` is the one under which the peer defines `views`."""
        self.names = frozenset(views)
        self._views = views
        self._search_path = search_path

    def find_names(self, sql: str) -> frozenset[str]:
        return self.names.intersection(split_words(sql))

    def list_words(self, names: Iterable[str]) -> list[str]:
        """Return the words in the definitions of `names`."""
        return [word for name in names for word in split_words(self._views[name][1])]

    def build_view_sql(self, names: Iterable[str], dropped_names: Iterable[str]) -> str:
        """Return one statement that drops the temporary views `dropped_names` and then creates `names`."""
        statements = [
            f"PERFORM pg_catalog.set_config('search_path', {quote_text(self._search_path)}, true)",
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
            "path text := current_setting('search_path'); "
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
        tokens = Tokens(query, "postgres")
        if tokens[0] != "with":
            return f"WITH {items} {query}"
        offset = tokens.items[tokens[1] == "recursive"].end
        return f"{query[:offset]} {items}, {query[offset:]}"
