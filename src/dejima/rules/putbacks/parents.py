"""Derives the writes of a join's parent tables. They run before the write of the target table."""

from dejima.rules.putbacks.branches import get_aliases
from dejima.rules.putbacks.inversion import is_injective
from dejima.rules.putbacks.mapping import BranchMapping, Value
from dejima.rules.putbacks.policy import NotDerivableError
from dejima.rules.putbacks.tables import PartialUpdate, format_equalities
from dejima.rules.views.query import Source
from dejima.sql.text import quote_name
from dejima.sql.tree import exp

_CHOICES = {
    "read_only": "reject a row that differs from its parent row",
    "insert": "also insert a missing parent row",
    "update": "also update a parent row, if all shared rows that show it change together",
}


class ParentWriter:
    def __init__(self, mapping: BranchMapping, source: Source, join_key: tuple[str, ...]) -> None:
        self._mapping = mapping
        self._source = source
        self._join_key = join_key
        self._table = mapping.tables[source.alias]
        self._shared_columns = [
            name
            for name, output in mapping.branch.outputs.items()
            if get_aliases(output) == {source.alias} and output.unnest().name not in join_key
        ]
        determined = mapping.list_determined_sources(source.alias)
        self._is_one_to_one = any(other.alias == mapping.alias for other, _ in determined)
        self.is_extension = self._is_one_to_one and source.is_optional
        """The table holds optional columns of the target, so its row is inserted after the target's."""

    def _select_mode(self, is_insert: bool) -> str:
        policy = self._mapping.policy
        if policy.get_value("parent") is None and self._is_one_to_one and self._shared_columns:
            keeps_unshared_row = is_insert and policy.get_value("conflict") != "share"
            return "insert" if keeps_unshared_row else "update"
        return policy.select_choice("parent", "a change of a joined table", _CHOICES, "read_only")

    def _get_key_values(self) -> tuple[dict[str, str], bool]:
        """Return the key of the new row's parent, and whether the new row alone determines it."""
        alias = self._source.alias
        values = self._mapping.get_writable_values(alias)
        if key := self._table.find_unique_key(values):
            return {name: values[name].sql for name in key}, True
        build_query = self._mapping.build_row_query
        return {name: f"({build_query([f'{alias}.{quote_name(name)}'])})" for name in self._join_key}, False

    def _build_difference_test(self, alias: str | None) -> str:
        tests = [self._mapping.build_unchanged_test(name, alias) for name in self._shared_columns]
        return f"NOT ({' AND '.join(tests)})"

    def _build_assignments(self, is_insert: bool) -> dict[str, str]:
        key, is_shared_key = self._get_key_values()
        if (
            self._select_mode(is_insert) != "update"
            or not self._shared_columns
            or (is_insert and not is_shared_key)
        ):
            return {}
        assignments = self._mapping.build_assignments(self._source.alias)
        return {name: value for name, value in assignments.items() if name not in key}

    def derive_writes(self, guards: list[str], is_insert: bool) -> tuple[list[str], list[str]]:
        """Return the statements that make the parent row match the new row if `guards` hold.

        The first list changes an existing row, and the second inserts a missing one.
        """
        mode = self._select_mode(is_insert)
        if mode == "read_only":
            return [], []
        key, is_shared_key = self._get_key_values()
        location = format_equalities(key)
        names = self._shared_columns and self._shared_columns + self._list_dependent_columns()
        is_empty = " AND ".join(f"new.{name} IS NULL" for name in names) or "FALSE"
        statements, inserts = [], []
        if mode == "update" and not is_insert and self._is_removable():
            conditions = [*location, *guards, is_empty, *self._build_dependent_absence_tests()]
            statements.append(self._table.build_delete(conditions))
        if assignments := self._build_assignments(is_insert):
            difference = self._build_difference_test(self._source.alias)
            statements.append(self._build_update(assignments, [*location, *guards, difference], is_insert))
        if is_shared_key:
            is_needed = (
                [f"NOT ({is_empty})"] if self.is_extension else [f"{sql} IS NOT NULL" for sql in key.values()]
            )
            inserts = self._derive_insert([*guards, *is_needed, self._table.build_absence_test(location)])
        return statements, inserts

    def has_foreign_key_to(self, other: "ParentWriter") -> bool:
        return any(key.parent_table == other._table.name for key in self._table.definition.foreign_keys)

    def _list_dependent_columns(self) -> list[str]:
        """Return the shared columns of the tables joined through this one. They are NULL without it."""
        outputs, aliases = self._mapping.branch.outputs.items(), self._find_dependent_aliases()
        return [name for name, output in outputs if is_injective(output) and get_aliases(output) <= aliases]

    def _build_dependent_absence_tests(self) -> list[str]:
        """Return the conditions under which no row with private data is joined through this table's row."""
        mapping, aliases = self._mapping, self._find_dependent_aliases()
        writers = (ParentWriter(mapping, *each) for each in mapping.parents if each[0].alias in aliases)
        return [
            writer._table.build_absence_test(format_equalities(key))
            for writer in writers
            for key, is_shared_key in [writer._get_key_values()]
            if is_shared_key and writer.is_extension and not writer._is_removable()
        ]

    def _find_dependent_aliases(self) -> set[str]:
        branch, aliases = self._mapping.branch, {self._source.alias}
        for source in branch.sources:
            equalities = (each for each in source.join_conditions if isinstance(each, exp.EQ))
            operands = (operand for each in equalities for operand in (each.this, each.expression))
            if source.is_optional and any(
                isinstance(each, exp.Column) and each.table in aliases for each in operands
            ):
                aliases.add(source.alias)
        return aliases - {self._source.alias}

    def is_joined_on_key(self) -> bool:
        """Return whether the parent is written, and its row belongs to one key of the shared table."""
        return (
            self._is_one_to_one
            and bool(self._get_moved_columns("new"))
            and self._select_mode(is_insert=False) != "read_only"
        )

    def _get_moved_columns(self, row_name: str) -> dict[str, Value]:
        """Return the join key, if it follows from the key of row "old" or "new"."""
        values = self._mapping.compute_values(row_name, self._mapping.shared_table.key)
        references = {name: (self._source.alias, name) for name in self._join_key}
        if not all(reference in values for reference in references.values()):
            return {}
        return {name: values[reference] for name, reference in references.items()}

    def derive_key_update(self) -> str:
        """Return the statement that moves the row to the new key, or raise `NotDerivableError`."""
        if self._select_mode(is_insert=False) != "update":
            raise NotDerivableError(f"policy.parent does not permit an update of {self._table.name}")
        old, new = self._get_moved_columns("old"), self._get_moved_columns("new")
        return PartialUpdate.create(
            self._table,
            {name: value.sql for name, value in new.items()},
            format_equalities({name: value.sql for name, value in old.items()}),
            {name: value.shared_columns for name, value in new.items()},
        )

    def cascades_key_update(self) -> bool:
        """Return whether the statement of `derive_key_update` also moves the row of the target."""
        return any(
            key.parent_table == self._table.name and key.on_update == "CASCADE"
            for key in self._mapping.target.definition.foreign_keys
            if set(key.parent_columns) == set(self._join_key)
        )

    def _build_update(self, assignments: dict[str, str], conditions: list[str], is_insert: bool) -> str:
        """A row that is new, or has another parent than before, may differ from its parent in any column."""
        if is_insert:
            return self._table.build_update(assignments, conditions)
        inputs = self._mapping.get_inputs(self._source.alias)
        key_inputs = tuple(column for name in self._get_key_values()[0] for column in inputs.get(name, ()))
        inputs = {name: inputs[name] + key_inputs for name in assignments}
        return PartialUpdate.create(self._table, assignments, conditions, inputs)

    def _derive_insert(self, conditions: list[str]) -> list[str]:
        values = {
            name: value.sql for name, value in self._mapping.get_writable_values(self._source.alias).items()
        }
        try:
            return [self._table.build_insert(self._mapping.add_defaults(self._table, values), conditions)]
        except NotDerivableError as error:
            self._mapping.policy.add_rejection(f"no row is inserted into {self._table.name}", error)
            return []

    def _is_removable(self) -> bool:
        has_private_data = (
            self._mapping.list_private_columns(self._source.alias) or self._table.has_delete_actions()
        )
        return self.is_extension and not has_private_data

    def derive_delete(self) -> list[str]:
        """Return the statement that deletes an extension row without private data. Parents are kept."""
        if not self._is_removable() or self._select_mode(is_insert=False) != "update":
            return []
        columns = list(map(quote_name, self._join_key))
        query = self._mapping.build_row_query([f"{self._source.alias}.{column}" for column in columns])
        return [self._table.build_delete([f"({', '.join(columns)}) IN ({query})"])]

    def derive_agreement_queries(self) -> list[str]:
        """Return the query of `form.AgreementCheck` if a parent update can change other shared rows."""
        mapping = self._mapping
        if self._is_one_to_one or not self._build_assignments(is_insert=False):
            return []
        keys = [mapping.render_expression(mapping.branch.outputs[name]) for name in mapping.shared_table.key]
        location = [f"{self._source.alias}.{test}" for test in format_equalities(self._get_key_values()[0])]
        return [mapping.build_query(keys, [*location, self._build_difference_test(None)])]
