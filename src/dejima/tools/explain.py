"""Describes a member's compiled shares, and the effect of a transaction on a copy of its database."""

import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager
from itertools import starmap
from pathlib import Path
from textwrap import indent

from msgspec import structs

from dejima.backends.connect import get_sqlite_path
from dejima.config.alliance import load_alliance
from dejima.config.document import suggest_name
from dejima.config.peer import load_peer
from dejima.engine.amendments.versions import EARLY_ROUND, decode_version
from dejima.engine.engine import Engine
from dejima.engine.interface import Refused, Step, TrialRequest
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.putbacks import convert_view_writes
from dejima.errors import DejimaError
from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, RowChange
from dejima.model.spans import HAS_SPANS, is_box, list_box_intervals
from dejima.model.transactions import Statement
from dejima.rules.locks.constraints import Access, Constant, Limit, Lookup, Parameter
from dejima.rules.locks.statements import StatementPlan, format_key_parameter
from dejima.rules.putbacks.compile import ROW_NAMES
from dejima.rules.putbacks.triggers import Volatility
from dejima.tools.deployment import Deployment
from dejima.tools.manifest import RunDirectory, read_manifest
from dejima.tools.replicas import find_latest_replica, list_database_urls
from dejima.tools.scratch import create_scratch_space

_MAX_UNNEEDED_COPY_BYTES = 1 << 20
_MODE_NAMES = {READ: "read", WRITE: "write", EXCLUSIVE: "exclusive"}


@contextmanager
def open_current_copy(
    directory: Path, name: str, data_directory: Path | None, *, needs_rows: bool
) -> Iterator[Engine]:
    """Copy the database of peer `name`, in a cluster or a deployment."""
    alliance = load_alliance(directory)
    peer = load_peer(directory, alliance, name)
    if RunDirectory(directory).manifest_file.exists() and (entry := read_manifest(directory).peers.get(name)):
        url = list_database_urls(name, entry)[find_latest_replica(name, entry)]
        peer = structs.replace(peer, database=url or peer.database)
    elif peer.database is None:
        deployment = Deployment(directory, name, data_directory=data_directory)
        peer = structs.replace(peer, database=deployment.get_embedded_url(alliance))
    if needs_rows and (path := get_sqlite_path(peer.database or "")) and not path.exists():
        print(f"note: {path} does not exist, so the rows are those of schema.sql", file=sys.stderr)
    with create_scratch_space(alliance, [peer]) as space:
        max_bytes = None if needs_rows else _MAX_UNNEEDED_COPY_BYTES
        with closing(space.open_copy(peer, max_bytes, copies_server_rows=needs_rows)[0]) as engine:
            yield engine


def check_origin(directory: Path, name: str, origin: str) -> None:
    """Raise `DejimaError` unless `origin` is another member than `name`."""
    if origin not in (others := load_alliance(directory).peers.keys() - {name}):
        raise DejimaError(
            f"--origin {origin!r} is not another member; {suggest_name(origin, sorted(others))}"
        )


def describe_shares(engine: Engine, label: str | None) -> Iterator[str]:
    """Yield the lines that describe the share GROUP.TABLE `label`, or every share."""
    views = {view.label: view for view in engine.views.values()}
    if label is not None and label not in views:
        raise DejimaError(f"the member has no share {label!r}; {suggest_name(label, views)}")
    for view in [views[label]] if label else views.values():
        yield f"share {view.label}"
        yield indent("\n".join(_describe_share(engine, view)), "  ")
    yield "Each written row also locks its keys, its index entries and its foreign-key parents."


def _describe_share(engine: Engine, view: SharedView) -> Iterator[str]:
    putback = view.putback
    sections = [("row lookup", [view.get_lookup_sql(view.shared_table.key)])]
    if putback.program is not None:
        sections.append(
            ("datalog putback", [statement.sql for statement in putback.program.list_statements()])
        )
    else:
        for operation in ROW_NAMES:
            title = f"{operation} (derived)" if operation in putback.derived_operations else operation
            sections.append((title, [statement.sql for statement in getattr(putback, operation) or ()]))
    for rule in putback.reject_rules:
        timing = "before" if rule.is_precondition else "after"
        sections.append((f"reject {rule.message!r} ({timing} the putbacks)", [rule.statement.sql]))
    yield f"view:\n{indent(view.plan.sql, '  ')}"
    for title, statements in sections:
        yield f"{title}:" if statements else f"{title}: reject"
        for sql in statements:
            yield indent(sql.replace(f"({view.plan.sql})", "(view)"), "  ")
            yield from _describe_locks(engine.executor.compile_rule(sql).lock_plan)
    if putback.amended_columns:
        yield "amends:"
    for index in putback.amended_columns:
        is_generated = Volatility.GENERATED in view.volatile_columns.get(index, Volatility.NONE)
        action = "replaces the generated one" if is_generated else "must be accepted as it is"
        yield f"  {view.plan.columns[index]}; a value that another member has amended {action}"
    for message in sorted(check.message for check in view.origin_checks):
        yield f"note: reject {message!r} reads dejima_origin(), so it also runs for each amendment"
    yield from (f"note: {note}" for note in putback.notes)


def _describe_locks(plan: StatementPlan) -> Iterator[str]:
    plans = {"read locks": plan.read_plan}
    if plan.claim and plan.claim.limit:
        plans = {"read locks": plan.claimed_plan, "read locks if too few rows are free": plan.read_plan}
    for title, reads in plans.items():
        if reads.accesses:
            yield f"    {title}: {', '.join(dict.fromkeys(map(_describe_access, reads.accesses)))}"


def _describe_access(access: Access) -> str:
    if access.prefix is None:
        return f"{access.table.name}({', '.join(starmap(_describe_limit, access.limits)) or 'all rows'})"
    conditions = [
        f"{column} = {' or '.join(map(_describe_value, bound.values))}"
        for column, bound in zip(access.prefix.columns, access.bounds, strict=True)
    ]
    return f"{access.table.name}({', '.join(conditions)})"


def _describe_limit(column: str, limit: Limit) -> str:
    operand = _describe_value(limit.operand) if isinstance(limit.operand, Parameter) else limit.operand.sql()
    return f"{column} {'<' if limit.is_upper else '>'}{'' if limit.is_strict else '='} {operand}"


def _describe_box(box: LockKey) -> str:
    """Return the bounds of its ranks, by their index among the columns in its name."""
    intervals = (
        (index, "" if low is None else repr(low), "" if high is None else repr(high))
        for index, low, high in list_box_intervals(box)
    )
    return " ".join([box[1], *starmap("{}:[{}, {}]".format, intervals)])


def _describe_value(value: Parameter | Constant | Lookup) -> str:
    if isinstance(value, Lookup):
        return f"{value.access.table.name}.{value.column}"
    if isinstance(value, Parameter) and str(value.key).startswith(format_key_parameter("")):
        return "(claimed)"
    return f":{value.key}" if isinstance(value, Parameter) else repr(value.value)


def _convert_statement(engine: Engine, statement: Statement) -> tuple[str, list[RowChange]]:
    """Return the delta that another member would send for a write to a shared table."""
    executor = engine.executor
    executor.locks = {}
    try:
        executor.backend.begin_trial(())
        _, target, writes = executor.execute_statement(statement)
        if (view := engine.views.get(target)) is None:
            raise DejimaError(f"with --origin, a statement must write one of {sorted(engine.views)}")
        changes, markers = convert_view_writes(view, writes)
    except StepError as error:
        raise DejimaError(": ".join(filter(None, [error.code, error.message, error.detail]))) from None
    finally:
        executor.backend.end_trial()
    return view.group, [change for change in changes if change[2] != change[3]] + markers


def describe_transaction(
    engine: Engine, statements: list[Statement], origin: str | None = None
) -> Iterator[str]:
    """Yield the lines that describe a trial of `statements`, or raise `DejimaError` with its refusal.

    With `origin`, the trial receives their changes of shared tables from that member.
    """
    request = Step(statements=statements)
    if origin is not None:
        incoming = [_convert_statement(engine, statement) for statement in statements]
        request = Step(incoming=incoming, origin=origin, granted_round=EARLY_ROUND)
    [trial] = engine.run_trials([TrialRequest([request])])
    [step] = trial.steps
    if isinstance(step, Refused):
        refusal = step.refusal
        raise DejimaError(
            ": ".join(filter(None, [refusal.status, refusal.code, refusal.message, refusal.detail]))
        )
    for number, result in enumerate(step.results, 1):
        yield f"statement {number}: row_count={result.row_count}"
    columns = {(view.group, view.table): view.shared_table.columns for view in engine.views.values()}
    for group in dict.fromkeys(group for group, _ in columns):
        yield f"group {group}:" if group in step.changes else f"group {group}: unchanged"
        for table, _, before, after in step.get_net_changes().get(group, ()):
            for sign, row in (("-", before), ("+", after)):
                if row is not None:
                    yield f"  {sign} {table}({', '.join(map('{}={!r}'.format, columns[group, table], row))})"
        for version in map(decode_version, step.changes.get(group, ())):
            if names := [
                name for index, name in enumerate(columns[group, version.table]) if index in version.authors
            ]:
                yield f"  amended in {version.table}({', '.join(map(repr, version.key))}): {', '.join(names)}"
    yield "locks:"
    for (name, *values), mode in trial.locks.items():
        if is_box(key := (name, *values)):
            yield f"  {_MODE_NAMES[mode]} {_describe_box(key)}"
        elif key == HAS_SPANS:
            continue
        elif values == [None] and name in engine.executor.backend.catalog.tables:
            yield f"  intention {name}"
        else:
            yield f"  {_MODE_NAMES[mode]} {name} {' '.join(map(repr, values))}".rstrip()
