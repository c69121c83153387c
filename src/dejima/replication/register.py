"""A member's replica configuration, as a compare-and-swap register on its witnesses (CASPaxos)."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any

from dejima.protocol.consensus.witness_messages import ReplicaConfiguration, ReplicaReply, ReplicaRequest

RESEND_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 0.03
_BALLOT_RANDOM_BITS = 32

Change = Callable[[ReplicaConfiguration], ReplicaConfiguration]


class ConfigurationRegister:
    """Implements `Receiver`. Each operation waits until a majority of recovered witnesses answers."""

    def __init__(
        self, witnesses: tuple[str, ...], send_messages: Callable[[str, list[Any]], None], random: Random
    ) -> None:
        self._witnesses = witnesses
        self._send_messages = send_messages
        self.random = random
        self._lock = asyncio.Lock()
        self._ballot = 0
        self._incarnations = (0,) * len(witnesses)
        self._nonce = 0
        self._replies: dict[str, ReplicaReply] = {}
        self._reply_event = asyncio.Event()
        self._missed_requests: dict[str, ReplicaRequest] = {}
        """By witness, the request that chose the last value, until the witness answers it."""

    async def peek_configuration(self) -> ReplicaConfiguration:
        """Return the latest value of a majority, without disturbing a change. It may not be chosen."""
        async with self._lock:
            return _select_latest(await self._ask_majority(0, None))

    async def change_configuration(self, change: Change) -> ReplicaConfiguration:
        """Replace the value with the result of `change`, and return that once it is chosen.

        After a conflict `change` is called again, possibly with its own earlier result.
        """
        async with self._lock:
            while True:
                round_number = (self._ballot >> _BALLOT_RANDOM_BITS) + 1
                ballot = round_number << _BALLOT_RANDOM_BITS | self.random.getrandbits(_BALLOT_RANDOM_BITS)
                replies = await self._ask_majority(ballot, None)
                if all(reply.register.promised == ballot for reply in replies):
                    configuration = change(_select_latest(replies))
                    replies = await self._ask_majority(ballot, configuration)
                    if all(reply.register.promised == ballot for reply in replies):
                        names = (name for name in self._witnesses if name not in self._replies)
                        request = ReplicaRequest(self._nonce, ballot, configuration)
                        self._missed_requests = dict.fromkeys(names, request)
                        return configuration
                await asyncio.sleep(self.random.random() * MAX_BACKOFF_SECONDS)

    def resend_missed_requests(self) -> None:
        """`get_unconfirmed_configuration` needs equal values, and a witness copies one only at its start."""
        for witness, request in list(self._missed_requests.items()):
            self._send_messages(witness, [request])

    def get_unconfirmed_configuration(self) -> ReplicaConfiguration | None:
        """Return the value on which a majority agreed in the last request, if too few were recovered.

        It may be old.
        """
        replies, witness_count = list(self._replies.values()), len(self._witnesses)
        is_unconfirmed = 2 * len(self._list_valid_replies()) <= witness_count < 2 * len(replies)
        is_unanimous = len({reply.register.accepted for reply in replies}) == 1
        return _select_latest(replies) if is_unconfirmed and is_unanimous else None

    def handle_messages(self, sender: str, messages: list[Any]) -> None:
        for reply in messages:
            missed_request = self._missed_requests.get(sender)
            if isinstance(reply, ReplicaReply) and missed_request and reply.nonce == missed_request.nonce:
                del self._missed_requests[sender]
            if isinstance(reply, ReplicaReply) and reply.nonce == self._nonce and sender in self._witnesses:
                self._incarnations = tuple(map(max, self._incarnations, reply.stamp.incarnations))
                self._ballot = max(self._ballot, reply.register.promised)
                self._replies[sender] = reply
                self._reply_event.set()

    def handle_unreachable(self, node: str) -> None:
        """Requests are repeated on a timer."""

    def handle_failover(self, node: str) -> None:
        """Witnesses have no standbys."""

    async def _ask_majority(self, ballot: int, value: ReplicaConfiguration | None) -> list[ReplicaReply]:
        self._nonce, self._replies = self.random.getrandbits(63), {}
        request = ReplicaRequest(self._nonce, ballot, value)
        while True:
            self.resend_missed_requests()  # First, because a promise of `ballot` would exclude them.
            for witness in self._witnesses:
                self._send_messages(witness, [request])
            with suppress(TimeoutError):
                async with asyncio.timeout(RESEND_SECONDS):
                    while 2 * len(replies := self._list_valid_replies()) <= len(self._witnesses):
                        self._reply_event.clear()
                        await self._reply_event.wait()
                    return replies

    def _list_valid_replies(self) -> list[ReplicaReply]:
        """A recovering witness may have lost a promise, and a superseded one may have lost its reply."""
        return [
            reply
            for index, witness in enumerate(self._witnesses)
            if (reply := self._replies.get(witness))
            and not reply.stamp.is_recovering
            and reply.stamp.incarnations[index] == self._incarnations[index]
        ]


def _select_latest(replies: list[ReplicaReply]) -> ReplicaConfiguration:
    return max((reply.register for reply in replies), key=lambda register: register.accepted).configuration
