"""Splits scripts, and rewrites what PostgreSQL drivers add to a statement. This is lexical work only.

`$1` becomes `:p1`. A `::` cast of a parameter or a string becomes a conversion of the bound
value, since SQLite's own CAST gives an unknown type name numeric affinity and would turn a UUID into 0.
"""

import re

from msgspec import Struct

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sqlite_sessions.binding import convert_numeric
from dejima.frontends.sqlite_sessions.values import (
    CONVERTED_TYPES,
    FULL_PRECISIONS,
    NUMERIC_OID,
    OIDS_BY_NAME,
    Cast,
    decode_value,
)
from dejima.sql.locking import list_locking_clauses
from dejima.sql.tokens import Tokens

MAX_PARAMETER_COUNT = 65_535

# Every quoted form also ends at the end of the input, so that matching takes linear time.
STRING = r"'(?:[^']++|'')*+'?"
ESCAPE_STRING = r"(?<![\w$])[Ee]'(?:[^'\\]++|''|\\.?)*+'?"
QUOTED_NAME = r'"(?:[^"]++|"")*+"?'
NAME = rf"(?:{QUOTED_NAME}|[\w$]++)"
TYPE_NAME = "|".join(sorted(OIDS_BY_NAME.keys() - {"interval"}, key=len, reverse=True))
_ZONE_SUFFIX = r"(?P<zone> with(?:out)? time zone)?"
CAST_PATTERN = re.compile(
    rf"::({TYPE_NAME})\b(?:\((\d{{1,8}})(?:, ?(\d{{1,3}}))?\){_ZONE_SUFFIX})?", re.IGNORECASE | re.ASCII
)
PARAMETER_PATTERN = re.compile(r"\$[0-9]{1,9}")
ESCAPE_PATTERN = re.compile(rb"\\(?:([0-7]{1,3})|x([0-9a-fA-F]{1,2})|(.))", re.DOTALL)
ESCAPED_BYTES = {b"b": b"\b", b"f": b"\f", b"n": b"\n", b"r": b"\r", b"t": b"\t", b"v": b"\v"}
_TEXT_TYPE_NAME = (
    r"uuid|date|jsonb?|timestamptz|timestamp(?: with(?:out)? time zone)?|time(?: without time zone)?"
)
_CAST_END_PATTERN = re.compile(
    rf"(?:\s*::\s*(?P<inner>{_TEXT_TYPE_NAME})(?:\(6\))?)?"
    rf"\s*\bas\s+(?P<type>(?(inner)(?P=inner)|(?:{_TEXT_TYPE_NAME})))"
    rf"(?:\((?P<precision>[0-6])\){_ZONE_SUFFIX})?\s*\)",
    re.IGNORECASE | re.ASCII,
)
"""It follows the operand of a CAST to a type that SQLite stores as text. 6 is the default precision."""
SORTED_INSERT_PATTERN = re.compile(
    r"(?P<target>INSERT INTO [^()']++\([^()']++\)) SELECT p0(?>[^']*? FROM \(VALUES )(?P<rows>.+)"
    r"\) AS imp_sen\((?P<aliases>(?:p\d++, )++)sen_counter\) ORDER BY sen_counter"
)
"""SQLAlchemy's multi-row INSERT, whose column aliases on VALUES SQLite lacks."""
_ANALYSIS_ORDERS = {
    "select": ("from", "select", "where", "having", "order", "group", "limit", "do", "returning"),
    "update": ("update", "from", "where", "returning", "set"),
}
"""The keywords of each statement's clauses, in the order of PostgreSQL's parser/analyze.c."""
_MAX_ANALYSIS_KEY_LENGTH = 96
"""It covers 32 levels of parentheses, and keeps memory linear for deeper nesting."""


class Translation(Struct):
    sql: str
    keyword: str
    """The first keyword after any WITH clause, in upper case."""
    locks_rows: bool
    has_nowait: bool
    reads_client_state: bool
    """The statement may call `last_insert_rowid()` or `changes()`."""
    parameter_count: int = 0
    casts: dict[int, Cast] = {}
    """The removed casts, by parameter index."""
    uncast_indexes: dict[int, bool] = {}
    """For each parameter that occurs without a cast, whether PostgreSQL analyzes such an occurrence first."""
    copied_indexes: frozenset[int] = frozenset()
    """The parameters whose cast converts a copy, so that their other occurrences keep the sent value."""
    constants: dict[str, object] = {}
    """The parameters that replace literals."""
    temporal_constants: dict[str, str] = {}
    """The type of each of `constants` that is a date, a time, a timestamp, a UUID or a decimal in text."""


def split_statements(script: str) -> list[str]:
    """Return the non-empty statements of `script`, without comments."""
    statements: list[list[str]] = [[]]
    for token in SQLITE_SYNTAX.split_tokens(script):
        if token.startswith("/*") and not token[2:].endswith("*/"):
            raise SqlError(errors.SYNTAX_ERROR, "unterminated comment")
        if token == ";":
            statements.append([])
        else:
            statements[-1].append(" " if token.startswith(("--", "/*")) else token)
    return [sql for tokens in statements if (sql := "".join(tokens).strip())]


def get_parameter_name(index: int) -> str:
    return f"p{index + 1}"


def get_copy_name(index: int) -> str:
    return f"cast{index + 1}"


def translate_statement(sql: str, copied_indexes: frozenset[int] = frozenset()) -> Translation:
    tokens = Tokens(sql := _rewrite_sorted_insert(sql), SQLITE_SYNTAX)
    keyword_index = (
        tokens.find_token(0, "select", "values", "into", "update", "delete") if tokens[0] == "with" else 0
    )
    clauses = list_locking_clauses(tokens)
    translation = Translation(
        sql,
        keyword="INSERT" if tokens[keyword_index] == "into" else tokens[keyword_index].upper(),
        copied_indexes=copied_indexes,
        locks_rows=bool(clauses),
        has_nowait=any(tokens[clause.stop - 1] == "nowait" for clause in clauses),
        reads_client_state=any(
            token.text.strip('"`[]') in ("last_insert_rowid", "changes") for token in tokens.items
        ),
    )
    pieces, offset, has_cast = [], 0, dict[int, bool]()
    for index, (text, start, end) in enumerate(tokens.items):
        if text[0] == "'" and tokens.items[index - 1] == ("e", start - 1, start):
            start -= 1
        if text[0] in "'$" or text == "null":
            cast, cast_end = _parse_cast(sql, end)
            is_in_cast = index >= 2 and tokens[index - 2] == "cast" and tokens[index - 1] == "("
            match = _CAST_END_PATTERN.match(sql, end) if is_in_cast else None
            # SQLite's cast yields a number. That of NULL stays if it can type a date or JSON result.
            if match and (text != "null" or match["inner"] or match["type"].lower() == "uuid"):
                cast = _create_cast(match["type"], match["zone"], match["precision"])
                value_sql = _translate_value(sql[start:end], cast, translation) + " "
                start, cast_end = tokens.items[index - 2].start, match.end()
            else:
                value_sql = _translate_value(sql[start:end], cast, translation)
            pieces += [sql[offset:start], value_sql]
            offset = cast_end
            if PARAMETER_PATTERN.fullmatch(text):
                has_cast[index] = cast is not None
    translation.sql = "".join(pieces) + sql[offset:]
    is_mixed = len({(tokens[index], each) for index, each in has_cast.items()}) > len(
        {tokens[index] for index in has_cast}
    )
    first_has_cast = dict[int, bool]()
    for index in sorted(has_cast, key=_list_analysis_keys(tokens).__getitem__) if is_mixed else has_cast:
        parameter_index = int(tokens[index][1:]) - 1
        first_has_cast.setdefault(parameter_index, has_cast[index])
        if not has_cast[index]:
            translation.uncast_indexes[parameter_index] = not first_has_cast[parameter_index]
    return translation


def _list_analysis_keys(tokens: Tokens) -> list[tuple[int, ...]]:
    """Return for each token a sort key that gives the order in which PostgreSQL analyzes the clauses."""
    keys: list[tuple[int, ...]] = []
    prefix: tuple[int, ...] = ()
    clauses: tuple[str, ...] = ()
    query_start, rank, stack = 0, 0, []
    for index, (text, _, _) in enumerate(tokens.items):
        if text in _ANALYSIS_ORDERS and tokens[index - 1] not in ("do", "for", "key"):
            clauses, query_start = _ANALYSIS_ORDERS[text], index
        if text in clauses and tokens[index - 1] != "distinct":
            rank = clauses.index(text)
        keys.append((*prefix, query_start, rank, index))
        if text == "(":
            stack.append((prefix, clauses, query_start, rank))
            prefix, clauses = keys[-1][:_MAX_ANALYSIS_KEY_LENGTH], ()
        elif text == ")" and stack:
            prefix, clauses, query_start, rank = stack.pop()
    return keys


def unquote_string(literal: str) -> str:
    """Return the value of a STRING or an ESCAPE_STRING."""
    prefix, _, body = literal.partition("'")
    parts = re.findall(r"''|'|\\.?|[^'\\]+" if prefix else r"''|'|[^']+", body, re.DOTALL)
    if parts[-1:] != ["'"]:
        raise SqlError(errors.SYNTAX_ERROR, "unterminated string; write a quote in a string as two quotes")
    text = "".join("'" if part == "''" else part for part in parts[:-1])
    if not prefix:
        return text
    if {"\\u", "\\U", "\\v"}.intersection(parts):
        raise SqlError(errors.FEATURE_NOT_SUPPORTED, r"\u, \U and \v are not supported in this string")
    return str(decode_value(unescape_bytes(text.encode()), OIDS_BY_NAME["text"], False))


def unquote_name(name: str) -> str:
    return name[1:-1].replace('""', '"') if name.startswith('"') else name.lower()


def unescape_bytes(data: bytes) -> bytes:
    """Resolve the backslash escapes of an escape string or of COPY's text format."""

    def resolve_escape(match: re.Match[bytes]) -> bytes:
        octal, hexadecimal, character = match.groups()
        if character:
            return ESCAPED_BYTES.get(character, character)
        return bytes([int(octal, 8) & 0xFF if octal else int(hexadecimal, 16)])

    return ESCAPE_PATTERN.sub(resolve_escape, data)


def _rewrite_sorted_insert(sql: str) -> str:
    match = SORTED_INSERT_PATTERN.match(sql)
    if match is None:
        return sql
    *columns, counter = (f"column{index + 1}" for index in range(match["aliases"].count(",") + 1))
    query = f"SELECT {', '.join(columns)} FROM (VALUES {match['rows']}) ORDER BY {counter}"
    return f"{match['target']} {query}{sql[match.end() :]}"


def _parse_cast(sql: str, offset: int) -> tuple[Cast | None, int]:
    """Return the `::` cast at `offset`, if there is one, and the offset after it."""
    if (match := CAST_PATTERN.match(sql, offset)) is None:
        return None, offset
    if sql.startswith("[", match.end()):  # SQLite would read the brackets as an alias.
        raise SqlError(errors.FEATURE_NOT_SUPPORTED, "a cast to an array is not supported")
    return _create_cast(match[1], match["zone"], match[2], match[3]), match.end()


def _create_cast(name: str, zone_suffix: str | None, *modifiers: str | None) -> Cast:
    if (name := (name + (zone_suffix or "")).lower()) not in OIDS_BY_NAME:
        raise SqlError(errors.FEATURE_NOT_SUPPORTED, f"a cast to {name} is not supported")
    oid, modifier_values = OIDS_BY_NAME[name], tuple(map(int, filter(None, modifiers)))
    has_default_precision = name.startswith("time") and modifier_values == FULL_PRECISIONS["timestamp"]
    return Cast(oid, () if has_default_precision else modifier_values)


def _translate_value(text: str, cast: Cast | None, translation: Translation) -> str:
    """Return the SQL that replaces a parameter, a string or NULL, together with its `cast`."""
    if PARAMETER_PATTERN.fullmatch(text):
        if not 0 < (number := int(text[1:])) <= MAX_PARAMETER_COUNT:
            raise SqlError(errors.SYNTAX_ERROR, f"parameter {text} is outside $1 to ${MAX_PARAMETER_COUNT}")
        translation.parameter_count = max(translation.parameter_count, number)
        if cast and translation.casts.setdefault(number - 1, cast) != cast:
            raise SqlError(errors.FEATURE_NOT_SUPPORTED, f"parameter {text} is cast to two types")
        if cast and number - 1 in translation.copied_indexes:
            return f":{get_copy_name(number - 1)}"
        return f":{get_parameter_name(number - 1)}"
    if "'" not in text or (text[0] == "'" and not cast):
        return text
    name, value = f"c{len(translation.constants)}", unquote_string(text)
    value = cast.convert_value(value) if cast else value
    translation.constants[name] = convert_numeric(value) if cast and cast.oid == NUMERIC_OID else value
    is_number = cast and cast.oid == NUMERIC_OID and type(translation.constants[name]) is not str
    if cast and cast.oid in CONVERTED_TYPES and not is_number:
        translation.temporal_constants[name] = CONVERTED_TYPES[cast.oid]
    return f":{name}"
