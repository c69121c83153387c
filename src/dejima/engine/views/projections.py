"""Computes the changes of selection and projection views from row images alone."""

from collections.abc import Callable, Sequence
from functools import cache, lru_cache, partial
from operator import itemgetter
from typing import Any

from dejima.config.model import ColumnType
from dejima.engine.backend import Backend
from dejima.engine.keys.reuse_markers import filter_reuse_markers
from dejima.engine.shares import SharedView
from dejima.engine.views.routing import Router
from dejima.model.changes import Row, RowChange, collect_marked_keys, create_key_update_marker
from dejima.model.values import (
    ALWAYS_CANONICAL_TYPES,
    MAX_CACHED_TEXT_LENGTH,
    InvalidValueError,
    RowCanonicalizer,
)
from dejima.rules.codegen import build_function, format_tuple
from dejima.rules.views.images import Branch, ImageColumn, RowExpression
from dejima.sql.expressions.operators import UndefinedResultError
from dejima.sql.expressions.terms import compile_term

ViewChanges = dict[SharedView, list[RowChange]]
GroupChanges = dict[str, list[RowChange]]
ProjectImage = Callable[[Row, SharedView], tuple[Row, Row]]
_Columns = list[ImageColumn]

_get_before, _get_after = itemgetter(2), itemgetter(3)

_EXPRESSION_CACHE_SIZE = 512
_MAX_CACHED_VALUE_LENGTH = 256


class ImageCompiler:
    """Builds functions of one image with the given `columns`. Equal requests return the same function."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._functions: dict[object, Callable[..., Any]] = {}

    def list_table_columns(self, table: str) -> list[ImageColumn]:
        return [(0, name) for name in self._backend.layouts[table].columns]

    def compile_condition(self, branch: Branch, columns: _Columns) -> Callable[[Row], Any]:
        names: dict[str, Any] = {}
        tests = [self._format_value(condition, columns, names) for condition in branch.conditions]
        return self._build_function("image", [f"return {' and '.join(tests) or True}"], names)

    def compile_outputs(self, branch: Branch, columns: _Columns) -> Callable[[Row], Row]:
        names: dict[str, Any] = {}
        values = format_tuple(self._format_value(output, columns, names) for output in branch.outputs)
        return self._build_function("image", [f"return {values}"], names)

    def compile_projection(self, branch: Branch, columns: _Columns, view: SharedView) -> ProjectImage:
        """Return a function with the result of `view.convert_row`, which it calls only if it must."""
        names: dict[str, Any] = {}
        table = view.shared_table
        variables = {name: f"v{index}" for index, name in enumerate(table.columns)}
        canonicalizer = RowCanonicalizer(table.columns, self._backend.catalog.dialect.numeric_text_types)
        lines, checks, values = [], [], []
        for index, ((name, variable), output) in enumerate(
            zip(variables.items(), branch.outputs, strict=True)
        ):
            lines.append(f"{variable} = {self._format_value(output, columns, names)}")
            values.append(variable)
            if kind := ALWAYS_CANONICAL_TYPES.get(table.columns[name]):
                check = f"type({variable}) is {kind.__name__}"
            elif name in table.key or table.columns[name] is ColumnType.FLOAT:
                check = "False"
            else:
                check = f"type({variable}) is str and len({variable}) <= {MAX_CACHED_TEXT_LENGTH}"
                names[f"convert_{index}"] = canonicalizer.get_text_converter(index)
                values[index] = f"None if {variable} is None else convert_{index}({variable})"
            checks.append(check if name in table.key else f"({check} or {variable} is None)")
        raw_row = "image" if branch.outputs == columns else format_tuple(variables.values())
        row = raw_row if values == list(variables.values()) else format_tuple(values)
        names["InvalidValueError"] = InvalidValueError
        lines += [
            f"if {' and '.join(checks)}:",
            f"    try: return {format_tuple(variables[name] for name in table.key)}, {row}",
            "    except InvalidValueError: pass",
            f"return view.convert_row({raw_row})",
        ]
        return self._build_function("image, view", lines, names, view.table, *table.columns.values())

    def _build_function(
        self, parameters: str, lines: list[str], names: dict[str, Any], *qualifiers: object
    ) -> Callable[..., Any]:
        key = (*lines, *names.values(), *qualifiers)
        if key not in self._functions:
            self._functions[key] = build_function(parameters, lines, names)
        return self._functions[key]

    def _format_value(
        self, value: ImageColumn | RowExpression, columns: _Columns, names: dict[str, Any]
    ) -> str:
        if not isinstance(value, RowExpression):
            return f"image[{columns.index(value)}]"
        key = value.sql, repr(value.term)
        if key not in self._functions:
            self._functions[key] = _compile_expression(value, self._backend)
        name = f"evaluate_{len(names)}"
        names[name] = self._functions[key]
        return name + format_tuple(self._format_value(column, columns, names) for column in value.inputs)


def _compile_expression(expression: RowExpression, backend: Backend) -> Callable[..., Any]:
    """Return a function of the inputs, which asks the database whenever the term is undefined."""
    prepare_statement = cache(partial(backend.prepare_rule, expression.sql))
    indexes = {f"p{index}": index for index in range(len(expression.inputs))}

    def fetch_value(*arguments: Any) -> Any:
        return backend.fetch_rows(prepare_statement(), dict(zip(indexes, arguments, strict=True)))[0][0]

    try:
        evaluate = compile_term(expression.term, indexes)
    except UndefinedResultError:
        compute_value = fetch_value
    else:

        def compute_value(*arguments: Any) -> Any:
            try:
                return evaluate(arguments, None)
            except UndefinedResultError:
                return fetch_value(*arguments)

    compute_cached_value = lru_cache(_EXPRESSION_CACHE_SIZE, typed=True)(compute_value)

    def get_value(*arguments: Any) -> Any:
        """Most inputs, such as codes, repeat."""
        for value in arguments:
            kind = type(value)
            if len(value) > _MAX_CACHED_VALUE_LENGTH if kind in (str, bytes) else kind is float and not value:
                return compute_value(*arguments)  # A cache would not distinguish 0.0 from -0.0.
        return compute_cached_value(*arguments)

    return get_value


class Projection:
    """One branch of a view."""

    __slots__ = ("get_key_inputs", "guards", "is_selected", "project_image", "view")

    def __init__(self, view: SharedView, branch: Branch, columns: _Columns, compiler: ImageCompiler) -> None:
        self.view = view
        self.guards = branch.guards
        self.is_selected = compiler.compile_condition(branch, columns) if branch.conditions else None
        self.project_image = compiler.compile_projection(branch, columns, view)
        indexes = [
            columns.index(column)
            for output in view.get_key(tuple(branch.outputs))
            for column in (output.inputs if isinstance(output, RowExpression) else [output])
        ]
        self.get_key_inputs: Callable[[Row], list[Any]] = lambda image: [image[index] for index in indexes]


class TableProjections(Router[Projection]):
    """All branches over one table or one key join."""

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
                        [
                            (view.table, old_key, before, None),
                            (view.table, key, None, after),
                            create_key_update_marker(view.table, old_key, key),
                        ]
                    )
                    needs_merge = True
                elif before != after:
                    changes.setdefault(view, []).append(change)
            elif was_shown or is_shown:
                needs_merge |= _add_membership_change(target, old, new, is_shown, changes)
        if old_targets is not new_targets:
            for target in old_targets:
                if target not in new_targets and (target.is_selected is None or target.is_selected(old)):
                    needs_merge |= _add_membership_change(target, old, new, False, changes)
        return needs_merge


def _add_membership_change(
    target: Projection, old: Any, new: Any, is_insertion: bool, changes: ViewChanges
) -> bool:
    view = target.view
    key, row = target.project_image(new if is_insertion else old, view)
    change = (view.table, key, None, row) if is_insertion else (view.table, key, row, None)
    if old and new and target.get_key_inputs(old) != target.get_key_inputs(new):
        changes.setdefault(view, []).extend([change, create_key_update_marker(view.table, key, key)])
        return True
    if view in changes:
        changes[view].append(change)
        return True
    changes[view] = [change]
    return bool(is_insertion) and not view.plan.has_unique_key


def merge_changes(view: SharedView, changes: Sequence[RowChange]) -> list[RowChange]:
    """Combine a deletion and an insertion of one key. Raise `StepError` if an inserted key is not unique."""
    if view.plan.has_unique_key and not (any(map(_get_before, changes)) and any(map(_get_after, changes))):
        return filter_reuse_markers(list(changes))
    deleted = {key: before for _, key, before, after in changes if before and not after}
    marked_keys, replaced_keys = collect_marked_keys(changes) if deleted else (), set()
    merged = []
    for change in changes:
        table, key, before, after = change
        if after and not before:
            if not view.plan.has_unique_key:
                view.check_key_is_unique(key)
            if key in deleted:
                replaced_keys.add(key)
                change = (table, key, deleted[key], after)
        if change[2] != after or not after or key in marked_keys:
            merged.append(change)
    return filter_reuse_markers(
        [each for each in merged if each[3] is not None or each[1] not in replaced_keys]
    )


def add_group_changes(changes: ViewChanges, by_group: GroupChanges) -> GroupChanges:
    """Add the changes of each view to those of its group in `by_group`, and return `by_group`."""
    for view in changes:
        group = view.group
        by_group[group] = by_group[group] + changes[view] if group in by_group else changes[view]
    return by_group
