"""Validated configuration, as every other package consumes it."""

from enum import StrEnum
from functools import cached_property
from typing import Annotated, Literal, Self

from msgspec import Meta, Struct, field, structs

from dejima.config.group_graph import GroupGraph
from dejima.config.levels import DEFAULT_PROTOCOL_LEVEL

FAILOVER_TIMEOUT_SECONDS = 3.0
"""A peer with standbys may be silent this much longer before others refuse the writes that need it."""
MAX_TRIAL_WORKERS = 12
"""Each needs one of the slots that other nodes address."""
MIN_WIDE_GROUP_SIZE = 128
"""From this member count on, a group is wide: sending each member a message takes several ticks."""

DEFAULT_RECEIPT_RETENTION_SECONDS = 30 * 86_400

JoinPolicy = Literal["unanimous", "authority"]
Seconds = Annotated[int, Meta(ge=1, le=10**10)]


class ColumnType(StrEnum):
    INTEGER = "integer"
    FLOAT = "float"
    DECIMAL = "decimal"
    TEXT = "text"
    BOOLEAN = "boolean"
    BYTES = "bytes"
    DATE = "date"
    TIMESTAMP = "timestamp"
    UUID = "uuid"
    JSON = "json"


class SharedTable(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Logs and digests hold its encoding, which a new field does not change while it has its default."""

    key: tuple[str, ...]
    columns: dict[str, ColumnType]

    def __eq__(self, other: object) -> bool:
        """Also compare the order of `columns`, which is that of the values in a row."""
        if not isinstance(other, SharedTable):
            return NotImplemented
        return self.key == other.key and list(self.columns.items()) == list(other.columns.items())

    def __ne__(self, other: object) -> bool:
        return not self == other


class Group(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Its encoding is as stable as that of `SharedTable`."""

    members: tuple[str, ...]
    tables: dict[str, SharedTable]
    writers: dict[str, tuple[str, ...]] = {}
    """By table, the only members that may change it, sorted. A table without an entry is open to all."""
    suspendable: dict[str, tuple[str, ...]] = {}
    """By table, the members without which it takes writes while they are suspended, sorted."""
    receipts: tuple[str, ...] = ()
    """The tables whose committed changes each member signs, sorted."""
    join_policy: JoinPolicy = "unanimous"
    """With "authority", each member consents to every joiner that the group's `Allowlist` has."""

    @property
    def is_wide(self) -> bool:
        return len(self.members) >= MIN_WIDE_GROUP_SIZE

    @property
    def has_standing_consent(self) -> bool:
        return self.join_policy == "authority"

    def select_suspendable_tables(self, member: str) -> dict[str, SharedTable]:
        return {name: self.tables[name] for name, members in self.suspendable.items() if member in members}

    def list_required_members(self) -> list[str]:
        """Return the members that take part in every write of the group."""
        return [member for member in self.members if not self.select_suspendable_tables(member)]

    def is_writer(self, member: str, table: str) -> bool:
        return table not in self.writers or member in self.writers[table]


class Allowlist(Struct, frozen=True):
    """The peers that may be members of a group with standing consent."""

    members: tuple[str, ...] = ()
    suspendable: dict[str, tuple[str, ...]] = {}
    """As in `Group`. It applies to a member from its join on."""


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[settings]` table of alliance.toml. Nodes may have different values."""

    unreachable_timeout_ms: int = 600
    """A node that answers no ping for this long is unreachable."""
    seal_timeout_ms: int = 120
    """A participant seals an attempt whose coordinator answers no ping for at least this long."""
    max_active_transactions: int = 1024
    """Shared writes that one origin runs at once."""
    max_queued_transactions: int = 2048
    max_queue_delay_ms: int = 500
    """Admission control refuses a write that has waited this long to start."""
    max_changed_rows: int = 1_200_000
    """Row operations of one transaction at one peer."""
    max_transaction_bytes: int = 100 * 2**20
    """Estimated memory of the rows that one transaction holds uncompressed at one peer."""
    large_transaction_rows: int = 4000
    """A write that changes more rows runs and travels in chunks, and locks whole tables."""
    chunk_rows: int = 500
    """The rows of a large transaction that a peer runs before it lets other work run."""
    idempotency_retention_seconds: int = 86_400
    verify_interval_seconds: int = 3600
    """The first member of each group compares its copies this often."""
    coalescing: bool = True
    """Writes that arrive together share one attempt."""
    contention_queues: bool = True
    """Writes to a contended row run in batches, in turns."""
    pipelining: bool = True
    """A turn starts on the undecided result of the turn before it."""
    ordering: Literal["timestamps"] = "timestamps"


class Suspension(Struct, frozen=True):
    """The `[suspension]` table of alliance.toml."""

    controller: str
    timeout_seconds: float = 10.0
    """A suspendable member is suspended once it has been unable to vote for this long."""
    members: tuple[str, ...] = ()
    """Those that some table lists as suspendable."""


class Alliance(Struct, frozen=True, dict=True):
    """The public alliance.toml, with defaults filled in."""

    name: str
    peers: dict[str, str]
    """The name of each peer's home witness set, by peer name."""
    witness_sets: dict[str, tuple[str, ...]]
    groups: dict[str, Group]
    addresses: dict[str, str] = {}
    """The `host:port` of each peer and witness that has one."""
    settings: Settings = field(default_factory=Settings)
    generations: dict[str, int] = {}
    """The lowest certificate generation that is accepted from each node. The default is 1."""
    member_sets: dict[str, tuple[str, ...]] = {}
    """For the `for_each` of shares. `groups` is already expanded."""
    standby_addresses: dict[str, tuple[str, ...]] = {}
    """Of each peer that has standbys. An address is "" until `cluster up` chooses it."""
    protocol_level: int = DEFAULT_PROTOCOL_LEVEL
    """With which a new data directory begins, and to which a publication raises the others."""
    suspension: Suspension | None = None
    allowlists: dict[str, Allowlist] = {}
    """By group, from the latest publication."""

    def get_allowlist(self, name: str) -> Allowlist:
        """It is empty without standing consent, and has the members in this file until one is published."""
        if (group := self.groups.get(name)) is None or not group.has_standing_consent:
            return Allowlist()
        return self.allowlists.get(name) or Allowlist(group.members, group.suspendable)

    def list_addresses(self, node: str) -> list[str]:
        """Return the address of each replica of `node`, or none for an unknown node."""
        return [self.addresses[node], *self.standby_addresses.get(node, ())] if node in self.addresses else []

    @cached_property
    def witness_locations(self) -> dict[str, tuple[str, int]]:
        """The name of each witness's set, and its index in that set."""
        return {
            witness: (set_name, index)
            for set_name, witnesses in self.witness_sets.items()
            for index, witness in enumerate(witnesses)
        }

    @cached_property
    def group_graph(self) -> GroupGraph:
        return GroupGraph(group.members for group in self.groups.values())

    def get_groups(self, peer: str) -> dict[str, Group]:
        return {name: group for name, group in self.groups.items() if peer in group.members}


class RejectRule(Struct, frozen=True, forbid_unknown_fields=True):
    when: str
    message: str
    timing: Literal["after", "before"] = "after"
    """Whether `when` reads the tables after or before the transaction's putbacks at this member."""


class Share(Struct, frozen=True, forbid_unknown_fields=True):
    """One `[[shares]]` entry. A putback is SQL, "reject", or None when it is to be derived."""

    group: str
    table: str
    view: str | None = None
    on_insert: str | None = None
    on_update: str | None = None
    on_delete: str | None = None
    reject: tuple[RejectRule, ...] = ()
    policy: dict[str, str] = {}
    """Selects among the valid translations of a derived putback."""
    datalog: str | None = None
    """The absolute path of a BIRDS rule file."""
    datalog_text: str | None = None
    """The contents of that file when peer.toml was loaded."""
    derives_rows: bool = False
    """The putback changes other rows of this shared table on purpose, so `check` does not refute that."""
    replace_rows: bool = False
    """Allows joining a group although that changes or deletes rows which the view already shows."""
    delegate: bool = False
    """Allows sending the update expressions of contended rows to the members of `group`."""
    amends: tuple[str, ...] = ()
    """The shared columns that putbacks and triggers may set to another value than the incoming one."""


class PeerConfig(Struct, frozen=True):
    """One member's private peer.toml."""

    name: str
    file: str
    """The path of peer.toml, for error messages."""
    shares: tuple[Share, ...]
    schema_sql: str | None = None
    """The text of schema.sql."""
    migration_sql: str | None = None
    """The text of migration.sql."""
    database: str | None = None
    mirror: str | None = None
    managed_tables: Literal["all", "shared"] | tuple[str, ...] = "all"
    """With "shared", only those that shares can reach. A list adds to those."""
    keeps_managed_tables: bool = False
    """Also manage the tables that are guarded now, because `shares` may not be those in effect."""
    releases_exempt_tables: bool = False
    """`keeps_managed_tables` does not apply to `exempt_tables`, because the peer can no longer manage one."""
    is_serving: bool = False
    """The peer has started, so it must not wait long for a table that gains or loses its guards."""
    exempt_tables: tuple[str, ...] = ()
    function_tables: dict[str, tuple[str, ...]] = {}
    """The tables that a PostgreSQL function reads or writes, where its text does not show them."""
    http_workers: int | None = None
    """The number of child processes that serve the HTTP port. None leaves it to `PeerLaunch.http_workers`."""
    slow_write_ms: Annotated[int, Meta(ge=1)] = 250
    """A write that takes this long is logged with its timeline."""
    trial_workers: Annotated[int, Meta(ge=0, le=MAX_TRIAL_WORKERS)] | None = None
    """The number of child processes that run trials. None leaves it to `PeerLaunch.trial_workers`."""
    attempt_placement: Literal["main", "workers", "auto"] = "auto"
    """Which processes evaluate the attempts of other members. "auto" follows the load."""
    http_address: str = "127.0.0.1:7480"
    """The client ports and their certificate apply to `peer run`. `cluster up` chooses its own."""
    sql_address: str | None = None
    client_certificate_file: str | None = None
    client_private_key_file: str | None = None
    min_log_copies: int | None = None
    """The in-sync replicas, the primary included, without which the peer takes no writes."""
    log_retention_seconds: Seconds = 129_600
    """The default covers a nightly backup, and half a day in which to finish or repeat it."""
    feed_retention_seconds: Seconds = 86_400
    receipt_retention_seconds: Seconds = DEFAULT_RECEIPT_RETENTION_SECONDS


class Retention(Struct, frozen=True, array_like=True):
    """For how many seconds of its running time a peer keeps each store's old row values."""

    log_seconds: int
    feed_seconds: int
    result_seconds: int
    receipt_seconds: int = DEFAULT_RECEIPT_RETENTION_SECONDS

    @classmethod
    def from_files(cls, settings: Settings, config: PeerConfig) -> Self:
        return cls(
            config.log_retention_seconds,
            config.feed_retention_seconds,
            settings.idempotency_retention_seconds,
            config.receipt_retention_seconds,
        )

    @property
    def sweep_seconds(self) -> float:
        """The interval at which files are cleared of values that have expired or been overwritten."""
        return max(1, min(3600, min(structs.astuple(self)) / 10))
