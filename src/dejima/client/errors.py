"""One exception per status. An unknown outcome is not a `RefusedError`."""

from dejima.errors import DejimaError


class ClientError(DejimaError):
    def __init__(self, code: str, message: str, peer: str = "", statement_index: int | None = None) -> None:
        super().__init__(code, message, peer, statement_index)
        self.code = code
        self.message = message
        self.peer = peer
        """The peer that refused, or "" if none answered."""
        self.statement_index = statement_index
        """Of the statement that failed, if the transaction has several."""

    def __str__(self) -> str:
        index = "" if self.statement_index is None else f", statement_index={self.statement_index}"
        return f"{self.message} (code={self.code}, peer={self.peer}{index})" if self.peer else self.message


class PendingError(ClientError):
    """The transaction may have committed, or may still commit. Repeat it with `idempotency_key`."""

    def __init__(self, idempotency_key: str, cause: str = "the outcome is unknown") -> None:
        super().__init__("pending", f"{cause}; retry with idempotency_key={idempotency_key!r}")
        self.args = (idempotency_key, cause)
        self.idempotency_key = idempotency_key


class RefusedError(ClientError):
    """Nothing was or will be applied anywhere."""


class RejectedError(RefusedError):
    """A rule, a constraint or `expected_row_count` refused the transaction."""


class UnavailableError(RefusedError):
    """The peer, another affected peer or the witness majority is unreachable."""


class OverloadedError(RefusedError):
    """Admission control refused the request, or it timed out before any decision."""


class InvalidError(RefusedError):
    """The request or its SQL is malformed, or exceeds a limit."""


class AuthenticationError(InvalidError):
    """The token is wrong, or does not allow writes."""


class CursorExpiredError(InvalidError):
    """The peer no longer retains the commits after the cursor."""
