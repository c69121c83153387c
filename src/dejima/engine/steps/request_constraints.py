"""Selects the Datalog requests whose changes the putback of another share may have written unchecked."""

from collections.abc import Collection, Iterator

from dejima.engine.keys.key_updates import Request
from dejima.engine.shares import SharedView
from dejima.model.changes import RowChange
from dejima.rules.putbacks.form import OverlappedRequest


def has_new_null(change: RowChange) -> bool:
    """Return whether the new row of `change` has a NULL, which every Datalog share rejects in a request."""
    return None in (change[3] or ())


def iterate_overlapped_requests(
    requests: list[Request], joint_groups: Collection[str]
) -> Iterator[tuple[SharedView, OverlappedRequest]]:
    """Yield the rows by key of each request whose sender also writes its tables through another view.

    Whether another sender repeats a change depends on timing, so that must not decide the outcome.
    """
    views = dict(requests)
    for view in views:
        groups = joint_groups if view.group in joint_groups else (view.group,)
        if not view.putback.program or not (
            view.putback.has_request_constraints
            or any(any(map(has_new_null, changes)) for each, changes in requests if each is view)
        ):
            continue
        if other_views := [
            other
            for other in views
            if other is not view
            and other.group in groups
            and not set(other.base_tables).isdisjoint(view.base_tables)
        ]:
            rows_by_key = {
                key: after for each, changes in requests if each is view for _, key, _, after in changes
            }
            shared_columns = {
                (table.lower(), column.lower())
                for other in other_views
                for columns in other.column_sources.base_columns
                for table, column in columns
            }
            shared_tables = {name.lower() for each in views if each is not view for name in each.base_tables}
            yield view, (rows_by_key, shared_columns, shared_tables)
