"""Relates a shared row to the base rows of one branch: their values, and the conditions that find them."""

from collections.abc import Iterator, Sequence

from msgspec import Struct, structs

from dejima.config.model import SharedTable
from dejima.rules.putbacks.branches import Branch, Exclusion, get_aliases
from dejima.rules.putbacks.inversion import Inverter, is_constant, is_injective, list_matching_values
from dejima.rules.putbacks.policy import NotDerivableError, Policy, format_policy_line
from dejima.rules.putbacks.tables import BaseTable, format_equalities, format_where
from dejima.rules.views.query import Source
from dejima.sql.catalog import Catalog
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.text import quote_name
from dejima.sql.tree import exp

ColumnReference = tuple[str, str]
"""(source alias, column name)"""


class Value(Struct, frozen=True):
    """A base column's value as SQL over the old or the new shared row."""

    sql: str
    shared_columns: tuple[str, ...] = ()
    """The columns that `sql` reads. Empty for a constant that a filter requires."""
    is_exact: bool = True
    """False if other stored values may produce the same shared row."""


def list_equalities(conditions: Sequence[exp.Expr]) -> Iterator[tuple[ColumnReference, exp.Expr]]:
    """Yield each column that one of `conditions` equates with an expression, and that expression."""
    for condition in (condition.unnest() for condition in conditions):
        if isinstance(condition, exp.EQ | exp.NullSafeEQ):
            left, right = condition.this.unnest(), condition.expression.unnest()
            for column, other in ((left, right), (right, left)):
                if isinstance(column, exp.Column):
                    yield (column.table, column.name), other
        elif len(values := list_matching_values(condition) or []) == 1:
            column = next(condition.find_all(exp.Column))
            yield (column.table, column.name), values[0]


class BranchMapping:
    """A branch has one target table, whose row determines the row of every other table, its parents."""

    def __init__(self, branch: Branch, shared_table: SharedTable, catalog: Catalog, policy: Policy) -> None:
        self.branch = branch
        self.shared_table = shared_table
        self.dialect = catalog.dialect
        self.policy = policy
        sources = [*branch.sources, *(exclusion.source for exclusion in branch.exclusions)]
        self.tables = {source.alias: BaseTable(str(source.relation), catalog) for source in sources}
        join_conditions = [condition for source in branch.sources for condition in source.join_conditions]
        self.equalities = list(list_equalities(branch.conditions + join_conditions))
        self.alias, self.parents = self._find_target()
        self.target = self.tables[self.alias]

    def _find_target(self) -> tuple[str, list[tuple[Source, tuple[str, ...]]]]:
        """In a one-to-one join, prefer the table that has a foreign key to the other."""
        names = {source.relation for source in self.branch.sources}

        def count_foreign_keys(source: Source) -> int:
            return sum(key.parent_table in names for key in self.tables[source.alias].definition.foreign_keys)

        for source in sorted(self.branch.sources, key=count_foreign_keys, reverse=True):
            parents = self.list_determined_sources(source.alias)
            if not source.is_optional and len(parents) == len(self.branch.sources) - 1:
                return source.alias, parents
        raise NotDerivableError("no table of the view joins every other table on a unique key")

    def list_determined_sources(self, alias: str) -> list[tuple[Source, tuple[str, ...]]]:
        """Return the sources that a row of `alias` joins on a unique key, nearest first, with that key."""
        aliases, determined = {alias}, []
        for source in self.branch.sources * len(self.branch.sources):
            columns = [
                name
                for (table, name), other in self.equalities
                if table == source.alias and get_aliases(other) <= aliases
            ]
            if source.alias not in aliases and (key := self.tables[source.alias].find_unique_key(columns)):
                aliases.add(source.alias)
                determined.append((source, key))
        return determined

    def compute_values(self, row_name: str, names: Sequence[str] = ()) -> dict[ColumnReference, Value]:
        """Return the base values implied by the columns `names` (default: all) of row "old" or "new"."""
        values: dict[ColumnReference, Value] = {}
        outputs = [(name, self.branch.outputs[name].unnest()) for name in names or self.branch.outputs]
        for name, output in sorted(outputs, key=lambda item: not isinstance(item[1], exp.Column)):
            references = {(column.table, column.name) for column in output.find_all(exp.Column)}
            if len(references) != 1 or output.find(exp.Query) or references <= values.keys():
                continue
            alias, column = references.pop()
            table, shared_type = self.tables[alias], self.shared_table.columns[name]
            inverter = Inverter(name, shared_type, table, table.columns[column], self.dialect, self.policy)
            if sql := inverter.invert_output(output, row_name):
                values[alias, column] = Value(sql, (name,), isinstance(output, exp.Column))
        for reference, other in self.equalities * len(self.branch.sources):
            if is_constant(other):
                values.setdefault(reference, Value(self.render_expression(other)))
            elif isinstance(other, exp.Column) and (other.table, other.name) in values:
                values.setdefault(reference, values[other.table, other.name])
        for parent, _ in reversed(self.parents):
            self._add_lookups(values, parent.alias)
        return values

    def _add_lookups(self, values: dict[ColumnReference, Value], alias: str) -> None:
        """Compute a private foreign key from another unique key of the parent `alias` that is shared."""
        table = self.tables[alias]
        key = table.find_unique_key([name for source, name in values if source == alias])
        where = format_where(format_equalities({name: values[alias, name].sql for name in key}))
        shared_columns = tuple(column for name in key for column in values[alias, name].shared_columns)
        for reference, other in self.equalities:
            if key and isinstance(other, exp.Column) and other.table == alias:
                sql = f"(SELECT {quote_name(other.name)} FROM {table.sql_name}{where})"
                values.setdefault(reference, Value(sql, shared_columns, is_exact=False))

    def get_writable_values(self, alias: str) -> dict[str, Value]:
        """Return the values that the new row implies for the source `alias`, in column order."""
        values = self.compute_values("new")
        return {
            name: values[alias, name]
            for name, column in self.tables[alias].columns.items()
            if (alias, name) in values and not column.is_generated
        }

    def get_inputs(self, alias: str) -> dict[str, tuple[str, ...]]:
        """Return the shared columns on which each writable column of the source `alias` depends."""
        return {name: value.shared_columns for name, value in self.get_writable_values(alias).items()}

    def build_assignments(self, alias: str, *, includes_key: bool = False) -> dict[str, str]:
        """Return the SET list of an update. A stored value that still produces the shared value is kept."""
        assignments = {}
        for name, value in self.get_writable_values(alias).items():
            if set(value.shared_columns) <= set(() if includes_key else self.shared_table.key):
                continue
            if not value.is_exact:
                tests = " AND ".join(
                    self.build_unchanged_test(column, alias) for column in value.shared_columns
                )
                sql = f"CASE WHEN {tests} THEN {quote_name(name)} ELSE {value.sql} END"
                value = structs.replace(value, sql=sql)
            assignments[name] = value.sql
        return assignments

    def build_unchanged_test(self, name: str, alias: str | None) -> str:
        """Return a test that the stored row already produces new.`name`, for a write of source `alias`."""
        output = self.branch.outputs[name]
        is_in_scope = alias is None or get_aliases(output) <= {alias}
        current = self.render_expression(output, alias) if is_in_scope else f"old.{name}"
        return f"{current} {self.dialect.null_safe_equality} new.{name}"

    def add_defaults(self, table: BaseTable, values: dict[str, str]) -> dict[str, str]:
        """Return `values` plus declared defaults, or raise `NotDerivableError` if an INSERT needs more."""
        values = dict(values)
        for name, column in table.columns.items():
            policy_name = f"default.{table.name}.{name}"
            if name in values or column.is_generated:
                continue
            if default := self.policy.get_value(policy_name):
                values[name] = f"({default})"
            elif table.requires_value(column) and (default := table.former_defaults.get(name)):
                values[name] = f"({default})"
                self.policy.add_note(
                    f"an insert gives {table.name}.{name} its former default. To change that, add:"
                    f"\n    {format_policy_line(policy_name, default)}"
                )
            elif table.requires_value(column):
                raise NotDerivableError(
                    f"the private column {table.name}.{name} needs a value. Give it a DEFAULT, or add:"
                    f"\n    {format_policy_line(policy_name, 'SQL EXPRESSION')}"
                )
        if not values:
            raise NotDerivableError(f"no shared column determines a column of {table.name}")
        return values

    def list_private_columns(self, alias: str) -> list[str]:
        """Return the columns of source `alias` that cannot be read back from a shared row."""
        outputs = [output.unnest() for output in self.branch.outputs.values()]
        known = {
            (column.table, column.name)
            for output in outputs
            if is_injective(output)
            for column in output.find_all(exp.Column)
        }
        for reference, other in self.equalities * len(self.branch.sources):
            if all((column.table, column.name) in known for column in other.find_all(exp.Column)):
                known.add(reference)
        columns = self.tables[alias].columns
        return [
            name for name, column in columns.items() if (alias, name) not in known and not column.is_generated
        ]

    def render_expression(
        self, node: exp.Expr, alias: str | None = None, values: dict[ColumnReference, Value] | None = None
    ) -> str:
        """Return `node` as an operand of a write to source `alias`, with `values` substituted."""

        def replace_column(column: exp.Expr) -> exp.Expr:
            if not isinstance(column, exp.Column):
                return column
            if values and (column.table, column.name) in values:
                return exp.Var(this=values[column.table, column.name].sql)
            if column.table != alias:
                return column
            qualifier = f"{self.tables[column.table].sql_name}." if node.find(exp.Query) else ""
            return exp.Var(this=qualifier + quote_name(column.name))

        sql = render_sql(node.transform(replace_column), self.dialect)
        return f"({sql})" if isinstance(node, exp.Binary | exp.Predicate | exp.Not) else sql

    def build_query(self, items: Sequence[str], conditions: Sequence[str]) -> str:
        """Return a SELECT of `items` over the rows of the branch that satisfy `conditions`."""
        clauses = []
        for source in self.branch.sources:
            table = f"{self.tables[source.alias].sql_name} AS {source.alias}"
            join_condition = " AND ".join(map(self.render_expression, source.join_conditions)) or "TRUE"
            join = f"{'LEFT ' if source.is_optional else ''}JOIN {table} ON {join_condition}"
            clauses.append(join if source is not self.branch.sources[0] else table)
        filters = [*map(self.render_expression, self.list_filters()), *conditions]
        return f"SELECT {', '.join(items)} FROM {' '.join(clauses)}{format_where(filters)}"

    def build_row_query(self, items: Sequence[str], row_name: str = "old") -> str:
        """Return a SELECT of `items` over the base rows that produce the key of row "old" or "new"."""
        outputs, key = self.branch.outputs, self.shared_table.key
        return self.build_query(
            items, [f"{self.render_expression(outputs[name])} = {row_name}.{name}" for name in key]
        )

    def list_filters(self) -> list[exp.Expr]:
        return [*self.branch.conditions, *map(_build_antijoin, self.branch.exclusions)]

    def get_target_key(self, row_name: str) -> dict[str, Value]:
        """Return the columns of the target that the key of row "old" or "new" implies."""
        values = self.compute_values(row_name, self.shared_table.key)
        return {
            name: value
            for (alias, name), value in values.items()
            if alias == self.alias and value.sql != "NULL"
        }

    def locate_target(self, is_only_branch: bool, row_name: str = "old") -> list[str]:
        """Return the conditions that select the target rows that produce the key of row "old" or "new"."""
        values = self.get_target_key(row_name)
        outputs = self.branch.outputs
        exact = {
            name: value.sql
            for name, value in values.items()
            if all(is_injective(outputs[column]) for column in value.shared_columns)
        }
        if is_only_branch and (key := self.target.find_unique_key(exact)):
            return format_equalities({name: exact[name] for name in key})
        conditions = format_equalities(
            {name: sql for name, sql in exact.items() if values[name].shared_columns}
        )
        if not self.parents:
            filters = [self.render_expression(node, self.alias) for node in self.list_filters()]
            keys = [
                f"{self.render_expression(outputs[name], self.alias)} = {row_name}.{name}"
                for name in self.shared_table.key
            ]
            return conditions + keys + filters
        columns = list(map(quote_name, self.target.definition.primary_key))
        if not columns:
            raise NotDerivableError(f"table {self.target.name} has no primary key")
        query = self.build_row_query([f"{self.alias}.{column}" for column in columns], row_name)
        return [*conditions, f"({', '.join(columns)}) IN ({query})"]


def _build_antijoin(exclusion: Exclusion) -> exp.Expr:
    query = (
        exp.select("1")
        .from_(exclusion.source.node.copy())
        .where(*(node.copy() for node in exclusion.conditions))
    )
    return exp.Not(this=exp.Exists(this=query))
