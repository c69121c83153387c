"""Maps the values of an ordered column to ranks, so that a range condition can lock an interval of ranks."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from dejima.sql.tree import exp

Bounds = tuple[Any, Any]
"""The lowest and the highest rank that an operand can have. Equal integers are its exact rank."""
GetValue = Callable[["exp.Placeholder"], Any]
RunQuery = Callable[[str, tuple[Any, ...]], Iterable[Sequence[Any]]]
"""Evaluates an operand. It returns one row for each value that the statement may see, or none if unknown."""

UNKNOWN_RANK = b""
"""Python cannot compare it with a number or a string, so every interval of those includes it."""
MAX_TEXT_OPERAND_LENGTH = 1024


class Ordering(ABC):
    """How the values of a column sort. A rank never decreases along the order of the database."""

    name: str
    """Columns whose orderings have one name store and sort all values alike."""
    encode_stored: Callable[[Any], Any] | None = None
    """Returns the rank of a stored value other than NULL or an int. None if each value is its own rank."""

    @abstractmethod
    def find_value_bounds(self, value: Any) -> Bounds | None:
        """Return the bounds of a parameter that the column is compared with, or None if they are unknown."""

    @abstractmethod
    def find_bounds(
        self, operand: "exp.Expr", get_value: GetValue, run_query: RunQuery | None
    ) -> Bounds | None:
        """Like `find_value_bounds`, for any expression without columns and subqueries."""


def widen_number(number: float, relative_error: float) -> Bounds:
    """Return bounds that include `number` after a rounding by the database, also to a subnormal float."""
    error = abs(number) * relative_error + 1e-37
    return number - error, number + error


def merge_bounds(candidates: Iterable[Bounds | None]) -> Bounds | None:
    """Return bounds that include all `candidates`, or None unless they are known and comparable."""
    try:
        lows, highs = zip(*candidates, strict=True)
        return min(lows), max(highs)
    except (TypeError, ValueError):
        return None


def is_short_text(text: str) -> bool:
    """Return whether a lock key can hold `text`, which excludes NUL and lone surrogates."""
    is_valid = "\0" not in text and text.encode(errors="replace").decode() == text
    return is_valid and len(text) <= MAX_TEXT_OPERAND_LENGTH
