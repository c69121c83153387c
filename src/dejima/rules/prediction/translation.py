"""Translates a base-table update to a shared-row update through the view, and back through the putback."""

from dejima.config.model import ColumnType, SharedTable
from dejima.rules.prediction.programs import READABLE_TYPES, Update, convert_update, create_converter
from dejima.rules.putbacks.branches import Branch, list_branches
from dejima.rules.putbacks.inversion import Inverter, is_injective
from dejima.rules.putbacks.mapping import list_equalities
from dejima.rules.putbacks.policy import NotDerivableError, Policy
from dejima.rules.putbacks.tables import BaseTable
from dejima.rules.views.syntax import parse_select
from dejima.sql.catalog import Catalog
from dejima.sql.expressions.conversion import INTEGER_TYPES, cast_term, find_value_type
from dejima.sql.expressions.operators import UndefinedResultError
from dejima.sql.expressions.terms import Term, find_columns, replace_leaves, substitute_columns
from dejima.sql.tree import exp


def _find_branch(
    view_sql: str, shared_table: SharedTable, catalog: Catalog, table: str
) -> tuple[Branch, str]:
    """Return the branch and the alias of the view's only reference to `table`."""
    try:
        branches = list_branches(view_sql, shared_table, catalog)
    except NotDerivableError:
        raise UndefinedResultError from None
    matches = [
        (branch, item.alias) for branch in branches for item in branch.sources if item.relation == table
    ]
    nested_tables = {
        reference.name
        for branch in branches
        for node in (
            *branch.outputs.values(),
            *_list_conditions(branch),
            *(exclusion.source.node for exclusion in branch.exclusions),
        )
        for reference in node.find_all(exp.Table)
    }
    if len(matches) != 1 or table.rpartition(".")[2] in nested_tables:
        raise UndefinedResultError
    return matches[0]


def _list_conditions(branch: Branch) -> list[exp.Expr]:
    return [
        *branch.conditions,
        *(node for source in branch.sources for node in source.join_conditions),
        *(node for exclusion in branch.exclusions for node in exclusion.conditions),
    ]


def _match_binding(condition: Term) -> tuple[str, Term] | None:
    """Return the column that `condition` equates with a term that reads no column, and that term."""
    for column, value in (condition[1:], condition[:0:-1]) if condition[0] == "eq" else ():
        if column[0] == "column" and not find_columns(value):
            return column[1], value
    return None


class ViewTranslator:
    """Relates one base table to one view of it. Its methods raise `UndefinedResultError`."""

    def __init__(self, view_sql: str, shared_table: SharedTable, catalog: Catalog, table: str) -> None:
        branch, self._alias = _find_branch(view_sql, shared_table, catalog, table)
        self._shared_table = shared_table
        self._table = BaseTable(table, catalog)
        self._dialect = catalog.dialect
        self._nodes = {name: node.unnest() for name, node in branch.outputs.items()}
        convert_node = create_converter(catalog.dialect, self._get_column_name).convert_node
        self._outputs = {name: convert_node(node) for name, node in self._nodes.items()}
        self._filter_columns = self._find_columns(_list_conditions(branch))
        self.is_filtered = len(branch.sources) > 1 or bool(branch.conditions or branch.exclusions)
        self._equalities = [
            (self._get_column_name(exp.column(name, alias)), convert_node(other))
            for (alias, name), other in list_equalities(branch.conditions)
        ]
        self._inverses = {
            name: term for name, term in self._equalities if term[0] == "constant" and self._is_readable(name)
        }
        """Each base column that the shared row determines, as a term over that row."""
        for name, node in self._nodes.items():
            self._add_inverse(name, node)

    def _get_column_name(self, column: exp.Column) -> str:
        return column.name if column.table == self._alias else f"{column.table}.{column.name}"

    def _find_columns(self, nodes: list[exp.Expr]) -> set[str]:
        return {self._get_column_name(column) for node in nodes for column in node.find_all(exp.Column)}

    def _get_value_type(self, name: str) -> str | None:
        return find_value_type(self._table.columns[name].declared_type, self._dialect)

    def _is_readable(self, name: str) -> bool:
        column = self._table.columns.get(name)
        return column is not None and column.collation is None and self._get_value_type(name) is not None

    def _add_inverse(self, name: str, node: exp.Expr) -> None:
        shared_type = self._shared_table.columns[name]
        if not is_injective(node) or not self._is_readable(column := self._find_columns([node]).pop()):
            return
        value_type = self._get_value_type(column)
        types = {"integer" if value_type in INTEGER_TYPES else value_type, shared_type}
        if isinstance(node, exp.Column):
            if len(types) == 1 or types == {"integer", "boolean"}:
                self._inverses[column] = ("column", name)
        elif types <= {"integer", "text", "boolean"}:
            table, policy = self._table, Policy({}, "", "")
            inverter = Inverter(name, shared_type, table, table.columns[column], self._dialect, policy)
            if sql := inverter.invert_output(node, "new"):
                tree = parse_select(f"SELECT {sql}", self._dialect)[0].expressions[0]
                term = create_converter(self._dialect, lambda _: name).convert_node(tree)
                # Several stored values may map to NULL.
                term = substitute_columns(term, {name: ("required", ("column", name))})
                self._inverses.setdefault(column, term)

    def translate_base_update(self, update: Update) -> tuple[list[Term], Update]:
        """Return the key of the only shared row that `update` can change, and the update of that row."""
        key, conditions, bindings = self._split_conditions(update.conditions)
        assignments = {
            name: term
            for name, term in update.assignments.items()
            if term not in (("column", name), bindings.get(name))
        }
        if not assignments.keys() <= self._table.columns.keys():
            raise UndefinedResultError
        generated = {name for name, column in self._table.columns.items() if column.is_generated}
        if (generated | assignments.keys()) & self._filter_columns:
            raise UndefinedResultError
        if generated & self._find_columns(list(self._nodes.values())):
            raise UndefinedResultError
        outputs = {
            name: self._compute_output(name, assignments)
            for name, node in self._nodes.items()
            if assignments.keys() & self._find_columns([node])
        }
        return key, Update(outputs, conditions).map_terms(
            lambda term: substitute_columns(term, self._inverses)
        )

    def _split_conditions(self, conditions: list[Term]) -> tuple[list[Term], list[Term], dict[str, Term]]:
        """Return the shared key that `conditions` select, the other conditions, and the bound key columns."""
        key_nodes = [self._nodes[name] for name in self._shared_table.key]
        key_columns = self._find_columns(list(filter(is_injective, key_nodes)))
        aliases = {name: term[1] for name, term in self._equalities if term[0] == "column"}
        bindings: dict[str, Term] = {}
        remaining = []
        for condition in conditions:
            name, value = _match_binding(condition) or ("", ())
            names = {name, aliases.get(name, name)}
            if names & key_columns and not names & bindings.keys():
                bindings.update(dict.fromkeys(names, value))
            else:
                remaining.append(condition)
        key = [substitute_columns(self._outputs[name], bindings) for name in self._shared_table.key]
        return key, remaining, bindings

    def _compute_output(self, name: str, assignments: dict[str, Term]) -> Term:
        output, shared_type = self._outputs[name], self._shared_table.columns[name]
        is_opaque = shared_type not in (*READABLE_TYPES, ColumnType.DECIMAL)
        if is_opaque and output[0] == "column" and output[1] in assignments:
            return assignments[output[1]]

        def get_new_value(column: str) -> Term:
            if column not in assignments:
                return ("column", column)
            return cast_term(assignments[column], self._get_value_type(column))

        return replace_leaves(output, "column", get_new_value)

    def translate_shared_update(self, key: list[Term], update: Update, putback: exp.Expr) -> Update:
        """Return what the `on_update` statement `putback` does to its table for `update` of row `key`."""
        update = update.map_terms(lambda term: substitute_columns(term, self._outputs))
        old = self._outputs | dict(zip(self._shared_table.key, key, strict=True))
        rows = {"old": old, "new": old | update.assignments}
        values = {f"{prefix}_{name}": term for prefix, row in rows.items() for name, term in row.items()}
        if self._dialect.has_typed_casts:
            putback = putback.transform(_remove_parameter_cast)
        result = convert_update(putback, self._dialect).map_terms(
            lambda term: replace_leaves(term, "parameter", values.__getitem__)
        )
        return Update(result.assignments, result.conditions + update.conditions)


def _remove_parameter_cast(node: exp.Expr) -> exp.Expr:
    """`StatementBinder` casts each parameter to its own type, which changes no value."""
    return node.this if isinstance(node, exp.Cast) and isinstance(node.this, exp.Placeholder) else node


def split_shared_update(update: Update, shared_table: SharedTable) -> tuple[list[Term], Update]:
    """Return the key that an UPDATE of a shared table selects, and the update of that row."""
    bindings = dict(filter(None, map(_match_binding, update.conditions)))
    key = [substitute_columns(("column", name), bindings) for name in shared_table.key]
    key_bindings = list(zip(shared_table.key, key, strict=True))
    conditions = [term for term in update.conditions if _match_binding(term) not in key_bindings]
    return key, Update(update.assignments, conditions)
