"""An index from the values in a base row to the few views that can contain it."""

from collections import Counter
from collections.abc import Sequence
from typing import Any, Generic, Protocol, TypeVar

from dejima.model.changes import Row
from dejima.rules.rows import build_getter
from dejima.rules.views.images import Guard, ImageColumn


class Guarded(Protocol):
    guards: list[Guard]


Target = TypeVar("Target", bound=Guarded)


class Router(Generic[Target]):
    """Indexes each target under the guard that the fewest other targets share."""

    def __init__(self, targets: Sequence[Target], columns: Sequence[ImageColumn]) -> None:
        use_counts = Counter(pair for target in targets for guard in target.guards for pair in guard)
        indexes: dict[int, dict[Any, dict[Target, None]]] = {}
        self._unguarded = tuple(target for target in targets if not target.guards)
        for target in targets:
            guard = min(target.guards or [[]], key=lambda pairs: sum(use_counts[pair] for pair in pairs))
            for column, constant in guard:
                indexes.setdefault(columns.index(column), {}).setdefault(constant, {})[target] = None
        self._get_indexed_values = build_getter(range(len(columns)), indexes)
        self._indexes = [
            (column_index, {constant: tuple(found) for constant, found in index.items()})
            for column_index, index in indexes.items()
        ]

    def find_targets(self, image: Row) -> tuple[Target, ...]:
        targets = self._unguarded
        for column_index, index in self._indexes:
            found = index.get(image[column_index])
            if found and found != targets:
                targets = tuple(dict.fromkeys(targets + found)) if targets else found
        return targets
