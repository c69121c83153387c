"""Computes the locks of one captured row operation.

| Key | Mode |
|---|---|
| `(table,)` and each non-unique index prefix | WRITE |
| The rank key, with all indexed values, which the boxes of range conditions cover | WRITE |
| Each unique key of the row | EXCLUSIVE |
| The existence of a referenced key | EXCLUSIVE for the parent row, READ for a child row |

Existence is a key of its own, so that updating other columns of a parent does not conflict with its children.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockSet
from dejima.rules.codegen import build_function, format_tuple
from dejima.rules.locks.schema import Schema, TableSchema
from dejima.sql.definitions import ForeignKey
from dejima.sql.dialect import Dialect
from dejima.sql.domains import UnboundedReadError

Image = Sequence[Any]


class _KeyRule(NamedTuple):
    name: str
    components: tuple[tuple[int, Callable[[Any], Any] | None], ...]
    """The image index and the encoder of each value."""
    mode: int
    inputs: tuple[int, ...] | None = None
    """An update takes the lock only if it changes one of these image indexes. None means always."""
    includes_null: bool = False
    fallback_table: str = ""
    """The table to lock if an encoder raises `UnboundedReadError`."""


class RowPlan:
    def __init__(self, table: TableSchema, schema: Schema) -> None:
        self._table_key = (table.name,)
        rules = [
            _KeyRule(
                prefix.name, _list_components(table, prefix.columns), EXCLUSIVE if prefix.is_unique else WRITE
            )
            for prefix in table.prefixes
        ]
        if components := tuple((table.image_indexes[name], encode) for name, encode in table.rank_components):
            rules.append(_KeyRule(table.rank_key_name, components, WRITE, includes_null=True))
        rules += _build_identity_rules(table)
        rules += _build_uniqueness_rules(table)
        rules += [_build_parent_rule(table, key, schema.dialect) for _, key in schema.children[table.name]]
        rules += [
            _build_child_rule(table, parent, key, schema.dialect)
            for parent, key in schema.list_parents(table)
        ]
        self._rules = list(dict.fromkeys(rules))
        self.key_names = [rule.name for rule in rules if rule.mode != READ]
        """The first item of each key that stands for rows of this table."""

    def compile_function(self) -> Callable[[Image | None, Image | None, LockSet], None]:
        """Return a function of (old, new, locks) that adds the locks of one operation."""
        names: dict[str, Any] = {"UnboundedReadError": UnboundedReadError}
        fixed_rules = [rule for rule in self._rules if rule.inputs is None and not rule.fallback_table]
        lines = [_format_lock(repr(self._table_key), WRITE), "if new:"]
        lines += _indent_lines(_format_rules(fixed_rules, "new", names) or ["pass"])
        lines += ["if not new:", *_indent_lines(_format_rules(fixed_rules, "old", names) or ["pass"])]
        indexes = dict.fromkeys(index for rule in fixed_rules for index, _ in rule.components)
        lines += [f"elif old and {_format_difference(indexes)}:", "    pass"]
        for rule in fixed_rules:
            condition = _format_difference(index for index, _ in rule.components)
            lines += _indent_lines([f"if {condition}:", *_indent_lines(_format_rules([rule], "old", names))])
        for rule in self._rules:
            if rule not in fixed_rules:
                lines += _format_conditional_rule(rule, names)
        return build_function("old, new, locks", lines, names)


def _indent_lines(lines: list[str]) -> list[str]:
    return [f"    {line}" for line in lines]


def _format_lock(key: str, mode: int) -> str:
    return f"locks[{key}] = {mode}" + ("" if mode == EXCLUSIVE else f" | locks.get({key}, 0)")


def _format_difference(indexes: Iterable[int], *, compares_types: bool = False) -> str:
    """Equal values of different types have equal keys, but an update between them still runs its checks."""
    test = "old[{0}] != new[{0}]" + compares_types * " or type(old[{0}]) is not type(new[{0}])"
    return f"({' or '.join(map(test.format, dict.fromkeys(indexes))) or False})"


def _format_conditional_rule(rule: _KeyRule, names: dict[str, Any]) -> list[str]:
    needs_lock = "True" if rule.inputs is None else _format_difference(rule.inputs, compares_types=True)
    has_other_key = _format_difference((index for index, _ in rule.components), compares_types=True)
    lines = []
    for image, condition in (
        ("new", f"not old or {needs_lock}"),
        ("old", f"not new or {needs_lock} and {has_other_key}"),
    ):
        fallback = _format_lock(repr((rule.fallback_table,)), rule.mode)
        body = [
            "try:",
            *_indent_lines(_format_rules([rule], image, names)),
            f"except UnboundedReadError: {fallback}",
        ]
        lines += [f"if {image} and ({condition}):", *_indent_lines(body)]
    return lines


def _format_rules(rules: Sequence[_KeyRule], image: str, names: dict[str, Any]) -> list[str]:
    """Each value is encoded once for all `rules`."""
    lines: list[str] = []
    variables: dict[object, str] = {}
    for index, encode in dict.fromkeys(each for rule in rules for each in rule.components):
        variable = variables[index, encode] = f"value_{len(variables)}"
        lines.append(f"{variable} = {image}[{index}]")
        if encode is not None:
            names[encoder := f"encode_{len(names)}"] = encode
            test = f"type({variable}) is not int and {variable} is not None"
            lines.append(f"if {test}: {variable} = {encoder}({variable})")
    for rule in rules:
        values = [variables[each] for each in rule.components]
        key = format_tuple([repr(rule.name), *values])
        # No access reads a rank key itself, so it has no other mode.
        if rule.mode == EXCLUSIVE or (rule.mode == WRITE and rule.includes_null):
            assignment = f"locks[{key}] = {rule.mode}"
        else:
            assignment = f"key = {key}; {_format_lock('key', rule.mode)}"
        condition = "" if rule.includes_null else " and ".join(f"{value} is not None" for value in values)
        lines.append(f"if {condition}: {assignment}" if condition else assignment)
    return lines


def _list_components(table: TableSchema, columns: Iterable[str | None]) -> tuple[tuple[int, Any], ...]:
    """Omit the columns that cannot be part of a lock key, which makes the key stand for more rows."""
    names = [name for name in columns if name is not None and name in table.domains]
    return tuple((table.image_indexes[name], table.domains[name].encode_stored) for name in names)


def _list_inputs(table: TableSchema, columns: Sequence[str]) -> tuple[int, ...] | None:
    indexes = tuple(table.image_indexes[name] for name in columns if name in table.image_indexes)
    return indexes if len(indexes) == len(columns) else None


def _build_identity_rules(table: TableSchema) -> list[_KeyRule]:
    """Identify a row by its values if no unique prefix is certain to identify it."""
    if table.find_identity():
        return []
    components = _list_components(table, table.definition.primary_key or table.columns)
    return [_KeyRule(f"{table.name} row", components, EXCLUSIVE, includes_null=True)]


def _build_uniqueness_rules(table: TableSchema) -> list[_KeyRule]:
    """Cover the unique indexes that are partial or have a column that no lock key can hold."""
    covered = {prefix.columns for prefix in table.prefixes if prefix.is_unique}
    return [
        _KeyRule(
            f"{table.name}({','.join(name or '' for name in index.columns)}) unique",
            _list_components(table, index.columns),
            EXCLUSIVE,
            _list_inputs(table, table.list_index_inputs(index)),
        )
        for index in table.unique_indexes
        if index.columns not in covered
    ]


def _build_parent_rule(parent: TableSchema, key: ForeignKey, dialect: Dialect) -> _KeyRule:
    name = f"{parent.name}({','.join(key.parent_columns)}) exists"
    components = _list_components(parent, key.parent_columns)
    indexes = parent.unique_indexes if dialect.foreign_keys_lock_unique_keys else []
    keys = [index.columns for index in indexes if index.where_sql is None and None not in index.columns]
    inputs = [*key.parent_columns, *(column for columns in keys for column in columns if column)]
    return _KeyRule(name, components, EXCLUSIVE, _list_inputs(parent, list(dict.fromkeys(inputs))))


def _build_child_rule(child: TableSchema, parent: TableSchema, key: ForeignKey, dialect: Dialect) -> _KeyRule:
    inputs = _list_inputs(child, key.columns)
    components = []
    for name, parent_column in zip(key.columns, key.parent_columns, strict=True):
        if domain := parent.domains.get(parent_column):
            if inputs is None or not (dialect.has_common_key_encoding or child.domains.get(name) == domain):
                return _KeyRule(parent.name, (), READ, inputs)
            components.append((child.image_indexes[name], domain.encode_operand))
    name = _build_parent_rule(parent, key, dialect).name
    return _KeyRule(name, tuple(components), READ, inputs, fallback_table=parent.name)
