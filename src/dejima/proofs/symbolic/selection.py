"""Selects the model of a database's values."""

from dejima.proofs.symbolic.postgres import PostgresSemantics
from dejima.proofs.symbolic.semantics import Semantics
from dejima.proofs.symbolic.sqlite import SqliteSemantics
from dejima.sql.dialect import Dialect

_SEMANTICS: dict[str, type[Semantics]] = {"sqlite": SqliteSemantics, "postgres": PostgresSemantics}


def get_semantics_class(dialect: Dialect) -> type[Semantics]:
    return _SEMANTICS[dialect.grammar_name]
