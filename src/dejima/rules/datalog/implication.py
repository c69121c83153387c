"""Syntactic implication between conjunctions. A negative answer means that no proof was found."""

from collections.abc import Iterator, Sequence
from itertools import islice

from dejima.rules.datalog.program import (
    Atom,
    DatalogError,
    Expression,
    Literal,
    Program,
    Rule,
    Variable,
    is_bound,
    iterate_variables,
)
from dejima.rules.datalog.rewriting import (
    Unfolder,
    find_singletons,
    hide_variables,
    name_anonymous_variables,
    substitute_literal,
)

_MAX_SEARCH_STEPS = 2000

_Bindings = dict[Expression, Expression]


def _match_atom(pattern: Atom, fact: Literal, bindings: _Bindings) -> _Bindings | None:
    if not isinstance(fact, Atom) or fact.predicate != pattern.predicate or fact.is_negated:
        return None
    bindings = dict(bindings)
    for node, value in zip(pattern.arguments, fact.arguments, strict=True):
        if (
            node
            and value
            and (bindings.setdefault(node, value) if isinstance(node, Variable) else node) != value
        ):
            return None
    return bindings


def _search_matches(goals: list[Literal], facts: Sequence[Literal], bindings: _Bindings) -> Iterator[bool]:
    """Yield once per search step: whether it maps all `goals`, positive atoms first, to `facts`."""
    yield not goals
    for goal in goals[:1]:
        if isinstance(goal, Atom) and not goal.is_negated:
            for fact in facts:
                if (extended := _match_atom(goal, fact, bindings)) is not None:
                    yield from _search_matches(goals[1:], facts, extended)
        elif is_bound(goal, bindings) and substitute_literal(goal, bindings) in facts:
            yield from _search_matches(goals[1:], facts, bindings)


def derives_atom(rule: Rule, atom: Atom, body: Sequence[Literal]) -> bool:
    """Return whether `rule` derives a row that matches `atom` wherever `body` holds."""
    bindings = _match_atom(rule.head, Atom(atom.predicate, atom.arguments), {})
    goals = sorted(rule.body, key=lambda literal: not isinstance(literal, Atom) or literal.is_negated)
    facts = name_anonymous_variables(body)
    return bindings is not None and any(islice(_search_matches(goals, facts, bindings), _MAX_SEARCH_STEPS))


def is_contradictory(body: Sequence[Literal], program: Program) -> bool:
    """Return whether `body` has no solution while the view equals get."""
    try:
        return all(
            any(
                derives_atom(rule, literal, conjunction)
                for literal in conjunction
                if isinstance(literal, Atom) and literal.is_negated
                for rule in program.rules.get(literal.predicate, ())
            )
            for conjunction in Unfolder(program).unfold_body(body)
        )
    except DatalogError:
        return False


def _remove_filters(rule: Rule) -> Rule:
    """Return `rule` with only the atoms that can copy a NULL to its head, and only their head variables."""
    atoms, outputs = [atom for atom in rule.atoms if not atom.is_negated], set(iterate_variables([rule.head]))
    nullable = find_singletons(atoms) & outputs
    copying_atoms = [atom for atom in atoms if not nullable.isdisjoint(atom.arguments)]
    return Rule(
        rule.head, tuple(hide_variables(atom, set(atom.arguments) - outputs) for atom in copying_atoms)
    )


def detects_requested_change(body: Sequence[Literal], program: Program) -> bool:
    """Return whether `body` tests that the view lacks a row which get copies from the body's own rows."""
    dependents = program.find_dependents([program.view.name])
    atoms = [
        each for each in body if isinstance(each, Atom) and each.is_negated and each.predicate in dependents
    ]
    if not atoms:
        return False
    try:
        return is_contradictory(body, program) or all(
            any(
                derives_atom(rule, atom, conjunction)
                for rule in map(_remove_filters, program.rules.get(atom.predicate, ()))
                if rule.body
            )
            for conjunction in Unfolder(program).unfold_body(body)
            for atom in atoms
        )
    except DatalogError:
        return False


def remove_subsumed_rules(rules: list[Rule]) -> list[Rule]:
    kept: list[Rule] = []
    for rule in sorted(rules, key=lambda rule: len(rule.body)):
        if not any(derives_atom(other, rule.head, rule.body) for other in kept):
            kept.append(rule)
    return kept
