"""Restricts a formula to small, well-typed databases, and converts its model to concrete rows."""

from collections.abc import Iterable
from typing import Any

import z3

from dejima.config.model import ColumnType
from dejima.model.changes import Row
from dejima.proofs.formulas import Formula
from dejima.proofs.obligations import Obligation
from dejima.proofs.scenarios import Scenario, Tables, build_sample, infer_column_types
from dejima.proofs.symbolic.logic import Term, conjoin, disjoin, negate
from dejima.proofs.symbolic.relations import Branch, Relation
from dejima.proofs.symbolic.scopes import State
from dejima.proofs.symbolic.values import SHARED_TYPE_KINDS, Kind, Value, are_identical

_MAX_MAGNITUDE = 2**31 - 1
"""Keeps a counterexample clear of overflow."""
_MAX_PREFERRED_NUMBER = 9


class BoundedModel:
    """A solver needs `requirements`, and should have `preferences`, before `decode_scenario` reads it."""

    def __init__(self, obligation: Obligation, formula: Formula, row_count: int) -> None:
        self.requirements: list[Term] = []
        self.preferences: list[Term] = []
        self._formula = formula
        self._semantics = formula.state.semantics
        self._row_count = row_count
        self._rows: dict[Relation, tuple[list[Branch], list[ColumnType]]] = {}
        self._sample_indexes: dict[tuple[Kind, int], int] = {}
        types, shared_table = infer_column_types(obligation), obligation.shared_table
        for state in filter(None, [formula.state, formula.witness]):
            for name in state.tables:
                table = state.get_table(name)
                self._bound_relation(table, [types[name, column] for column in table.names])
        self._bound_relation(formula.new_rows, list(shared_table.columns.values()))
        if formula.deleted_keys:
            self._bound_relation(
                formula.deleted_keys, [shared_table.columns[name] for name in shared_table.key]
            )

    def _bound_relation(self, relation: Relation, types: list[ColumnType]) -> None:
        rows = list(relation.branches)
        if rows and rows[0].variables:
            [variable] = rows[0].variables
            identifiers = [z3.FreshConst(variable.sort()) for _ in range(self._row_count)]
            self.requirements.append(
                z3.ForAll([variable], disjoin(*(variable == item for item in identifiers)))
            )
            self.requirements.append(z3.Distinct(identifiers))
            rows = [rows[0].bind_variables((identifier,)) for identifier in identifiers]
        for row in rows:
            for value, column_type in zip(row.values, types, strict=True):
                self._bound_value(value, column_type)
        self._rows[relation] = rows, types

    def _bound_value(self, value: Value, column_type: ColumnType) -> None:
        def is_within(minimum: int, maximum: int) -> Term:
            is_in_range = conjoin(value.payload >= minimum, value.payload <= maximum)
            return disjoin(negate(value.has_kind(Kind.WHOLE)), is_in_range)

        if len(value.kinds - {Kind.NULL}) > 1:
            kinds = SHARED_TYPE_KINDS[column_type] & value.kinds or {Kind.WHOLE}
            self.requirements.append(value.has_kind(Kind.NULL, *kinds))
            if column_type in (ColumnType.DATE, ColumnType.TIMESTAMP, ColumnType.UUID, ColumnType.JSON):
                canonical = self._semantics.canonicalize_value(value, column_type)
                self.requirements.append(are_identical([canonical], [value]))
        is_boolean = column_type is ColumnType.BOOLEAN
        self.requirements.append(
            is_within(0, 1) if is_boolean else is_within(-_MAX_MAGNITUDE, _MAX_MAGNITUDE)
        )
        is_plain = negate(value.has_kind(Kind.FRACTION, Kind.NUMERIC_TEXT))
        self.preferences.append(conjoin(is_plain, is_within(0, _MAX_PREFERRED_NUMBER)))

    def decode_scenario(self, model: z3.ModelRef) -> Scenario:
        formula = self._formula
        return Scenario(
            self._decode_tables(model, formula.state),
            self._decode_rows(model, formula.new_rows),
            self._decode_rows(model, formula.deleted_keys) if formula.deleted_keys else None,
            self._decode_tables(model, formula.witness) if formula.witness else None,
        )

    def _decode_tables(self, model: z3.ModelRef, state: State) -> Tables:
        tables = {name: state.get_table(name) for name in state.tables}
        return {
            name: [dict(zip(table.names, row, strict=True)) for row in self._decode_rows(model, table)]
            for name, table in tables.items()
        }

    def _decode_rows(self, model: z3.ModelRef, relation: Relation) -> list[Row]:
        rows, types = self._rows[relation]
        return [
            tuple(self._decode_value(model, *pair) for pair in zip(row.values, types, strict=True))
            for row in rows
            if z3.is_true(model.eval(row.condition, model_completion=True))
        ]

    def _decode_value(self, model: z3.ModelRef, value: Value, column_type: ColumnType) -> Any:
        kind_number, payload = _evaluate_integers(model, [value.kind, value.payload])
        if (kind := Kind(kind_number)) is Kind.NULL:
            return None
        if kind is Kind.WHOLE:
            return {ColumnType.BOOLEAN: bool, ColumnType.FLOAT: float}.get(column_type, int)(payload)
        payloads = self._semantics.literals[float if kind is Kind.FRACTION else str]
        literals = dict(zip(_evaluate_integers(model, payloads.values()), payloads, strict=True))
        if payload in literals and kind is not Kind.OTHER:
            return literals[payload]
        index = self._sample_indexes.setdefault((kind, payload), len(self._sample_indexes))
        if kind is Kind.FRACTION:
            return index + 0.125
        sample = build_sample(ColumnType.DECIMAL if kind is Kind.NUMERIC_TEXT else column_type, index)
        if column_type is ColumnType.TEXT and self._semantics.compares_text_order:
            predecessor = max((text for position, text in literals.items() if position < payload), default="")
            return f"{predecessor} {sample}"
        return sample


def _evaluate_integers(model: z3.ModelRef, terms: Iterable[Term]) -> list[int]:
    return [model.eval(term, model_completion=True).as_long() for term in terms]
