"""The state machine that the driver of a worker process runs."""

import math
from random import Random
from typing import Any

from dejima.engine.jobs import LockEstimator
from dejima.protocol.interface import Effects, ResultCallback
from dejima.protocol.workers.channel_messages import (
    MAX_DEFERRAL_SECONDS,
    SEQUENCER_INDEX,
    Forwarded,
    NoticeBatch,
    Open,
    Request,
    RequestBatch,
    Start,
    Stop,
)
from dejima.protocol.workers.slots import ADDRESSED_SLOTS
from dejima.protocol.workers.worker_host import WorkerHost

_ROUNDING_MARGIN_SECONDS = 1e-5


class AttemptWorker:
    """Its methods are those of `Node`. It emits no records and no replies, and its jobs are `RunTrials`."""

    def __init__(self, estimator: LockEstimator, random: Random, now: float) -> None:
        self._estimator = estimator
        self._random = random
        self._generation = 0
        self._due_time = math.inf
        """Of the deferred requests."""
        self._host: WorkerHost | None = None
        """Set between a `Start` and a `Stop`."""
        self._requests: list[Request] = []

    @property
    def slot_mask(self) -> int:
        """One bit for each slot whose messages other nodes should send to this process."""
        return self._host.slot_mask & ADDRESSED_SLOTS if self._host else 0

    def handle_notices(self, batch: NoticeBatch, now: float) -> None:
        if self._host is not None:
            self._host.set_time(now)
            self._host.observe_sequencer(batch)
        for notice in batch.notices:
            if type(notice) is Start:
                self._generation = notice.generation
                self._host = WorkerHost(
                    notice, batch.position, self._estimator, self._random, now, self._requests
                )
                self._host.observe_sequencer(batch)
            elif self._host is None:
                continue
            elif type(notice) is Stop:
                self._host.forward_unvalidated()
                # The running trials of the former host may still append to its list.
                self._host, self._requests = (
                    None,
                    [each for each in self._requests if type(each) is Forwarded],
                )
            else:
                self._host.handle_notice(notice)

    def handle_message(self, sender: str, message: Any, now: float) -> None:
        if self._host is None:
            self._requests.append(Forwarded(sender, message))
        else:
            self._host.set_time(now)
            self._host.handle_message(sender, message)

    def handle_result(self, callback: ResultCallback, result: Any, now: float) -> None:
        if self._host is not None:
            self._host.set_time(now)
        callback(result)

    def poll(self, now: float) -> Effects:
        host, effects = self._host, Effects()
        if host is not None:
            host.set_time(now)
            effects = host.poll()
        if self._requests and self._is_batch_due(now):
            self._due_time = math.inf
            requests, generation = self._requests.copy(), self._generation
            self._requests.clear()
            batch = (
                host.create_batch(generation, requests) if host else RequestBatch(generation, 0, requests, {})
            )
            effects.channel_batches = {SEQUENCER_INDEX: batch}
        return effects

    def _is_batch_due(self, now: float) -> bool:
        """An `Open` goes with the attempt's first `Lock`, unless its trial takes long."""
        self._due_time = min(self._due_time, now + MAX_DEFERRAL_SECONDS)
        return now >= self._due_time or any([type(each) is not Open for each in self._requests])  # noqa: C419

    def get_deadline(self) -> float:
        deadline = self._host.get_deadline() if self._host else math.inf
        return min(deadline, self._due_time + _ROUNDING_MARGIN_SECONDS) if self._requests else deadline

    def validate_state(self) -> None:
        if self._host is not None:
            self._host.validate_state()
