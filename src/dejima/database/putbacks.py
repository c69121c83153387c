"""Applies requested view changes through their putbacks, and checks the result (PutGet)."""

from collections.abc import Sequence

from dejima.changes import Row, RowChange
from dejima.database.backend import SupportsForeignKeyDeferral, ViewWrite
from dejima.database.execution import SqlExecutor
from dejima.database.interface import PUTBACK_MISMATCH
from dejima.database.projections import ViewChanges
from dejima.database.refusals import FOREIGN_KEY_VIOLATION, StepError
from dejima.database.shares import SharedView
from dejima.transactions import RefusalError, Status

Request = tuple[SharedView, list[RowChange]]


def run_putbacks(requests: list[Request], executor: SqlExecutor, *, is_unchanged: bool) -> None:
    """Try to make the views show `requests`.

    `is_unchanged` says that the step has no operations yet. The before images of a view whose tables
    are unchanged are then taken as its rows without a lookup, because `check_net_changes` verifies them.
    """
    view, changes = requests[0] if len(requests) == 1 else (None, [])
    if view and len(changes) == 1:
        if is_unchanged:
            view.prepared_putback.apply_changes((changes[0][2:],), executor.execute_rule)
        else:
            _run_putback(view, changes, executor, trusts_before=False)
        return
    backend = executor.backend
    start = len(backend.operations)
    if not is_unchanged:
        backend.push_savepoint()
    try:
        if not _run_in_order(requests, executor, is_unchanged):
            executor.lock_operations(start)
            backend.rollback_to_savepoint()
            _run_with_retries([part for request in requests for part in _split_request(request)], executor)
    finally:
        if not is_unchanged:
            backend.pop_savepoint()


def _run_putback(
    view: SharedView, changes: list[RowChange], executor: SqlExecutor, trusts_before: bool
) -> bool:
    """Run the putback for the changes that `view` does not show. Return False if that wrote nothing."""
    pairs = []
    for _, key, before, after in changes:
        current = before if trusts_before else view.read_row(key)
        if current != after:
            pairs.append((current, after))
    if not pairs:
        return True
    operation_count = len(executor.backend.operations)
    view.prepared_putback.apply_changes(pairs, executor.execute_rule)
    return len(executor.backend.operations) > operation_count


def _is_order_dependent(error: StepError | RefusalError) -> bool:
    return isinstance(error, RefusalError) or error.status is Status.REJECTED


def _run_in_order(requests: list[Request], executor: SqlExecutor, is_unchanged: bool) -> bool:
    """Return whether each putback took effect in arrival order. This needs no savepoint per putback."""
    operations = executor.backend.operations
    changed_tables: set[str] = set()
    try:
        for view, changes in requests:
            start = len(operations)
            trusts_before = is_unchanged and changed_tables.isdisjoint(view.base_tables)
            if not _run_putback(view, changes, executor, trusts_before):
                return False
            for operation in operations[start:]:
                changed_tables.add(operation[0])
    except (StepError, RefusalError) as error:
        if not _is_order_dependent(error):
            raise
        return False
    return True


def _split_request(request: Request) -> list[Request]:
    """Return one request per row, deletions first and insertions last. Datalog needs all rows at once."""
    view, changes = request
    if view.putback.program is not None:
        return [request]
    ordered = sorted(changes, key=lambda change: (change[3] is not None) + (change[2] is None))
    return [(view, [change]) for change in ordered]


def _run_with_retries(requests: list[Request], executor: SqlExecutor, *, may_defer: bool = True) -> None:
    """Repeat the putbacks that fail or write nothing for as long as another one makes progress."""
    backend = executor.backend
    while requests:
        deferred, violations = [], []
        first_error = None  # An error with its traceback takes 4 KB, so the others are not kept.
        for request in requests:
            start = len(backend.operations)
            backend.push_savepoint()
            try:
                if not _run_putback(*request, executor, trusts_before=False):
                    deferred.append(request)
            except (StepError, RefusalError) as error:
                if not _is_order_dependent(error):
                    raise
                executor.lock_operations(start)
                backend.rollback_to_savepoint()
                deferred.append(request)
                first_error = first_error or error
                if isinstance(error, StepError) and error.code == FOREIGN_KEY_VIOLATION[0]:
                    violations.append(request)
            finally:
                backend.pop_savepoint()
        if len(deferred) == len(requests):
            if violations and may_defer and isinstance(backend, SupportsForeignKeyDeferral):
                _run_reference_cycles(requests, violations, executor)
            elif first_error:
                raise first_error
            return
        requests = deferred[::-1]  # A chain of dependencies in either direction then takes two passes.


def _run_reference_cycles(requests: list[Request], violations: list[Request], executor: SqlExecutor) -> None:
    """Run `requests`, none of which can run first, with one foreign-key check after all of them.

    One statement can write rows that reference each other, but a putback writes one row at a time.
    """
    backend = executor.backend
    assert isinstance(backend, SupportsForeignKeyDeferral)
    start = len(backend.operations)
    with backend.defer_foreign_keys():
        for request in violations:
            _run_putback(*request, executor, trusts_before=False)
    violation_ids = set(map(id, violations))
    remaining = [request for request in requests if id(request) not in violation_ids]
    _run_with_retries(remaining, executor, may_defer=False)
    backend.check_foreign_keys(backend.operations[start:])


def check_net_changes(requests: list[Request], changes: ViewChanges) -> None:
    """Raise `StepError` unless `changes` include every requested change, with its before image."""
    for view, requested in requests:
        actual = changes.get(view, ())
        if requested == actual:
            continue
        actual_set = set(actual)
        for change in requested:
            if change not in actual_set:
                _check_row(view, change[1], change[3])
                message = f"{view.label}: this member's row differs from the sender's before the change"
                raise StepError("copies_differ", message, f"key={change[1]!r:.200}")


def _check_row(view: SharedView, key: Row, expected: Row | None) -> None:
    actual = view.read_row(key)
    if actual == expected:
        return
    if actual is None or expected is None:
        cause = "the row is missing" if actual is None else "the row is still there"
    else:
        values = zip(view.shared_table.columns, actual, expected, strict=True)
        cause = f"column {next(name for name, left, right in values if left != right)} has another value"
    raise StepError(
        PUTBACK_MISMATCH,
        f"{view.label}: the view does not show the change after the putback: {cause}",
        f"expected={expected!r:.200}, actual={actual!r:.200}",
    )


def write_shared_table(view: SharedView, writes: Sequence[ViewWrite], executor: SqlExecutor) -> None:
    """Apply the rows that one client statement writes to `view` through the member's own putback."""
    removed = dict(view.convert_row(old) for old, _ in writes if old)
    added: dict[Row, Row] = {}
    for key, row in (view.convert_row(new) for _, new in writes if new):
        if key in added or (key not in removed and view.read_row(key)):
            raise view.build_duplicate_error(key)
        added[key] = row
    changes = [(view.table, key, removed.get(key), added.get(key)) for key in removed | added]
    run_putbacks([(view, changes)], executor, is_unchanged=False)
    for _, key, _, after in changes:
        _check_row(view, key, after)
