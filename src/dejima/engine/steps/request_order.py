"""Orders the inputs of a step so that a change which arrives through several views is written once."""

from dejima.engine.amendments.cells import get_key_space
from dejima.engine.keys.key_updates import Request
from dejima.engine.shares import SharedView
from dejima.rules.putbacks.compile import ROW_NAMES


def postpone_covered_requests(requests: list[Request]) -> list[Request]:
    """Move the request of a narrow view behind those of the wider views of its rows.

    A putback does not run for a change that its view already shows, so triggers then see only the whole row.
    """
    views = {view for view, _ in requests}
    wider_counts = {view: sum(_is_narrower(view, other) for other in views) for view in views}
    return sorted(requests, key=lambda request: wider_counts[request[0]])


def _is_narrower(view: SharedView, other: SharedView) -> bool:
    """A written putback may have other effects, which the member expects in the order of arrival."""
    putback = view.putback
    return (
        view.plan.output_columns < other.plan.output_columns
        and get_key_space(view) == get_key_space(other)
        and putback.program is None
        and all(name in putback.derived_operations or not getattr(putback, name) for name in ROW_NAMES)
    )
