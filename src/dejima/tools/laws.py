"""Reaches a verdict on every rule of an alliance, in parallel and once for each distinct rule."""

from collections.abc import Sequence
from concurrent.futures import Executor
from contextlib import closing
from functools import partial

from msgspec import Struct

from dejima.config.model import PeerConfig, Share
from dejima.engine.shares import get_sql_name
from dejima.proofs.obligations import Obligation
from dejima.proofs.solver import SolverResult, solve_obligation
from dejima.proofs.templates import build_templates
from dejima.proofs.verdicts import Outcome, Verdict, examine_rule
from dejima.tools.scratch import ScratchSpace


class MemberRule(Struct):
    peer: PeerConfig
    share: Share
    obligation: Obligation


def decide_rules(
    rules: Sequence[MemberRule], space: ScratchSpace, pool: Executor, seed: int
) -> list[Verdict]:
    """Return the verdicts in the order of `rules`."""
    results = _solve_templates([rule.obligation for rule in rules], pool)
    first_indexes: dict[str, int] = {}
    representatives = {
        index: first_indexes.setdefault(repr(rules[index].obligation), index) for index in results
    }
    futures = {
        index: pool.submit(solve_obligation, rules[index].obligation)
        for index in first_indexes.values()
        if results[index] is None
    }
    unproved_by_peer: dict[str, dict[int, tuple[MemberRule, SolverResult]]] = {}
    for index in first_indexes.values():
        if not (result := results[index] or futures[index].result()).is_proved:
            unproved_by_peer.setdefault(rules[index].peer.name, {})[index] = rules[index], result
    verdicts: dict[int | None, Verdict] = {}
    for peer_verdicts in pool.map(partial(_examine_rules, space, seed), unproved_by_peer.values()):
        verdicts.update(peer_verdicts.items())
    return [verdicts.get(representatives.get(index), Verdict(Outcome.PROVED)) for index in range(len(rules))]


def _solve_templates(obligations: Sequence[Obligation], pool: Executor) -> dict[int, SolverResult | None]:
    """Return the result of each unproved obligation by index, or None if only its template was tried."""
    templates = build_templates(obligations)
    futures = [pool.submit(solve_obligation, item.obligation, item.parameter_names) for item in templates]
    return {
        index: None if template.parameter_names else future.result()
        for template, future in zip(templates, futures, strict=True)
        if not future.result().is_proved
        for index in template.instance_indexes
    }


def _examine_rules(
    space: ScratchSpace, seed: int, unproved: dict[int, tuple[MemberRule, SolverResult]]
) -> dict[int, Verdict]:
    """Run the `unproved` rules of one peer on its scratch database."""
    rules = [rule for rule, _ in unproved.values()]
    tables = {name for rule in rules for name in rule.obligation.catalog.tables}
    with closing(space.open_empty_copy(rules[0].peer, tables)) as database:
        return {
            index: examine_rule(
                database.executor, database.views[get_sql_name(rule.share)], rule.obligation, result, seed
            )
            for index, (rule, result) in unproved.items()
        }
