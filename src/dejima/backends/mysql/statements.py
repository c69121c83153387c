"""Refuses the SQL whose locks or row images would be wrong, and translates the rest for the server."""

from collections.abc import Iterable, Mapping
from itertools import accumulate
from typing import Any, NamedTuple

from dejima.backends.mysql.shared_writes import build_row_query
from dejima.backends.mysql.syntax import MYSQL_SYNTAX, build_refusal
from dejima.backends.mysql.values import CODECS, format_literal, get_base_type
from dejima.config.model import ColumnType
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.engine.refusals import collect_result_rows
from dejima.model.changes import Row
from dejima.model.transactions import StatementResult
from dejima.sql.catalog import Catalog
from dejima.sql.errors import StatementError
from dejima.sql.names import NameResolver
from dejima.sql.parsing import parse_statement
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name, is_blank, is_parameter, normalize_name
from dejima.sql.tree import WRITE_TYPES, exp, get_target

OWN_PREFIX = "dejima_"
"""Starts the names of the peer's tables and triggers."""
_REPLACE_SHIFT = len("INSERT OR ")
"""`parse_sql` puts these words before REPLACE."""


class SharedView(NamedTuple):
    sql: str
    columns: Mapping[str, ColumnType]


class ReturnedColumn(NamedTuple):
    name: str
    image_index: int
    type_name: str


class PreparedStatement(NamedTuple):
    texts: list[str]
    """The SQL before, between and after the parameters."""
    keys: list[str | int | None]
    """The name or the index of each parameter. None stands for `dejima_origin()`."""
    target: str | None
    """None for a query."""
    returned_columns: list[ReturnedColumn]
    """The items of RETURNING, which `texts` omits."""
    calls_functions: bool
    """A member's function may write rows, even in a query."""
    shared_event: str = ""
    """For a write to a shared table, its kind. `texts` then has the result of `build_row_query`."""

    def build_write_result(self, rows: Iterable[Row | None], row_count: int) -> StatementResult:
        """`rows` has the last image of each written row."""
        if not (columns := self.returned_columns):
            return StatementResult([], [], row_count)
        values = collect_result_rows(tuple(row[each.image_index] for each in columns) for row in rows if row)
        names = [each.name for each in columns]
        return StatementResult(names, values, row_count, [each.type_name for each in columns])

    def bind_parameters(self, parameters: Any, origin: str) -> str:
        pieces = [self.texts[0]]
        for key, text in zip(self.keys, self.texts[1:], strict=True):
            pieces += format_literal(origin if key is None else parameters[key]), text
        return "".join(pieces)


def parse_supported_statement(sql: str) -> exp.Expr:
    """Like `parse_statement`, but also raise `StatementError` for what the lock planner would misread."""
    tree = parse_statement(sql, MYSQL_SYNTAX)
    if isinstance(tree, exp.Update | exp.Delete) and (
        any(map(tree.args.get, ("tables", "using", "from_"))) or get_target(tree).args.get("joins")
    ):
        raise build_refusal(f"{tree.key.upper()} with a join", "select the rows with a subquery")
    for clause in tree.find_all(exp.Update, exp.OnConflict):
        _check_assignments(clause.expressions)
    return tree


def _check_assignments(assignments: Iterable[exp.Expr]) -> None:
    """The server evaluates them from left to right, and the analyses at once."""
    assigned_names: set[str] = set()
    for assignment in assignments:
        for column in assignment.find_all(exp.Column):
            if column.name in assigned_names and not _is_inserted_value(column):
                construct = f"an assignment that uses column {column.name} after an earlier one has set it"
                raise build_refusal(construct, "reorder the assignments, or repeat the expression")
        assigned_names.add(assignment.this.name if isinstance(assignment, exp.EQ) else "")


def _is_inserted_value(column: exp.Column) -> bool:
    return isinstance(column.parent, exp.Anonymous) and column.parent.name.upper() == "VALUES"


class StatementCompiler:
    """Thread-safe. It uses no connection."""

    def __init__(
        self,
        catalog: Catalog,
        declared_names: Mapping[str, str],
        shared_views: Mapping[str, SharedView],
        is_mariadb: bool,
    ) -> None:
        """`declared_names` has the letter case of each table and view."""
        self._catalog, self._declared_names, self._shared_views = catalog, declared_names, shared_views
        self._can_read_target = is_mariadb

    def compile_statement(self, sql: str) -> PreparedStatement:
        """Raise `StatementError` unless `sql` is one supported query or write."""
        tokens = MYSQL_SYNTAX.split_tokens(sql)
        tree = parse_supported_statement(sql)
        tokens = [" " if is_blank(token) else token for token in tokens]
        if (text := "".join(tokens)) != sql:  # The offsets in a tree ignore comments.
            tree = parse_statement(text, MYSQL_SYNTAX)
        for table in tree.find_all(exp.Table):
            if table.name.startswith(OWN_PREFIX) and table.name != ABSENT_MEMBER_TABLE:
                raise StatementError("unknown_table", f"table {table.name} belongs to the peer")
        if isinstance(tree, WRITE_TYPES) and (name := get_target(tree).name) in self._shared_views:
            types = {
                fold_name(column): each.value for column, each in self._shared_views[name].columns.items()
            }
            return self.compile_statement(build_row_query(text, list(types)))._replace(
                returned_columns=_list_returned_columns(tree, types), shared_event=tree.key
            )
        target = self._find_target(tree)
        tokens = MYSQL_SYNTAX.split_tokens(self._replace_tables(tokens, tree, target))
        returned_columns = []
        if target and tree.args.get("returning"):
            columns = self._catalog.tables[target].columns
            types = {each.name: CODECS[get_base_type(each.declared_type)].type_name for each in columns}
            returned_columns = _list_returned_columns(tree, types)
            del tokens[max(index for index, token in enumerate(tokens) if token.lower() == "returning") :]
        names = {normalize_name(token, MYSQL_SYNTAX) for token in tokens}
        functions = [name for name, tables in self._catalog.function_tables.items() if tables]
        calls_functions = bool(functions) and not names.isdisjoint([*functions, *self._catalog.views])
        return PreparedStatement(*_split_at_parameters(tokens), target, returned_columns, calls_functions)

    def _find_target(self, tree: exp.Expr) -> str | None:
        if not isinstance(tree, WRITE_TYPES):
            return None
        target = get_target(tree)
        if target.name in self._catalog.views:
            raise build_refusal(f"a write to the view {target.name}", "write its base tables")
        if target.db or target.name not in self._catalog.tables:
            raise StatementError("unknown_table", f"no such table, or it is not managed: {target.name}")
        return str(target.name)

    def _replace_tables(self, tokens: list[str], tree: exp.Expr, target: str | None) -> str:
        """Expand the shared tables, and give each table and alias one letter case, as the server needs."""
        names = {node.name: node.name for node in tree.find_all(exp.TableAlias)} | {
            node.name: self._declared_names.get(node.name, node.name) for node in tree.find_all(exp.Table)
        }
        shift = _REPLACE_SHIFT if tree.args.get("alternative") else 0
        indexes = {
            start + shift: index for index, start in enumerate(accumulate(map(len, tokens), initial=0))
        }
        identifiers = {id(node.this): node for node in tree.find_all(exp.Table)}
        resolver, pieces = NameResolver(self._catalog), tokens.copy()
        for node in tree.find_all(exp.Identifier):
            is_column = isinstance(node.parent, exp.Column | exp.Alias) and node.arg_key != "table"
            if (
                (index := indexes.get(node.meta.get("start", -1))) is None
                or is_column
                or node.name not in names
            ):
                continue
            name = pieces[index] = quote_name(names[node.name]) if node.name != "dual" else tokens[index]
            if (table := identifiers.get(id(node))) is None:
                continue
            is_stored = not table.db and isinstance(resolver.resolve_table(table), str)
            if is_stored and (query := self._find_source_query(table, tree, target)):
                pieces[index] = f"({query})" + ("" if table.alias else f" AS {name}")
        return "".join(pieces)

    def _find_source_query(self, table: exp.Table, tree: exp.Expr, target: str | None) -> str | None:
        if table.name in self._shared_views:
            return self._shared_views[table.name].sql
        is_insert_source = isinstance(tree, exp.Insert) and isinstance(tree.expression, exp.Query)
        if (
            table.name == target
            and table is not get_target(tree)
            and not (self._can_read_target or is_insert_source)
        ):
            # MySQL lets a subquery read the target only through a materialized table.
            return f"SELECT DISTINCT * FROM {quote_name(self._declared_names[table.name])}"
        return None


def _list_returned_columns(write: exp.Expr, types: dict[str, str]) -> list[ReturnedColumn]:
    """`types` has the type name of each column of the target."""
    names, columns = list(types), list[tuple[str, int]]()
    for item in clause.expressions if (clause := write.args.get("returning")) else ():
        if item.is_star:
            columns += ((name, index) for index, name in enumerate(names))
        elif isinstance(column := item.unalias(), exp.Column) and column.name in names:
            columns.append((item.alias_or_name, names.index(column.name)))
        else:
            raise build_refusal("RETURNING with anything but columns", "select the value afterwards")
    return [ReturnedColumn(name, index, types[names[index]]) for name, index in columns]


def _split_at_parameters(tokens: list[str]) -> tuple[list[str], list[str | int | None]]:
    texts: list[list[str]] = [[]]
    keys: list[str | int | None] = []
    remaining = iter(tokens)
    for token in remaining:
        if is_parameter(token) or token[0] == "?":
            keys.append(token[1:] if token[0] == ":" else int(token[1:] or 0) - 1)
        elif normalize_name(token, MYSQL_SYNTAX) == ORIGIN_FUNCTION:
            next((each for each in remaining if each == ")"), None)
            keys.append(None)
        else:
            # Two minus signs would start a comment before the space that precedes a parameter.
            if token == "-" and texts[-1][-1:] == ["-"]:
                texts[-1].append(" ")
            texts[-1].append(" " if token == ";" else token)
            continue
        texts[-1].append(" ")
        texts.append([" "])
    return ["".join(each) for each in texts], keys
