"""The parts of the checks of rules and migrations that depend on the kind of database."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Set

from dejima.config.model import Alliance, PeerConfig
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.migrations.steps import RecordedMigration
from dejima.sql.dialect import Dialect

ViewTest = Callable[[str], bool]
"""Tells from the SQL of a view whether a migration may change its rows."""


class SchemaInspector(ABC):
    """Examines one member's database through connections of its own, and commits nothing."""

    dialect: Dialect
    can_apply_in_place = False
    """Whether an adapter that has the views of shares can apply a script."""

    @abstractmethod
    def open_snapshot(self, script: str = "") -> ReadSnapshot:
        """Its queries see the effect of `script`."""

    @abstractmethod
    def check_rules(self, alliance: Alliance, config: PeerConfig) -> None:
        """Raise `ConfigurationError` if the shares of `config` do not compile. Its migration does not run.

        A database that is absent or unreachable has no schema to check against.
        """

    @abstractmethod
    def record_migration(self, alliance: Alliance, config: PeerConfig) -> RecordedMigration:
        """Run `config.migration_sql`. Raise an error if the result violates a constraint or breaks a rule."""

    @abstractmethod
    def describe_volatility(self, script: str) -> str | None:
        """Return what a second run of `script` would do differently, as a sentence without a period."""

    @abstractmethod
    def prepare_view_test(self, added_names: Set[str | None]) -> Callable[[ReadSnapshot], ViewTest]:
        """Read the old schema. The result takes a snapshot of the new one.

        `added_names` has the table or column that each statement adds, or None if it may do more.
        """

    def build_preamble(self, script: str) -> str:
        """Return SQL that the log needs before `script`, so that any copy can replay it."""
        return ""
