"""DELETE ... USING counts and returns a row of a view once per match, but a row of a table only once."""

from collections.abc import Sequence

from dejima.engine.backend import ViewWrite


def find_repeated_deletions(writes: Sequence[ViewWrite]) -> set[int]:
    """Return the indexes of the `writes` that delete the same row as an earlier one."""
    first_indexes: dict[str, int] = {}  # By repr, because NaN differs from itself.
    return {
        index
        for index, (old, new) in enumerate(writes)
        if not new and first_indexes.setdefault(repr(old), index) != index
    }
