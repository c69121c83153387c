"""One table as the adapter stores and replays it, built from rows of the catalog queries."""

import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.engine.backend import RowLayout
from dejima.sql.definitions import Column, ForeignKey, Index, Table, Trigger
from dejima.sql.text import quote_text

_ACTIONS = {"a": "NO ACTION", "r": "RESTRICT", "c": "CASCADE", "n": "SET NULL", "d": "SET DEFAULT"}
_ENUMERATION_PATTERN = re.compile(r"\(+(\w+|\"[^\"]+\")\)?(?:::text)? = ANY \(+ARRAY\[([^\]]*)\][):\w\[\]]*")
_STRING_CAST_PATTERN = re.compile(r"('(?:[^']|'')*')::[\w .\"]+")
_DESCENDING_BIT, _NULLS_FIRST_BIT = 1, 2
"""The bits of `pg_index.indoption`."""


class IndexOrder(NamedTuple):
    """The SQL that a query needs to use one column of a B-tree."""

    collate_clause: str
    less_or_equal: str
    equal: str
    greater_or_equal: str
    sort_clause: str


class StoredTable:
    def __init__(
        self,
        relation: Any,
        columns: Sequence[Any],
        indexes: Sequence[Any],
        constraints: Sequence[Any],
        triggers: Sequence[Trigger],
        names_by_oid: Mapping[int, str],
        *,
        partition_keys: Sequence[Any] = (),
        has_time_zone_check: bool = False,
        has_local_time_check: bool = False,
    ) -> None:
        self.oid: int = relation.oid
        self.name: str = relation.name
        self.schema_name: str = relation.nspname
        self.relation_name: str = relation.relname
        self.sql_name: str = relation.sql_name
        self.is_partitioned: bool = relation.relkind == "p"
        self.partition_columns = sorted({name for key in partition_keys for name in key.columns if name})
        """Of all levels."""
        self.partition_expressions = [
            sql for key in partition_keys if key.expressions_sql for sql in _split_list(key.expressions_sql)
        ]
        self.has_composite_partition_key = any(len(key.columns) > 1 for key in partition_keys)
        self.columns = {column.attname: column for column in columns}
        self.constraints = constraints
        self.has_time_zone_check = has_time_zone_check
        self.has_local_time_check = has_local_time_check
        self.sequences: list[str] = [column.sequence_name for column in columns if column.sequence_name]
        """The image of an inserted row ends with the last value of each. Other images have None there."""
        self.has_deferrable_index = not all(index.indimmediate for index in indexes)
        required = {column.attname for column in columns if column.is_required}
        self.definition = Table(
            self.name,
            tuple(map(_describe_column, columns)),
            next((tuple(index.columns) for index in indexes if index.is_primary), ()),
            tuple(each for index in indexes for each in _describe_index(index, required)),
            tuple(_describe_foreign_key(row, names_by_oid) for row in constraints if row.contype == "f"),
            tuple(triggers),
            tuple(_restore_in_list(row.check_sql) for row in constraints if row.contype == "c"),
            has_deferrable_index=self.has_deferrable_index,
            unvalidated_checks=tuple(
                _restore_in_list(row.check_sql)
                for row in constraints
                if row.contype == "c" and not row.convalidated
            ),
        )
        keys = (
            index
            for index in indexes
            if index.indisunique
            and index.indimmediate
            and not index.where_sql
            and required >= {*index.columns}
        )
        key = next(keys, None)
        self.identity_orders = [_describe_order(**each) for each in key.orders] if key else []
        """For each column of `layout.identity`. None if its index is no B-tree."""
        hidden_columns = (f"dejima sequence {index}" for index in range(len(self.sequences)))
        self.layout = RowLayout((*self.columns, *hidden_columns), tuple(key.columns) if key else ())


def _describe_order(operators: list[str] | None, options: int, collation: str | None) -> IndexOrder | None:
    """`operators` are in the order of the B-tree's strategy numbers."""
    if not operators:
        return None
    less, less_or_equal, equal, greater_or_equal, greater = operators
    direction = greater if options & _DESCENDING_BIT else less
    sort_clause = f" USING {direction} NULLS {'FIRST' if options & _NULLS_FIRST_BIT else 'LAST'}"
    collate_clause = f" COLLATE {collation}" if collation else ""
    return IndexOrder(collate_clause, less_or_equal, equal, greater_or_equal, sort_clause)


def _split_list(sql: str) -> list[str]:
    """Return the comma-separated expressions of `sql`."""
    items, depth = [""], 0
    for token in POSTGRESQL_SYNTAX.split_tokens(sql):
        depth += (token in ("(", "[")) - (token in (")", "]"))
        if token == "," and not depth:
            items.append("")
        else:
            items[-1] += token
    return items


def _describe_column(row: Any) -> Column:
    default_sql = f"nextval({quote_text(row.sequence_name)})" if row.attidentity else row.default_sql
    return Column(
        row.attname,
        row.declared_type,
        is_nullable=not row.is_required,
        default_sql=None if row.is_generated else default_sql,
        is_generated=row.is_generated,
        collation=row.collation_name,
        is_enum=row.is_enum,
    )


def _describe_index(row: Any, required: set[str]) -> list[Index]:
    """Add a second, coarser index for a constraint under which rows can conflict without being equal."""
    columns = tuple(row.columns)
    indexes = [Index(row.name, columns, row.indisunique, row.where_sql, sql=row.sql)]
    if row.is_nondeterministic:
        exact = set()
    elif row.indisexclusion:
        exact = {name for name, operator in zip(columns, row.operators, strict=False) if operator == "="}
    elif row.indnullsnotdistinct:
        exact = required
    else:
        return indexes
    coarse_columns = (*(name for name in columns if name in exact), None)
    return [*indexes, Index(row.name, coarse_columns, is_unique=row.indisunique or row.indisexclusion)]


def _describe_foreign_key(row: Any, names_by_oid: Mapping[int, str]) -> ForeignKey:
    actions = _ACTIONS[row.confupdtype], _ACTIONS[row.confdeltype]
    return ForeignKey(
        tuple(row.columns),
        names_by_oid.get(row.parent, ""),
        tuple(row.parent_columns),
        *actions,
        row.convalidated,
    )


def _restore_in_list(check_sql: str) -> str:
    """PostgreSQL stores `column IN (...)`, from which putbacks are derived, as `= ANY (ARRAY[...])`."""
    match = _ENUMERATION_PATTERN.fullmatch(check_sql)
    return "{} IN ({})".format(match[1], _STRING_CAST_PATTERN.sub(r"\1", match[2])) if match else check_sql
