"""Selects the parts of `dejima check` that model one kind of database. They are imported on demand."""

from pkgutil import resolve_name
from typing import TYPE_CHECKING, cast

from dejima.engine.engine import Engine
from dejima.proofs.plans.interface import Planner
from dejima.sql.dialect import Dialect

if TYPE_CHECKING:
    from dejima.proofs.symbolic.semantics import Semantics

_MODELS: dict[str, tuple[str | None, str]] = {
    "sqlite": ("symbolic.sqlite:SqliteSemantics", "plans.sqlite:SqlitePlanner"),
    "mysql": (None, "plans.lock_keys:LockKeyPlanner"),
    "postgres": ("symbolic.postgres:PostgresSemantics", "plans.postgresql:PostgresqlPlanner"),
}
"""By `Syntax.grammar_name`, the classes that model the values and that explain the query plans."""


def load_semantics_class(dialect: Dialect) -> "type[Semantics] | None":
    """Return None for a database without a model, whose rules are only tested."""
    path = _MODELS[dialect.grammar_name][0]
    return cast("type[Semantics]", resolve_name(f"dejima.proofs.{path}")) if path else None


def create_planner(database: Engine) -> Planner:
    path = _MODELS[database.get_catalog().dialect.grammar_name][1]
    return cast(Planner, resolve_name(f"dejima.proofs.{path}")(database))
