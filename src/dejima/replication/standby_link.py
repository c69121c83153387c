"""The primary's link to one standby."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from dejima.replication.link import LinkSource, LogLink
from dejima.replication.messages import (
    REQUEST_TIMEOUT_SECONDS,
    Follow,
    MarkVerified,
    StandbyClient,
    StandbyState,
)


class StandbySource(LinkSource, Protocol):
    """The members of `Primary` that its links use."""

    epoch: int
    database_path: Path | None
    has_database: asyncio.Event
    read_retention_time: Callable[[], float]

    async def authorize_repair(self, link: "StandbyLink", state: StandbyState) -> None: ...

    def review_standbys(self) -> None: ...


logger = logging.getLogger(__name__)


class StandbyLink(LogLink):
    def __init__(self, primary: StandbySource, index: int, client: StandbyClient) -> None:
        super().__init__(primary, client, "standby")
        self.index = index
        self.client = client
        self.is_following = False
        self.is_authorized = False
        """`Primary.authorize_repair` has returned for the current connection."""
        self.has_log = False
        """The standby has the log with which this primary took over."""
        self.is_waiting_for_database = False
        self.failure = ""
        """Why the last connection ended, until the next one is established."""
        self.connection_count = 0
        self._primary = primary

    def __hash__(self) -> int:
        return self.index  # Sets of links then have the same order in every run of a simulation.

    async def _connect(self) -> None:
        request = Follow(self._primary.epoch)
        state = await asyncio.to_thread(self.client.send_request, request, REQUEST_TIMEOUT_SECONDS)
        self.failure, self.is_following, self.next_sequence = "", True, state.next_sequence
        self.connection_count += 1
        self._primary.review_standbys()
        await self._primary.authorize_repair(self, state)
        self.is_authorized = True

    async def _copy_database(self) -> None:
        self.has_log = self.is_waiting_for_database = True
        await self._primary.has_database.wait()
        self.is_waiting_for_database = False
        if self._primary.database_path is not None:
            await asyncio.to_thread(self.client.refresh_database, self._primary.database_path)

    async def _finish_catch_up(self) -> int:
        request = MarkVerified(self._primary.read_retention_time())
        state = await asyncio.to_thread(self.client.send_request, request, REQUEST_TIMEOUT_SECONDS)
        return state.next_sequence

    def _handle_failure(self, cause: str) -> None:
        if cause != self.failure:
            logger.warning("standby_unavailable", extra={"cause": cause})
        self.failure, self.is_following, self.is_authorized = cause, False, False
        self._primary.review_standbys()
