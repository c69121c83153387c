"""Merges obligations that differ only in integer literals, such as member numbers, into one template.

Each literal that differs becomes a parameter. A proof for all values of the parameters covers every instance.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from itertools import repeat

from msgspec import Struct, structs

from dejima.proofs.obligations import Obligation, SqlObligation
from dejima.sql.dialect import Dialect

_MAX_DIGIT_COUNT = 9
"""A longer literal can have another SQL type."""


class Template(Struct):
    obligation: Obligation
    parameter_names: list[str]
    instance_indexes: list[int]


@lru_cache(4096)
def _split_literals(sql: str, dialect: Dialect) -> tuple[list[str], list[str]]:
    """Return the texts around the integer literals of `sql`, and the literals."""
    texts, literals = [""], []
    for token in dialect.split_tokens(sql):
        if token.isascii() and token.isdigit() and len(token) <= _MAX_DIGIT_COUNT:
            texts.append("")
            literals.append(token)
        else:
            texts[-1] += token
    return texts, literals


def _map_sql(obligation: SqlObligation, function: Callable[[str], str]) -> SqlObligation:
    tables = {
        name: structs.replace(
            table,
            checks=tuple(map(function, table.checks)),
            unvalidated_checks=tuple(map(function, table.unvalidated_checks)),
        )
        for name, table in obligation.catalog.tables.items()
    }
    return structs.replace(
        obligation,
        catalog=structs.replace(obligation.catalog, tables=tables),
        view=function(obligation.view),
        statements=tuple(map(function, obligation.statements)),
        reject_queries=tuple(map(function, obligation.reject_queries)),
        precondition_queries=tuple(map(function, obligation.precondition_queries)),
        agreement_queries=tuple(map(function, obligation.agreement_queries)),
    )


def _replace_literals(obligation: Obligation, replacements: Iterator[str]) -> tuple[Obligation, list[str]]:
    """Return `obligation` with the next of `replacements` for each integer literal, and the old literals."""
    old_literals: list[str] = []

    def replace_in_sql(sql: str) -> str:
        texts, literals = _split_literals(sql, obligation.catalog.dialect)
        old_literals.extend(literals)
        return texts[0] + "".join(next(replacements) + text for text in texts[1:])

    if isinstance(obligation, SqlObligation):
        obligation = _map_sql(obligation, replace_in_sql)
    return obligation, old_literals


def build_templates(obligations: Sequence[Obligation]) -> list[Template]:
    """Literals that are equal in every instance get the same parameter."""
    literals_by_shape: dict[str, dict[int, list[str]]] = {}
    for index, obligation in enumerate(obligations):
        shape, literals = _replace_literals(obligation, repeat("0"))
        literals_by_shape.setdefault(repr(shape), {})[index] = literals
    templates = []
    for instances in literals_by_shape.values():
        names: dict[tuple[str, ...], str] = {}
        replacements = [
            values[0] if len(set(values)) == 1 else f" :{names.setdefault(values, f'literal_{len(names)}')} "
            for values in zip(*instances.values(), strict=True)
        ]
        general, _ = _replace_literals(obligations[next(iter(instances))], iter(replacements))
        templates.append(Template(general, list(names.values()), list(instances)))
    return templates
