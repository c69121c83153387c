"""The names whose mention tells that a statement may write, or may do more than change rows."""

import re
from collections.abc import Iterable, Mapping
from itertools import accumulate, pairwise, takewhile

from dejima.backends.postgresql.catalog.deparsing import (
    FUNCTION_BODY_SQL,
    DefinitionReader,
    build_expression_sql,
    build_text_sql,
)
from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.sessions.guard import IDEMPOTENCY_KEY
from dejima.backends.postgresql.sessions.role_code import DYNAMIC_PATTERN
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.functions import split_names
from dejima.sql.tokens import split_words

_EFFECT_WORDS = split_names(
    "alter create drop execute hold listen lock notify pg_notify set_config truncate unlisten"
)
_WRITE_WORDS = split_names("delete insert merge update")
_SESSION_WORDS = split_names(
    "current_query current_setting currval inet_client_addr inet_client_port lastval pg_backend_pid "
    "pg_my_temp_schema pg_settings pg_show_all_settings pg_stat_activity pg_stat_get_activity show"
)
_SETTER_PATTERN = re.compile(
    r"""\bwith\s+hold\b | (^|[^\w\s]|\\[nrt]|\b(begin|else|loop|then)\s) \s*
    (set(?!\s+(constraints|local|transaction)\s+[^.\s])|reset|listen|unlisten)\b""",
    re.IGNORECASE | re.MULTILINE | re.VERBOSE,
)
_NOTIFY_PATTERN = re.compile(r"\b(pg_)?notify\b", re.IGNORECASE)
"""These two also match inside strings, which may be dynamic SQL."""
_UNQUOTED_SPECIFIER_PATTERN = re.compile(r"%[-0-9$*]*s")
_COMPUTED_CALL_PATTERN = re.compile(r"%[-0-9$*]*I\w*\s*\(|quote_ident \([^|;]*\| \| '\w*\s*\(", re.IGNORECASE)
"""Matches the words of a command, joined by spaces, in which a parenthesis follows a computed identifier."""
_COMPUTED_IDENTIFIER_PATTERN = re.compile(r"%[-0-9$*]*I|quote_ident", re.IGNORECASE)
_NAME_PATTERN = re.compile(r'"([^"]+)"|(\w+)')
_QUOTING_FUNCTIONS = split_names("quote_ident quote_literal quote_nullable")
_COMMAND_STRING_ENDS = split_names("; into loop using")
_STATEMENT_PREFIXES = split_names("; begin else loop then")
_VIEW_SQL = build_text_sql("pg_get_viewdef(ev_class)", "ev_action", "ev_class")
_TRIGGER_CONDITION_SQL = build_text_sql(
    "substring(pg_get_triggerdef(oid) FROM ' WHEN (.*) EXECUTE ')", "tgqual", "tgrelid"
)
_DEFINITIONS_SQL = f"""
SELECT 'function', proname, {FUNCTION_BODY_SQL}, provolatile = 'v',
    lanname IN ('sql', 'plpgsql')
FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE p.oid >= 16384 AND pronamespace::regnamespace::text <> '{OWN_SCHEMA}'
    AND (prorettype = 'trigger'::regtype
        OR NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e'))
UNION ALL SELECT 'function', proname, 'insert', true, true FROM pg_proc p
WHERE oid >= 16384 AND provolatile = 'v' AND proname !~ 'uuid|random|^gen_salt$|^pgp_'
    AND EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e')
UNION ALL SELECT 'table', ';', refobjid::regproc::text, false, true FROM pg_depend
WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384
    AND classid IN ('pg_operator'::regclass, 'pg_cast'::regclass, 'pg_type'::regclass)
UNION ALL SELECT 'view', relname, {_VIEW_SQL}, false, true
FROM pg_class JOIN pg_rewrite ON ev_class = pg_class.oid AND ev_type = '1'
WHERE ev_class >= 16384 AND relkind = 'v' AND relpersistence <> 't'
UNION ALL SELECT 'table', relname, text, false, true FROM pg_class JOIN (
    SELECT tgrelid, concat(tgfoid::regproc, ' ', {_TRIGGER_CONDITION_SQL})
    FROM pg_trigger WHERE NOT tgisinternal AND tgname !~ '^dejima_'
    UNION ALL (WITH RECURSIVE fired (table_oid, function_oid) AS (
            SELECT tgrelid, tgfoid FROM pg_trigger WHERE tgtype & 1 = 0 AND tgname !~ '^dejima_'
            UNION SELECT confrelid, function_oid FROM fired JOIN pg_constraint ON conrelid = table_oid
            WHERE concat(confupdtype, confdeltype) ~ '[cnd]')
        SELECT table_oid, function_oid::regproc::text FROM fired)
    UNION ALL SELECT adrelid, {build_expression_sql("adbin", "adrelid")} FROM pg_attrdef
    UNION ALL SELECT conrelid, {build_expression_sql("conbin", "conrelid")} FROM pg_constraint
        WHERE conbin IS NOT NULL
    UNION ALL SELECT attrelid, typdefault FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid
        WHERE t.oid >= 16384 AND typdefault IS NOT NULL
    UNION ALL SELECT polrelid, {build_expression_sql("polqual", "polrelid")} FROM pg_policy
    UNION ALL SELECT polrelid, {build_expression_sql("polwithcheck", "polrelid")} FROM pg_policy
) AS expression (relation, text) ON oid = coalesce(pg_partition_root(relation), relation)
WHERE relpersistence <> 't'"""
"""The kind, name and text of each definition, whether it is volatile, and whether the text is its code.

A volatile function of an extension counts as a write. Functions that run without being named belong to ";",
which is a word of every statement. A statement trigger also belongs to each table whose foreign-key actions
fire it, because it runs even if they change no row.
"""
_QUERY_CONDITIONS_SQL = f"""SELECT relname, {build_expression_sql("polqual", "polrelid")}
FROM pg_policy JOIN pg_class ON pg_class.oid = polrelid WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL
UNION ALL SELECT ';', pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid >= 16384"""
"""The conditions that a query can evaluate. It converts values to a domain without naming that."""


class MemberNames:
    """Supersets, by unqualified name, from the words of the member's definitions."""

    def __init__(self, reader: DefinitionReader) -> None:
        references: dict[str, set[str]] = {}
        table_references: dict[str, set[str]] = {}
        command_references: dict[str, set[str]] = {}
        volatile_names, writer_names, effect_names, notice_names = (set[str]() for _ in range(4))
        dynamic_names, setter_names, write_token_names = (set[str]() for _ in range(3))
        lock_names, session_effect_names, notifier_names, identifier_names = (set[str]() for _ in range(4))
        self.view_names: set[str] = set()
        self.references = [references, table_references]
        """By name, the words of the definitions of functions and views, and of tables."""
        self.opaque_names: set[str] = set()
        """The functions whose text does not show which tables they use."""
        for kind, name, text, is_volatile, is_readable in reader.fetch_rows(_DEFINITIONS_SQL):
            words = split_words(text or "", POSTGRESQL_SYNTAX)
            (table_references if kind == "table" else references).setdefault(name, set()).update(words)
            if kind == "view":
                self.view_names.add(name)
            if kind != "table" and _may_change_session(words):
                setter_names.add(name)
            if kind != "table" and _notifies_or_locks(text or "", words):
                write_token_names.add(name)
            if kind == "function" and (
                _runs_computed_sql(words) if is_readable else _NOTIFY_PATTERN.search(text or "")
            ):
                notifier_names.add(name)
            if kind == "function" and any(map(DYNAMIC_PATTERN.fullmatch, words)):
                command_references.setdefault(name, set()).update(
                    quoted or plain.lower() for quoted, plain in _NAME_PATTERN.findall(text)
                )
                if _COMPUTED_IDENTIFIER_PATTERN.search(text):
                    identifier_names.add(name)
            if not is_readable:
                self.opaque_names.add(name)
            if is_volatile or (kind == "function" and "set_config" in words):  # STABLE does not prevent it.
                volatile_names.add(name)
                if not _WRITE_WORDS.isdisjoint(words):
                    writer_names.add(name)
                if "execute" in words or not is_readable:
                    dynamic_names.add(name)
            if _has_effect(words) if is_readable else is_volatile:
                effect_names.add(name)
            if kind == "function" and _has_session_effect(words):
                session_effect_names.add(name)
            if any(map(is_session_lock_function, words)):
                lock_names.add(name)
            if any(("raise", level) in pairwise(words) for level in ("info", "notice", "warning")):
                notice_names.add(name)
        self.volatile_names = add_referrers(volatile_names, [references])
        """The functions and views through which a query may have any effect."""
        self.writer_names = add_referrers(writer_names, [references])
        """Those that lead to the text of a write."""
        self.possible_writer_names = add_referrers(writer_names | dynamic_names, [references])
        """Also those that lead to SQL which no definition shows."""
        self.setter_names = add_referrers(setter_names | self.opaque_names, [references])
        """The functions and views that may change the session beyond the end of a transaction."""
        self.write_token_names = add_referrers(write_token_names, [references])
        """Those that lead to NOTIFY or LOCK, which the server permits in a read-only transaction."""
        implicit_references = {";": set(table_references.get(";", ()))}
        for name, text in reader.fetch_rows(_QUERY_CONDITIONS_SQL):
            implicit_references.setdefault(name, set()).update(split_words(text or "", POSTGRESQL_SYNTAX))
        for name in identifier_names:
            command_references[name] |= self.view_names
        self.possible_notifier_names = add_referrers(
            {"pg_notify", *notifier_names, *write_token_names},
            [references, implicit_references, command_references],
        )
        """Also those that lead to a command which is computed at run time."""
        self.sequence_reader_names = add_referrers({"currval", "lastval"}, [references])
        """The functions and views that may return the session's last value of a sequence."""
        self.sequence_setter_names = add_referrers({"setval"}, [references])
        """Those that lead to `setval`."""
        self.session_names = add_referrers(
            {*_SESSION_WORDS, *self.opaque_names, *dynamic_names}, self.references
        )
        """The words, tables, views and functions whose use may depend on the backend or its settings."""
        self.effect_names = add_referrers(effect_names, [references, table_references])
        """The tables, views and functions whose use in a write may do more than change managed rows."""
        self.session_lock_names = add_referrers(lock_names, self.references)
        """Those whose use may take or release an advisory lock that outlasts a rollback."""
        self.session_effect_names = add_referrers(session_effect_names, [references])
        """The functions whose text listens, or changes a setting other than the key for the session."""
        self.notice_names = add_referrers(notice_names, [references, table_references])


def is_session_lock_function(name: str) -> bool:
    return name.startswith("pg_") and "advisory" in name and "xact" not in name


def _has_effect(words: list[str]) -> bool:
    return any(
        word in _EFFECT_WORDS
        or (word in ("set", "reset") and previous in _STATEMENT_PREFIXES)
        or (word == "(" and previous.startswith(("lo_", "lowrite")))
        or "advisory_xact_lock" in word
        for previous, word in pairwise([";", *words])
    )


def _is_local_call(words: list[str], index: int) -> bool:
    """Return whether the last argument of the `set_config` call at `index` is the literal true."""
    depths = accumulate((each == "(") - (each == ")") for each in words[index + 1 :])
    return words[index + len(list(takewhile(bool, depths)))] == "true"


def _may_change_session(words: list[str]) -> bool:
    return _SETTER_PATTERN.search(" ".join(words)) is not None or any(
        "set_config" in word.lower() and not (word == "set_config" and _is_local_call(words, index))
        for index, word in enumerate(words)
    )


def _has_session_effect(words: list[str]) -> bool:
    for index, (previous, word) in enumerate(pairwise([";", *words])):
        following = words[index + 1 : index + 4]
        if word == "set_config" and following[:1] == ["("] and following[1:2] != [f"'{IDEMPOTENCY_KEY}'"]:
            if not _is_local_call(words, index):
                return True
        elif previous in _STATEMENT_PREFIXES and word in ("listen", "reset", "set", "unlisten"):
            is_local = following[:1] in (["constraints"], ["local"], ["transaction"])
            if not is_local and "".join(following) != IDEMPOTENCY_KEY:
                return True
    return False


def _notifies_or_locks(text: str, words: list[str]) -> bool:
    return ("execute" in words and _NOTIFY_PATTERN.search(text) is not None) or any(
        word == "pg_notify" or (word in ("lock", "notify") and previous in _STATEMENT_PREFIXES)
        for previous, word in pairwise([";", *words])
    )


def _runs_computed_sql(words: list[str]) -> bool:
    return any(
        DYNAMIC_PATTERN.fullmatch(word) and not _is_fixed_command(words[index + 1 :])
        for index, word in enumerate(words)
    )


def _is_fixed_command(words: list[str]) -> bool:
    """Return whether the argument of EXECUTE that `words` begin with has only literals and quoted values."""
    depth, command_words = 0, []
    for previous, word, first_argument in zip(["|", *words], words, [*words[2:], "", ""], strict=False):
        if not depth and word in _COMMAND_STRING_ENDS:
            break
        has_quoted_format = first_argument[:1] == "'" and not _UNQUOTED_SPECIFIER_PATTERN.search(
            first_argument
        )
        is_quoted = word in _QUOTING_FUNCTIONS or (word == "format" and has_quoted_format)
        if not (depth or is_quoted or word[:1] in "'|" or (word == "(" and previous[:1] != "|")):
            return False
        depth += (word == "(") - (word == ")")
        command_words.append(word)
    return _COMPUTED_CALL_PATTERN.search(" ".join(command_words)) is None


def add_referrers(names: set[str], graphs: Iterable[Mapping[str, set[str]]]) -> frozenset[str]:
    """Return `names` and every name whose definition mentions one of them, directly or indirectly."""
    items = [item for graph in graphs for item in graph.items()]
    while referrers := {name for name, words in items if name not in names and not words.isdisjoint(names)}:
        names = names | referrers
    return frozenset(names)
