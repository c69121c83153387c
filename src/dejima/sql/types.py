"""Infers the result types of expressions, where SQLite declares none."""

from contextlib import suppress

from sqlglot import Dialect, exp
from sqlglot.errors import SqlglotError
from sqlglot.optimizer.annotate_types import annotate_types

from dejima.sql.syntax import Syntax


def translate_calls(tree: exp.Expr, syntax: Syntax) -> None:
    """Replace each call below `tree` with sqlglot's node for that function, which has a result type."""
    known_names = Dialect.get_or_raise(syntax.grammar_name).parser_class.FUNCTIONS
    for call in reversed(list(tree.find_all(exp.Anonymous))):
        with suppress(SqlglotError, ValueError):
            if call.name == "CAST":
                call.replace(
                    exp.cast(call.expressions[0].this, call.expressions[0].alias, dialect=syntax.grammar_name)
                )
            elif call.name.upper() in known_names:
                call.replace(exp.func(call.name, *call.expressions, dialect=syntax.grammar_name))


def infer_type_name(expression: exp.Expr, syntax: Syntax) -> str:
    """Return the upper-case name of the type of `expression`, which must not refer to a column."""
    data_type = annotate_types(expression, dialect=syntax.grammar_name).type
    return str(data_type.this.name) if data_type else "UNKNOWN"
