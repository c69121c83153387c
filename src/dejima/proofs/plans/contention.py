"""Finds the rules whose locks make the changes of different shared rows wait for each other."""

from collections.abc import Iterable, Iterator

from dejima.engine.absent_members import ABSENT_MEMBER_TABLE, names_absent_members
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.rules.locks.claims import list_skipping_clauses
from dejima.rules.locks.constraints import Access, Constant
from dejima.rules.locks.reads import ReadPlan
from dejima.rules.locks.statements import StatementPlan
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp

_INDEX_FIX = "compare an indexed integer, text, uuid or date column of {table} with a value of the row by ="
_FUNCTION_FIX = (
    "let functions and triggers only append to {table}, or access it by key directly in a row trigger "
    "without loops and exception handlers"
)
_CLAIM_FIX = (
    "give SKIP LOCKED a LIMIT, a table with a primary key, "
    "and no OFFSET, grouping or reference to an outer query"
)


def list_contention_warnings(view: SharedView, executor: SqlExecutor) -> list[str]:
    rules = [(each.key.partition("].")[2], each.sql) for each in view.putback.list_statements()]
    rules.append(("view", view.get_lookup_sql(view.shared_table.key)))
    plans = [(key, executor.compile_rule(sql).lock_plan) for key, sql in rules]
    written_tables = {name for _, plan in plans for name in plan.written_tables}
    keys_by_problem: dict[str, dict[str, None]] = {}
    for key, plan in plans:
        for label, reads in _list_read_plans(key, plan, executor):
            for access in reads.accesses:
                if access.table.name in written_tables and (problem := _describe_problem(access)):
                    keys_by_problem.setdefault(problem, {})[label] = None
    return [f"in {', '.join(keys)}, {problem}" for problem, keys in keys_by_problem.items()]


def list_absence_warnings(view: SharedView, views: Iterable[SharedView], executor: SqlExecutor) -> list[str]:
    """Find the ordered claims of `view` that can take a row which another group needs."""
    tables = {name for other in views if other.group != view.group for name in other.base_tables}
    catalog, warnings = executor.backend.catalog, []
    for statement in view.putback.list_statements():
        tree = parse_statement(statement.sql, catalog.dialect)
        claimed_tables = tables.intersection(
            get_table_name(source, catalog)
            for select in tree.find_all(exp.Select)
            if select.args.get("order") and select.args.get("limit") and not list_skipping_clauses(select)
            for source in select.find_all(exp.Table)
        )
        if claimed_tables and not names_absent_members(statement.sql):
            key = statement.key.partition("].")[2]
            warnings.append(
                f"in {key}, the claim takes the first row of {min(claimed_tables)} "
                "even if it needs an absent member, so all claims of its range then fail. To avoid that, "
                f"exclude the rows of the members in {ABSENT_MEMBER_TABLE}."
            )
    return warnings


def _list_read_plans(key: str, plan: StatementPlan, executor: SqlExecutor) -> Iterator[tuple[str, ReadPlan]]:
    yield key, plan.claimed_plan if plan.claim and plan.claim.limit else plan.read_plan
    for table, event in plan.writes:
        if table in plan.written_tables:
            yield f"a trigger on {table}", executor.planner.get_trigger_plan(table, event)


def _describe_problem(access: Access) -> str | None:
    table = access.table.name
    select = access.source.parent_select if isinstance(access.source, exp.Expr) else None
    is_range = not (access.prefix and access.prefix.is_unique)
    if is_range and select is not None and list_skipping_clauses(select):
        fix = _CLAIM_FIX
    elif is_range and select is not None and select.args.get("limit"):
        fix = "add FOR UPDATE SKIP LOCKED if any matching row will do"
    elif access.prefix is None and access.limits:
        return None
    elif access.prefix is None:
        fix = _INDEX_FIX if access.source else _FUNCTION_FIX
    elif all(
        type(value) is Constant and value.value is not None for each in access.bounds for value in each.values
    ):
        fix = "select the rows of {table} by a value of the shared row instead of a constant"
    else:
        return None
    if access.prefix is None:
        problem = f"a write locks all of {table}, so such writes run one after another"
    else:
        columns = " and ".join(access.prefix.columns)
        problem = (
            f"a write locks {table} by {columns}, so writes with the same {columns} run one after another"
        )
    return f"{problem}. To avoid that, {fix.format(table=table)}."
