"""Keeps a worker's PostgreSQL adapter attached to the current one of its peer."""

import asyncio
import logging
import pickle
from collections.abc import Callable
from contextlib import suppress

from dejima.backends.postgresql.database import attach_database
from dejima.errors import DatabaseUnavailableError, DejimaError
from dejima.runtime.lanes import run_in_lane
from dejima.runtime.memory import freeze_heap
from dejima.server.workers import messages
from dejima.server.workers.channel import Channel
from dejima.server.workers.link_to_peer import LinkToPeer

DATABASE_CHECK_SECONDS = 1.0

logger = logging.getLogger(__name__)


class AttachedAdapter:
    def __init__(
        self, channel: Channel, on_failure: Callable[[BaseException], None], *, runs_trials: bool
    ) -> None:
        self.link: LinkToPeer | None = None
        """It outlasts an `AdapterChange` until no query of `maintain_link` uses it."""
        self.on_attached: Callable[[LinkToPeer], None] = lambda _: None
        self._channel = channel
        self._on_failure = on_failure
        self._runs_trials = runs_trials
        self._change = messages.AdapterChange(0, None)
        self._attach_failure = ""
        self._is_heap_frozen = False
        self._needs_attach, self._has_tried_attach = asyncio.Event(), asyncio.Event()

    def handle_change(self, change: messages.AdapterChange) -> None:
        self._change = change
        self._needs_attach.set()
        if self.link is not None:
            self.link.expire_adapter()

    async def maintain_link(self) -> None:
        while True:
            self._needs_attach.clear()
            if (link := self.link) is not None and link.is_expired:
                self.link = None
                link.close()
            if self.link is not None:
                await run_in_lane(self.link.adapter.check_server)
            else:
                await self._attach_adapter(self._change)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._needs_attach.wait(), DATABASE_CHECK_SECONDS)

    async def wait_for_link(self) -> LinkToPeer:
        """Raise `DatabaseUnavailableError` if the peer has an adapter, and this process cannot attach."""
        while self.link is None or self.link.is_expired:
            self._has_tried_attach.clear()
            self._needs_attach.set()
            await self._has_tried_attach.wait()
            if self._attach_failure and self._change.pickled_attachment is not None:
                raise DatabaseUnavailableError(self._attach_failure)
        return self.link

    async def wait_until_compiled(self) -> None:
        """Wait for the first attach, unless the peer has no adapter now. It may fail."""
        if self._change.pickled_attachment is not None:
            await self._has_tried_attach.wait()

    async def _attach_adapter(self, change: messages.AdapterChange) -> None:
        if change.pickled_attachment is None:
            return
        attachment = pickle.loads(change.pickled_attachment)
        try:
            adapter = await run_in_lane(lambda: attach_database(attachment))
        except DejimaError as error:
            if str(error) != self._attach_failure:
                logger.warning("worker_attach_failed", extra={"cause": str(error)})
            self._attach_failure = str(error)
        else:
            self._attach_failure = ""
            if self._runs_trials:
                adapter.analyze_shares()
            self.link = LinkToPeer(self._channel, adapter, attachment, self._on_failure)
            if not self._is_heap_frozen:
                self._is_heap_frozen = True
                freeze_heap()
            if change is self._change:
                self.on_attached(self.link)
                self._channel.send_message(messages.AdapterAttached(change.version))
                self.link.send_backend_pids()
            else:
                self.link.expire_adapter()
        self._has_tried_attach.set()
