"""States PutGet for one of the rules on_insert, on_update and on_delete."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import z3

from dejima.config.model import ColumnType
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.proofs.formulas import Formula
from dejima.proofs.obligations import SqlObligation
from dejima.proofs.selection import load_semantics_class
from dejima.proofs.symbolic.constraints import declare_state, iterate_constraints
from dejima.proofs.symbolic.logic import FALSE, NotModelledError, Term, conjoin, disjoin, negate
from dejima.proofs.symbolic.queries import create_scope, translate_query
from dejima.proofs.symbolic.relations import Branch, Multiplicity, Relation, Values
from dejima.proofs.symbolic.scopes import State
from dejima.proofs.symbolic.syntax import parse_sql
from dejima.proofs.symbolic.values import NULL, TEXT_KINDS, Kind, are_identical, build_value
from dejima.proofs.symbolic.writes import execute_statement
from dejima.rules.putbacks.compile import ROW_NAMES


def _has_whole_integers(row: Values) -> Term:
    """A row that the view shows only if an integer column holds a fraction or text is outside its range."""
    return conjoin(*(value.has_kind(Kind.NULL, Kind.WHOLE) for value in row if value.type_name == "integer"))


class SqlLawEncoder:
    """The methods raise `NotModelledError`. `parameter_names` are the integer parameters of a template."""

    def __init__(self, obligation: SqlObligation, parameter_names: Sequence[str]) -> None:
        self._obligation = obligation
        self._catalog = obligation.catalog
        if (semantics_class := load_semantics_class(self._catalog.dialect)) is None:
            raise NotModelledError("the SQL of this database")
        self._semantics = semantics_class()
        self._columns = obligation.shared_table.columns
        self._rows = {
            row_name: tuple(map(self._semantics.declare_parameter, self._columns.values()))
            for row_name in ROW_NAMES[obligation.rule]
        }
        self._key = self._get_key(next(iter(self._rows.values())))
        self._parameters = {
            f"{row_name}_{column}": self._rows[row_name][index] if row_name in self._rows else NULL
            for row_name in ("old", "new")
            for index, column in enumerate(self._columns)
        }
        origin = self._parameters[ORIGIN_FUNCTION] = self._semantics.declare_parameter(ColumnType.TEXT)
        self._has_origin = negate(origin.is_null())
        for name in parameter_names:
            self._parameters[name] = self._semantics.type_integer(build_value(Kind.WHOLE, z3.Int(name)))

    def build_formula(self) -> Formula:
        obligation, new = self._obligation, self._rows.get("new")
        before = after = declare_state(self._catalog, self._semantics)
        for sql in obligation.statements:
            after = execute_statement(sql, create_scope(after, self._parameters))
        old_view, is_old_view_valid = self._evaluate_view(before, is_validity_assumed=True)
        new_view, is_new_view_valid = self._evaluate_view(after, is_validity_assumed=obligation.is_derived)
        assumptions = [
            *iterate_constraints(create_scope(before, self._parameters)),
            is_old_view_valid,
            self._has_origin,
            self._shows_row(old_view, self._rows.get("old")),
            *self._iterate_request_conditions(),
        ]
        acceptance_conditions = list(self._iterate_acceptance_conditions(before, after))
        violations, witness = [], None
        run_time_checks = [self._shows_amended_row(new_view, new), is_new_view_valid]
        if obligation.is_derived:
            assumptions += run_time_checks
        else:
            violations += [negate(check) for check in run_time_checks]
        if new and not obligation.is_derived:
            witness = declare_state(self._catalog, self._semantics)
            is_representable = self._is_shown_by(witness, new)
            violations = [conjoin(is_representable, violation) for violation in violations]
        if not obligation.derives_rows:
            old_rows, new_rows = self._list_other_rows(old_view), self._list_other_rows(new_view)
            side_effects = [old_rows.has_row_outside(new_rows), new_rows.has_row_outside(old_rows)]
            violations += [conjoin(*run_time_checks, side_effect) for side_effect in side_effects]
        requested = Relation((), [Branch(values=new)] if new else [])
        deleted_keys = Relation((), [] if new else [Branch(values=self._key)])
        return Formula(
            assumptions, acceptance_conditions, violations, before, requested, deleted_keys, witness
        )

    def _get_key(self, row: Values) -> Values:
        return tuple(row[list(self._columns).index(name)] for name in self._obligation.shared_table.key)

    def _has_requested_key(self, row: Values) -> Term:
        return are_identical(self._get_key(row), self._key)

    def _list_other_rows(self, view: Relation) -> Relation:
        return view.filter_rows(lambda row: negate(self._has_requested_key(row)))

    def _shows_row(self, view: Relation, row: Values | None) -> Term:
        return view.contains_row(row) if row else negate(view.has_row(self._has_requested_key))

    def _shows_amended_row(self, view: Relation, row: Values | None) -> Term:
        """Like `_shows_row`, with any values in the columns of `amends`."""

        def select_fixed(values: Values) -> Values:
            return tuple(each for index, each in enumerate(values) if index not in amended_columns)

        if row and (amended_columns := self._obligation.amended_columns):
            return view.has_row(lambda other: are_identical(select_fixed(other), select_fixed(row)))
        return self._shows_row(view, row)

    def _canonicalize_row(self, row: Values, names: Sequence[str] = ()) -> Values:
        pairs = zip(row, names or self._columns, strict=True)
        return tuple(self._semantics.canonicalize_value(value, self._columns[name]) for value, name in pairs)

    def _run_query(self, sql: str, state: State) -> Relation:
        return translate_query(parse_sql(sql, self._catalog.dialect), create_scope(state, self._parameters))

    def _evaluate_view(self, state: State, is_validity_assumed: bool) -> tuple[Relation, Term]:
        """Return the canonical rows, and whether they have the types and the key of the shared table."""
        raw = self._run_query(self._obligation.view, state)
        raw = raw.select_columns([name if name in raw.names else name.lower() for name in self._columns])
        if raw.multiplicity is Multiplicity.UNKNOWN and not is_validity_assumed:
            raw = replace(raw, multiplicity=Multiplicity.PER_ASSIGNMENT)

        def is_invalid(raw_row: Values) -> Term:
            row = self._canonicalize_row(raw_row)
            key_errors = [
                disjoin(
                    raw_value.is_null(),
                    conjoin(raw_value.has_kind(*TEXT_KINDS), negate(are_identical([raw_value], [value]))),
                )
                for raw_value, value in zip(self._get_key(raw_row), self._get_key(row), strict=True)
            ]
            pairs = zip(raw_row, row, strict=True)
            type_errors = [
                conjoin(negate(raw_value.is_null()), value.is_null()) for raw_value, value in pairs
            ]
            return disjoin(*type_errors, *key_errors)

        def have_same_key(*raw_rows: Values) -> Term:
            key_names = self._obligation.shared_table.key
            return are_identical(*(self._canonicalize_row(self._get_key(row), key_names) for row in raw_rows))

        is_valid = negate(disjoin(raw.has_row(is_invalid), raw.has_row_pair(have_same_key)))
        return raw.map_rows(self._canonicalize_row), is_valid

    def _is_shown_by(self, state: State, row: Values) -> Term:
        view, is_valid = self._evaluate_view(state, is_validity_assumed=True)
        constraints = list(iterate_constraints(create_scope(state, self._parameters)))
        constraints += [state.get_table(name).holds_for_all(_has_whole_integers) for name in state.tables]
        return conjoin(*constraints, is_valid, view.contains_row(row))

    def _iterate_request_conditions(self) -> Iterator[Term]:
        """The rows are canonical and differ, and they have the same key, which is not NULL."""
        yield from (negate(value.is_null()) for value in self._key)
        for row in self._rows.values():
            yield conjoin(are_identical(self._canonicalize_row(row), row), self._has_requested_key(row))
        if len(self._rows) == 2:
            yield negate(are_identical(*self._rows.values()))

    def _iterate_acceptance_conditions(self, before: State, after: State) -> Iterator[Term]:
        """No constraint, agreement check or reject rule refuses the change."""

        def is_changed_key(raw_key: Values) -> Term:
            key = self._canonicalize_row(raw_key, self._obligation.shared_table.key)
            return are_identical(key, self._key) if "old" in self._rows else FALSE

        yield from iterate_constraints(create_scope(after, self._parameters), before)
        for sql in self._obligation.agreement_queries if "new" in self._rows else ():
            yield self._run_query(sql, before).holds_for_all(is_changed_key)
        rules = [(sql, before) for sql in self._obligation.precondition_queries]
        for sql, state in rules + [(sql, after) for sql in self._obligation.reject_queries]:
            try:
                yield negate(self._run_query(sql, state).has_row())
            except NotModelledError as error:
                self._semantics.approximations.append(str(error))
