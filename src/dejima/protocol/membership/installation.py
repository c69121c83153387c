"""Installs a member's files: compiles their rules and runs their migration, under the peer lock."""

import re
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from hashlib import blake2b

from msgspec import msgpack
from msgspec.structs import replace

from dejima.config.alliance import ALLIANCE_FILE_NAME
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.copies.scans import MigrationVerdict, MigrationView, Scan, ScanError
from dejima.engine.interface import Commit
from dejima.engine.jobs import InstallShares, LogPartitions, Procedure, ReserveTables
from dejima.engine.migrations.steps import InPlaceMigration, NewMigration
from dejima.errors import ConfigurationError, TablesLockedError
from dejima.model.changes import LockSet
from dejima.protocol.clock import Clock
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.membership import plan
from dejima.protocol.membership.groups import MEMBER_STAGES, Groups
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import GroupRecord, Installed
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.protocol.trial_runner import TrialRunner

STALE_READ_CAUSE = "a transaction has changed the rows from which the migration was computed"

_CHANGED_SCRIPT_CAUSE = (
    "migration.sql was not applied: it was deleted or edited after the peer read it; reconfigure"
)
_STRING_PATTERN = re.compile(r"'[^'\n]*'")
_LOCK_WAIT_TICKS = 25
_LOCK_RETRY_TICKS = 100
"""Writes queue behind a waiting installation, so it gives way if a transaction cannot finish."""


def _list_migration_digests(files: Files) -> tuple[bytes, ...]:
    """White space counts only inside a string on one line, so that other line ends make no new script."""
    script = files.config.migration_sql or ""
    content = msgpack.encode([script.split(), _STRING_PATTERN.findall(script)])
    return (blake2b(content, digest_size=16).digest(),) if script.strip() else ()


def is_applied(files: Files, applied_digests: Collection[bytes]) -> bool:
    """Logs of earlier releases have digests that ignore all white space."""
    text = " ".join((files.config.migration_sql or "").split())
    earlier_digest = blake2b(text.encode(), digest_size=16).digest()
    return earlier_digest in applied_digests or set(_list_migration_digests(files)).issubset(applied_digests)


def get_migration_file(config: PeerConfig) -> str:
    return config.file.removesuffix("peer.toml") + "migration.sql"


def check_no_new_migration(files: Files, applied_digests: Collection[bytes]) -> None:
    """Raise `ConfigurationError` unless the migration.sql of `files`, if any, is known to have run."""
    if not is_applied(files, applied_digests):
        cause = "the peer begins a new log, and has no record of whether its database includes this script"
        fix = "move the file away; to run it, put it back once the peer is ready, and reconfigure"
        raise ConfigurationError(get_migration_file(files.config), "SQL", cause, fix)


def _create_recorded_share_error(files: Files, error: ConfigurationError) -> ConfigurationError:
    """`error` names peer.toml, which may no longer have that share."""
    cause = (
        f"its check needs the shares in effect, and one of them does not compile: {error.key}: {error.cause}"
    )
    fix = (
        "move the file away, and start with shares that fit the current schema; "
        "once the peer is ready, put the file back with the shares that need it, and reconfigure"
    )
    return ConfigurationError(get_migration_file(files.config), "SQL", cause, fix)


def _take_verdict(check: Scan[MigrationVerdict]) -> MigrationVerdict | None:
    try:
        return check.take_result()
    except ScanError as error:
        return MigrationVerdict(f"its check failed with {error}", [])


@dataclass(eq=False)
class InstallationRequest:
    files: Files
    activate: Callable[[], None] = lambda: None
    """Puts the nodes and credentials of `files` into effect.

    That follows their installation, unless that is stalled: it may be waiting for a node's new address.
    """
    on_finished: Callable[[str], None] = lambda _: None
    """Called once with the cause of the refusal, or "". After a refusal, the caller undoes any activation."""
    reads: tuple[LockSet, int] | None = None
    """The locks and the position of the reads on which a client's DDL depends. None for files from disk."""
    is_dry_run: bool = False
    """Only check the witness sets and the migration of `files`, and install nothing."""
    released_group: str = ""
    """Drop the retained views of this group. `files` are those that are installed."""
    is_forced: bool = False
    """Compile the shares although `files` are installed, because a group's record has changed."""
    is_activated: bool = False
    is_started: bool = False
    is_migrated: bool = False
    """Its migration has committed, so the earlier files may no longer fit the schema."""


@dataclass(eq=False)
class Installer:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _jobs: JobQueue
    _history: CommitHistory
    _runner: TrialRunner
    _groups: Groups
    _tracker: Tracker
    _locks: LockTable
    _apply_queue: ApplyQueue
    _on_installed: Callable[[], None]

    def __post_init__(self) -> None:
        self._owner = LockOwner((0, self._membership_view.name, 0))
        self._lock_tick = 0
        self._check: Scan[MigrationVerdict] | None = None
        self._empty_check: Scan[MigrationVerdict] | None = None
        self._is_checker_loaded = False
        self._migrating: InstallationRequest | None = None
        self.pending: InstallationRequest | None = None
        self._uninstalled_start_files: Files | None = None
        self.error = ""
        """Why the latest files are not in use."""
        self.is_script_current: Callable[[PeerConfig], bool] = lambda _: True
        """Whether migration.sql still has the `migration_sql` of files that may have been read long ago."""

    def install_at_start(self, files: Files, installed: Installed | None) -> Procedure[None]:
        """A database with commits that has no `installed` record leaves the peer fenced, and runs nothing."""
        is_unknown = installed is None and self._history.position > 0
        self.record = installed or Installed({}, {}, _list_migration_digests(files) if is_unknown else ())
        if installed is None:
            check_no_new_migration(files, self.record.migration_digests)
        is_new_log = not self.record.home_sets
        self._record_nodes(files.alliance)
        if self._needs_migration(files):
            self.pending, self._uninstalled_start_files = InstallationRequest(files), files
            if not is_new_log:  # A resynchronization has no records, and needs its shares before the script.
                config = replace(files.config, keeps_managed_tables=True)  # The script may be refused.
                files = plan.describe_records(self._groups.records, files._replace(config=config))
        yield from self._log_partitions()  # A detached partition may become a managed table.
        stage = Stage.INITIAL if is_new_log else Stage.JOINING
        try:
            yield from self.install_files(files, stage, is_serving=False)
        except ConfigurationError as error:
            if not is_new_log and self._needs_migration(files) and error.key.startswith("shares["):
                raise _create_recorded_share_error(files, error) from error
            raise
        self._outbox.log(self.record)

    def get_uninstalled_start_files(self) -> Files | None:
        """Return the files of a start whose migration is pending or refused. The recorded shares apply."""
        return self._uninstalled_start_files

    def _log_partitions(self) -> Procedure[str]:
        """Return why direct changes remain unlogged, or "". No transaction may hold a lock."""
        if self._apply_queue.queue:
            return ""
        result: Commit | str = yield LogPartitions()
        if isinstance(result, str):
            return result
        self._apply_queue.enqueue_local(QueuedCommit(result, {}, view_changes={}))
        return ""

    def request_installation(self, request: InstallationRequest) -> None:
        """Raise `ConfigurationError`, without any effect, if the files change the witness sets."""
        files = request.files
        if request.is_dry_run:
            return self._request_dry_run(request)
        self._record_nodes(files.alliance)
        self._outbox.log(self.record)
        self.error, self._lock_tick = "", self._clock.tick
        if files == self.files and not (
            self.pending or request.released_group or request.is_forced or self._needs_migration(files)
        ):
            self._accept_request(request)
            self._on_installed()
            return request.on_finished("")
        if self.pending is not None and not self.pending.is_started:
            self.pending.on_finished("newer files replaced these before they were installed")
        self.pending = request
        if request.reads is not None and self._migrating is None:
            # The session still holds the peer lock, so no waiting write can come between the two.
            self._locks.acquire_peer_lock(self._owner)
        self._update_alliance()

    def _request_dry_run(self, request: InstallationRequest) -> None:
        self._check_witness_sets(request.files.alliance)
        pending = self.pending
        if not self._needs_migration(request.files):
            request.on_finished("")
        elif pending is None or pending.is_dry_run:
            self.pending, self._lock_tick = request, self._clock.tick
        elif _list_migration_digests(pending.files) == _list_migration_digests(request.files):
            request.on_finished("")  # The pending installation runs this script in any case.
        else:
            request.on_finished("it is still installing earlier files; repeat the command afterwards")

    def activate_request(self, request: InstallationRequest) -> None:
        if not request.is_activated:
            request.is_activated = True
            request.activate()

    def _accept_request(self, request: InstallationRequest) -> None:
        """A dry run and a client's DDL keep the installed shares, so they do not replace a start's files."""
        if request.reads is None and not request.is_dry_run:
            self._uninstalled_start_files = None
        self.activate_request(request)

    def install_files(
        self,
        files: Files,
        new_stage: Stage = Stage.JOINING,
        *,
        is_serving: bool = True,
        released_group: str = "",
    ) -> Procedure[None]:
        """Compile the shares in effect and the proposed ones. No transaction may hold a lock."""
        records = plan.plan_records(self._groups.records, files, new_stage)
        if released_group:
            records[released_group] = plan.release_record(records[released_group])
        compiled = files._replace(config=replace(files.config, is_serving=is_serving))
        result: ConfigurationError | Commit | None = yield InstallShares(
            *plan.combine_shares(records, compiled)
        )
        if isinstance(result, TablesLockedError):
            raise result
        if isinstance(result, ConfigurationError) and plan.RETAINED_SUFFIX in result.key:
            group = result.key.partition("[")[2].partition(plan.RETAINED_SUFFIX)[0]
            if not is_serving:  # Only a running peer can be told to release it.
                self._groups.set_record(record := plan.release_record(self._groups.records[group]))
                self._outbox.log(record)
                return (yield from self.install_files(files, new_stage, is_serving=False))
            cause = f"the retained view of an evicted member no longer compiles: {result.cause}"
            raise ConfigurationError(result.file, f"group {group}", cause, "run `dejima group release` first")
        if isinstance(result, ConfigurationError) and isinstance(
            (yield InstallShares(*plan.describe_records(records, compiled))), ConfigurationError
        ):
            records = plan.stop_changed_groups(records, files)
            result = yield InstallShares(*plan.combine_shares(records, compiled))
        if isinstance(result, ConfigurationError):
            raise result
        if result is not None:
            self._apply_queue.enqueue_local(QueuedCommit(result, {}, view_changes={}))
        for name, record in records.items():
            if record != self._groups.records.get(name):
                self._groups.set_record(record)
                self._outbox.log(record)
        self._outbox.request_sync()
        self.files = files
        self.update_targets()

    def update_targets(self) -> None:
        """Follow a change of the installed files, or of the members in a group's record."""
        self._groups.targets = self.files.create_targets(self._groups.records)
        self._update_alliance()

    def reinstall_files(self) -> Procedure[None]:
        """Compile the installed files again. A table that cannot be released stays managed until a reload."""
        try:
            yield from self.install_files(self.files)
        except TablesLockedError as error:
            config = replace(self.files.config, keeps_managed_tables=True)
            yield from self.install_files(self.files._replace(config=config))
            self.error = str(error)

    def advance_installation(self) -> None:
        waited_ticks = self._clock.tick - self._lock_tick
        if self._migrating is not None:
            self._advance_migration(self._migrating)
        elif self.pending is None or self.pending.is_started or waited_ticks < 0:
            return
        elif (
            self.pending.reads is None
            and self._needs_migration(self.pending.files)
            and not self._load_checker(self.pending.files)
        ):
            self._lock_tick = self._clock.tick
        elif not self._locks.acquire_peer_lock(self._owner):
            if waited_ticks > _LOCK_WAIT_TICKS + self._clock.slack_ticks:
                self._locks.release(self._owner)
                self._lock_tick = self._clock.tick + _LOCK_RETRY_TICKS
                self.activate_request(self.pending)
        elif self.pending.reads and self.pending.reads[0] and self._history.is_stale(*self.pending.reads, {}):
            self._jobs.run_procedure(self._finish_installation(self.pending, STALE_READ_CAUSE))
        elif not self._needs_migration(self.pending.files):
            self._jobs.run_procedure(self._finish_installation(self.pending))
        elif self.pending.reads is None and not self.is_script_current(self.pending.files.config):
            self._jobs.run_procedure(self._finish_installation(self.pending, _CHANGED_SCRIPT_CAUSE))
        else:
            self.pending.is_started = True
            self._migrating, self._runner.is_paused = self.pending, True
            self._check = self._tracker.scans.start_migration_check(
                *self.pending.files, self._list_views(self.pending.files)
            )

    def _load_checker(self, files: Files) -> bool:
        """Check an empty script first, so that writes do not wait for the checking process to start."""
        if self._empty_check is None:
            config = replace(files.config, migration_sql=None, shares=())
            self._empty_check = self._tracker.scans.start_migration_check(files.alliance, config, [])
        self._is_checker_loaded = self._is_checker_loaded or _take_verdict(self._empty_check) is not None
        return self._is_checker_loaded

    def _finish_installation(self, request: InstallationRequest, error: str = "") -> Procedure[None]:
        request.is_started = True
        if not (error or request.is_dry_run):
            try:
                yield from self._install_request(request)
            except ConfigurationError as configuration_error:
                error = str(configuration_error).replace(plan.PROPOSED_SUFFIX, "")
                if request.is_migrated:
                    error = f"migration.sql was applied, but the other files were not: {error}"
                    self.files = plan.describe_records(self._groups.records, self.files)
                yield from self.reinstall_files()
        if not error:
            self._accept_request(request)
        if self.pending is request:
            self.pending, self.error = None, self.error if request.is_dry_run else error
        if self._empty_check is not None:
            self._empty_check.close()
        self._migrating = self._empty_check = None
        self._runner.is_paused = self._is_checker_loaded = False
        if not request.is_dry_run:
            self._on_installed()
        self._locks.release(self._owner)
        if request.released_group or any(entry.commit.table_image for entry in self._apply_queue.queue):
            self._outbox.call_when_durable(request.on_finished, error)
        else:
            request.on_finished(error)

    def _install_request(self, request: InstallationRequest) -> Procedure[None]:
        """A committed migration cannot be refused, so wait for a lock that was taken since its check."""
        while True:
            try:
                return (yield from self.install_files(request.files, released_group=request.released_group))
            except TablesLockedError:
                if not request.is_migrated:
                    raise

    def _needs_migration(self, files: Files) -> bool:
        return not is_applied(files, self.record.migration_digests)

    def _list_views(self, files: Files) -> list[MigrationView]:
        """Return the views whose rows the migration must preserve, each with its edited form."""
        views = []
        for name, record in self._groups.records.items():
            target = files.create_target(name, record)
            edited = {share.table: share.view for share in target.shares}
            for table in record.definition.tables if record.stage in MEMBER_STAGES else ():
                sql, definition = self._tracker.scans.describe_shared_table(name, table)
                is_same_table = repr(definition) == repr(target.definition.tables.get(table))
                views.append(
                    MigrationView(name, table, definition, sql, edited.get(table) if is_same_table else None)
                )
            for share in record.retained.shares if record.retained else ():
                view = name + plan.RETAINED_SUFFIX
                sql, definition = self._tracker.scans.describe_shared_table(view, share.table)
                views.append(MigrationView(view, share.table, definition, sql, None))
        return views

    def _advance_migration(self, request: InstallationRequest) -> None:
        if self._check is None or (verdict := _take_verdict(self._check)) is None:
            return
        check, self._check = self._check, None
        self._jobs.run_procedure(self._commit_migration(request, check, verdict))

    def _commit_migration(
        self, request: InstallationRequest, check: Scan[MigrationVerdict], verdict: MigrationVerdict
    ) -> Procedure[None]:
        """`check` stays open until the tables are reserved, so that it aborts blocking sessions."""
        files, refusal = request.files, verdict.refusal
        if not (refusal or request.is_dry_run):
            refusal = yield from self._log_partitions()
        if verdict.unmanaged_oids and not (refusal or request.is_dry_run):
            refusal = yield ReserveTables(list(verdict.unmanaged_oids), verdict.logged_sql)
            if refusal:
                yield from self.reinstall_files()
        check.close()
        if refusal or request.is_dry_run:
            error = refusal and f"migration.sql was not applied: {refusal}"
            if plan.RETAINED_SUFFIX in error:
                error = f"{error.replace(plan.RETAINED_SUFFIX, '')}\n  run `dejima group release` first"
            yield from self._finish_installation(request, error)
            return
        records: dict[str, GroupRecord] = {}
        for share in files.config.shares:
            if (share.group, share.table) in verdict.edited_views:
                record = records.get(share.group) or self._groups.records[share.group]
                shares = tuple(share if other.table == share.table else other for other in record.shares)
                records[share.group] = replace(record, shares=shares)
        digests = self.record.migration_digests + _list_migration_digests(files)
        configuration = msgpack.encode([replace(self.record, migration_digests=digests), *records.values()])
        commit_type = InPlaceMigration if verdict.is_in_place else NewMigration
        commit = commit_type("migration", list(verdict.events), [], configuration, verdict.logged_sql)
        self.record = replace(self.record, migration_digests=digests)
        request.is_migrated = True
        on_applied = partial(self._jobs.run_procedure, self._finish_installation(request))
        self._apply_queue.enqueue_local(QueuedCommit(commit, {}, on_applied))

    def _check_witness_sets(self, alliance: Alliance) -> None:
        """Refuse to look for a decision at other witnesses than those that may hold it."""
        record = self.record
        changed = [
            f"witness_sets.{name}"
            for name, old in record.witness_sets.items()
            if alliance.witness_sets.get(name) != old
        ]
        changed += [
            f"peers.{name}.witness_set"
            for name, old in record.home_sets.items()
            if alliance.peers.get(name, old) != old
        ]
        if changed:
            cause = "it has changed since this peer first started, and the former witnesses hold decisions"
            fix = "restore it; to replace a witness, keep its name and change its address and generation"
            raise ConfigurationError(ALLIANCE_FILE_NAME, changed[0], cause, fix)

    def _record_nodes(self, alliance: Alliance) -> None:
        self._check_witness_sets(alliance)
        home_sets = self.record.home_sets | alliance.peers
        self.record = replace(
            self.record,
            home_sets=alliance.peers if home_sets == alliance.peers else home_sets,
            witness_sets=alliance.witness_sets,
        )

    def _update_alliance(self) -> None:
        alliance = plan.describe_records(self._groups.records, self.files).alliance
        self._membership_view.listed_peers = alliance.peers.keys()
        alliance = replace(alliance, peers=self.record.home_sets, witness_sets=self.record.witness_sets)
        self._membership_view.alliance = self.files.alliance if alliance == self.files.alliance else alliance
