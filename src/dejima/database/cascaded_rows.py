"""Deletes or moves a requested row even if its parent's ON UPDATE CASCADE changes its key first."""

from collections.abc import Callable

from dejima.changes import Row, RowChange
from dejima.database.backend import Backend, Operation
from dejima.database.execution import SqlExecutor
from dejima.database.interface import PUTBACK_MISMATCH
from dejima.database.key_updates import Markers, Request, rank_moves
from dejima.database.projections import ViewChanges
from dejima.database.putbacks import build_mismatch_error, run_putbacks
from dejima.database.refusals import StepError
from dejima.database.reuse_markers import map_marked_keys
from dejima.database.shares import SharedView
from dejima.rules.rows import build_getter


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
    backend: Backend, client_operations: list[Operation], putback_operations: list[Operation]
) -> None:
    """Raise `StepError` if the origin's putbacks run a foreign key's action on a child that its client kept.

    A child that leaves a deleted or moved parent for the next row with that key has no net change.
    So a receiver runs the action on it, and returns the result as a side effect.
    """
    for table in {name for name, old, _ in putback_operations if old} & backend.catalog.tables.keys():
        definition, columns = backend.catalog.tables[table], backend.layouts[table].columns
        for key in definition.foreign_keys:
            parent = key.parent_table
            parent_rows = [(old, new) for name, old, new in client_operations if name == parent and old]
            if not parent_rows:
                continue
            get_key = build_getter(backend.layouts[parent].columns, key.parent_columns)
            vacated_keys = {
                get_key(old)
                for old, new in parent_rows
                if (key.on_update if new else key.on_delete) not in ("NO ACTION", "RESTRICT")
                and not (new and get_key(new) == get_key(old))
            }
            if not vacated_keys:
                continue
            get_reference = build_getter(columns, key.columns + definition.primary_key)
            removed, restored = set[Row](), set[Row]()
            for index, (name, old, new) in enumerate(client_operations + putback_operations):
                if name != table:
                    continue
                before, after = old and get_reference(old), new and get_reference(new)
                if before == after:
                    continue
                if index < len(client_operations):
                    if before:
                        removed.add(before)
                    if after and after in removed and after[: len(key.columns)] in vacated_keys:
                        restored.add(after)
                elif before in restored:
                    message = (
                        f"vacating a key of {parent} would delete or change a retained row of {table} at "
                        "another member. Reuse that key in a separate transaction"
                    )
                    raise StepError(PUTBACK_MISMATCH, message)
