"""Selects the Datalog requests whose changes the putback of another share may have written unchecked."""

from collections.abc import Collection, Iterator

from dejima.changes import Row
from dejima.database.key_updates import Request
from dejima.database.shares import SharedView


def iterate_overlapped_requests(
    requests: list[Request], joint_groups: Collection[str]
) -> Iterator[tuple[SharedView, dict[Row, Row | None]]]:
    """Yield the rows by key of each request whose sender also writes its tables through another view.

    Whether another sender repeats a change depends on timing, so that must not decide the outcome.
    """
    views = dict(requests)
    for view in views:
        groups = joint_groups if view.group in joint_groups else (view.group,)
        if view.putback.has_request_constraints and any(
            other is not view
            and other.group in groups
            and not set(other.base_tables).isdisjoint(view.base_tables)
            for other in views
        ):
            yield (
                view,
                {key: after for each, changes in requests if each is view for _, key, _, after in changes},
            )
