"""Exceptions that commands report to the user without a traceback."""

from typing import Self


class DejimaError(Exception):
    """Base class of every expected failure."""


class ConfigurationError(DejimaError):
    """A configuration file or a rule is wrong."""

    def __init__(self, file: str, key: str, cause: str, fix: str) -> None:
        super().__init__(file, key, cause, fix)
        self.file = file
        self.key = key
        self.cause = cause
        self.fix = fix

    def __str__(self) -> str:
        return f"{self.file}: {self.key}: {self.cause}\n  fix: {self.fix}"


class TablesLockedError(ConfigurationError):
    """Another connection's lock keeps the peer from changing the guards of its tables."""

    @classmethod
    def from_file(cls, file: str) -> Self:
        cause = "the set of managed tables cannot change while another connection has an open transaction"
        return cls(file, "managed_tables", cause, "end that transaction, and repeat the command")


class StorageError(DejimaError):
    """A log or database is unreadable, or a write to it failed. The node must stop."""


class FormatVersionError(StorageError):
    """Stored data has a format that this release does not know."""

    def __init__(self, location: str, format_version: int, supported_version: int) -> None:
        super().__init__(location, format_version, supported_version)

    def __str__(self) -> str:
        return "{}: unsupported format_version={}; this release reads {}".format(*self.args)


class LogGapError(StorageError):
    """The database is older than the oldest retained log record, so it needs a base snapshot."""


class ReplacedError(DejimaError):
    """This replica is no longer the primary, and continues as a standby."""


class DatabaseUnavailableError(StorageError):
    """A database server cannot be reached, or its connection was lost. The last commit may have succeeded."""


class OrderingChangedError(DejimaError):
    """The `ordering` setting differs from the one that a node's log was written with."""

    def __init__(self, node: str, stored: str, configured: str) -> None:
        super().__init__(
            f"the log of {node} was written with ordering={stored!r} and cannot be used with "
            f"ordering={configured!r}; restore the settings and witness sets in alliance.toml"
        )
