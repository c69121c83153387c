"""Finds the operations of a PostgreSQL view for which the server has derived no collation.

The server accepts such a view, and fails only when a query plan evaluates the operation. A lookup by key may
not, so the peer would commit a row on which a scan of the view fails.
"""

import re
from collections.abc import Callable, Sequence

from dejima.model.changes import Row
from dejima.sql.text import quote_name, quote_text

_CALL_PATTERN = re.compile(r":(?:opfuncid|funcid|aggfnoid) (\d+) [^{}]*:inputcollid 0 ")
_EXTREMUM_PATTERN = re.compile(r":minmaxtype (25|1042|1043) :minmaxcollid 0 ")
_ROW_COMPARISON_PATTERN = re.compile(r":opnos \(o ([\d ]+)\)[^{}]*:inputcollids \(o ([\d ]+)\)")
_COLLATING_FUNCTIONS_SQL = """SELECT proname::text FROM pg_catalog.pg_proc
WHERE (oid = ANY ({function_oids}::oid[])
    OR oid IN (SELECT oprcode FROM pg_catalog.pg_operator WHERE oid = ANY ({operator_oids}::oid[])))
AND proargtypes::oid[] && ARRAY[25, 1042, 1043]::oid[]
AND (oid >= 16384 OR prorettype = 16 OR proname ~ '^regexp_' OR proname IN ('casefold', 'initcap', 'lower',
    'max', 'min', 'position', 'replace', 'split_part', 'string_to_array', 'strpos', 'upper'))"""
"""A function of text uses its collation if it is a member's, returns a boolean, or has one of these names."""


def find_collation_conflict(view_name: str, run_query: Callable[[str], Sequence[Row]]) -> str | None:
    """Return the name of a function that the defined view `view_name` calls without a collation, if any."""
    view = quote_text(quote_name(view_name))
    [(tree,)] = run_query(f"SELECT ev_action FROM pg_catalog.pg_rewrite WHERE ev_class = {view}::regclass")
    if _EXTREMUM_PATTERN.search(tree):
        return "greatest or least"
    operator_oids = (
        operator
        for operators, collations in _ROW_COMPARISON_PATTERN.findall(tree)
        for operator, collation in zip(operators.split(), collations.split(), strict=True)
        if collation == "0"
    )
    sql = _COLLATING_FUNCTIONS_SQL.format(
        function_oids=f"ARRAY[{', '.join(_CALL_PATTERN.findall(tree))}]",
        operator_oids=f"ARRAY[{', '.join(operator_oids)}]",
    )
    return next((name for (name,) in run_query(sql)), None)
