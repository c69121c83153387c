"""Derives the insert, update and delete of one branch. `guards` are conditions on the shared row."""

from dejima.rules.putbacks.branches import Exclusion, get_aliases
from dejima.rules.putbacks.inversion import find_domain, get_truth_value, is_constant, is_injective
from dejima.rules.putbacks.mapping import BranchMapping, list_equalities
from dejima.rules.putbacks.parents import ParentWriter
from dejima.rules.putbacks.policy import NotDerivableError
from dejima.rules.putbacks.tables import PartialUpdate, format_equalities
from dejima.sql.definitions import is_integer_column
from dejima.sql.text import quote_name
from dejima.sql.tree import exp

_CONFLICT_CHOICES = {
    "reject": "leave the unshared row as it is",
    "share": "overwrite its shared columns and make the view show it",
}


class BranchWriter:
    def __init__(self, mapping: BranchMapping, is_only_branch: bool) -> None:
        self.table = mapping.target
        self.parents = [ParentWriter(mapping, source, key) for source, key in reversed(mapping.parents)]
        self._mapping = mapping
        self._branch = mapping.branch
        self._is_only_branch = is_only_branch

    def list_guards(self) -> list[str]:
        """Return the tags and the filters on shared columns that a new row of this branch must satisfy."""
        mapping = self._mapping
        values = {key: value for key, value in mapping.compute_values("new").items() if value.shared_columns}
        tags = [name for name, output in self._branch.outputs.items() if is_constant(output)]
        # A key such as 'van-' || id or 2 * id + 1 contains a tag: only some values have a preimage.
        tagged_keys = [
            exp.paren(output).eq(exp.Var(this=f"new.{name}"))
            for name, output in self._branch.outputs.items()
            if name in mapping.shared_table.key and is_injective(output) and output.find(exp.Mul, exp.DPipe)
        ]
        return [mapping.build_unchanged_test(name, None) for name in tags] + [
            f"coalesce({mapping.render_expression(condition, values=values)}, FALSE)"
            for condition in (*self._list_selections(), *tagged_keys)
            if not condition.find(exp.Query)
            and all((column.table, column.name) in values for column in condition.find_all(exp.Column))
        ]

    def _list_selections(self) -> list[exp.Expr]:
        """Return the conditions of the branch, except for join conditions."""
        return [
            condition
            for condition in self._branch.conditions
            if not isinstance(condition, exp.EQ)
            or len(get_aliases(condition)) < 2
            or condition.find(exp.Query)
        ]

    def _add_parent_writes(self, statements: list[str], guards: list[str], is_insert: bool) -> list[str]:
        before: list[str] = []
        after: list[str] = []
        deferred_inserts: list[str] = []  # Each follows the insert of the extension that it references.
        for parent in self.parents:
            changes, inserts = parent.derive_writes(guards, is_insert)
            if not parent.is_extension:
                before += changes + inserts
            elif self._references_later_extension(parent):
                after += changes
                deferred_inserts = inserts + deferred_inserts
            else:
                after += changes + inserts
        return before + statements + after + deferred_inserts

    def _references_later_extension(self, parent: ParentWriter) -> bool:
        later_parents = self.parents[self.parents.index(parent) + 1 :]
        return any(other.is_extension and parent.has_foreign_key_to(other) for other in later_parents)

    def derive_update(self, guards: list[str]) -> list[str]:
        statements = self._update_target(self._mapping.locate_target(self._is_only_branch) + guards)
        parent_guards = guards if self._is_only_branch else [*guards, self.build_membership_test()]
        return self._add_parent_writes(statements, parent_guards, is_insert=False)

    def derive_key_update(self) -> list[str]:
        """Like `derive_update` for the only branch. The rows that are joined on the key move too."""
        parents = [parent for parent in self.parents if parent.is_joined_on_key()]
        before = [parent.derive_key_update() for parent in parents if not parent.is_extension]
        extensions = [parent for parent in parents if parent.is_extension]
        referrers = list(filter(self._references_later_extension, extensions))
        ordered = [parent for parent in extensions if parent not in referrers] + referrers[::-1]
        after = [parent.derive_key_update() for parent in ordered]
        has_moved = any(parent.cascades_key_update() for parent in parents if not parent.is_extension)
        location = self._mapping.locate_target(is_only_branch=True, row_name="new" if has_moved else "old")
        statements = self._update_target(location, includes_key=not has_moved) + after
        return before + self._add_parent_writes(statements, [], is_insert=False)

    def _update_target(self, conditions: list[str], *, includes_key: bool = False) -> list[str]:
        mapping = self._mapping
        assignments = mapping.build_assignments(mapping.alias, includes_key=includes_key)
        update = PartialUpdate.create(self.table, assignments, conditions, mapping.get_inputs(mapping.alias))
        return [update] if assignments else []

    def build_membership_test(self) -> str:
        return f"EXISTS ({self._mapping.build_row_query(['1'])})"

    def derive_insert(self, guards: list[str]) -> list[str]:
        mapping = self._mapping
        values = {name: value.sql for name, value in mapping.get_writable_values(mapping.alias).items()}
        key = self.table.find_unique_key(mapping.get_target_key("new").keys() & values.keys())
        subject = "an insert with the key of an unshared row"
        can_conflict = self._branch.exclusions or (key and self._list_selections())
        if (
            can_conflict
            and mapping.policy.select_choice("conflict", subject, _CONFLICT_CHOICES, "reject") == "share"
        ):
            statements = self._derive_upsert(values, key or tuple(values), guards)
        else:
            statements = [self.table.build_insert(mapping.add_defaults(self.table, values), guards)]
        return self._add_parent_writes(statements, guards, is_insert=True)

    def _derive_upsert(self, values: dict[str, str], key: tuple[str, ...], guards: list[str]) -> list[str]:
        location = format_equalities({name: values[name] for name in key})
        statements = [self._delete_exclusion(exclusion, guards) for exclusion in self._branch.exclusions]
        if assignments := {name: value for name, value in values.items() if name not in key}:
            statements.append(self.table.build_update(assignments, location + guards))
        try:
            values = self._mapping.add_defaults(self.table, values)
        except NotDerivableError as error:
            self._mapping.policy.add_rejection("an insert of a new key is rejected", error)
            return statements
        return [
            *statements,
            self.table.build_insert(values, [*guards, self.table.build_absence_test(location)]),
        ]

    def _delete_exclusion(self, exclusion: Exclusion, guards: list[str]) -> str:
        mapping, alias = self._mapping, exclusion.source.alias
        values = mapping.compute_values("new")
        outer_aliases = {source.alias for source in self._branch.sources}
        for column in (column for node in exclusion.conditions for column in node.find_all(exp.Column)):
            if column.table in outer_aliases and (column.table, column.name) not in values:
                raise NotDerivableError(f"the antijoin reads the private column {column.name}")
        conditions = [mapping.render_expression(node, alias, values) for node in exclusion.conditions]
        return mapping.tables[alias].build_delete(conditions + guards)

    def list_unique_columns(self) -> list[str]:
        """Return the shared columns that a unique index of the target table constrains."""
        inputs = self._mapping.get_inputs(self._mapping.alias)
        return [column for name in filter(self.table.is_in_unique_index, inputs) for column in inputs[name]]

    def has_private_data(self) -> bool:
        return (
            bool(self._mapping.list_private_columns(self._mapping.alias)) or self.table.has_delete_actions()
        )

    def derive_delete(self, guards: list[str]) -> list[str]:
        """Return the statements that remove the old row from the branch, or none if that is rejected."""
        location = self._mapping.locate_target(self._is_only_branch) + guards
        extensions = [] if guards else [sql for parent in self.parents for sql in parent.derive_delete()]
        translations = {"remove": [*extensions, self.table.build_delete(location)], "reject": []}
        loss = ", with its private data" if self.has_private_data() else ""
        choices = {"remove": f"delete the row of {self.table.name}{loss}"}
        default: str | None = "remove"
        if loss:
            choices["reject"] = "reject the delete"
            default = "reject" if self._list_selections() else default
        if flag := self._find_flag():
            name, value, is_boolean = flag
            choices["unshare"] = f"keep the row and set {name} = {value}"
            translations["unshare"] = [self.table.build_update({name: value}, location)]
            default = "unshare" if is_boolean else default
        for exclusion in self._branch.exclusions[:1]:
            choices["reject"], default = "reject the delete", "reject"
            if statements := self._insert_exclusion(exclusion, guards):
                choices["exclude"] = f"keep the row and insert one into {exclusion.source.relation}"
                translations["exclude"] = statements
        if (
            len(choices) == 1
            and not self._is_only_branch
            and self._mapping.policy.get_value("delete") == "reject"
        ):
            return []
        return translations[self._mapping.policy.select_choice("delete", "a delete", choices, default)]

    def _find_flag(self) -> tuple[str, str, bool] | None:
        """Return a private filter column, its opposite value, and whether the column is certainly boolean."""
        mapping = self._mapping
        outputs = self._branch.outputs.values()
        shown = {(column.table, column.name) for output in outputs for column in output.find_all(exp.Column)}
        flags = []
        for (alias, name), constant in list_equalities(self._branch.conditions):
            truth_value = get_truth_value(constant)
            if alias == mapping.alias and truth_value is not None and (alias, name) not in shown:
                column = self.table.columns[name]
                domain = find_domain(self.table, column, mapping.dialect) or []
                is_boolean = isinstance(constant, exp.Boolean) or set(map(get_truth_value, domain)) == {
                    False,
                    True,
                }
                opposite = int(not truth_value) if is_integer_column(column) else not truth_value
                flags.append((name, str(opposite).upper(), is_boolean))
        return max(flags, key=lambda flag: flag[2], default=None)

    def _insert_exclusion(self, exclusion: Exclusion, guards: list[str]) -> list[str]:
        mapping, alias = self._mapping, exclusion.source.alias
        table = mapping.tables[alias]
        values = {
            name: mapping.render_expression(other)
            for (source, name), other in list_equalities(exclusion.conditions)
            if source == alias and alias not in get_aliases(other)
        }
        try:
            values = mapping.add_defaults(table, values)
        except NotDerivableError as error:
            mapping.policy.add_rejection(f"a delete cannot insert into {table.name}", error)
            return []
        query = " AND ".join([mapping.build_row_query(list(values.values())), *guards])
        return [f"INSERT INTO {table.sql_name} ({', '.join(map(quote_name, values))}) {query}"]
