"""What another process of a peer needs to use the database beside its writer."""

from typing import NamedTuple

from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.catalog.schema_monitor import SchemaMonitor
from dejima.config.model import Alliance, PeerConfig


class Attachment(NamedTuple):
    """It shares objects with the writer's adapter, so only an unpickled copy may be used.

    The schema is the one that the writer read: lock keys depend on indexes, which may have changed since.
    """

    url: str
    alliance: Alliance
    config: PeerConfig
    settings: dict[str, str]
    """Those of the writer's connection."""
    session_key: int
    confirmation_secret: bytes
    schema: MemberSchema
    monitor: SchemaMonitor
    initial_views: dict[str, set[str]] | None
