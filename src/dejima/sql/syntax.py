"""How one kind of database reads SQL text. An implementation must not import the SQL parser."""

from abc import abstractmethod
from collections.abc import Sequence
from typing import Protocol


class Syntax(Protocol):
    """The parameters of the lexer and the parser. `Dialect` adds what the parsed SQL means."""

    grammar_name: str
    """The name of the sqlglot dialect that the parser extends."""
    name_quotes: str
    """The characters that open a quoted identifier."""
    overrides_grammar_quoting: bool
    """Whether quotes, backslashes and `||` have their standard meaning, unlike in the sqlglot dialect."""
    folds_quoted_names: bool
    """Whether a quoted identifier ignores letter case, as an unquoted one does."""
    max_name_bytes: int | None
    """The length to which the database truncates an identifier."""
    parameter_marker: str
    """The character before the number of a positional parameter."""
    has_locking_clauses: bool
    """Whether the database accepts clauses such as FOR UPDATE."""
    has_typed_casts: bool
    """Whether a cast names a type, and is parsed as `exp.Cast`. Otherwise its type stays text."""
    keyword_functions: tuple[str, ...]
    """The functions whose arguments are separated by keywords, in upper case."""
    is_comma_join_loose: bool
    """Whether a comma in FROM binds less tightly than JOIN."""
    deterministic_functions: frozenset[str]
    """The built-in functions whose result follows from their arguments, in lower case."""
    varying_literals: frozenset[str]
    """Quoted strings, besides those such as 'now', that make a function depend on the machine."""
    has_first_row_subqueries: bool
    """Whether a scalar subquery returns the first of several rows, instead of failing."""

    def __hash__(self) -> int:
        return id(self)

    @abstractmethod
    def split_tokens(self, sql: str) -> list[str]:
        """Return tokens whose concatenation is `sql`. An unterminated quote or comment extends to the end."""

    def check_tokens(self, tokens: Sequence[str]) -> None:
        """Raise `StatementError` if a query or a write has a construct that the back end refuses."""
        return

    @abstractmethod
    def is_native_parameter(self, token: str) -> bool:
        """Return whether `token` is a bind parameter in another notation than `:name`."""

    @abstractmethod
    def has_open_body(self, words: Sequence[str]) -> bool:
        """Return whether a CREATE statement continues up to `; END` after `words` and a semicolon."""

    @abstractmethod
    def quote_table(self, name: str) -> str:
        """Return the SQL for the name of a table in a `Catalog`."""

    @abstractmethod
    def format_empty_list_test(self, is_negated: bool) -> str:
        """Return the SQL that follows an operand in place of `IN ()`, or of `NOT IN ()` if `is_negated`."""
