"""Self-contained descriptions of what must be proved, which can be compared and sent to another process."""

from collections.abc import Iterable
from functools import lru_cache

from msgspec import Struct

from dejima.config.model import SharedTable
from dejima.engine.shares import SharedView
from dejima.rules.datalog.program import Program
from dejima.rules.datalog.putback import DatalogPutback
from dejima.rules.putbacks.compile import ROW_NAMES
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import ForeignKey
from dejima.sql.dialect import Dialect
from dejima.sql.tokens import is_blank

GET_PUT, PUT_GET = "GetPut", "PutGet"
PASSIVE_ACTIONS = ("NO ACTION", "RESTRICT")


class Obligation(Struct, frozen=True):
    rule: str
    """One of "on_insert", "on_update" and "on_delete", or the name of a law for a Datalog file."""
    catalog: Catalog
    """Only the relations that the rule can involve."""
    shared_table: SharedTable


class SqlObligation(Obligation, frozen=True):
    """PutGet for a change of one row. GetPut needs no proof, because no rule runs for an unchanged row."""

    view: str
    statements: tuple[str, ...]
    reject_queries: tuple[str, ...]
    agreement_queries: tuple[str, ...]
    is_derived: bool
    derives_rows: bool
    precondition_queries: tuple[str, ...]
    """Like `reject_queries`, for the state before `statements`."""
    amended_columns: tuple[int, ...]


class DatalogObligation(Obligation, frozen=True):
    program: Program
    view_columns: list[str]
    """The shared column of each argument of the view."""


def list_obligations(view: SharedView, catalog: Catalog, derives_rows: bool) -> list[Obligation]:
    """Return an obligation for each rule of `view` other than "reject"."""
    putback, table = view.putback, view.shared_table
    if isinstance(program := putback.program, DatalogPutback):
        catalog = restrict_catalog(catalog, program.program.sources)
        return [
            DatalogObligation(law, catalog, table, program.program, program.view_columns)
            for law in (GET_PUT, PUT_GET)
        ]
    reject_queries, precondition_queries = (
        tuple(rule.statement.sql for rule in putback.reject_rules if rule.is_precondition == flag)
        for flag in (False, True)
    )
    agreement_queries = tuple(check.statement.sql for check in putback.agreement_checks)
    catalog = restrict_catalog(catalog, [view.plan.sql, *(item.sql for item in putback.list_statements())])
    return [
        SqlObligation(
            rule,
            catalog,
            table,
            view.plan.sql,
            tuple(statement.sql for statement in statements),
            reject_queries,
            agreement_queries,
            rule in putback.derived_operations,
            derives_rows,
            precondition_queries,
            putback.amended_columns,
        )
        for rule in ROW_NAMES
        if (statements := getattr(putback, rule)) is not None
    ]


@lru_cache(4096)
def list_tokens(sql: str, dialect: Dialect) -> tuple[str, ...]:
    """Return the tokens of `sql` without blanks. Names are unquoted and in lower case."""
    tokens = (token for token in dialect.split_tokens(sql) if not is_blank(token))
    return tuple(token if token[0] == "'" else token.strip('"`[]').lower() for token in tokens)


def has_action(key: ForeignKey) -> bool:
    return key.on_delete not in PASSIVE_ACTIONS or key.on_update not in PASSIVE_ACTIONS


def restrict_catalog(catalog: Catalog, texts: Iterable[str]) -> Catalog:
    """Keep the relations that `texts` name, and those that views, triggers and foreign keys add to them."""

    def find_names(sql: str) -> list[str]:
        tokens = set(list_tokens(sql, catalog.dialect))
        return [name for name in (*catalog.tables, *catalog.views) if name.split(".")[-1].lower() in tokens]

    pending = [name for sql in texts for name in find_names(sql)]
    names = set()
    while pending:
        if (name := pending.pop()) in names:
            continue
        names.add(name)
        if name not in catalog.tables:
            pending += find_names(catalog.views[name])
            continue
        for trigger in catalog.tables[name].triggers:
            pending += trigger.tables or find_names(trigger.sql)
        pending += [key.parent_table for key in catalog.tables[name].foreign_keys]
        for child in catalog.tables.values():
            pending += [
                child.name for key in child.foreign_keys if key.parent_table == name and has_action(key)
            ]
    return Catalog(
        catalog.dialect,
        {name: table for name, table in catalog.tables.items() if name in names},
        {name: sql for name, sql in catalog.views.items() if name in names},
        function_tables=catalog.function_tables,
    )
