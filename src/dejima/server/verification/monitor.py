"""Compares a peer's copies with its neighbors' unasked, and stops a group whose copies differ.

The guards cannot refuse an administrator who switches them off, or who changes the schema while the peer is
stopped. A comparison follows each sign of that, and each restart. A periodic one finds what leaves no sign.
"""

import asyncio
import logging
import math
import os
import random
import time
from contextlib import suppress
from pathlib import Path

from dejima.config.launch import PeerLaunch
from dejima.config.model import Group
from dejima.engine.interface import Database
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.protocol.messages import Stage
from dejima.protocol.peer import Peer
from dejima.protocol.records import GroupRecord
from dejima.runtime.driver import Driver
from dejima.server.service import DATABASE_CHECK_SECONDS, RunningPeer
from dejima.server.verification.stop_stamps import StopStamp

PAUSE_FACTOR = 50
"""After a comparison, the monitor pauses this many times as long as the comparison took."""
MAX_PAUSE_SECONDS = 3600.0
RESTART_DELAY_SECONDS = 60.0
"""A restarted peer first works off its backlog, unless it knows that its database has changed."""
SAMPLED_MEMBER_COUNT = 4
_FREE_SECONDS = 2.0
"""So much of a comparison does not lengthen the pause if the monitor was idle before it."""

logger = logging.getLogger(__name__)


class CopyMonitor:
    def __init__(
        self,
        launch: PeerLaunch,
        peer: Peer,
        database: ManagedDatabase,
        service: RunningPeer,
        driver: Driver,
        stamp: StopStamp,
    ) -> None:
        self._name = launch.name
        self._interval_seconds = launch.alliance.settings.verify_interval_seconds
        self._version_file = Path(launch.data_directory, "verified")
        """Has the outside version that the last complete comparison covered, and the time of its end."""
        self._reconfiguration = peer.reconfiguration
        self._database = database
        self._service = service
        self._driver = driver
        version = database.adapter.get_outside_version()
        if not self._version_file.exists():
            self._version_file.write_text(version)
            self._restart_deadline = math.inf
        else:
            self._restart_deadline = time.monotonic() + min(RESTART_DELAY_SECONDS, self._interval_seconds)
        self._version, self._stamp = self._version_file.read_text(), stamp
        self._unverified_groups: set[str] = set()
        self._differing_groups: set[str] = set()
        """By their last comparison, unless the peer has loaded its files since that began."""
        peer.reconfiguration.listeners.append(self._forget_differences)
        if stamp.has_changed(version):
            self._unverified_groups.update(peer.reconfiguration.records)
            peer.reconfiguration.require_comparisons()
            self._version, self._restart_deadline = "", math.inf
        else:
            stamp.record_verification(version)
        self._verified_time = self._version_file.stat().st_mtime
        self._record_adapter(database.adapter, version)

    async def watch_copies(self) -> None:
        """Run the comparisons that are due, until canceled."""
        free_seconds = _FREE_SECONDS
        while True:
            await asyncio.sleep(DATABASE_CHECK_SECONDS)
            start_time = time.monotonic()
            if self._service.is_ready():
                await self._compare_due_groups()
                await self._compare_stopped_sources()
            free_seconds += DATABASE_CHECK_SECONDS / PAUSE_FACTOR - (time.monotonic() - start_time)
            await self._pause_comparisons(min(-PAUSE_FACTOR * min(free_seconds, 0), MAX_PAUSE_SECONDS))
            free_seconds = min(max(free_seconds, 0), _FREE_SECONDS)

    async def _pause_comparisons(self, pause_seconds: float) -> None:
        """For `pause_seconds`, compare only the groups whose writes or catch-ups wait for that."""
        deadline = time.monotonic() + pause_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            await asyncio.sleep(min(remaining_seconds, DATABASE_CHECK_SECONDS))
            if self._unverified_groups and self._service.is_ready():
                comparisons = [
                    self._compare_group(name, record.definition)
                    for name, record in self._reconfiguration.records.items()
                    if name in self._unverified_groups and record.stage is Stage.STARTED
                ]
                await asyncio.gather(*comparisons)
            if self._service.is_ready():
                await self._compare_stopped_sources()

    async def _compare_stopped_sources(self) -> None:
        """A catch-up waits for the repair of its source, which `dejima reconfigure` announces."""
        for name in self._reconfiguration.get_stopped_sources() - self._differing_groups:
            await self._compare_group(name, self._reconfiguration.records[name].definition)

    async def _compare_due_groups(self) -> None:
        adapter = self._database.adapter
        version = adapter.get_outside_version()
        if self._verified_adapter not in (None, adapter):  # The peer has checked its own migration.
            self._store_version(version, self._verified_time)
        if time.monotonic() > self._restart_deadline:
            self._version, self._restart_deadline = "", math.inf
        self._record_adapter(adapter, version)
        if version == self._version and abs(time.time() - self._verified_time) < self._interval_seconds:
            return
        comparisons = [
            self._compare_group(name, record.definition, self._sample_members(record))
            for name, record in self._reconfiguration.records.items()
            if record.stage in (Stage.STARTED, Stage.STOPPED)
            and (version != self._version or min(record.definition.members) == self._name)
        ]
        if all(await asyncio.gather(*comparisons)):
            self._store_version(version, time.time())

    def _sample_members(self, record: GroupRecord) -> set[str] | None:
        """Return the members with which to check this peer's own copy of a wide group, or None for all.

        Otherwise each restart of any member would start a scanner at all of them.
        """
        group, state = record.definition, self._reconfiguration.suspensions.epochs.state
        is_writable = record.stage is Stage.STARTED and record.group not in self._unverified_groups
        if not (group.is_wide and is_writable) or min(group.members) == self._name:
            return None
        others = [each for each in group.members if each != self._name and not state.is_suspended(each)]
        return {self._name, *random.sample(others, min(len(others), SAMPLED_MEMBER_COUNT))}

    def _forget_differences(self) -> None:
        """A running comparison may predate the repair, so it keeps the previous set."""
        self._differing_groups = set()

    def _record_adapter(self, adapter: Database, version: str) -> None:
        """Keep `adapter` until the next poll, unless it shows a sign of an outside change."""
        self._verified_adapter = adapter if version == self._version and not adapter.get_problem() else None

    def _store_version(self, version: str, verified_time: float) -> None:
        self._version, self._verified_time = version, verified_time
        with suppress(OSError):  # The next start then repeats the comparison.
            self._stamp.record_verification(version)
            self._version_file.write_text(version)
            os.utime(self._version_file, (verified_time, verified_time))

    async def _compare_group(self, name: str, group: Group, members: set[str] | None = None) -> bool:
        """Stop or resume the group `name` as its copies require. Return False if they are still unknown."""
        if self._reconfiguration.suspensions.epochs.state.is_suspended(self._name):
            return False
        is_background, differing_groups = name not in self._unverified_groups, self._differing_groups
        reports = await self._service.verify_groups(
            {name: group}, is_background=is_background, selected_members=members
        )
        tables = [report.table for report in reports if report.differences]
        if not tables and any(report.error for report in reports):
            return False
        differing_groups.discard(name)
        if tables:
            differing_groups.add(name)
            logger.error("copies_differ", extra={"cause": f"{name} takes no writes: {', '.join(tables)}"})
        self._unverified_groups.discard(name)
        self._reconfiguration.record_comparison(name, are_copies_equal=not tables)
        self._driver.schedule_poll()
        return all(len(report.suspended_members) < len(group.members) - 1 for report in reports)
