"""Classifies a client's statement by its tokens. The server runs the original text."""

import re
from collections import Counter
from collections.abc import Collection, Sequence
from enum import Enum, auto
from itertools import pairwise
from typing import Any

from msgspec import Struct, structs

from dejima.backends.postgresql.sessions import ddl, guard
from dejima.backends.postgresql.sessions.guard import build_forbidden_error, build_unsupported_error
from dejima.backends.postgresql.sessions.names import MemberNames, is_session_lock_function
from dejima.backends.postgresql.sessions.unmanaged import UnmanagedNames
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.functions import split_names
from dejima.sql.templates import CACHE_SIZE, LONG_SQL_LENGTH
from dejima.sql.tokens import Tokens, fold_name

OUTCOME_SETTING = "dejima.outcome"


class Kind(Enum):
    DATA = auto()
    """May read or write tables."""
    BEGIN = auto()
    COMMIT = auto()
    ROLLBACK = auto()
    SAVEPOINT = auto()
    ROLLBACK_TO = auto()
    UTILITY = auto()
    """Reads and writes no rows."""


class Assignment(Struct, gc=False):
    """SET, RESET or a call of set_config. Each field is a token, or "" for any other expression."""

    name: str
    value: str
    is_local: bool
    value_tokens: Sequence[str] = ()
    """The value may be a list, or be assigned only under a condition."""
    scope: str = ""
    """The last argument of set_config. If it is a parameter, its value overrides `is_local`."""


class SessionStatement(Struct):
    kind: Kind = Kind.DATA
    keyword: str = ""
    query: str = ""
    """The query or write that the statement executes, if any."""
    targets: frozenset[str] = frozenset()
    """The unqualified names of the tables that its text writes."""
    names: frozenset[str] = frozenset()
    """Every word."""
    shared_tables: frozenset[str] = frozenset()
    may_write: bool = False
    """It may change or lock rows."""
    has_write: bool = False
    """It is a write, has a locking clause, or calls a function with a write. It uses the idempotency key."""
    calls_writer: bool = False
    """It names a function of the member that writes."""
    calls_volatile_code: bool = False
    """It names a volatile function of the member, which another connection may have just replaced."""
    runs_unknown_code: bool = False
    has_effect: bool = False
    """It may do something that a rollback undoes and that captured rows do not reproduce."""
    has_session_effect: bool = False
    """It holds a cursor or listens, or calls a function that listens or changes a session setting."""
    holds_cursor: bool = False
    """It is DECLARE ... WITH HOLD."""
    holds_locks: bool = False
    """It takes server locks, or shows row versions, that must last until its changes are visible."""
    forbids_block: bool = False
    block_command: str = ""
    """The name of the command, if it requires a transaction block."""
    is_repeatable: bool = True
    """A rollback undoes all that it does, apart from advancing sequences."""
    needs_write_token: bool = False
    may_notify: bool = False
    """It can reach a function, a view, a policy or a domain that may send a notification."""
    sequence_setter_names: frozenset[str] = frozenset()
    """Those of `names` that lead to `setval`."""
    reads_sequence_value: bool = False
    """It can reach `currval` or `lastval`, which return the result of an earlier write."""
    may_change_session: bool = False
    """It names a function of the member that may change a setting, listen, or hold a cursor."""
    assignments: list[Assignment] = []
    transaction_modes: str = ""
    """The text of the isolation level and the access mode that it sets."""
    savepoint_name: str = ""
    is_chained: bool = False
    is_copy_in: bool = False
    waits_for_locks: bool = True
    """It has neither NOWAIT nor SKIP LOCKED."""
    changes_objects: bool = False
    """It may create, change or drop temporary objects."""
    changes_schema: bool = False
    """It changes permanent objects, unless it has `ddl_targets` and none of them is permanent."""
    ddl_targets: list[str] = []
    """The SQL names of the existing relations that it changes."""
    is_bare: bool = False
    """BEGIN without options, which the peer can answer itself."""
    is_ordinary: bool = False
    """It is a query or a write, and only its `_ORDINARY_FIELDS` differ from their defaults."""
    is_plain_query: bool = False
    """Outside a transaction block, it needs nothing from the peer."""
    is_unmanaged: bool = False
    """It reads or writes only unmanaged tables, and has no other effect."""
    may_reach_managed: bool = True
    """It may use or alter a managed table, or code that the peer has analyzed."""
    prepared_name: str | None = None
    """The statement that PREPARE, EXECUTE or DEALLOCATE names, or "" for all."""
    execute_arguments: list[str] | None = None
    """The token of each argument of EXECUTE, or "" for any other expression."""
    repeated_parameter_indexes: frozenset[int] = frozenset()
    """N - 1 for each `$N` that has several uses."""
    plan: Any = None
    """Whatever the planner derived from `query`."""
    drawless_version: object = None
    """The `DrawSources.version` under which it was found to reach no `nextval`."""
    outcome_key: str = ""
    """The argument of dejima_outcome."""
    assigned_key: str = ""
    """The idempotency key, if the statement is the usual SET of one."""


DEFERRED_WORK = SessionStatement(
    keyword="set", names=frozenset(["set", "constraints"]), query="SET CONSTRAINTS ALL IMMEDIATE"
)
UNKNOWN_STATEMENT = SessionStatement(may_write=True, has_write=True, runs_unknown_code=True, has_effect=True)

_KINDS = {
    **dict.fromkeys(("begin", "start"), Kind.BEGIN),
    **dict.fromkeys(("commit", "end"), Kind.COMMIT),
    **dict.fromkeys(("rollback", "abort"), Kind.ROLLBACK),
    "savepoint": Kind.SAVEPOINT,
    **dict.fromkeys(
        split_names(
            "; analyse analyze close deallocate discard listen notify prepare release "
            "reset set show unlisten vacuum"
        ),
        Kind.UTILITY,
    ),
}
_WRITE_KEYWORDS = split_names("delete insert merge update")
_QUERY_KEYWORDS = _WRITE_KEYWORDS | split_names("( select table values with")
_ORDINARY_FIELDS = split_names(
    "has_write is_plain_query is_unmanaged keyword may_reach_managed may_write names query "
    "repeated_parameter_indexes targets"
)
_EFFECT_KEYWORDS = split_names("analyse analyze discard listen notify unlisten")
_WRITE_TOKEN_KEYWORDS = split_names("analyse analyze do lock notify vacuum")
_UNREPEATABLE_KEYWORDS = split_names("close copy deallocate discard fetch move prepare")
_PARAMETER_PATTERN = re.compile(r"\$[0-9]{1,99}")
_LITERAL_PATTERN = re.compile(
    r"""["'0-9](?:(?<=")([^"]*+")|(?<=')[^']*+'|(?<=[0-9])(?<![\w$\x80-\U0010ffff].)[0-9]*+)"""
)
"""Splitting by it removes strings and integers, and keeps quoted names."""
_COMPLEX_QUOTING_PATTERN = re.compile(r"\\|--|/\*|\$(?![0-9])")
_MAX_SET_CONFIG_TOKEN_COUNT = 1_000_000
"""Bounds the calls times the tokens of a statement, because nested calls take quadratic time."""
_BARE_PATTERN = re.compile(r"begin;?", re.IGNORECASE | re.ASCII)
_SET_KEY_PATTERN = re.compile(
    r"set dejima\.idempotency_key(?: ?= ?| to )('[^'\\]*');?", re.IGNORECASE | re.ASCII
)
_ROW_VERSION_NAMES = split_names("ctid pg_current_xact_id txid_current xmin")
_SETTING_ALIASES = {"authorization": "session_authorization", "schema": "search_path"}


def get_string_value(token: str) -> str | None:
    """Return the value of a plain or dollar-quoted string, or None for any other token."""
    if token.startswith("'"):
        return token[1:-1].replace("''", "'")
    if token.startswith("$") and (tag_length := token.find("$", 1) + 1):
        return token[tag_length:-tag_length]
    return None


def match_key_assignment(sql: str) -> SessionStatement | None:
    """Classify the usual SET of the idempotency key. Its text never repeats, so no cache should hold it."""
    if match := _SET_KEY_PATTERN.fullmatch(sql):
        assignment = Assignment(f"'{guard.IDEMPOTENCY_KEY}'", match[1], False)
        return SessionStatement(Kind.UTILITY, "set", assignments=[assignment], assigned_key=match[1][1:-1])
    return None


def build_outcome_query(key_token: str) -> str:
    """Return the statement that the server runs in place of a call of dejima_outcome."""
    value = f"nullif(pg_catalog.current_setting('{OUTCOME_SETTING}'), '')"
    return f"SELECT {value} AS dejima_outcome FROM (SELECT {key_token}::text) AS argument"


class StatementClassifier:
    def __init__(
        self,
        names: MemberNames,
        unmanaged_names: UnmanagedNames,
        system_functions: Collection[str],
        shared_tables: Collection[str],
    ) -> None:
        self._names = names
        self._unmanaged_names = unmanaged_names
        self._statements_by_shape: dict[tuple[str | None, ...], SessionStatement] = {}
        self._shared_tables = frozenset(shared_tables)
        self._forbidden_functions = frozenset(
            name for name in system_functions if not guard.SESSION_FUNCTION_PATTERN.fullmatch(name)
        )

    def classify_statement(self, sql: str) -> SessionStatement:
        """Describe the single statement `sql`, or raise `StepError` if a client may not run it."""
        if len(sql) >= LONG_SQL_LENGTH or _COMPLEX_QUOTING_PATTERN.search(sql):
            return self._classify_tokens(sql)
        shape, query = tuple(_LITERAL_PATTERN.split(sql)), sql.strip("; \t\r\n")
        if (statement := self._statements_by_shape.get(shape)) is not None:
            return structs.replace(statement, query=query, plan=None, drawless_version=None)
        statement = self._classify_tokens(sql)
        if statement.query == query and "set_config" not in statement.names:
            if len(self._statements_by_shape) >= CACHE_SIZE:
                self._statements_by_shape.clear()
            self._statements_by_shape[shape] = statement
        return statement

    def _classify_tokens(self, sql: str) -> SessionStatement:
        tokens = Tokens(sql, POSTGRESQL_SYNTAX)
        start = next((index for index, token in enumerate(tokens.items) if token.text != ";"), 0)
        tokens.items = (
            tokens.items[start:] + tokens.items[-1:] * 8
        )  # Looking ahead then needs no bounds check.
        keyword = tokens[0]
        statement = SessionStatement(
            _KINDS.get(keyword, Kind.DATA),
            keyword,
            has_effect=keyword in _EFFECT_KEYWORDS,
            has_session_effect=keyword in ("discard", "listen", "unlisten"),
            is_bare=_BARE_PATTERN.fullmatch(sql) is not None,
            is_repeatable=keyword not in _UNREPEATABLE_KEYWORDS,
            needs_write_token=keyword in _WRITE_TOKEN_KEYWORDS,
            forbids_block=keyword == "vacuum" or (keyword, tokens[1]) == ("discard", "all"),
        )
        self._add_words(statement, tokens)
        if statement.kind is Kind.DATA:
            self._add_command(statement, tokens, 0)
        else:
            _add_control_command(statement, tokens)
        if statement.query and _names_temporary_function(statement, tokens):
            statement.may_write = statement.runs_unknown_code = statement.has_effect = True
            statement.has_write = True
        if statement.may_write and not statement.names.isdisjoint(self._names.effect_names):
            statement.has_effect |= not statement.changes_schema
        needs_peer = bool(
            statement.shared_tables
            or statement.assignments
            or statement.needs_write_token
            or statement.outcome_key
        )
        statement.is_plain_query = keyword in _QUERY_KEYWORDS and not (statement.may_write or needs_peer)
        statement.is_unmanaged = (
            (keyword in _QUERY_KEYWORDS or keyword == "copy")
            and not (
                needs_peer or statement.has_effect or statement.calls_writer or statement.runs_unknown_code
            )
            and self._unmanaged_names.is_unmanaged(statement.names, statement.targets)
        )
        is_analyzed = not statement.runs_unknown_code and keyword in _QUERY_KEYWORDS
        if is_analyzed or (statement.changes_schema and ddl.changes_only_storage(tokens)):
            statement.may_reach_managed = not statement.names.isdisjoint(self._unmanaged_names.managed_names)
        if statement.may_write and "for" in statement.names:
            statement.holds_locks |= not statement.names.isdisjoint(self._unmanaged_names.relation_names)
        statement.is_ordinary = keyword in _QUERY_KEYWORDS and statement == SessionStatement(
            **{name: getattr(statement, name) for name in _ORDINARY_FIELDS}
        )
        return statement

    def _add_words(self, statement: SessionStatement, tokens: Tokens) -> None:
        """Check and record what a word means wherever it occurs."""
        texts = [token.text for token in tokens.items]
        words = [tokens.get_name(index) if text[0] == '"' else text for index, text in enumerate(texts)]
        guard.check_words(words, self._forbidden_functions)
        if "&" in texts and any(
            pair == ("u", "&") and texts[index + 2][0] == '"' for index, pair in enumerate(pairwise(texts))
        ):
            raise build_unsupported_error("identifiers with Unicode escapes are not supported")
        names = statement.names = statement.names.union(
            word for word, text in zip(words, texts, strict=True) if text[0] not in "'$0123456789"
        )
        use_counts = Counter(int(text[1:]) - 1 for text in texts if _PARAMETER_PATTERN.fullmatch(text))
        statement.repeated_parameter_indexes = frozenset(
            key for key, count in use_counts.items() if count > 1
        )
        statement.shared_tables = names & self._shared_tables
        statement.holds_locks |= not names.isdisjoint(_ROW_VERSION_NAMES)
        statement.calls_writer = not names.isdisjoint(self._names.writer_names)
        if not names.isdisjoint(writer_names := self._names.possible_writer_names):
            statement.has_write |= any(word in writer_names and text == "(" for word, text in pairwise(words))
        statement.may_notify = statement.kind is Kind.DATA and not names.isdisjoint(
            self._names.possible_notifier_names
        )
        statement.sequence_setter_names = names & self._names.sequence_setter_names
        statement.reads_sequence_value = not names.isdisjoint(self._names.sequence_reader_names)
        statement.may_change_session = not names.isdisjoint(self._names.setter_names)
        if not names.isdisjoint(restricted_names := self._names.write_token_names):
            statement.needs_write_token |= any(
                word in restricted_names and (text == "(" or word in self._names.view_names)
                for word, text in pairwise(words)
            )
        for name in (name for name in names if name.startswith("pg_")):
            statement.has_effect |= name == "pg_notify"
            statement.holds_locks |= "advisory_xact_lock" in name
            statement.needs_write_token |= name == "pg_notify"
            statement.is_repeatable &= not is_session_lock_function(name)
        statement.is_repeatable &= names.isdisjoint(self._names.session_lock_names)
        if not names.isdisjoint(effect_names := self._names.session_effect_names):
            statement.has_session_effect |= any(
                word in effect_names and text == "(" for word, text in pairwise(words)
            )
        statement.calls_volatile_code = not names.isdisjoint(self._names.volatile_names)
        if "set_config" in names:
            if words.count("set_config") * len(words) > _MAX_SET_CONFIG_TOKEN_COUNT:
                raise build_unsupported_error("the statement has too many calls of set_config for its length")
            statement.assignments += [
                _parse_set_config(tokens, index) for index, word in enumerate(words) if word == "set_config"
            ]

    def _add_command(self, statement: SessionStatement, tokens: Tokens, start: int) -> None:
        keyword = tokens[start]
        if (keyword, tokens[start + 1], tokens[start + 2]) == ("select", "dejima_outcome", "(") and not start:
            closing = tokens.find_token(3)
            statement.outcome_key = _get_argument(tokens, 3, closing)
            if not statement.outcome_key or tokens[closing + 1] != ";":
                raise build_unsupported_error(
                    "expected SELECT dejima_outcome(KEY), with a string or a parameter"
                )
        elif keyword in _QUERY_KEYWORDS:
            self._add_query(statement, tokens, start, tokens.find_token(start))
        elif keyword == "explain":
            has_options = tokens[start + 1] == "(" and tokens[start + 2] not in _QUERY_KEYWORDS
            start = tokens.find_token(start + 2) + 1 if has_options else start + 1
            while tokens[start] in ("analyze", "analyse", "verbose", "explain"):
                start += 1
            self._add_command(statement, tokens, start)
        elif keyword == "declare":
            query_start = tokens.find_token(start + 2, "for") + 1
            if (tokens[query_start - 3], tokens[query_start - 2]) == ("with", "hold"):
                statement.has_effect = statement.has_session_effect = statement.holds_cursor = True
            self._add_query(statement, tokens, query_start, tokens.find_token(query_start))
        elif keyword == "copy":
            self._add_copy(statement, tokens, start + 1)
        elif keyword == "execute":
            statement.prepared_name = tokens.get_name(start + 1)
            items = tokens.split_list(start + 2) if tokens[start + 2] == "(" else []
            statement.execute_arguments = [_get_argument(tokens, *item) for item in items]
            statement.may_write = statement.runs_unknown_code = "" in statement.execute_arguments
        elif ddl.is_concurrent(
            tokens, is_managed=not statement.names.isdisjoint(self._unmanaged_names.managed_names)
        ):
            statement.ddl_targets = ddl.list_targets(tokens, start) if keyword == "drop" else []
            statement.kind, statement.forbids_block, statement.needs_write_token = Kind.UTILITY, True, True
        elif keyword in ddl.DDL_KEYWORDS:
            self._add_ddl(statement, tokens, start)
        elif keyword == "lock":
            statement.holds_locks = True
        elif keyword not in ("fetch", "move"):
            statement.may_write = statement.runs_unknown_code = True
            if keyword == "do":
                self._add_code(statement, tokens, 3 if tokens[1] == "language" else 1)

    def _add_query(self, statement: SessionStatement, tokens: Tokens, start: int, stop: int) -> None:
        statement.query = tokens.get_text(start, stop)
        statement.may_write = not statement.names.isdisjoint(self._names.volatile_names)
        statement.targets = frozenset(
            tokens.get_name(ddl.find_name_end(tokens, index + 1))
            for index in range(start, stop)
            if tokens[index] in _WRITE_KEYWORDS and _starts_command(tokens, index, start)
        )
        statement.has_write |= bool(statement.targets)
        for index in range(start, stop):
            word, previous = tokens[index], tokens[index - 1]
            if word in _WRITE_KEYWORDS or (word == "share" and previous in ("for", "key")):
                statement.may_write = True
                statement.has_write |= previous in ("for", "key")
            elif word == "nowait":
                statement.waits_for_locks = False
            elif (previous, word) == ("skip", "locked"):
                statement.waits_for_locks, statement.holds_locks = False, True
            elif word == "into" and previous not in ("as", "."):
                is_write = previous in ("insert", "merge") and _starts_command(tokens, index - 1, start)
                if not is_write:
                    statement.changes_schema = not ddl.is_temporary(tokens, index + 1)
                    _mark_ddl(statement)

    def _add_ddl(self, statement: SessionStatement, tokens: Tokens, start: int) -> None:
        _mark_ddl(statement)
        if tokens[start] == "create" and ddl.is_temporary(tokens, start + 1):
            return
        if ddl.is_temporary_function(tokens, start):
            statement.has_effect = True
            return self._check_function(tokens, start)
        statement.changes_schema, statement.ddl_targets = True, ddl.list_targets(tokens, start)
        if tokens[start] != "truncate" and ddl.get_object_kind(tokens, start) in ("function", "procedure"):
            self._check_function(tokens, start)

    def _check_function(self, tokens: Tokens, start: int) -> None:
        function = SessionStatement()
        if tokens[index := tokens.find_token(start, "as")] == "as" and tokens[start] == "create":
            self._add_code(function, tokens, index + 1)
        function.assignments += [
            _parse_set(tokens, index) for index in range(tokens.find_token(0)) if tokens[index] == "set"
        ]
        for assignment in function.assignments:
            guard.check_setting(
                fold_name(assignment.name.strip("'")),
                "".join(assignment.value_tokens).replace("'", "") or None,
            )
            if not assignment.name.startswith("'"):
                raise build_unsupported_error("a new function must name each setting that it changes")

    def _add_copy(self, statement: SessionStatement, tokens: Tokens, start: int) -> None:
        start += tokens[start] == "binary"
        direction = tokens.find_token(start, "from", "to")
        if tokens[direction] not in ("from", "to"):
            return
        if tokens[direction + 1] not in ("stdin", "stdout"):
            raise build_forbidden_error(
                "COPY cannot use a file or a program of the server; use STDIN or STDOUT"
            )
        if tokens[start] == "(":
            return self._add_query(statement, tokens, start + 1, direction - 1)
        table = tokens.get_text(start, tokens.find_token(start, "(", "from", "to"))
        if tokens[direction] == "from":
            statement.is_copy_in = statement.may_write = statement.has_write = True
            statement.targets = frozenset([tokens.get_name(ddl.find_name_end(tokens, start))])
        statement.query = (
            f"INSERT INTO {table} DEFAULT VALUES" if statement.is_copy_in else f"SELECT * FROM {table}"
        )

    def _add_code(self, statement: SessionStatement, tokens: Tokens, body_index: int) -> None:
        """Apply the same checks to the body of DO or of a new function."""
        code = get_string_value(tokens.get_text(body_index, body_index + 1))
        language = tokens.get_name(tokens.find_token(0, "language") + 1)
        if code is None or tokens[body_index + 1].startswith("'") or language not in ("plpgsql", "sql", ";"):
            raise build_unsupported_error("code must be SQL or PL/pgSQL in one plain or dollar-quoted string")
        body = Tokens(code, POSTGRESQL_SYNTAX)
        body.items += body.items[-1:] * 8
        self._add_words(statement, body)
        has_write = statement.calls_writer
        for index in range(len(body.items) - 8):
            word, is_first = body[index], body[index - 1] in (";", "begin", "else", "loop", "then")
            is_command = is_first and body[index + 1] not in (":", "=", ".", "[")
            has_write |= word in _WRITE_KEYWORDS and (is_command or _starts_command(body, index, 0))
            is_dynamic = word == "execute" and not (
                statement.changes_schema
                and body[index + 1] in ("function", "procedure")
                and body[index + 2] not in "(;|"
            )
            if is_dynamic or (is_command and word in ("copy", "do", "prepare")):
                raise build_unsupported_error(f"code from a client cannot contain {word.upper()}")
            if is_command and word in ("set", "reset"):
                statement.assignments.append(_parse_set(body, index))
            elif is_command and word in ddl.DDL_KEYWORDS:
                if ddl.get_object_kind(body, index) in ("function", "procedure"):
                    raise build_unsupported_error("code from a client cannot define functions")
                statement.changes_schema = True
                _mark_ddl(statement)
        statement.has_write |= has_write
        if statement.keyword == "do" and statement.changes_schema and has_write:
            raise build_unsupported_error(
                "a DO block cannot contain both DDL and writes; send them separately"
            )


def _starts_command(tokens: Tokens, index: int, start: int) -> bool:
    """Return whether a command can begin at `index`, in the query that begins at `start`.

    A WITH list ends with a parenthesis, or with the column name that its SEARCH or CYCLE clause defines.
    """
    if index == start or tokens[index - 1] in "()":
        return True
    return tokens[index - 2] in ("set", "using") and tokens[index - 1] not in ("for", "do")


def _names_temporary_function(statement: SessionStatement, tokens: Tokens) -> bool:
    """The server finds such a function only by its qualified name."""
    return any(name.startswith("pg_temp") for name in statement.names) and any(
        tokens[index].lstrip('"').startswith("pg_temp") and tokens[index + 3] == "("
        for index in range(len(tokens.items) - 3)
    )


def _mark_ddl(statement: SessionStatement) -> None:
    if not statement.names.isdisjoint(("inherit", "inherits")):
        raise build_unsupported_error("a table cannot use inheritance")
    statement.may_write = statement.runs_unknown_code = statement.changes_objects = True
    statement.has_write = statement.needs_write_token = True


def _add_control_command(statement: SessionStatement, tokens: Tokens) -> None:
    keyword, second, end = tokens[0], tokens[1], tokens.find_token(0)
    is_two_phase = (keyword, second) == ("prepare", "transaction") and tokens[2] not in ("as", "(")
    if is_two_phase or (keyword in ("commit", "rollback") and second == "prepared"):
        raise build_unsupported_error("the SQL port does not support two-phase commit")
    if statement.kind is Kind.BEGIN or (keyword, second) == ("set", "transaction"):
        statement.transaction_modes = " ".join(tokens[index] for index in range(1, end))
    elif statement.kind in (Kind.COMMIT, Kind.ROLLBACK):
        options = [tokens[index] for index in range(1 + (second in ("work", "transaction")), end)]
        if options == ["and", "chain"] and tokens[end] == ";":
            statement.is_chained, statement.block_command = True, f"{statement.kind.name} AND CHAIN"
        elif keyword == "rollback" and options[:1] == ["to"]:
            statement.kind, statement.block_command = Kind.ROLLBACK_TO, "ROLLBACK TO SAVEPOINT"
            statement.savepoint_name = tokens.get_name(end - 1)
        elif tokens[end] != ";" or options not in ([], ["and", "no", "chain"]):
            statement.kind = Kind.UTILITY  # The server reports the syntax error.
    elif keyword in ("savepoint", "release"):
        statement.block_command = "SAVEPOINT" if keyword == "savepoint" else "RELEASE SAVEPOINT"
        statement.savepoint_name = tokens.get_name(end - 1)
    elif (keyword, second) == ("set", "constraints"):
        statement.kind, statement.query = Kind.DATA, DEFERRED_WORK.query
    elif keyword in ("set", "reset"):
        statement.assignments.append(_parse_set(tokens, 0))
    elif keyword == "prepare":
        statement.prepared_name = tokens.get_name(1)
        query_start = min(tokens.find_token(2, "as") + 1, end)
        statement.query = tokens.get_text(query_start, end)
    elif keyword == "deallocate":
        statement.prepared_name = "" if tokens[end - 1] == "all" else tokens.get_name(end - 1)
    elif keyword == "discard":
        statement.changes_objects = True
        if second == "all":
            statement.prepared_name = ""
            statement.assignments.append(Assignment("'all'", "default", False))


def _parse_set(tokens: Tokens, start: int) -> Assignment:
    end, is_local = tokens.find_token(start), tokens[start + 1] == "local" and tokens[start + 2] != "."
    index = start + 1
    while tokens[index] in ("session", "local") and tokens[index + 1] != ".":
        index += 1
    name = tokens.get_name(index)
    while tokens[index + 1] == ".":
        index += 2
        name += f".{tokens.get_name(index)}"
    value_start = index + 1 + (tokens[index + 1] in ("=", "to"))
    is_default = tokens[start] == "reset" or tokens[value_start] == "default"
    value = "default" if is_default else _get_argument(tokens, value_start, end)
    value_tokens = [tokens.get_text(each, each + 1) for each in range(value_start, end)]
    return Assignment(f"'{_SETTING_ALIASES.get(name, name)}'", value, is_local, value_tokens)


def _parse_set_config(tokens: Tokens, index: int) -> Assignment:
    items = tokens.split_list(index + 1) if tokens[index + 1] == "(" else []
    arguments = [_get_argument(tokens, *item) for item in items]
    if len(arguments) != 3 or not arguments[0].startswith(("'", "$")):
        raise build_unsupported_error(
            "the first argument of set_config must be a plain string or a parameter"
        )
    is_unconditional = index <= 3 and tokens[0] == "select" and tokens[items[-1][1] + 1] == ";"
    name, value, scope = arguments
    return Assignment(
        name,
        value if is_unconditional else "",
        fold_name(scope) in ("true", "'true'", "'t'"),
        [value if value[:1] in "'$" else ""],
        scope,
    )


def _get_argument(tokens: Tokens, start: int, stop: int) -> str:
    """Return the only token from `start` to `stop`, apart from a cast to text, or else ""."""
    has_cast = stop == start + 3 and tokens[start + 1] == "::" and tokens[start + 2] in ("text", "varchar")
    return tokens.get_text(start, start + 1) if stop == start + 1 or has_cast else ""
