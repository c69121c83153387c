"""Logs the sequences on which a session has called `setval`, so that a restore advances them too.

No rollback undoes `setval`, so they get a commit of their own after the session's transaction.
"""

import re
from functools import partial

from dejima.backends.postgresql.apply.sequences import build_log_statement
from dejima.backends.postgresql.sessions.statements import SessionStatement
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.model.transactions import Outcome, Status, TransactionRequest
from dejima.runtime.service import SessionService
from dejima.sql import wire

_SETVAL_PATTERN = re.compile(r"setval(?:\s*\(\s*'([^'\d][^']*)'\s*[,:])?", re.IGNORECASE)
"""Its group is the sequence's name, or "" if that is computed."""
_NOT_LOGGED_WARNING = wire.build_message(
    b"N", b"SWARNING\0VWARNING\0C01000\0Mthe peer could not log the result of setval; call it again\0\0"
)


class SetSequenceLogger:
    def __init__(self, service: SessionService, channel: Channel) -> None:
        self._service = service
        self._channel = channel
        self.pending_names: set[str] = set()
        """An empty name stands for all sequences."""

    def add_statement(self, statement: SessionStatement) -> None:
        is_direct = statement.sequence_setter_names == {"setval"}
        self.pending_names.update((is_direct and _SETVAL_PATTERN.findall(statement.query)) or [""])

    async def log_sequences(self) -> None:
        """Call this outside a transaction, before ReadyForQuery."""
        names, self.pending_names = self.pending_names, set()
        request = TransactionRequest([build_log_statement(() if "" in names else sorted(names))])
        outcome: Outcome = await self._channel.wait_for_reply(partial(self._service.submit, request))
        if outcome.status is not Status.COMMITTED:  # An error would deny the client's own commit.
            self._channel.backend.output += _NOT_LOGGED_WARNING
