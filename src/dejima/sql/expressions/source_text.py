"""Renders the parts of a parsed query in the words of the query itself.

sqlglot's generator normalizes operators, type names and JSON paths, which can change their meaning. Here each
expression keeps its source text, with a hole for every column, subquery and nested expression. Rewriting the
tree changes only what fills the holes.
"""

from collections.abc import Callable, Iterator
from functools import cache
from typing import Any

from sqlglot import Parser, exp

from dejima.sql.grammar import get_grammar, get_parser_class
from dejima.sql.syntax import Syntax

_Path = tuple[tuple[str, int | None], ...]
"""The argument name and the list index of each step from a node to a descendant."""
_Span = tuple[int, int]

_RECORDED_RULES = ("equality", "comparison", "bitwise", "factor", "unary", "function", "select")
_TEMPLATE = "source_template"
_SPANS = "source_spans"


class SourceSpans(dict[int, _Span]):
    """The offsets in `text` of the expressions of a tree, by node `id`. They are invalid for a copy of it."""

    text: str

    def __deepcopy__(self, _: object) -> "SourceSpans":
        return self


def get_source_spans(tree: exp.Expr) -> SourceSpans:
    """`tree` must be a root that a recording parser returned."""
    spans: SourceSpans = tree.meta[_SPANS]
    return spans


class _Template(list[str | _Path]):
    def __deepcopy__(self, _: object) -> "_Template":
        return self


def _record_span(parse_rule: Callable[..., Any]) -> Callable[..., Any]:
    def parse_and_record(parser: Any, *arguments: Any, **options: Any) -> Any:
        first_token = parser._curr
        node = parse_rule(parser, *arguments, **options)
        continues_operand = any(isinstance(each, exp.Expr) for each in (*arguments, *options.values()))
        if node is not None and not continues_operand:
            parser.spans[id(node)] = node, (first_token.start, parser._prev.end + 1)
        return node

    return parse_and_record


@cache
def get_recording_parser_class(syntax: Syntax) -> type[Parser]:
    """Return a parser whose trees `render_sql` renders from their source text."""
    base = get_parser_class(syntax)

    def parse(parser: Any, tokens: Any, sql: str) -> Any:
        parser.spans = {}
        trees = base.parse(parser, tokens, sql)
        spans = SourceSpans({key: span for key, (_, span) in parser.spans.items()})
        spans.text = sql
        for tree in filter(None, trees):
            _add_templates(tree, spans, sql)
            tree.meta[_SPANS] = spans
        return trees

    members: dict[str, Any] = {
        f"_parse_{rule}": _record_span(getattr(base, f"_parse_{rule}")) for rule in _RECORDED_RULES
    }
    return type("RecordingParser", (base,), members | {"parse": parse})


def _add_templates(tree: exp.Expr, spans: dict[int, _Span], sql: str) -> None:
    for column in tree.find_all(exp.Column):
        first, last = column.parts[0].meta, column.parts[-1].meta
        if "start" in first and "end" in last:
            spans[id(column)] = first["start"], last["end"] + 1
    for node in tree.walk():
        if id(node) in spans and not isinstance(node, exp.Column | exp.Query):
            position, end = spans[id(node)]
            template = node.meta[_TEMPLATE] = _Template()
            for (hole_start, hole_end), path in sorted(_find_holes(node, spans, ())):
                template += sql[position:hole_start], path
                position = hole_end
            template.append(sql[position:end])


def _find_holes(node: exp.Expr, spans: dict[int, _Span], path: _Path) -> Iterator[tuple[_Span, _Path]]:
    for child in node.iter_expressions():
        child_path = (*path, (child.arg_key or "", child.index))
        if id(child) in spans:
            yield spans[id(child)], child_path
        else:
            yield from _find_holes(child, spans, child_path)


def _follow_path(node: Any, path: _Path) -> Any:
    for name, index in path:
        node = node.args[name] if index is None else node.args[name][index]
    return node


def _join_pieces(pieces: Iterator[str]) -> str:
    """A hole's new text must not merge with its neighbor into one token, as in `NOT"a"` or `- -1`."""
    text = ""
    for piece in filter(None, pieces):
        is_separated = not text or text[-1] in " \n(" or piece[0] in " \n),:"
        text += piece if is_separated or (text == "-" and piece[0].isdigit()) else f" {piece}"
    return text


@cache
def _get_generator_class(syntax: Syntax) -> Any:
    base = get_grammar(syntax).generator_class

    def sql(generator: Any, node: Any, key: str | None = None, comment: bool = True) -> str:
        template = node.meta.get(_TEMPLATE) if key is None and isinstance(node, exp.Expr) else None
        if template is None:
            return base.sql(generator, node, key, comment)
        return _join_pieces(
            piece if isinstance(piece, str) else generator.sql(_follow_path(node, piece))
            for piece in template
        )

    return type("SourceGenerator", (base,), {"sql": sql})


def render_sql(node: exp.Expr, syntax: Syntax) -> str:
    """Return the SQL of `node`. Only clauses, columns and nodes that no parser created are generated."""
    text: str = _get_generator_class(syntax)(dialect=get_grammar(syntax), comments=False).generate(node)
    return text
