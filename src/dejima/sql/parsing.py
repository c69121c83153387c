"""The parser entry. Trees serve analysis only: the database runs the original text."""

from functools import lru_cache
from itertools import accumulate

from sqlglot import TokenType, exp
from sqlglot.errors import ParseError, SqlglotError

from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import get_recording_parser_class
from dejima.sql.grammar import get_grammar, get_parser_class
from dejima.sql.syntax import Syntax
from dejima.sql.tokens import fold_name, is_blank, is_parameter
from dejima.sql.tree import QUERY_TYPES, WRITE_TYPES

MAX_TOKEN_COUNT = 100_000
MAX_NESTING_DEPTH = 32

_FIRST_TOKENS = {"SELECT", "VALUES", "TABLE", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE", "MERGE", "("}


def parse_sql(sql: str, syntax: Syntax, *, keeps_text: bool = False) -> exp.Expr:
    """Return the tree of one statement or expression, or raise `StatementError`.

    Identifiers have their catalog names. A placeholder is named as in `sql`, and a positional one `?N`.
    `keeps_text` is for a tree whose parts `render_sql` will render.
    """
    tokens = [" " if token.startswith(("--", "/*")) else token for token in syntax.split_tokens(sql)]
    words = (token.upper() for token in tokens if not is_blank(token))
    if next(words, "") == "REPLACE" and next(words, "") == "INTO":
        tokens.insert(0, "INSERT OR ")
    text = "".join(tokens)
    parameters = _mask_parameters(tokens, syntax)
    parser_class = get_recording_parser_class(syntax) if keeps_text else get_parser_class(syntax)
    grammar = get_grammar(syntax)
    try:
        parser_tokens = grammar.tokenize("".join(tokens))
        for token in parser_tokens:
            if token.start in parameters:
                token.text, token.end = parameters[token.start]
                token.token_type = TokenType.PARAMETER
        texts = [token.text.upper() for token in parser_tokens]
        for index in reversed(range(len(texts))):
            if texts[index : index + 3] == ["OVERRIDING", "SYSTEM", "VALUE"]:  # sqlglot lacks this clause.
                del parser_tokens[index : index + 3]
        trees = list(filter(None, parser_class(dialect=grammar).parse(parser_tokens, text)))
    except (SqlglotError, RecursionError) as error:
        if "maximum recursion depth" in str(error).lower():
            raise StatementError("statement_too_complex", "the statement is nested too deeply") from None
        details = error.errors if isinstance(error, ParseError) else []
        location = f" near {details[0]['highlight']!r} on line {details[0]['line']}" if details else ""
        raise StatementError("syntax_error", f"SQL syntax error{location}") from None
    if not trees:
        raise StatementError("syntax_error", "the statement is empty")
    if len(trees) > 1:
        raise StatementError("multiple_statements", "sql contains several statements: expected one")
    for identifier in trees[0].find_all(exp.Identifier):
        is_folded = syntax.folds_quoted_names or not identifier.quoted
        name = fold_name(identifier.this) if is_folded else identifier.this
        if syntax.max_name_bytes:
            name = name.encode(errors="replace")[: syntax.max_name_bytes].decode(errors="ignore")
        identifier.set("this", name)
    return trees[0]


def parse_statement(sql: str, syntax: Syntax) -> exp.Expr:
    """Return the tree of one query or write within the size limits, or raise `StatementError`."""
    syntax.check_tokens(tokens := syntax.split_tokens(sql))
    _check_tokens([token for token in tokens if not is_blank(token)], syntax)
    tree = parse_sql(sql, syntax)
    if not isinstance(tree, WRITE_TYPES + QUERY_TYPES):
        raise StatementError("unsupported_statement", "the statement is neither a query nor a write")
    if tree.find(exp.Into):
        raise StatementError("unsupported_statement", "SELECT INTO is not supported")
    return tree


parse_view = lru_cache(1024)(parse_statement)
"""Like `parse_statement`, with a cache. The tree must not be modified."""


def _check_tokens(tokens: list[str], syntax: Syntax) -> None:
    while tokens and tokens[-1] == ";":
        tokens.pop()
    if not tokens:
        raise StatementError("syntax_error", "the statement is empty")
    if tokens[0].upper() not in _FIRST_TOKENS:
        raise StatementError(
            "unsupported_statement",
            f"a statement cannot start with {tokens[0][:40]!r}: expected SELECT, INSERT, UPDATE or DELETE",
        )
    if ";" in tokens:
        raise StatementError("multiple_statements", "sql contains several statements: send one per entry")
    if len(tokens) > MAX_TOKEN_COUNT:
        raise StatementError(
            "statement_too_large", f"token_count={len(tokens)} exceeds max_token_count={MAX_TOKEN_COUNT}"
        )
    if any(
        token[1:] and token[0] != syntax.parameter_marker
        for token in filter(syntax.is_native_parameter, tokens)
    ):
        raise StatementError("syntax_error", "parameters must be written as :name")
    depth = max(accumulate((token == "(") - (token == ")") for token in tokens))
    if depth > MAX_NESTING_DEPTH:
        raise StatementError(
            "statement_too_complex", f"nesting_depth={depth} exceeds max_nesting_depth={MAX_NESTING_DEPTH}"
        )


def _mask_parameters(tokens: list[str], syntax: Syntax) -> dict[int, tuple[str, int]]:
    """Hide each parameter's name from sqlglot. Return its `:name` or `?N` and last offset by first offset."""
    parameters = {}
    highest_number = offset = 0
    marker = syntax.parameter_marker
    for index, token in enumerate(tokens):
        name = token if is_parameter(token) else ""
        if token[0] == marker and (token[1:].isdecimal() or token == "?"):
            number = int(token[1:10] or highest_number + 1)
            highest_number = max(highest_number, number)
            name = f"?{number}"
        if name:
            parameters[offset] = name, offset + len(token) - 1
            tokens[index] = ",".ljust(len(token))
        offset += len(token)
    return parameters
