"""Applies requested view changes through their putbacks, and checks the result (PutGet)."""

import math
from collections.abc import Collection, Container, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from operator import itemgetter

from dejima.config.model import ColumnType
from dejima.engine.amendments.cells import get_key_space
from dejima.engine.amendments.rows import list_differences
from dejima.engine.backend import (
    Operation,
    SupportsExclusionDeferral,
    SupportsForeignKeyDeferral,
    ViewWrite,
)
from dejima.engine.interface import PUTBACK_MISMATCH
from dejima.engine.keys.key_updates import (
    Markers,
    Request,
    RowId,
    build_replacement_error,
    combine_key_updates,
    map_moves,
    rank_moves,
)
from dejima.engine.refusals import CONSTRAINT_VIOLATION, FOREIGN_KEY_VIOLATION, StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.overwrites import check_kept_columns, may_have_undone_write
from dejima.engine.views.projections import ViewChanges
from dejima.engine.waiting import yield_if_due
from dejima.model.changes import Row, RowChange, create_key_update_marker
from dejima.model.transactions import RefusalError, Status
from dejima.rules.putbacks.form import Change, Putback, get_execution_rank
from dejima.rules.putbacks.temporary_values import list_temporary_values

MIN_BATCH_ROW_COUNT, _MAX_BATCH_ROW_COUNT = 8, 500
_OPERATIONS_BY_RANK = ("on_delete", "on_update", "on_insert")


class _Protection(IntEnum):
    """What the putback of an update must not restore, if another write of the step has changed it."""

    NONE = 0
    ROWS = 1
    """A deleted row."""
    COLUMNS = 2
    """A deleted row, or a column that the update does not change."""


class _LostRowError(StepError):
    """An update found no row. Running it as an insertion would lose the row's private data."""


def run_putbacks(requests: list[Request], executor: SqlExecutor, earlier: Sequence[Operation] | None) -> None:
    """Try to make the views show `requests`.

    `earlier` has the operations that the step has so far. The before images of a view whose tables they
    omit are taken as its rows without a lookup, so pass None unless `check_net_changes` will verify them.
    """
    is_unchanged = earlier is not None and not earlier
    changed_tables = set(executor.backend.layouts if earlier is None else map(itemgetter(0), earlier))
    view, changes = requests[0] if len(requests) == 1 else (None, [])
    if view and len(changes) == 1:
        if changed_tables.isdisjoint(view.base_tables):
            view.prepared_putback.apply_changes((view.format_change(changes[0][2:]),), view.execute_putback)
        else:
            _run_putback(view, changes, executor, trusts_before=False)
        return
    backend = executor.backend
    start = len(backend.operations)
    if not is_unchanged:
        backend.push_savepoint()
    try:
        if _may_delete_updated_rows(requests):
            _run_around_cascades(_split_requests(requests), executor, _Protection.ROWS)
        elif not _run_in_order(requests, executor, changed_tables):
            _undo_operations(start, executor)
            _run_with_retries(_split_requests(requests), executor)
        if may_have_undone_write(requests, backend, backend.operations[start:]):
            _undo_operations(start, executor)
            _run_around_cascades(_split_requests(requests), executor, _Protection.COLUMNS)
    finally:
        if not is_unchanged:
            backend.pop_savepoint()


def _run_putback(
    view: SharedView,
    changes: list[RowChange],
    executor: SqlExecutor,
    trusts_before: bool,
    protection: _Protection = _Protection.NONE,
) -> bool:
    """Run the putback for the changes that `view` does not show. Return False if that wrote nothing."""
    pairs = _list_pending_changes(view, changes, trusts_before, protection)
    if not pairs:
        return True
    operation_count = len(executor.backend.operations)
    if len(pairs) >= MIN_BATCH_ROW_COUNT and view.putback.is_row_wise and not view.replacing_tables:
        _apply_in_batches(view.prepared_putback, sorted(pairs, key=get_execution_rank), executor)
    else:
        view.prepared_putback.apply_changes(pairs, view.execute_putback)
    return len(executor.backend.operations) > operation_count


def _list_pending_changes(
    view: SharedView, changes: list[RowChange], trusts_before: bool, protection: _Protection
) -> list[Change]:
    pairs, vacated_keys = [], set[Row]()
    for _, key, before, after in changes:
        current = before if trusts_before or key in vacated_keys else view.read_row(key)
        if not trusts_before and before and after and view.get_key(after) != key:
            vacated_keys.add(key)
        if current is None and before and after:
            current = view.read_row(view.get_key(after))  # The key may have been updated already.
            if current is None and protection:
                raise build_lost_row_error(view, key)
        if protection is _Protection.COLUMNS and before and after and current:
            check_kept_columns(view, before, after, current)
        if current != after:
            pairs.append(view.format_change((current, after)))
    return pairs


def build_lost_row_error(view: SharedView, key: Row) -> StepError:
    message = f"{view.label}: an updated row is missing, or is deleted together with another row"
    return _LostRowError(PUTBACK_MISMATCH, message, f"key={key!r:.200}")


def _apply_in_batches(putback: Putback, changes: Sequence[Change], executor: SqlExecutor) -> None:
    for start in range(0, len(changes), _MAX_BATCH_ROW_COUNT):
        batch = changes[start : start + _MAX_BATCH_ROW_COUNT]
        calls = [
            (statement.sql, statement.bind_parameters(old, new))
            for old, new in batch
            for statement in putback.select_statements(old, new)
        ]
        operations = _OPERATIONS_BY_RANK[get_execution_rank(batch[0]) : get_execution_rank(batch[-1]) + 1]
        if calls:
            executor.execute_rules(calls, are_independent=set(operations) <= set(putback.derived_operations))
        yield_if_due()


def _is_order_dependent(error: StepError | RefusalError) -> bool:
    return isinstance(error, RefusalError) or (
        error.status is Status.REJECTED and not isinstance(error, _LostRowError)
    )


def _run_in_order(requests: list[Request], executor: SqlExecutor, changed_tables: set[str]) -> bool:
    """Return whether each putback took effect in arrival order. This needs no savepoint per putback."""
    operations = executor.backend.operations
    later_moves: set[RowId] = set()
    for request in reversed(requests) if len(requests) > 1 else ():
        if _awaits_move(request, later_moves):
            return False
        later_moves.update(map_moves([request]))
    try:
        for view, changes in requests:
            start = len(operations)
            trusts_before = changed_tables.isdisjoint(view.base_tables)
            if not _run_putback(view, changes, executor, trusts_before):
                return False
            for operation in operations[start:]:
                changed_tables.add(operation[0])
    except (StepError, RefusalError) as error:
        if not _is_order_dependent(error):
            raise
        return False
    return True


def _awaits_move(request: Request, old_keys: Collection[RowId]) -> bool:
    """Return whether `request` inserts at one of `old_keys`, whose row another request must move first."""
    if not old_keys:
        return False
    view, changes = request
    inserted = {(get_key_space(view), key) for _, key, before, _ in changes if not before}
    return any(row_id in old_keys for row_id in inserted - map_moves([request]).keys())


def _undo_operations(start: int, executor: SqlExecutor) -> None:
    executor.lock_operations(start)
    executor.backend.rollback_to_savepoint()


def _split_requests(requests: list[Request]) -> list[Request]:
    """Return one request per row, deletions first and insertions last. Datalog needs all rows at once."""
    parts: list[Request] = []
    for view, changes in requests:
        ordered = sorted(changes, key=lambda change: get_execution_rank(change[2:]))
        parts += [(view, changes)] if view.putback.program else [(view, [change]) for change in ordered]
    if ranks := rank_moves(map_moves(requests)):  # A chain of moves may alternate between views.
        parts.sort(key=lambda part: max((ranks.get(each, 0) for each in map_moves([part])), default=0))
    return parts


def _may_delete_updated_rows(requests: list[Request]) -> bool:
    deletes = any(view.may_cascade and not all(each[3] for each in changes) for view, changes in requests)
    return deletes and any(change[2] and change[3] for _, changes in requests for change in changes)


def _run_around_cascades(requests: list[Request], executor: SqlExecutor, protection: _Protection) -> None:
    """Run `requests` so that no deletion cascades to a row which another request moves away from it."""
    start = len(executor.backend.operations)
    try:
        _run_with_retries(requests, executor, protection=protection)
    except _LostRowError:
        _undo_operations(start, executor)
        deletions = [request for request in requests if not any(change[3] for change in request[1])]
        others = [request for request in requests if any(change[3] for change in request[1])]
        blocked = _run_until_blocked(others, executor, protection=protection)
        _run_with_retries(deletions + blocked.requests, executor, protection=protection)


@dataclass
class _Blocked:
    """Requests none of which can run first."""

    requests: list[Request] = field(default_factory=list)
    by_error_code: dict[str, list[Request]] = field(default_factory=dict)
    first_error: Exception | None = None
    """An error with its traceback takes 4 KB, so the others are not kept."""


def _run_until_blocked(requests: list[Request], executor: SqlExecutor, protection: _Protection) -> _Blocked:
    """Repeat the putbacks that fail or write nothing for as long as another one makes progress."""
    old_keys = set(map_moves(requests))
    while True:
        blocked = _Blocked()
        for request in requests:
            try:
                if not _awaits_move(request, old_keys) and _try_putback(request, executor, protection):
                    old_keys.difference_update(map_moves([request]))
                    continue
            except (StepError, RefusalError) as error:
                if not _is_order_dependent(error):
                    raise
                blocked.first_error = blocked.first_error or error
                if isinstance(error, StepError):
                    blocked.by_error_code.setdefault(error.code, []).append(request)
            blocked.requests.append(request)
        if len(blocked.requests) == len(requests):
            return blocked
        requests = blocked.requests[
            ::-1
        ]  # A chain of dependencies in either direction then takes two passes.


def _try_putback(
    request: Request,
    executor: SqlExecutor,
    protection: _Protection = _Protection.NONE,
    *,
    is_temporary: bool = False,
) -> bool:
    """Like `_run_putback`, but an error leaves no operations. Neither does a temporary NULL that spreads."""
    yield_if_due()
    start = len(executor.backend.operations)
    executor.backend.push_savepoint()
    try:
        has_written = _run_putback(*request, executor, trusts_before=False, protection=protection)
        if is_temporary and sum(map(_sets_null, executor.backend.operations[start:])) > 1:
            _undo_operations(start, executor)  # The final value would not find the rows that followed it.
            return False
        return has_written
    except (StepError, RefusalError):
        _undo_operations(start, executor)
        raise
    finally:
        executor.backend.pop_savepoint()


def _sets_null(operation: Operation) -> bool:
    _, old, new = operation
    return any(left is not None and right is None for left, right in zip(old or (), new or (), strict=False))


def _run_with_retries(
    requests: list[Request],
    executor: SqlExecutor,
    *,
    may_defer: bool = True,
    protection: _Protection = _Protection.NONE,
) -> None:
    """Run `requests` in any order that the constraints permit, and break their cycles."""
    blocked = _run_until_blocked(requests, executor, protection)
    duplicates = blocked.by_error_code.get("unique_violation", [])
    if len(duplicates) > 1 and sum(
        _release_values(*item, executor, protection) for item in enumerate(duplicates)
    ):
        blocked = _run_until_blocked(blocked.requests, executor, protection)
    duplicates = blocked.by_error_code.get("unique_violation", [])
    if len(duplicates) > 1 and sum(_release_keys(each, executor) for each in duplicates):
        blocked = _run_until_blocked(blocked.requests, executor, protection)
    if finished_ids := _run_exclusion_cycles(blocked, executor, protection):
        remaining = [request for request in blocked.requests if id(request) not in finished_ids]
        blocked = _run_until_blocked(remaining, executor, protection)
    violations = blocked.by_error_code.get(FOREIGN_KEY_VIOLATION[0])
    if violations and may_defer and isinstance(executor.backend, SupportsForeignKeyDeferral):
        _run_reference_cycles(blocked.requests, violations, executor, protection)
    elif blocked.first_error:
        raise blocked.first_error


def _run_exclusion_cycles(blocked: _Blocked, executor: SqlExecutor, protection: _Protection) -> set[int]:
    """Run the rows that may exclude each other with one check at the end. Return their requests' ids."""
    backend = executor.backend
    requests = [each for each in blocked.by_error_code.get(CONSTRAINT_VIOLATION[0], ()) if len(each[1]) == 1]
    if len(requests) < 2 or not (
        isinstance(backend, SupportsExclusionDeferral) and backend.has_deferrable_exclusions
    ):
        return set()
    with backend.defer_exclusions():
        for request in requests:
            yield_if_due()
            _run_putback(*request, executor, trusts_before=False, protection=protection)
    return set(map(id, requests))


def _release_values(number: int, request: Request, executor: SqlExecutor, protection: _Protection) -> bool:
    """Give an updated row temporary values in its changed unique columns, as the origin of a swap must."""
    view, [(table, key, before, after), *_] = request
    if not (before and after):
        return False
    types = list(view.shared_table.columns.values())
    indexes = [index for index in view.putback.unique_columns if before[index] != after[index]]
    for values in zip(*(list_temporary_values(types[index], number) for index in indexes), strict=True):
        replacements = dict(zip(indexes, values, strict=True))
        row = tuple(replacements.get(index, value) for index, value in enumerate(before))
        try:
            temporary: Request = view, [(table, key, before, row)]
            if view.get_key(row) == key and _try_putback(temporary, executor, protection, is_temporary=True):
                return True
        except (StepError, RefusalError) as error:
            if not _is_order_dependent(error):
                raise
    return False


def _release_keys(request: Request, executor: SqlExecutor) -> bool:
    """Run the deletions of a Datalog request first, unless that alters the writes of the request."""
    view, changes = request
    if not (program := view.prepared_putback.program):
        return False
    pairs = _list_pending_changes(view, changes, trusts_before=False, protection=_Protection.NONE)
    if all(new for _, new in pairs):
        return False
    start, is_released = len(executor.backend.operations), False
    executor.backend.push_savepoint()
    try:
        try:
            is_released = program.apply_deletions(pairs, view.execute_putback)
        except (StepError, RefusalError) as error:
            if not _is_order_dependent(error):
                _undo_operations(start, executor)
                raise
        if not is_released:
            _undo_operations(start, executor)
    finally:
        executor.backend.pop_savepoint()
    return is_released


def _run_reference_cycles(
    requests: list[Request], violations: list[Request], executor: SqlExecutor, protection: _Protection
) -> None:
    """Run `requests`, none of which can run first, with one foreign-key check after all of them.

    One statement can write rows that reference each other, but a putback writes one row at a time.
    """
    backend = executor.backend
    assert isinstance(backend, SupportsForeignKeyDeferral)
    start = len(backend.operations)
    with backend.defer_foreign_keys():
        for request in violations:
            _run_putback(*request, executor, trusts_before=False, protection=protection)
    violation_ids = set(map(id, violations))
    remaining = [request for request in requests if id(request) not in violation_ids]
    _run_with_retries(remaining, executor, may_defer=False, protection=protection)
    backend.check_foreign_keys(backend.operations[start:])


def check_net_changes(requests: list[Request], changes: ViewChanges) -> None:
    """Raise `StepError` unless `changes` include every requested change, with its before image."""
    for view, requested in requests:
        actual = changes.get(view, ())
        if requested == actual:
            continue
        actual_set = set(actual)
        missing = [change for change in requested if change not in actual_set]
        changed_keys = {change[1] for change in actual} if missing else ()
        for _, key, before, after in missing:
            _check_row(view, key, after)
            if before != after or key in changed_keys:
                raise build_before_image_error(view, key)


def build_before_image_error(view: SharedView, key: Row) -> StepError:
    message = f"{view.label}: this member's row differs from the sender's before the change"
    return StepError("copies_differ", message, f"key={key!r:.200}")


def _check_row(view: SharedView, key: Row, expected: Row | None, ignored: Container[int] = ()) -> None:
    actual = view.read_row(key)
    if actual != expected and not all(index in ignored for index in list_differences(actual, expected)):
        raise build_mismatch_error(view, actual, expected, ignored)


def build_mismatch_error(
    view: SharedView, actual: Row | None, expected: Row | None, ignored: Container[int] = ()
) -> StepError:
    """Describe the first difference of two rows outside the `ignored` column indexes."""
    if actual is None or expected is None:
        cause = "the row is missing" if actual is None else "the row is still there"
    else:
        values = zip(view.shared_table.columns, actual, expected, strict=True)
        name, *pair = next(
            item for index, item in enumerate(values) if item[1] != item[2] and index not in ignored
        )
        cause = f"column {name} has another value"
        if view.shared_table.columns[name] in (ColumnType.DECIMAL, ColumnType.FLOAT) and _is_rounded(*pair):
            cause += ", because this member rounds it to fewer digits"
    return StepError(
        PUTBACK_MISMATCH,
        f"{view.label}: the view does not show the change after the putback: {cause}",
        f"expected={expected!r:.200}, actual={actual!r:.200}",
    )


def _is_rounded(actual: str | float | None, expected: str | float | None) -> bool:
    if actual is None or expected is None:
        return False
    digit_count = len(str(actual).partition(".")[2].rstrip("0"))
    return math.isclose(float(actual), float(expected), rel_tol=1e-7, abs_tol=0.51 * 10**-digit_count)


def write_shared_table(
    view: SharedView, writes: Sequence[ViewWrite], executor: SqlExecutor, markers: Markers | None
) -> None:
    """Apply the rows that one client statement writes to `view` through the member's own putback.

    The key updates that run as deletions and insertions are added to `markers`, or refused if that is None.
    """
    changes, new_markers = convert_view_writes(view, writes)
    requests = combine_key_updates([(view, changes)], {view: new_markers})
    if new_markers and requests[0][1] is changes:
        if markers is None:
            raise build_replacement_error(view)
        markers.setdefault(view, []).extend(new_markers)
    run_putbacks(requests, executor, None)
    for _, key, _, after in changes:
        _check_row(view, key, after, view.putback.amended_columns)


def convert_view_writes(
    view: SharedView, writes: Sequence[ViewWrite]
) -> tuple[list[RowChange], list[RowChange]]:
    """Return the changes that one statement's `writes` request, and the markers of its key updates."""
    pairs = [[view.convert_row(row) if row else None for row in write] for write in writes]
    removed = dict(old for old, _ in pairs if old)
    if sum(bool(old) for old, _ in pairs) > len(removed):
        message = f"{view.label}: FROM or USING matches one row several times; use EXISTS or DISTINCT"
        raise StepError("duplicate_key", message)
    added: dict[Row, Row] = {}
    for key, row in (new for _, new in pairs if new):
        if key in added or (key not in removed and view.read_row(key)):
            raise view.build_duplicate_error(key)
        added[key] = row
    changes = [(view.table, key, removed.get(key), added.get(key)) for key in removed | added]
    return changes, [
        create_key_update_marker(view.table, old[0], new[0])
        for old, new in pairs
        if old and new and old[0] != new[0]
    ]
