"""Finds the functions, views and tables whose use may call `nextval` on the sequence of another table."""

from collections.abc import Callable, Collection, Iterable, Mapping, Set
from functools import cache
from typing import Any

from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.sessions.role_code import DYNAMIC_PATTERN

_VERSION_SQL = "SELECT (SELECT max(oid) FROM pg_trigger), (SELECT max(oid) FROM pg_attrdef)"
_TABLE_CALLS_SQL = """SELECT relname, name, sequence_oid::bigint, coalesce(root, table_oid)::bigint FROM (
    SELECT tgrelid, proname, NULL::oid FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE NOT tgisinternal AND tgname !~ '^dejima(_|$)'
    UNION ALL SELECT adrelid, relname, refobjid FROM pg_attrdef
    JOIN pg_depend ON (classid, objid) = ('pg_attrdef'::regclass, pg_attrdef.oid)
    JOIN pg_class ON (refclassid, refobjid) = ('pg_class'::regclass, pg_class.oid) AND relkind = 'S'
    UNION ALL SELECT refobjid, relname, objid FROM pg_sequence JOIN pg_class ON oid = seqrelid
    JOIN pg_depend ON (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'i')
) AS calls (table_oid, name, sequence_oid), CAST(pg_partition_root(table_oid) AS oid) AS root, pg_class
WHERE oid = ANY (ARRAY[table_oid, root]) AND relpersistence <> 't'"""
"""The trigger functions of managed and unmanaged tables, and the sequences of defaults and identities."""
_WRITE_WORDS = ("insert", "update", "delete", "merge")

NameGraph = Mapping[str, set[str]]


class DrawSources:
    def __init__(
        self,
        schema: MemberSchema,
        managed_calls: NameGraph,
        find_names: Callable[[Iterable[str], NameGraph], set[str]],
        list_words: Callable[[str, NameGraph], set[str]],
    ) -> None:
        """`managed_calls` has the names that a write to each managed table can reach."""
        self._managed_calls, self._find_names, self._list_words = managed_calls, find_names, list_words
        tables = [table for name, table in schema.tables.items() if name in schema.shared_names]
        self._table_oids = {table.oid for table in tables}
        self._sequence_oids = {column.sequence_oid for table in tables for column in table.columns.values()}
        self._catalog_version: object = None
        self._rows: frozenset[Any] = frozenset()
        """Those of `_TABLE_CALLS_SQL`."""
        self.version: object = ()
        """Is replaced whenever `list_texts` may give other results."""
        self._code_names, self._table_names = set[str](), set[str]()
        """Those that may lead to `nextval`."""
        self._find_text: Callable[[str, bool], str] = lambda name, is_written: ""
        self.lowercase_names: Collection[str] = ()

    def refresh_names(self, connection: Connection, code_names: Iterable[str], code_version: object) -> None:
        """`code_names` are those of the member's functions and views."""
        if (catalog_version := connection.fetch_rows(_VERSION_SQL)) != self._catalog_version:
            self._rows, self._catalog_version = (
                frozenset(connection.fetch_rows(_TABLE_CALLS_SQL)),
                catalog_version,
            )
        if (version := (code_version, self._rows)) == self.version:
            return
        calls, sequence_names = {name: set(each) for name, each in self._managed_calls.items()}, set[str]()
        for table, name, sequence_oid, table_oid in self._rows:
            if sequence_oid is None:
                calls.setdefault(table, set()).add(name)
            else:
                sequence_names.add(name)  # A private table's sequence must be logged after a draw in a view.
                # A trigger checks the default of a shared table.
                if sequence_oid in self._sequence_oids and table_oid not in self._table_oids:
                    calls.setdefault(table, set()).add(name)

        key_names = {name for _, name, oid, _ in self._rows if oid and oid in self._sequence_oids}

        def is_draw(word: str) -> bool:
            if key_names and DYNAMIC_PATTERN.fullmatch(word):
                return True
            return word in sequence_names or "nextval" in word.lower()  # A string may be dynamic SQL.

        @cache  # Lazy, because the texts of all names have quadratic length.
        def find_text(name: str, is_written: bool) -> str:
            """Return the words of all definitions that `name` reaches, or "" if none draws."""
            words = self._find_names([name], {})
            if is_written or not words.isdisjoint(_WRITE_WORDS):
                words = self._find_names(words, calls)
            if any(map(DYNAMIC_PATTERN.fullmatch, words)):
                words |= key_names  # An argument or a row may supply the command.
            return " ".join(words).lower() if any(map(is_draw, words)) else ""

        code_names = set(code_names)
        names = self._find_callers([*code_names, *calls], calls, is_draw)
        self._find_text = find_text
        self._code_names, self._table_names = names & code_names, names & calls.keys()
        self.lowercase_names = {name.lower() for name in self._code_names | self._table_names}
        self.version = version

    def _find_callers(self, roots: list[str], calls: NameGraph, is_target: Callable[[str], bool]) -> set[str]:
        """Return the names on all paths from `roots` to a target, in linear time."""
        callers: dict[str, list[str]] = {name: [] for name in roots}
        pending = list(callers)
        while pending:
            for word in self._list_words(name := pending.pop(), calls):
                if word not in callers:
                    pending.append(word)
                callers.setdefault(word, []).append(name)
        found, pending = set[str](), list(filter(is_target, callers))
        while pending:
            found.add(name := pending.pop())
            pending += callers.pop(name, ())
        return found

    def list_texts(self, words: Set[str]) -> list[str]:
        """Return the definitions with `nextval` that a statement with `words` can reach."""
        texts = [self._find_text(name, False) for name in words & self._code_names]
        if not words.isdisjoint(_WRITE_WORDS):
            texts += [self._find_text(name, True) for name in words & self._table_names]
        return list(filter(None, texts))
