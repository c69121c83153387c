"""Deletes or moves a requested row even if its parent's ON UPDATE CASCADE changes its key first."""

from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import product

from dejima.engine.backend import Backend, Operation
from dejima.engine.interface import PUTBACK_MISMATCH
from dejima.engine.keys.key_updates import Markers, Request, rank_moves
from dejima.engine.keys.reuse_markers import map_marked_keys
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.putbacks import build_mismatch_error, run_putbacks
from dejima.engine.views.projections import ViewChanges
from dejima.model.changes import Row, RowChange
from dejima.rules.putbacks.form import Change
from dejima.rules.rows import build_getter

_Columns = tuple[str, ...]


def run_cascading_putbacks(
    requests: list[Request], executor: SqlExecutor, start: int, compute_changes: Callable[[], ViewChanges]
) -> None:
    """Like `run_putbacks`. `compute_changes` returns the net changes since the savepoint at `start`."""
    backend = executor.backend
    earlier = backend.operations[start:]
    run_putbacks(requests, executor, earlier)
    has_child = any(view.key_parent_tables for view, _ in requests)
    if not (has_child and _list_unrequested_rows(requests, changes := compute_changes())):
        return
    executor.lock_operations(start)
    backend.rollback_to_savepoint()
    if earlier:
        backend.replay_operations(earlier)
    first_requests, moves = _order_requests(requests, changes)
    run_putbacks(first_requests, executor, backend.operations[start:])
    for view, row_changes in moves:
        new_keys = map_marked_keys(compute_changes().get(view, ()))
        relocated: list[RowChange] = []
        for table, old_key, _, after in row_changes:
            if not (row := view.read_row(key := new_keys.get(old_key, old_key))):
                raise build_mismatch_error(view, None, after)
            relocated.append((table, key, row, after))
        run_putbacks([(view, relocated)], executor, None)


def _order_requests(requests: list[Request], changes: ViewChanges) -> tuple[list[Request], list[Request]]:
    """Return `requests` with the children's deletions first, and separately the moves that `changes` miss."""
    deletions: list[Request] = []
    others: list[Request] = []
    moves: list[Request] = []
    for view, row_changes in requests:
        new_keys = map_marked_keys(changes.get(view, ())) if view.key_parent_tables else {}
        for stage in deletions, others, moves:
            stage.append((view, []))
        for change in row_changes:
            _, key, before, after = change
            stage = others
            if before and key in new_keys and new_keys[key] != (after and view.get_key(after)):
                stage = deletions if not after else others if view.get_key(after) == key else moves
            stage[-1][1].append(change)
    moves.sort(key=lambda request: len(request[0].shared_table.key))  # A child's key includes its parent's.
    return [each for each in deletions + others if each[1]], [each for each in moves if each[1]]


def _list_unrequested_rows(requests: list[Request], changes: ViewChanges) -> list[tuple[SharedView, Row]]:
    """Return the child rows that `requests` change, but that `changes` move to a key which none requests."""
    rows = []
    for view in dict.fromkeys(view for view, _ in requests if view.key_parent_tables):
        if not (new_keys := map_marked_keys(changes.get(view, ()))):
            continue
        requested = [change for other, found in requests if other is view for change in found]
        expected_keys = {view.get_key(after) for _, _, _, after in requested if after}
        inserted = {key: after for _, key, before, after in changes[view] if after and not before}
        for key in (new_keys.get(key) for _, key, before, _ in requested if before):
            if key in inserted and key not in expected_keys:
                rows.append((view, inserted[key]))
    return rows


def check_cascaded_rows(requests: list[Request], changes: ViewChanges) -> None:
    """Raise `StepError` if a cascade has kept a row that `requests` delete or move elsewhere."""
    for view, row in _list_unrequested_rows(requests, changes):
        raise build_mismatch_error(view, row, None)


def check_returned_moves(markers: Markers, changes: ViewChanges, operations: list[Operation]) -> None:
    """Raise `StepError` if the origin's putback `operations` reinsert a child that its client has deleted.

    A receiver that has only the parent's group so far returns the cascaded move of that child.
    """
    inserted_tables = {table for table, old, _ in operations if not old}
    for view, requested in markers.items():
        if view.key_parent_tables and view.putback.updates_keys and view.plan.row_tables & inserted_tables:
            executed, new_keys = map_marked_keys(changes.get(view, ())), map_marked_keys(requested)
            for key in rank_moves(new_keys):  # A cycle runs as replacements, so it is omitted.
                if key not in executed and (row := view.read_row(new_keys[key])):
                    raise build_mismatch_error(view, row, None)


def check_retained_children(
    backend: Backend,
    views: Collection[SharedView],
    client_operations: list[Operation],
    putback_operations: list[Operation],
) -> None:
    """Raise `StepError` if the origin's putbacks run a foreign key's action on a child that its client kept.

    A child that leaves a deleted or moved parent for the next row with that key has no net change.
    So a receiver runs its own action on it, and returns the result as a side effect.
    """
    tables = backend.catalog.tables
    if not (child_tables := {name for name, old, _ in putback_operations if old} & tables.keys()):
        return
    for parent in sorted({name for name, old, _ in client_operations if old} & tables.keys()):
        if not (reuses := _list_key_reuses(backend, views, parent, client_operations)):
            continue
        for table in sorted(child_tables):
            references = [
                (key.columns, key.parent_columns)
                for key in tables[table].foreign_keys
                if key.parent_table == parent
            ]
            writes = [each for each in client_operations if each[0] == table]
            child_columns = backend.layouts[table].columns
            if not references and table != parent:  # A receiver may have a foreign key on any column.
                key_columns = {name for key in _list_keys(backend, views, parent) for name in key}
                references = [((column,), (name,)) for column, name in product(child_columns, key_columns)]
                writes = [each for each in writes if all(each)]  # A reinsertion would match in every column.
            for (columns, parent_columns), key in product(references, _list_keys(backend, views, table)):
                get_key = build_getter(backend.layouts[parent].columns, parent_columns)
                get_child = build_getter(child_columns, tuple(dict.fromkeys(columns + key)))
                retained = _find_retained_children(
                    _iterate_changed_values(writes, table, get_child),
                    [(get_key(old), get_key(new)) for old, new in reuses],
                    len(columns),
                )
                returned = _iterate_changed_values(putback_operations, table, get_child)
                if retained and any(before in retained for before, _ in returned):
                    message = (
                        f"vacating a key of {parent} would delete or change a retained row of {table} at "
                        "another member. Reuse that key in a separate transaction"
                    )
                    raise StepError(PUTBACK_MISMATCH, message)


def _list_keys(backend: Backend, views: Collection[SharedView], table: str) -> set[_Columns]:
    """Return the primary key of `table`, and the columns that identify its rows in each of `views`."""
    keys = {
        tuple(sorted(column for name, column in view.plan.identifying_columns if name == table))
        for view in views
    }
    return (keys | {backend.catalog.tables[table].primary_key}) - {()}


def _list_key_reuses(
    backend: Backend, views: Collection[SharedView], table: str, operations: list[Operation]
) -> list[tuple[Row, Row]]:
    """Pair the first row of `table` that vacates a key with each row that takes that key later."""
    foreign_keys = (key for each in backend.catalog.tables.values() for key in each.foreign_keys)
    referenced_keys = {key.parent_columns for key in foreign_keys if key.parent_table == table}
    columns, reuses = backend.layouts[table].columns, []
    # SQLite accepts a foreign key that references a missing column.
    for key in filter(set(columns).issuperset, _list_keys(backend, views, table) | referenced_keys):
        get_key = build_getter(columns, key)
        first_rows: dict[Row, Row] = {}
        for name, old, new in operations:
            if name != table or (old and new and get_key(old) == get_key(new)):
                continue
            if old:
                first_rows.setdefault(get_key(old), old)
            if new and get_key(new) in first_rows:
                reuses.append((first_rows[get_key(new)], new))
    return reuses


def _iterate_changed_values(
    operations: list[Operation], table: str, get_values: Callable[[Row], Row]
) -> Iterator[Change]:
    for name, old, new in operations:
        if name == table and (before := old and get_values(old)) != (after := new and get_values(new)):
            yield before, after


def _find_retained_children(
    changes: Iterable[Change], reuses: list[tuple[Row, Row]], reference_length: int
) -> set[Row]:
    """Return the children that `changes` move from the first to the second reference of one of `reuses`.

    A child is its reference, followed by the rest of its key.
    """
    predecessors: dict[Row, set[Row]] = {}
    for old_reference, new_reference in reuses:
        predecessors.setdefault(new_reference, set()).add(old_reference)
    removed, retained = set[Row](), set[Row]()
    for before, after in changes:
        if before:
            removed.add(before)
        if after and any(
            reference + after[reference_length:] in removed
            for reference in predecessors.get(after[:reference_length], ())
        ):
            retained.add(after)
    return retained
