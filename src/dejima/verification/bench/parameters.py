"""The parameters of the benchmarks and of a load, with their defaults."""

from enum import StrEnum
from pathlib import Path

import msgspec
from msgspec import Struct

from dejima.errors import DejimaError
from dejima.verification.history.faults.kinds import FaultKind

PARAMETERS_FILE = "benchmark.json"
DEFAULT_DELAY_MS = 200.0

SettingValues = dict[str, bool | int | float | str]
"""The `[settings]` table of alliance.toml."""


class BenchmarkError(DejimaError):
    """A benchmark has wrong parameters, cannot run, or failed its verification."""


class DatabaseKind(StrEnum):
    SQLITE = "sqlite"
    POSTGRESQL = "postgresql"
    MYSQL = "mysql"
    """In the production profile, only at the fleets. The other members then have PostgreSQL."""
    MIXED = "mixed"
    """PostgreSQL at every second peer."""
    ALL = "all"
    """SQLite, PostgreSQL and MySQL in turn."""


class Profile(StrEnum):
    MINIMAL = "minimal"
    PRODUCTION = "production"
    """PostgreSQL schemas with indexes and triggers, in which the dispatcher picks the vehicle."""


class KeyDistribution(StrEnum):
    UNIFORM = "uniform"
    ZIPF = "zipf"
    ONE_ROW = "one-row"


class GimletParameters(Struct, frozen=True, tag_field="name", tag="gimlet"):
    """Counts and sizes are per region."""

    scale: float = 1.0
    region_count: int = 1
    app_count: int = 8
    dispatcher_count: int = 4
    fleet_count: int = 60
    skew: float = 1.0
    """The Zipf exponent of fleet sizes and of pickup zones."""
    hot_row_count: int = 4
    hot_origin_count: int = 16
    airport_capacity: int = 180
    delegation: bool = True
    database: DatabaseKind = DatabaseKind.SQLITE
    settings: SettingValues = {}
    tariff_origin_count: int | None = None
    """How many of the apps change tariffs; by default all."""
    http_worker_count: int = 0
    profile: Profile = Profile.MINIMAL
    sql_fraction: float = 0.0
    """The fraction of the reads, standard writes and local writes that use the SQL port."""
    rides_per_vehicle: int = 200
    booking_dispatcher: int | None = None
    """If set, the only operations are the production profile's bookings at the dispatcher of this number."""
    suspension_timeout_seconds: float = 0.0
    """If not 0, fleets are suspendable from the tariff and the airport, and claims avoid absent ones."""
    has_receipts: bool = False
    """The members sign the changes of rides."""

    def __post_init__(self) -> None:
        if self.profile is Profile.PRODUCTION and self.database not in (
            DatabaseKind.POSTGRESQL,
            DatabaseKind.MYSQL,
        ):
            raise BenchmarkError(
                f"--profile production requires --database postgresql or mysql, not {self.database}"
            )
        if self.profile is Profile.PRODUCTION and self.database is DatabaseKind.MYSQL and self.sql_fraction:
            raise BenchmarkError("a MySQL fleet has no SQL port: pass --sql-fraction 0")


class ChainParameters(Struct, frozen=True, tag_field="name", tag="chain"):
    keys: KeyDistribution = KeyDistribution.UNIFORM
    row_count: int = 100_000
    skew: float = 1.0
    origin_count: int = 2
    rejected_percent: int = 0
    delegation: bool = False
    database: DatabaseKind = DatabaseKind.SQLITE
    settings: SettingValues = {}
    http_worker_count: int = 0
    amendments: bool = False


Parameters = GimletParameters | ChainParameters


class Burst(Struct, frozen=True):
    """An interval in which the arrival rate is `factor` times the usual one."""

    factor: float
    at_seconds: float
    duration_seconds: float


class FaultWindow(Struct, frozen=True):
    """An interval in which `node` had a fault, in seconds since the end of the warm-up."""

    node: str
    at_seconds: float
    duration_seconds: float

    @property
    def end_seconds(self) -> float:
        return self.at_seconds + self.duration_seconds


class Load(Struct, frozen=True):
    rate: float = 3000.0
    """Shared writes per second, over all shards, or 0 for a closed loop."""
    client_count: int = 0
    """Closed-loop clients over all shards, or 0 for an open loop."""
    duration_seconds: float = 30.0
    warmup_seconds: float = 5.0
    timeout_seconds: float = 5.0
    seed: int = 1
    is_audited: bool = False
    """Whether to record change feeds and extra reads for the history checker, at a cost in CPU time."""
    has_faults: bool = False
    """Whether interactive transactions set an idempotency key, which resolves a lost COMMIT."""
    retries_refusals: bool = False
    """Whether clients repeat an `unavailable` or `overloaded` write until `timeout_seconds`."""
    burst: Burst | None = None
    hot_zone_rate: float = 0.0
    """Bookings per second beyond `rate`, in the busiest zone of the first dispatcher, over all shards."""
    hot_zone_rejected_percent: float = 1.0
    """How many of those bookings the fleets' private rule rejects, on average."""

    def __post_init__(self) -> None:
        if self.hot_zone_rate and self.client_count:
            raise BenchmarkError("--hot-zone-rate requires an open loop; use --rate in place of --clients")


class Fault(Struct, frozen=True):
    kind: FaultKind
    node: str
    at_seconds: float
    """Since the end of the warm-up."""
    duration_seconds: float
    voters: tuple[str, ...] = ()
    """The fault waits until all these peers show the same undecided attempt that `node` coordinates."""
    delay_ms: float = DEFAULT_DELAY_MS
    """What a `delay` fault adds to the round trip of each link of `node`."""


def validate_load(parameters: Parameters, load: Load) -> None:
    is_production = isinstance(parameters, GimletParameters) and parameters.profile is Profile.PRODUCTION
    if load.hot_zone_rate and not is_production:
        raise BenchmarkError("--hot-zone-rate requires `dejima bench gimlet --profile production`")


def write_parameters(directory: Path, parameters: Parameters) -> None:
    (directory / PARAMETERS_FILE).write_bytes(msgspec.json.encode(parameters))


def read_parameters(directory: Path) -> Parameters:
    path = directory / PARAMETERS_FILE
    if not path.exists():
        raise BenchmarkError(f"{path} does not exist; create the directory with --generate-only")
    parameters: Parameters = msgspec.json.decode(path.read_bytes(), type=Parameters)
    return parameters


class MaintenanceCase(StrEnum):
    ARCHIVE_BY_ID = "archive-by-id"
    ARCHIVE_BY_TIME = "archive-by-time"
    IDLE_READER = "idle-reader"
    BULK_UPDATE = "bulk-update"
    ADD_COLUMN = "add-column"


class MaintenanceParameters(Struct, frozen=True):
    case: MaintenanceCase
    row_count: int = 1_000_000
    changed_row_count: int = 60_000
    batch_row_count: int = 3_000
    """Of each archiving statement, and of the reader's range."""
    rate: float = 300.0
    database: DatabaseKind = DatabaseKind.POSTGRESQL
    settings: SettingValues = {}
