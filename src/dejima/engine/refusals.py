"""Refusals that arise in a member's database, and the limits that cause some of them."""

from collections.abc import Iterable

from dejima.errors import DejimaError
from dejima.model.changes import Row
from dejima.model.transactions import Refusal, Status

TRANSACTION_TOO_LARGE = "transaction_too_large"
FOREIGN_KEY_VIOLATION = ("foreign_key_violation", "a foreign key constraint is violated")
CONSTRAINT_VIOLATION = ("constraint_violation", "a constraint or a trigger refuses the change")
UNIQUE_VIOLATION = ("unique_violation", "a unique constraint is violated")
STATEMENT_TIMEOUT_SECONDS = 5.0
MAX_RESULT_BYTES = 64 * 2**20
VALUE_OVERHEAD_BYTES = 32


class StepError(DejimaError):
    """A `Refusal` without the peer's name. Private values and names belong in `detail`, never `message`."""

    def __init__(self, code: str, message: str, detail: str = "", status: Status = Status.REJECTED) -> None:
        super().__init__(f"{message}: {detail}" if detail else message)
        self.code = code
        self.message = message
        self.detail = detail
        self.status = status

    def build_refusal(self, peer: str) -> Refusal:
        return Refusal(self.status, self.code, self.message, peer, self.detail)


def build_row_limit_error(max_changed_rows: int) -> StepError:
    message = f"the transaction changes more than max_changed_rows={max_changed_rows} rows"
    return StepError(TRANSACTION_TOO_LARGE, message, status=Status.INVALID)


def build_view_write_error() -> StepError:
    return StepError("rule_failed", "a rule or a trigger writes a shared table instead of a base table")


def estimate_row_bytes(row: Row) -> int:
    byte_count = VALUE_OVERHEAD_BYTES * len(row)
    for value in row:
        if type(value) is str or type(value) is bytes:
            byte_count += len(value)
    return byte_count


def build_result_limit_error() -> StepError:
    message = f"the result exceeds the limit of {MAX_RESULT_BYTES} bytes"
    return StepError("result_too_large", message, status=Status.INVALID)


def collect_result_rows(rows: Iterable[Row]) -> list[Row]:
    """Return `rows` as a list, or raise `StepError` as soon as they exceed `MAX_RESULT_BYTES` of memory."""
    collected = []
    byte_count = 0
    for row in rows:
        byte_count += estimate_row_bytes(row)
        if byte_count > MAX_RESULT_BYTES:
            raise build_result_limit_error()
        collected.append(row)
    return collected
