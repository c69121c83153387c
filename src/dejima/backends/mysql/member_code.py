"""Finds what a member's triggers and routines access, and wraps a trigger so that a replay skips it."""

import re
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from dejima.backends.mysql.statements import OWN_PREFIX, parse_supported_statement
from dejima.backends.mysql.syntax import MYSQL_SYNTAX, SESSION_FUNCTIONS, standardize_sql
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE
from dejima.engine.migrations.table_selection import remove_column_names
from dejima.sql.definitions import Trigger
from dejima.sql.errors import StatementError
from dejima.sql.functions import split_names
from dejima.sql.text import quote_name
from dejima.sql.tokens import Tokens, split_words

WRITER_LOCK_SQL = "LEFT(CONCAT('dejima:', DATABASE()), 64)"
IS_WRITER_SQL = f"IS_USED_LOCK({WRITER_LOCK_SQL}) <=> CONNECTION_ID()"
IS_NOT_REPLAY_SQL = f"@@foreign_key_checks OR NOT ({IS_WRITER_SQL})"
"""A user variable cannot mark a replay: MySQL keeps the result of `@name IS NULL` for other connections."""

_WRAPPER_PATTERN = re.compile(rf"IF {re.escape(IS_NOT_REPLAY_SQL)} THEN\s(.*)\s;\sEND IF\s*", re.DOTALL)
_SESSION_WORDS = SESSION_FUNCTIONS | split_names(
    "foreign_key_checks handler nextval savepoint sql_mode time_zone unique_checks"
)
_UNREADABLE_PREFIX = f"{OWN_PREFIX}unreadable "
"""Starts the word that stands for the body of a routine without a visible definition."""
_WORDS_BEFORE_TABLES = split_names("call from insert into join replace update")
_STATEMENT_KEYWORDS = ("insert", "replace", "update", "delete")


class MemberTrigger(NamedTuple):
    name: str
    table: str
    timing: str
    event: str
    body: str
    sql_mode: str
    definer: str
    collation: str
    """That of the connection which created it."""

    def get_own_body(self) -> str | None:
        """Return the body without the wrapper, or None if it has none."""
        return match[1] if (match := _WRAPPER_PATTERN.fullmatch(self.body)) else None

    def get_standard_body(self) -> str:
        return standardize_sql(self.get_own_body() or self.body, self.sql_mode)

    def list_wrapping_statements(self) -> list[str]:
        """Return SQL that recreates the trigger, as the last one of its event, with the wrapper."""
        user, _, host = self.definer.rpartition("@")
        user, host, name, table = (
            f"`{each.replace('`', '``')}`" for each in (user, host, self.name, self.table)
        )
        body = self.get_own_body() or self.body.rstrip("; \n")
        return [
            f"SET NAMES utf8mb4, collation_connection = {self.collation}, sql_mode = '{self.sql_mode}'",
            f"DROP TRIGGER {name}",
            f"CREATE DEFINER = {user}@{host} TRIGGER {name} {self.timing} {self.event} ON {table} "
            f"FOR EACH ROW\nIF {IS_NOT_REPLAY_SQL} THEN\n{body}\n; END IF",
        ]


class CodeAnalyzer:
    def __init__(
        self, relations: Collection[str], routines: Mapping[str, str | None], databases: Collection[str]
    ) -> None:
        """`routines` has the standard SQL of each function and procedure, or None if it is not readable."""
        self._relations, self._routines, self._databases = set(relations), routines, databases

    def _list_words(self, sql: str) -> Iterator[list[str]]:
        """Yield the words of `sql`, and of each routine that it may call."""
        pending, seen_names = [sql], set[str]()
        while pending:
            yield (words := split_words(pending.pop(), MYSQL_SYNTAX))
            pairs = pairwise([*words, ""])
            called = {word if following == "(" else following * (word == "call") for word, following in pairs}
            for name in called.intersection(self._routines) - seen_names:
                seen_names.add(name)
                pending.append(self._routines[name] or quote_name(_UNREADABLE_PREFIX + name))

    def find_relations(self, sql: str) -> set[str]:
        """Return a superset of the tables and views that `sql` and its routines name."""
        return {
            word
            for words in self._list_words(sql)
            for qualifier, dot, word in zip(["", "", *words], ["", *words], words, strict=False)
            if word in self._relations and not (dot == "." and qualifier in ("old", "new"))
        }

    def find_unsupported_construct(self, sql: str) -> str | None:
        """Describe how `sql` or its routines could change rows that no image shows, or the peer's session."""
        for words in self._list_words(sql):
            padded = ["", "", *words, "", "", ""]
            for index in range(len(words)):
                if construct := self._check_word(*padded[index : index + 6]):
                    return construct
        return None

    def _check_word(self, qualifier: str, previous: str, word: str, *following: str) -> str | None:
        if word.startswith(_UNREADABLE_PREFIX):
            return f"routine {word.removeprefix(_UNREADABLE_PREFIX)}, which the peer's account cannot read"
        if previous == "." and qualifier in ("old", "new"):
            return None
        if word.lstrip("@") in _SESSION_WORDS and (
            following[0] in ("(", "=", ":", "for") or word == "savepoint"
        ):
            return word.upper()
        if (previous, word, following[0]) == ("next", "value", "for"):
            return "NEXTVAL"
        if word == "ignore" and previous in ("insert", "update", "delete", "low_priority", "quick"):
            return "IGNORE"
        if following[0] == "." and word not in self._relations and word not in ("old", "new"):
            is_database = previous in _WORDS_BEFORE_TABLES or following[2] == "(" or word in self._databases
            return f"a name that is qualified with database {word}" if is_database else None
        return word if word.startswith(OWN_PREFIX) and word != ABSENT_MEMBER_TABLE else None

    def list_code(self, trigger: MemberTrigger) -> list[str]:
        """Return SQL that names all that `trigger` accesses, and as few columns as possible."""
        body = trigger.get_standard_body()
        with suppress(StatementError):
            return [remove_column_names(sql, MYSQL_SYNTAX) for sql in _split_body(body)[0]]
        return [body]

    def describe_trigger(self, trigger: MemberTrigger, late_columns: Collection[str]) -> Trigger:
        """A body of IF, SET NEW, SIGNAL and single-table writes locks rows. Any other locks its tables.

        The server computes `late_columns` after the BEFORE triggers, so an image lacks the values they read.
        """
        body, is_after = trigger.get_standard_body().strip(), trigger.timing == "AFTER"
        header = (
            f"CREATE TRIGGER {trigger.name} {trigger.timing} {trigger.event} ON {trigger.table} FOR EACH ROW"
        )
        sql = f"{header} {body if body.upper().startswith('BEGIN') else f'BEGIN {body}; END'}"
        events = (trigger.event.lower(),)
        try:
            statements, assigned_columns = _split_body(body)
        except StatementError:
            tables = tuple(sorted(self.find_relations(body)))
            return Trigger(trigger.name, sql, tables, () if is_after else None, events, is_after=is_after)
        if not is_after:
            words = split_words(body, MYSQL_SYNTAX)
            triples = set(zip(words, words[1:], words[2:], strict=False))
            assigned_columns += [name for name in late_columns if ("new", ".", name) in triples]
        return Trigger(trigger.name, sql, (), tuple(assigned_columns), events, tuple(statements), is_after)


def _split_body(body: str) -> tuple[list[str], list[str]]:
    """Return statements that cover the accesses of `body`, and the columns that it assigns.

    Raise `StatementError` for any other construct, such as a variable, which could hide a column.
    """
    tokens, index = Tokens(body, MYSQL_SYNTAX), 0
    statements, assigned_columns = [], []
    while index < len(tokens.items):
        word, end = tokens[index], tokens.find_token(index)
        if word in (";", "begin", "else"):
            end = index
        elif word in ("if", "elseif"):
            end = tokens.find_token(index, "then", "case")
            if tokens[end] != "then":
                raise StatementError("unsupported_statement", "a condition has CASE")
            statements.append(f"SELECT {tokens.get_text(index + 1, end)}")
        elif word == "set" and [each.text for each in tokens.items[index + 1 : index + 5]][:2] == [
            "new",
            ".",
        ]:
            end = tokens.find_token(index, ",")
            if tokens[min(index + 4, end)] != "=":
                raise StatementError("unsupported_statement", "an assignment has no =")
            assigned_columns.append(tokens.get_name(index + 3))
            statements.append(f"SELECT {tokens.get_text(index + 5, end)}")
            if tokens[end] == ",":  # The next assignment is read as a statement of its own.
                tokens.items[end] = tokens.items[end]._replace(text="set")
                end -= 1
        elif word in _STATEMENT_KEYWORDS:
            statements.append(tokens.get_text(index, end))
        elif word not in ("end", "signal"):
            raise StatementError("unsupported_statement", f"a statement starts with {word}")
        index = end + 1
    for sql in statements:
        parse_supported_statement(sql)
    return statements, assigned_columns
