"""The error for SQL that a peer does not run."""

from dejima.errors import DejimaError


class StatementError(DejimaError):
    """A statement is malformed, unsupported or past a limit. Its transaction is `invalid`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message
