"""Client tokens and the access that they grant."""

from collections.abc import Iterable
from hmac import compare_digest

USER_NAME = "dejima"
"""The user of a SQL client whose password is a token."""
NO_ACCESS = 0
READ_ACCESS = 1
WRITE_ACCESS = 2


class TokenSet:
    def __init__(self, write_tokens: Iterable[str], read_tokens: Iterable[str]) -> None:
        self.grants = [(token.encode(), WRITE_ACCESS) for token in write_tokens if token]
        self.grants += [(token.encode(), READ_ACCESS) for token in read_tokens if token]

    def get_access(self, candidate: bytes) -> int:
        """Return the access level of `candidate`. The time taken does not depend on a common prefix."""
        for token, access in self.grants:
            if compare_digest(token, candidate):
                return access
        return NO_ACCESS
