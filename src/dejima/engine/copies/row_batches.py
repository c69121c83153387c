"""Reads the rows of many keys of a view with few queries."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cache
from typing import Any

from dejima.engine.backend import Backend
from dejima.engine.shares import SharedView
from dejima.engine.waiting import yield_if_due
from dejima.model.changes import Row
from dejima.sql.text import quote_name

MIN_BATCH_KEY_COUNT = 8
_PARAMETER_NAMES = [f"k{index}" for index in range(256)]


class RowBatchReader:
    """It reads in the open trial of `backend`, and takes no locks."""

    def __init__(self, backend: Backend, views: Mapping[tuple[str, str], SharedView]) -> None:
        self._backend = backend
        self._views = views
        self._get_statement = cache(self._prepare_statement)

    def read_rows(self, group: str, keys: Sequence[tuple[str, Row]]) -> list[Row | None]:
        """Return the row, if any, of each (table, key). Raise `StepError` if one has no canonical form."""
        keys_by_table: dict[str, list[Row]] = defaultdict(list)
        for table, key in keys:
            keys_by_table[table].append(key)
        rows = {
            table: self._read_view(self._views[group, table], each) for table, each in keys_by_table.items()
        }
        return [rows[table].get(key) for table, key in keys]

    def _read_view(self, view: SharedView, keys: list[Row]) -> Mapping[Row, Row | None]:
        plan = view.plan
        if len(keys) < MIN_BATCH_KEY_COUNT or plan.rewrite_view or plan.distinct_key:  # These need one key.
            return {key: view.read_row(key) for key in keys}
        rows: dict[Row, Row] = {}
        key_count = _count_keys_per_query(view)
        for start in range(0, len(keys), key_count):
            batch = keys[start : start + key_count]
            values = [value for key in batch + batch[-1:] * (key_count - len(batch)) for value in key]
            parameters = dict(zip(_PARAMETER_NAMES, values, strict=False))
            rows.update(
                map(view.convert_row, self._backend.fetch_rows(self._get_statement(view), parameters))
            )
            yield_if_due()
        return rows

    def _prepare_statement(self, view: SharedView) -> Any:
        key, names = view.shared_table.key, iter(_PARAMETER_NAMES)
        types = [view.plan.key_types.get(column, "") for column in key]
        keys = [
            [
                self._backend.catalog.dialect.format_key_value(f":{next(names)}", type_name)
                for type_name in types
            ]
            for _ in range(_count_keys_per_query(view))
        ]
        if len(key) == 1:
            condition = f"{quote_name(key[0])} IN ({', '.join(parameter for [parameter] in keys)})"
        else:
            condition = " OR ".join(
                " AND ".join(
                    f"{quote_name(column)} = {value}" for column, value in zip(key, values, strict=True)
                )
                for values in keys
            )
        return self._backend.prepare_rule(f"{view.plan.scan_sql} WHERE {condition}")


def _count_keys_per_query(view: SharedView) -> int:
    return len(_PARAMETER_NAMES) // len(view.shared_table.key)
