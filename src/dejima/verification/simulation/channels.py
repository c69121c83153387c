"""A connection between two processes of one peer."""

from collections.abc import Callable
from random import Random
from typing import Any

from msgspec import msgpack

from dejima.verification.simulation.scheduler import Scheduler

_BATCH_GAP_SECONDS = 1e-7


class Channel:
    """Delivers encoded batches in order, and loses none until it is closed."""

    def __init__(
        self,
        scheduler: Scheduler,
        random: Random,
        decoder: msgpack.Decoder[Any],
        deliver: Callable[[Any], None],
    ) -> None:
        self.max_delay = 0.0001
        self.is_closed = False
        self.observers: list[Callable[[Any], None]] = []
        """Each is called with every batch, when it is sent."""
        self._scheduler = scheduler
        self._random = random
        self._decoder = decoder
        self._deliver = deliver
        self._last_arrival_time = 0.0

    def send_batch(self, batch: Any) -> None:
        for observe in self.observers:
            observe(batch)
        now = self._scheduler.now
        arrival_time = now + self._random.random() ** 3 * self.max_delay
        self._last_arrival_time = max(arrival_time, self._last_arrival_time + _BATCH_GAP_SECONDS)
        self._scheduler.schedule(self._last_arrival_time - now, self._deliver_payload, msgpack.encode(batch))

    def _deliver_payload(self, payload: bytes) -> None:
        if not self.is_closed:
            self._deliver(self._decoder.decode(payload))
