"""A bounded cache for soft state."""

from typing import Generic, TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


class RecentMap(Generic[Key, Value]):
    """Keeps at least the last `capacity` entries and at most twice as many, at one dict write each."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._current: dict[Key, Value] = {}
        self._previous: dict[Key, Value] = {}

    def __bool__(self) -> bool:
        return bool(self._current)

    def __contains__(self, key: Key) -> bool:
        return key in self._current or key in self._previous

    def get(self, key: Key) -> Value | None:
        return self._current[key] if key in self._current else self._previous.get(key)

    def put(self, key: Key, value: Value) -> None:
        if len(self._current) >= self._capacity:
            self._previous, self._current = self._current, {}
        self._current[key] = value

    def remove(self, key: Key) -> None:
        self._current.pop(key, None)
        self._previous.pop(key, None)
