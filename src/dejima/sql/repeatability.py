"""Recognizes statements whose result follows from the rows that they read, in whatever order."""

from collections.abc import Iterable, Iterator, Set

from dejima.sql.functions import split_names
from dejima.sql.tokens import Tokens

_ORDER_DEPENDENT_AGGREGATES = split_names("avg sum total")
"""A sum of floating-point numbers depends on their order."""
_OTHER_WORDS_BEFORE_PARENTHESIS = split_names(
    "all and any array_to_json array_to_string as between bit by case cast char character check date decimal "
    "default else exists extract from if ilike in is join key like make_timestamptz not numeric on or row "
    "select set then time timestamp timestamptz to_char to_date to_number to_tsvector unique unnest using "
    "values varchar varying when where zone"
)
_WORDS_BEFORE_OTHER_NAMES = split_names(":: as references type")
"""The parentheses after the next name hold type modifiers or column names."""
_VARYING_WORDS = split_names(
    "cmax cmin ctid current_catalog current_date current_role current_schema current_time "
    "current_timestamp current_user fetch limit localtime localtimestamp offset oid over "
    "regclass session_user tableoid tablesample user xmax xmin "
    "'now' 'today' 'tomorrow' 'yesterday' 'localtime'"
)
_NUMBERING_WORDS = split_names("bigserial identity serial serial2 serial4 serial8 smallserial")
"""In a statement that adds no column, they are ordinary names."""
_VARYING_PAIRS = {
    *(("=", "default"), ("distinct", "on"), ("on", "conflict"), ("restart", "identity")),
    *(("or", "fail"), ("or", "ignore"), ("or", "replace")),
}
_WRITE_KEYWORDS = split_names("call copy create delete execute insert merge update")
_CONSTRAINT_KEYWORDS = split_names("check constraint foreign primary unique")


def is_repeatable(tokens: Tokens, immutable_functions: Set[str] = frozenset()) -> bool:
    """Return False if in doubt. The caller must examine views and column defaults."""
    keyword, end = tokens[0], len(tokens.items) - 1
    indexes: Iterable[int] = range(end)
    if keyword == "do" and end == 2 and tokens[1].startswith("$"):  # Such as a conditional type change.
        tokens = Tokens(tokens.get_text(1, 2).split("$", 2)[2].rsplit("$", 2)[0], tokens.syntax)
        indexes = range(len(tokens.items) - 1)
        if not (_WRITE_KEYWORDS | _NUMBERING_WORDS).isdisjoint(map(tokens.get_name, indexes)):
            return False
    elif keyword == "alter":
        indexes = list(_list_row_computing_indexes(tokens))
        names = set(map(tokens.get_name, indexes))
        if "add" in names and not names.isdisjoint(_NUMBERING_WORDS):
            return False
    elif keyword == "update":  # Of several rows that UPDATE ... FROM matches, it uses an arbitrary one.
        index = tokens.find_token(0, "from")
        while tokens[index] == "from" and tokens[index - 1] == "distinct":
            index = tokens.find_token(index + 1, "from")
        if tokens[index] == "from":
            return False
    elif keyword in ("create", "insert"):
        start = tokens.find_token(0, "select", "values")
        if tokens[start] == ";" or tokens[1] == "or" or tokens.find_token(0, "with") < start:
            return False
        indexes = range(start + 1, end)
    elif keyword not in ("cluster", "delete", "truncate") and not (
        keyword == "select" and tokens[tokens.find_token(0, "into")] == "into"
    ):
        return False
    return all(_is_constant(tokens, index, immutable_functions) for index in indexes)


def has_constant_result(tokens: Tokens) -> bool:
    """Return whether an expression depends on nothing but the values of columns."""
    return all(_is_constant(tokens, index, frozenset()) for index in range(len(tokens.items) - 1))


def list_called_names(tokens: Tokens) -> list[str]:
    """Return the names that precede a parenthesis."""
    indexes = range(len(tokens.items) - 1)
    return sorted({tokens.get_name(index) for index in indexes if _is_call(tokens, index)})


def _list_row_computing_indexes(tokens: Tokens) -> Iterator[int]:
    """Yield the indexes of an ALTER, without the actions that only set a default or add a constraint."""
    start = 0
    while start < len(tokens.items) - 1:
        end, addition = tokens.find_token(start, ","), tokens.find_token(start, "add", ",")
        if tokens[addition] == "add":
            computes_rows = tokens[addition + 1] not in _CONSTRAINT_KEYWORDS
        else:
            computes_rows = tokens[tokens.find_token(start, "default", ",") - 1] != "set"
        yield from range(start, end) if computes_rows else ()
        start = end + 1


def _is_call(tokens: Tokens, index: int) -> bool:
    return tokens[index + 1] == "(" and (tokens[index][0].isalpha() or tokens[index][0] in '_"`[')


def _is_constant(tokens: Tokens, index: int, immutable_functions: Set[str]) -> bool:
    word, syntax = tokens[index], tokens.syntax
    if word in _VARYING_WORDS or (word, tokens[index + 1]) in _VARYING_PAIRS:
        return False
    if word in syntax.varying_literals:
        return False
    if _is_call(tokens, index) and not (
        (word in syntax.deterministic_functions and word not in _ORDER_DEPENDENT_AGGREGATES)
        or word in _OTHER_WORDS_BEFORE_PARENTHESIS
        or (word, tokens[index + 2]) == ("current_setting", "'timezone'")  # A replay has the same.
        or tokens[index - 1] in _WORDS_BEFORE_OTHER_NAMES
        or tokens.get_name(index) in immutable_functions
    ):
        return False
    is_scalar_subquery = word == "select" and index > 0 and tokens[index - 2] not in ("exists", "in")
    return not (is_scalar_subquery and syntax.has_first_row_subqueries)
