"""Compiles a share's rules, in SQL or in Datalog, to a view and a `Putback`."""

from itertools import compress
from typing import TYPE_CHECKING

from msgspec import structs

from dejima.config.model import RejectRule, Share, SharedTable
from dejima.errors import ConfigurationError
from dejima.rules.putbacks.binding import StatementBinder
from dejima.rules.putbacks.derive import PutbackDeriver
from dejima.rules.putbacks.form import AgreementCheck, Putback, RejectQuery, RuleStatement
from dejima.rules.putbacks.policy import NotDerivableError, Policy
from dejima.rules.putbacks.tables import PartialUpdate
from dejima.rules.views.syntax import UnsupportedViewError
from dejima.sql.catalog import Catalog

if TYPE_CHECKING:
    from dejima.rules.datalog.compile import DatalogShare

ROW_NAMES = {"on_insert": ("new",), "on_update": ("old", "new"), "on_delete": ("old",)}
"""The rows that each operation can refer to."""
_KEY_UPDATE_CHOICES = {
    "reject": "update the row, or else reject the change if the row has private data",
    "replace": "update the row, or else delete it and insert another",
}


def _get_share_key(share: Share) -> str:
    return f"shares[{share.group}.{share.table}]"


def _load_datalog(share: Share, shared_table: SharedTable, catalog: Catalog) -> "DatalogShare":
    from dejima.rules.datalog.compile import DatalogShare

    return DatalogShare(share, shared_table, catalog)


def get_view_sql(share: Share, shared_table: SharedTable, catalog: Catalog, file: str) -> str:
    """Return the SELECT that defines the shared table at this member."""
    if share.datalog is not None:
        return _load_datalog(share, shared_table, catalog).render_view()
    if share.view is None:
        raise ConfigurationError(file, _get_share_key(share), "the share has no view", "set view or datalog")
    return share.view


def compile_putback(share: Share, shared_table: SharedTable, catalog: Catalog, file: str) -> Putback:
    """Return the putback of `share`, deriving omitted operations, or raise `ConfigurationError`."""
    key = _get_share_key(share)
    binder = StatementBinder(shared_table, catalog.dialect, file)
    policy = Policy(share.policy, file, f"{key}.policy")
    try:
        if share.datalog is None:
            putback = _compile_operations(share, shared_table, catalog, binder, policy)
        else:
            putback = _load_datalog(share, shared_table, catalog).compile_putback()
    except UnsupportedViewError as error:
        raise ConfigurationError(file, f"{key}.view", error.cause, error.fix) from None
    replaces_updated_keys = bool(policy.get_value("key_update")) and (
        policy.select_choice("key_update", "a key update", _KEY_UPDATE_CHOICES, None) == "replace"
    )
    policy.check_unused_names()
    reject_rules = tuple(
        _compile_reject_rule(rule, binder, file, f"{key}.reject[{index}].when")
        for index, rule in enumerate(share.reject)
    )
    return structs.replace(
        putback,
        reject_rules=reject_rules,
        replaces_updated_keys=replaces_updated_keys,
        amended_columns=_find_amended_columns(share, shared_table, file),
    )


def _find_amended_columns(share: Share, shared_table: SharedTable, file: str) -> tuple[int, ...]:
    key, columns = f"{_get_share_key(share)}.amends", shared_table.columns
    if share.amends and share.datalog is not None:
        cause = "a Datalog putback must store exactly the incoming rows"
        raise ConfigurationError(file, key, cause, "write the share in SQL")
    allowed = [name for name in columns if name not in shared_table.key]
    for name in sorted(set(share.amends).difference(allowed)):
        cause = f"{name!r} is {'part of the key' if name in columns else 'not a column'} of the shared table"
        raise ConfigurationError(file, key, cause, f"list only some of {allowed}")
    return tuple(index for index, name in enumerate(columns) if name in share.amends)


def _compile_reject_rule(rule: RejectRule, binder: StatementBinder, file: str, key: str) -> RejectQuery:
    condition, *others = binder.bind_script(rule.when, key, is_condition=True)
    if others:
        raise ConfigurationError(file, key, "the condition contains a semicolon", "write one SQL condition")
    return RejectQuery(
        structs.replace(condition, sql=f"SELECT 1 WHERE ({condition.sql})"),
        rule.message,
        rule.timing == "before",
    )


def _compile_operations(
    share: Share, shared_table: SharedTable, catalog: Catalog, binder: StatementBinder, policy: Policy
) -> Putback:
    key = _get_share_key(share)
    deriver = PutbackDeriver(share, shared_table, catalog, policy)
    derived = tuple(operation for operation in ROW_NAMES if getattr(share, operation) is None)
    statements: dict[str, tuple[RuleStatement, ...]] = {}
    scripts = {
        operation: _derive_script(operation, deriver, policy)
        if operation in derived
        else [getattr(share, operation)]
        for operation in ROW_NAMES
    }
    for operation, row_names in ROW_NAMES.items():
        if (sql := ";\n".join(scripts[operation])).strip().lower() != "reject":
            statements[operation] = binder.bind_script(sql, f"{key}.{operation}", row_names)

    def narrow_update(are_changed: tuple[bool, ...]) -> tuple[RuleStatement, ...]:
        columns = set(compress(shared_table.columns, are_changed))
        texts = (
            sql.narrow_assignments(columns) if isinstance(sql, PartialUpdate) else sql
            for sql in (scripts["on_update"] if columns.isdisjoint(shared_table.key) else key_script)
        )
        return tuple(binder.bind_script(sql, f"{key}.on_update")[0] for sql in texts if sql)

    derives_update = "on_update" in derived and "on_update" in statements
    may_update = derives_update or (
        len(shared_table.key) == len(shared_table.columns) and statements.keys() >= {"on_insert", "on_delete"}
    )
    updates_keys = (
        may_update and len(derived) == len(ROW_NAMES) and share.policy.get("delete") in (None, "remove")
    )
    key_script = deriver.derive_key_update() if updates_keys else []
    unique_columns = deriver.list_unique_columns() if derives_update else set()
    writes_parents = any(operation in statements and operation != "on_delete" for operation in derived)
    queries = deriver.derive_agreement_queries() if writes_parents else []
    return Putback(
        f"{share.group}.{share.table}",
        statements.get("on_insert"),
        statements.get("on_update"),
        statements.get("on_delete"),
        derived_operations=derived,
        updates_keys=bool(key_script),
        narrow_update=narrow_update if derives_update or key_script else None,
        unique_columns=tuple(
            index for index, name in enumerate(shared_table.columns) if name in unique_columns
        ),
        agreement_checks=tuple(
            AgreementCheck(binder.bind_script(sql, f"{key}.policy.parent")[0], shared_table)
            for sql in queries
        ),
        notes=tuple(policy.notes),
        rejections=tuple(policy.rejections.values()),
    )


def _derive_script(operation: str, deriver: PutbackDeriver, policy: Policy) -> list[str]:
    try:
        return deriver.derive_operation(operation) or ["reject"]
    except NotDerivableError as error:
        policy.add_rejection(f'{operation} is "reject" unless the share defines it', error)
        return ["reject"]
