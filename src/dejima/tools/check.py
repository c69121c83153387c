"""Validates configuration and rules on scratch databases. No member's database is changed."""

import os
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from msgspec import Struct

from dejima.backends.connect import MEMORY_URL, find_system
from dejima.config.alliance import ALLIANCE_FILE_NAME, load_alliance
from dejima.config.document import suggest_name
from dejima.config.model import Alliance, PeerConfig, Share
from dejima.config.peer import list_local_peers, load_peer
from dejima.engine.engine import Engine
from dejima.engine.shares import SharedView, get_sql_name
from dejima.errors import ConfigurationError, DejimaError
from dejima.proofs.obligations import list_obligations
from dejima.proofs.plans.advice import IndexAdvisor
from dejima.proofs.plans.contention import list_absence_warnings, list_contention_warnings
from dejima.proofs.verdicts import Outcome, Verdict
from dejima.rules.putbacks.effects import list_cascaded_deletions
from dejima.sql.catalog import Catalog
from dejima.tools.initial_rows import Export, export_rows, list_differences
from dejima.tools.laws import MemberRule, decide_rules
from dejima.tools.scratch import ScratchSpace, create_scratch_space
from dejima.tools.share_checks import list_origin_warnings, list_trigger_errors

MAX_COPIED_BYTES = 64 * 2**20
"""Split evenly among the peers. The rows of a larger SQLite database are read only on request."""


class CheckReport(Struct):
    errors: list[str] = []
    warnings: dict[str, list[str]] = {}
    notes: dict[str, list[str]] = {}
    """Like `warnings`, each text with the peers or shares to which it applies."""
    outcomes: dict[str, dict[str, Outcome]] = {}
    """By share and rule."""
    checked_peers: list[str] = []
    table_lines: dict[str, list[str]] = {}
    """Which tables are managed and why, each text with its peers."""
    compared_table_count: int = 0


class _PeerResult(Struct):
    errors: list[str] = []
    warnings: list[tuple[str, str]] = []
    notes: list[tuple[str, str]] = []
    table_lines: list[tuple[str, str]] = []
    """(text, peer or share)"""
    rules: list[MemberRule] = []
    exports: dict[tuple[str, str], Export] = {}
    """By group and table, if no transaction has changed the database."""


def check_alliance(directory: Path, *, seed: int = 1, reads_all_rows: bool = False) -> CheckReport:
    """Check the members whose directories are present. Only an error in alliance.toml is raised."""
    alliance = load_alliance(directory)
    names = list_local_peers(directory, alliance)
    report = CheckReport(list(map(str, _check_layout(directory, alliance, names))), checked_peers=names)
    if absent := [name for name in alliance.peers if name not in names]:
        report.notes["not checked, because the directory is absent"] = absent
    peers = []
    for name in names:
        try:
            peers.append(load_peer(directory, alliance, name))
        except DejimaError as error:
            report.errors.append(str(error))
    worker_count = min(len(peers) + 1, os.cpu_count() or 1)
    with create_scratch_space(alliance, peers) as space, ProcessPoolExecutor(worker_count) as pool:
        check_peer = partial(
            _check_peer, space, None if reads_all_rows else MAX_COPIED_BYTES // max(len(peers), 1)
        )
        results = dict(zip((peer.name for peer in peers), pool.map(check_peer, peers), strict=True))
        for result in results.values():
            _add_messages(report, result)
        rules = [rule for result in results.values() for rule in result.rules]
        for rule, verdict in zip(rules, decide_rules(rules, space, pool, seed), strict=True):
            _add_verdict(report, rule, verdict)
        _compare_initial_rows(directory, alliance, results, report)
    return report


def _check_layout(directory: Path, alliance: Alliance, names: list[str]) -> Iterator[ConfigurationError]:
    for file in sorted(directory.glob("peers/*/peer.toml")):
        if (name := file.parent.name) not in alliance.peers:
            fix = f"declare [peers.{name}], or rename the directory: {suggest_name(name, alliance.peers)}"
            yield ConfigurationError(str(file), "(file)", f"{ALLIANCE_FILE_NAME} has no peer {name!r}", fix)
    if not (names or (directory / "witnesses").is_dir()):
        fix = f"create peers/{next(iter(alliance.peers))}/peer.toml"
        yield ConfigurationError(str(directory / ALLIANCE_FILE_NAME), "peers", "no peer has a directory", fix)


def _format_share(peer: PeerConfig, share: Share) -> str:
    return f"{peer.name} {share.group}.{share.table}"


def _check_peer(space: ScratchSpace, max_bytes: int | None, peer: PeerConfig) -> _PeerResult:
    """Install the rules of `peer` on a scratch database, and export its initial shared tables."""
    result, unmanaged_warnings = _PeerResult(), list[str]()
    try:
        if system := find_system(peer.database or MEMORY_URL):  # The cluster sets up a managed server.
            errors, unmanaged_warnings = system.check_prerequisites(peer)
            if errors:
                return _PeerResult(errors)
        database, has_rows = space.open_copy(peer, max_bytes)
        with closing(database):
            if database.get_catalog().unmanaged_tables:
                result.warnings += [(warning, peer.name) for warning in unmanaged_warnings]
            result.warnings += [(warning, peer.name) for warning in database.list_schema_warnings()]
            result.table_lines += [
                (line, peer.name) for line in _describe_tables(peer, database.get_catalog())
            ]
            advisor = IndexAdvisor(database)
            for share in peer.shares:
                view, label = database.views[get_sql_name(share)], _format_share(peer, share)
                obligations = list_obligations(view, database.executor.backend.catalog, share.derives_rows)
                result.rules += [MemberRule(peer, share, obligation) for obligation in obligations]
                result.errors += list_trigger_errors(peer, view, database.executor.backend.catalog)
                result.notes += [(note, label) for note in view.putback.notes]
                warnings = advisor.list_warnings(view) + list_contention_warnings(view, database.executor)
                warnings += list_absence_warnings(view, database.views.values(), database.executor)
                warnings += _list_deletion_warnings(view, database)
                warnings += list_origin_warnings(space.alliance, view)
                result.warnings += [(warning, label) for warning in warnings]
            if not has_rows or database.get_applied_position():
                is_large = not has_rows and system is not None and system.is_embedded
                command = (
                    "dejima check --all-rows" if is_large else "dejima verify" if has_rows else "dejima diff"
                )
                result.notes.append((f"the rows were not compared; `{command}` does that", peer.name))
                return result
            for name, view in database.views.items():
                rows, file = (
                    database.scan_shared_table(view.group, view.table),
                    space.directory / f"{peer.name}.{name}",
                )
                result.exports[view.group, view.table] = export_rows(rows, view.shared_table, file)
    except DejimaError as error:
        result.errors.append(str(error))
    return result


def _list_deletion_warnings(view: SharedView, database: Engine) -> Iterator[str]:
    tables = list_cascaded_deletions(view.putback, database.executor.backend.catalog)
    if names := ", ".join(sorted(tables.difference(view.base_tables))):
        yield (
            f"another member's DELETE also deletes rows of {names}, by a foreign key or a trigger. "
            'To keep them, set on_delete to "reject" or to an UPDATE that hides the row.'
        )


def _describe_tables(peer: PeerConfig, catalog: Catalog) -> Iterator[str]:
    if peer.managed_tables == "all":
        yield 'manages every table that is not exempt: managed_tables is "all"'
    else:
        yield from (f"manages table {name}: {reason}" for name, reason in catalog.management_reasons.items())
    if catalog.unmanaged_tables:
        yield f"does not manage these tables: {', '.join(sorted(catalog.unmanaged_tables))}"


def _add_messages(report: CheckReport, result: _PeerResult) -> None:
    report.errors += result.errors
    for subjects_by_text, messages in (
        (report.notes, result.notes),
        (report.warnings, result.warnings),
        (report.table_lines, result.table_lines),
    ):
        for text, subject in messages:
            subjects_by_text.setdefault(text, []).append(subject)


def _add_verdict(report: CheckReport, rule: MemberRule, verdict: Verdict) -> None:
    share, name, label = rule.share, rule.obligation.rule, _format_share(rule.peer, rule.share)
    report.outcomes.setdefault(label, {})[name] = verdict.outcome
    if verdict.outcome is Outcome.UNKNOWN:
        report.warnings.setdefault(f"{name} is unknown: {verdict.explanation}", []).append(label)
    elif verdict.outcome is Outcome.REFUTED:
        key = f"shares[{share.group}.{share.table}].{'datalog' if share.datalog else name}"
        error = ConfigurationError(share.datalog or rule.peer.file, key, verdict.explanation, verdict.fix)
        report.errors.append(str(error))


def _compare_initial_rows(
    directory: Path, alliance: Alliance, results: dict[str, _PeerResult], report: CheckReport
) -> None:
    copies: dict[tuple[str, str], dict[str, Export]] = {}
    for peer, result in results.items():
        for names, export in result.exports.items():
            copies.setdefault(names, {})[peer] = export
    for (group, table), exports in copies.items():
        report.compared_table_count += len(exports) > 1
        if lines := list_differences(f"{group}_{table}", alliance.groups[group].tables[table], exports):
            error = ConfigurationError(
                str(directory / ALLIANCE_FILE_NAME),
                f"groups.{group}.tables.{table}",
                "\n    ".join(["the members' initial rows differ", *lines]),
                "make every member's view return the same rows before the group first starts",
            )
            report.errors.append(str(error))
