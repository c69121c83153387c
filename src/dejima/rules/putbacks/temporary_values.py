"""Values that a row holds in a unique column while it exchanges its value with another row."""

from datetime import date
from uuid import UUID

from dejima.config.model import ColumnType
from dejima.model.changes import Row


def list_temporary_values(column_type: ColumnType, number: int) -> Row:
    """Return NULL and two values that are unlikely to be in use, and differ for each `number`."""
    if column_type in (ColumnType.INTEGER, ColumnType.FLOAT, ColumnType.DECIMAL):
        return None, -10_000 - number, 2**31 - 1 - number
    if column_type in (ColumnType.DATE, ColumnType.TIMESTAMP):
        return None, *(date.fromordinal(first + number).isoformat() for first in (3_000_000, 2))
    return None, f"~{number:x}", str(UUID(int=number))
