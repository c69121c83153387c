"""Computes the changes of selection and projection views from row images alone."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any

from dejima.changes import Row, RowChange
from dejima.database.backend import Backend
from dejima.database.routing import Router
from dejima.database.shares import SharedView
from dejima.rules.codegen import build_function, format_tuple
from dejima.rules.views.plan import Branch, RowExpression
from dejima.values import ALWAYS_CANONICAL_TYPES

ViewChanges = dict[SharedView, list[RowChange]]
GroupChanges = dict[str, list[RowChange]]
ProjectImage = Callable[[Row, SharedView], tuple[Row, Row]]

_EXPRESSION_CACHE_SIZE = 512
_MAX_CACHED_VALUE_LENGTH = 256


class ImageCompiler:
    """Builds functions of one row image. Equal requests return the same function."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._functions: dict[object, Callable[..., Any]] = {}

    def compile_condition(self, condition: RowExpression) -> Callable[[Row], Any]:
        names: dict[str, Any] = {}
        lines = [self._format_unpacking(condition.table), f"return {self._format_value(condition, names)}"]
        return self._build_function("image", lines, names)

    def compile_outputs(self, branch: Branch) -> Callable[[Row], Row]:
        names: dict[str, Any] = {}
        values = format_tuple(self._format_output(branch, output, names) for output in branch.outputs)
        return self._build_function(
            "image", [self._format_unpacking(branch.table), f"return {values}"], names
        )

    def compile_projection(self, branch: Branch, view: SharedView) -> ProjectImage:
        """Return a function with the result of `view.convert_row`, which it calls only if it must."""
        names: dict[str, Any] = {}
        columns = self._backend.layouts[branch.table].columns
        lines, variables = [self._format_unpacking(branch.table)], {}
        checks: list[str] = []
        for (name, column_type), output in zip(
            view.shared_table.columns.items(), branch.outputs, strict=True
        ):
            variable = variables[name] = self._format_output(branch, output, names)
            if isinstance(output, RowExpression):
                lines.append(f"v{len(checks)} = {variable}")
                variable = variables[name] = f"v{len(checks)}"
            kind = ALWAYS_CANONICAL_TYPES.get(column_type)
            check = f"type({variable}) is {kind.__name__}" if kind else "False"
            checks.append(check if name in view.shared_table.key else f"({check} or {variable} is None)")
        is_identity = branch.outputs == list(columns)
        lines += [
            f"row = {'image' if is_identity else format_tuple(variables.values())}",
            f"if {' and '.join(checks)}:",
            f"    return {format_tuple(variables[name] for name in view.shared_table.key)}, row",
            "return view.convert_row(row)",
        ]
        return self._build_function(
            "image, view", lines, names, view.table, *view.shared_table.columns.values()
        )

    def _build_function(
        self, parameters: str, lines: list[str], names: dict[str, Any], *qualifiers: object
    ) -> Callable[..., Any]:
        key = (*lines, *names.values(), *qualifiers)
        if key not in self._functions:
            self._functions[key] = build_function(parameters, lines, names)
        return self._functions[key]

    def _format_unpacking(self, table: str) -> str:
        column_count = len(self._backend.layouts[table].columns)
        return f"{format_tuple(f'c{index}' for index in range(column_count))} = image"

    def _format_output(self, branch: Branch, output: str | RowExpression, names: dict[str, Any]) -> str:
        if isinstance(output, RowExpression):
            return self._format_value(output, names)
        return f"c{self._backend.layouts[branch.table].columns.index(output)}"

    def _format_value(self, expression: RowExpression, names: dict[str, Any]) -> str:
        if expression not in self._functions:
            self._functions[expression] = _memoize_expression(self._backend.compile_expression(expression))
        name = f"evaluate_{len(names)}"
        names[name] = self._functions[expression]
        columns = self._backend.layouts[expression.table].columns
        call = name + format_tuple(f"c{columns.index(column)}" for column in expression.columns)
        translation = expression.translation
        return f"{translation.source} if {translation.guard} else {call}" if translation else call


def _memoize_expression(evaluate: Callable[..., Any]) -> Callable[..., Any]:
    """Each call of `evaluate` is a SQL statement, and most inputs, such as codes, repeat."""

    @lru_cache(_EXPRESSION_CACHE_SIZE, typed=True)
    def evaluate_once(*arguments: Any) -> Any:
        for argument in arguments:
            if isinstance(argument, (str, bytes)) and len(argument) > _MAX_CACHED_VALUE_LENGTH:
                evaluate_once.cache_clear()
        return evaluate(*arguments)

    return evaluate_once


class Projection:
    """One branch of a view."""

    __slots__ = ("guards", "is_selected", "project_image", "view")

    def __init__(self, view: SharedView, branch: Branch, compiler: ImageCompiler) -> None:
        self.view = view
        self.guards = branch.guards
        self.is_selected = compiler.compile_condition(branch.condition) if branch.condition else None
        self.project_image = compiler.compile_projection(branch, view)


class TableProjections(Router[Projection]):
    """All branches over one table."""

    def find_common_projection(self) -> tuple[ProjectImage | None, list[SharedView]]:
        """If distinct views all show every row in the same form, return their function and the views."""
        targets = self._unguarded
        functions, views = {target.project_image for target in targets}, [target.view for target in targets]
        is_filtered = self._indexes or any(target.is_selected for target in targets)
        if is_filtered or len(functions) > 1 or len(set(views)) < len(views):
            return None, []
        return functions.pop(), views

    def add_changes(self, old: Any, new: Any, changes: ViewChanges) -> bool:
        """Append the effect of one row operation. Return whether `changes` now need `merge_changes`."""
        if old and new and not self._indexes:
            old_targets = new_targets = self._unguarded
        else:
            old_targets = self.find_targets(old) if old else ()
            is_same_route = old and new and self._get_indexed_values(old) == self._get_indexed_values(new)
            new_targets = old_targets if is_same_route else self.find_targets(new) if new else ()
        needs_merge = False
        project_image = None
        for target in new_targets:
            view, is_selected = target.view, target.is_selected
            was_shown = target in old_targets and (is_selected is None or is_selected(old))
            is_shown = is_selected is None or is_selected(new)
            if was_shown and is_shown:
                # Views that differ only in their conditions share the function, and then the change.
                if target.project_image is not project_image:
                    project_image = target.project_image
                    old_key, before = project_image(old, view)
                    key, after = project_image(new, view)
                    change = (view.table, key, before, after)
                if key != old_key:
                    changes.setdefault(view, []).extend(
                        [(view.table, old_key, before, None), (view.table, key, None, after)]
                    )
                    needs_merge = True
                elif before != after:
                    changes.setdefault(view, []).append(change)
            elif was_shown or is_shown:
                needs_merge |= _add_membership_change(target, old if was_shown else new, is_shown, changes)
        if old_targets is not new_targets:
            for target in old_targets:
                if target not in new_targets and (target.is_selected is None or target.is_selected(old)):
                    needs_merge |= _add_membership_change(target, old, False, changes)
        return needs_merge


def _add_membership_change(target: Projection, image: Row, is_insertion: bool, changes: ViewChanges) -> bool:
    view = target.view
    key, row = target.project_image(image, view)
    change = (view.table, key, None, row) if is_insertion else (view.table, key, row, None)
    if view in changes:
        changes[view].append(change)
        return True
    changes[view] = [change]
    return bool(is_insertion) and not view.plan.has_unique_key


def merge_changes(view: SharedView, changes: Sequence[RowChange]) -> list[RowChange]:
    """Combine a deletion and an insertion of one key. Raise `StepError` if an inserted key is not unique."""
    deleted = {key: before for _, key, before, after in changes if after is None}
    replaced_keys = set()
    merged = []
    for change in changes:
        table, key, before, after = change
        if before is None:
            if not view.plan.has_unique_key:
                view.check_key_is_unique(key)
            if key in deleted:
                replaced_keys.add(key)
                change = (table, key, deleted[key], after)
        if change[2] != after:
            merged.append(change)
    return [change for change in merged if change[3] is not None or change[1] not in replaced_keys]


def add_group_changes(changes: ViewChanges, by_group: GroupChanges) -> GroupChanges:
    """Add the changes of each view to those of its group in `by_group`, and return `by_group`."""
    for view in changes:
        group = view.group
        by_group[group] = by_group[group] + changes[view] if group in by_group else changes[view]
    return by_group
