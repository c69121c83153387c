"""When and how a standby becomes the primary. Timeouts decide only when it tries (model/replicas.pml)."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass

from msgspec.structs import replace

from dejima.protocol.consensus.witness_messages import ReplicaConfiguration
from dejima.replication.messages import GrantEpoch, Inspect, StandbyClient, StandbyState
from dejima.replication.register import ConfigurationRegister
from dejima.replication.standby import StandbyServer
from dejima.storage.interface import MirrorUnavailableError

TICK_SECONDS = 0.05
STAGGER_SECONDS = 0.08
"""Between the campaigns of standbys that lose their primary at the same moment."""
SILENCE_FRACTION = 0.75
"""Of `unreachable_timeout_ms`. By default, that outlasts one TCP retransmission of a keep-alive."""
REQUEST_TIMEOUT_SECONDS = 2.0
_EPOCH_RANDOM_BITS = 32
_MAX_PROVISIONAL_INCREMENT = 1 << 12

logger = logging.getLogger(__name__)


class ProvisionalConfiguration(ReplicaConfiguration, frozen=True):
    """All replicas have agreed on it, without the witnesses.

    Its primary needs all of them for each frame, so that the witnesses' configuration stays valid.
    """


@dataclass
class Election:
    _index: int
    _replica_count: int
    _server: StandbyServer
    _register: ConfigurationRegister
    _create_client: Callable[[int], StandbyClient]
    _timeout_seconds: float
    former_primary: int = 0

    async def wait_for_promotion(self) -> ReplicaConfiguration:
        """Return the chosen configuration. The server then follows no primary, and never will."""
        server, last_obstacle = self._server, ""
        while True:
            if not self._is_primary_silent():
                last_obstacle = ""
            await self._wait_for_silence()
            try:
                async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    result = await self._campaign()
            except TimeoutError:
                result = await self._campaign_provisionally() or "no majority of recovered witnesses answers"
            if isinstance(result, ReplicaConfiguration):
                return result
            server.is_campaigning = False
            if result and result != last_obstacle:
                logger.warning("promotion_blocked", extra={"cause": result})
            last_obstacle = result
            await asyncio.sleep(2 * TICK_SECONDS)

    async def _wait_for_silence(self) -> None:
        """Count ticks, so that a stall of this process is not blamed on the primary."""
        server = self._server
        while not self._is_primary_silent():
            with suppress(TimeoutError):
                async with asyncio.timeout(TICK_SECONDS):
                    await server.has_lost_primary.wait()
            server.silent_tick_count += 1
        rank = self._index if server.successor_rank is None else server.successor_rank
        await asyncio.sleep(0 if server.wants_switchover else STAGGER_SECONDS * rank)

    def _is_primary_silent(self) -> bool:
        server = self._server
        has_timed_out = server.silent_tick_count * TICK_SECONDS >= SILENCE_FRACTION * self._timeout_seconds
        return has_timed_out or server.has_lost_primary.is_set() or not server.has_met_primary

    async def _campaign(self) -> ReplicaConfiguration | str:
        """Return the new configuration, or the obstacle, which is empty if another replica takes over."""
        server, expected = self._server, await self._register.peek_configuration()
        server.adopt_epoch(expected.epoch)
        server.epoch = expected.epoch  # It decreases if a later one was proposed but never chosen.
        if self._index not in expected.in_sync:
            return f"only replicas {list(expected.in_sync)} are in sync" if expected.epoch else ""
        if not self._is_primary_silent() and expected.primary != self._index:
            return ""
        if server.describe_state().is_outdated:
            return "this replica's groups, rules or tokens differ from the primary's: update and reload them"
        if not server.is_verified and (obstacle := await self._compare_logs(expected)) is not None:
            return obstacle
        server.is_campaigning, self.former_primary = True, expected.primary
        server.verified_epoch = 0
        server.close_connection()
        epoch = (expected.epoch >> _EPOCH_RANDOM_BITS) + 1 << _EPOCH_RANDOM_BITS
        epoch |= self._register.random.getrandbits(_EPOCH_RANDOM_BITS)
        promoted = replace(expected, epoch=epoch, primary=self._index)
        chosen = await self._register.change_configuration(lambda old: promoted if old == expected else old)
        return chosen if chosen == promoted else ""

    async def _campaign_provisionally(self) -> ProvisionalConfiguration | None:
        """Witnesses cannot recover while one is down. Take over if every other replica grants it.

        The epoch keeps the round of the witnesses' configuration, so that their next one is later.
        """
        server, base = self._server, self._register.get_unconfirmed_configuration()
        server.is_campaigning = False
        if base is None or len(base.in_sync) < 2 or not self._is_primary_silent():
            return None
        states = await self._ask_all_replicas(Inspect(0))
        if states is None or not self._is_best_replica(states, base):
            return None
        epoch = max(base.epoch, server.epoch, *(state.latest_epoch for state in states))
        epoch += self._register.random.randint(1, _MAX_PROVISIONAL_INCREMENT)
        if epoch >> _EPOCH_RANDOM_BITS != base.epoch >> _EPOCH_RANDOM_BITS:
            return None  # These witnesses have lost a promotion.
        server.is_campaigning, self.former_primary = True, self._index
        server.adopt_epoch(epoch)
        states = await self._ask_all_replicas(GrantEpoch(epoch))
        if states is None or not self._is_best_replica(states, base) or server.epoch != epoch:
            return None
        return ProvisionalConfiguration(epoch, self._index, tuple(range(self._replica_count)))

    def _is_best_replica(self, states: list[StandbyState], base: ReplicaConfiguration) -> bool:
        """`base` may be old, so no other replica may have a longer log, whether or not it is in sync."""

        def rank_replica(index: int) -> tuple[int, ...]:
            state = replace(states[index], is_verified=False)
            return state.next_sequence, index in base.in_sync, *_rank_candidate(state, index, base)

        is_eligible = self._index in base.in_sync and not states[self._index].is_outdated
        return is_eligible and max(range(self._replica_count), key=rank_replica) == self._index

    async def _ask_all_replicas(self, request: Inspect | GrantEpoch) -> list[StandbyState] | None:
        """Return the state of each replica, this one included, or None unless all answer."""
        states = []
        for index in range(self._replica_count):
            state = (
                self._server.inspect_state()
                if index == self._index
                else await self._ask_replica(index, request)
            )
            if state is None:
                return None
            states.append(state)
        return states

    async def _ask_replica(self, index: int, request: Inspect | GrantEpoch) -> StandbyState | None:
        with closing(self._create_client(index)) as client, suppress(MirrorUnavailableError):
            return await asyncio.to_thread(client.send_request, request, REQUEST_TIMEOUT_SECONDS)
        return None

    async def _compare_logs(self, configuration: ReplicaConfiguration) -> str | None:
        """Return None if no in-sync replica is a better candidate than this one, whose disk may be old."""
        own_state = self._server.inspect_state()
        own_rank = _rank_candidate(own_state, self._index, configuration)
        for index in set(range(self._replica_count)).intersection(configuration.in_sync) - {self._index}:
            if (state := await self._ask_replica(index, Inspect(configuration.epoch))) is None:
                return f"after its start, this replica needs the primary or the log of replica {index}"
            if _rank_candidate(state, index, configuration) > own_rank:
                return ""
        return None if own_state == self._server.inspect_state() else ""


def _rank_candidate(state: StandbyState, index: int, configuration: ReplicaConfiguration) -> tuple[int, ...]:
    """An outdated standby does not campaign, so it ranks like a restarted one: by its log.

    Among equals, the last primary goes first, because only its SQLite file may have direct changes.
    """
    is_current = not state.is_outdated
    tie_breakers = state.has_database, is_current, index == configuration.primary, -index
    return state.is_verified and is_current, state.next_sequence, *tie_breakers
