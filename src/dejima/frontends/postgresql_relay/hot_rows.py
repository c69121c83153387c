"""Runs a contended autocommit write as a trial of the peer, like a write over HTTP.

A session holds its rows until the vote, which limits a row to one commit per vote. Trials share votes. Only a
statement whose result cannot depend on the session takes this path.
"""

import time
from datetime import date
from functools import partial
from typing import Any

from psycopg.postgres import types

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.wire_values import ENCODABLE_OIDS, ValueDecoder, encode_row
from dejima.frontends.pgwire.errors import check_outcome
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.frontends.postgresql_relay.commands import decode_parameters, get_result_formats, unpack_type_oids
from dejima.frontends.postgresql_relay.commit import Committer
from dejima.frontends.postgresql_relay.idempotency import is_transcript
from dejima.frontends.postgresql_relay.prepared import PortalExecution, PreparedStatements
from dejima.frontends.postgresql_relay.state import SessionState
from dejima.model.transactions import Statement, Status, TransactionRequest
from dejima.runtime.service import SessionService
from dejima.sql import wire
from dejima.sql.tokens import is_parameter

TIMEOUT_SECONDS = 30.0

_TAGS = {"insert": b"INSERT 0", "update": b"UPDATE", "delete": b"DELETE"}


class HotRowWriter:
    def __init__(
        self,
        service: SessionService,
        channel: Channel,
        state: SessionState,
        statements: PreparedStatements,
        committer: Committer,
    ) -> None:
        self._service = service
        self._channel = channel
        self._backend = channel.backend
        self._state = state
        self._statements = statements
        self._committer = committer

    async def try_write(self, execution: PortalExecution) -> bool:
        """Commit `execution` and send its response, or return False if it must run in the backend."""
        if execution.statement.keyword not in _TAGS:
            return False
        key = await self._state.key.fetch_value()
        if not await self._needs_trial(execution, key):
            return False
        command, backend, start = execution.command, self._backend, len(self._backend.output)
        await self._statements.send_command(command, execution.prepared, executes=False)
        sql = execution.prepared.sql.encode(errors="surrogateescape")
        await self._channel.run_calls(wire.build_description_call(sql, execution.prepared.parameter_types))
        parameter_description, *row_descriptions = backend.descriptions
        type_oids = [column[2] for message in row_descriptions for column in wire.parse_description(message)]
        statement = self._translate_statement(
            execution, unpack_type_oids(parameter_description[wire.HEADER.size :])
        )
        if statement is not None and ENCODABLE_OIDS.issuperset(type_oids):
            request = TransactionRequest([statement], key or None, TIMEOUT_SECONDS)
            outcome = await self._committer.wait_for_outcome(partial(self._service.submit, request))
            # The backend gives the exact error for a refusal by the member's own database.
            is_own_refusal = outcome.error is not None and outcome.error.peer == self._service.name
            if not (is_own_refusal and outcome.status in (Status.REJECTED, Status.INVALID)):
                check_outcome(outcome)
                self._state.clear_key()
                [result], formats = outcome.results, get_result_formats(command)
                backend.output += b"".join(row_descriptions if command.is_simple else ())
                backend.output += b"".join(encode_row(row, type_oids, formats) for row in result.rows)
                backend.output += wire.build_message(
                    b"C", b"%b %d\0" % (_TAGS[execution.statement.keyword], result.row_count)
                )
                return True
        backend.discard_output(start)
        return False

    async def _needs_trial(self, execution: PortalExecution, key: str) -> bool:
        statement, state = execution.statement, self._state
        is_contended = state.database.planner.is_contended(statement, time.monotonic())
        if not (is_contended or key):
            return False
        is_equivalent = not (state.is_customized or state.setting_names) and state.database.can_run_as_trial(
            statement, self._backend
        )
        if is_contended and is_equivalent:
            return True
        outcome = await self._service.get_outcome(key) if key else None
        if outcome is None or outcome.error is not None or is_transcript(outcome.results):
            return False
        # The key's first use may have been a trial. Once that has committed, nothing runs again.
        return is_equivalent or (outcome.status is Status.COMMITTED and self._backend.codec == "utf-8")

    def _translate_statement(
        self, execution: PortalExecution, type_oids: tuple[int, ...]
    ) -> Statement | None:
        """Return the statement with named parameters, or None if a value or a token has no equivalent."""
        values = decode_parameters(execution.command, ValueDecoder(frozenset(), "utf-8"), type_oids)
        values = [str(value) if type(value) is date else value for value in values]
        tokens, parameters = POSTGRESQL_SYNTAX.split_tokens(execution.statement.query), dict[str, Any]()
        if any(map(is_parameter, tokens)) or not all(isinstance(value, int | str) for value in values):
            return None
        for index, token in enumerate(tokens):
            if token.startswith("$") and token[1:].isdigit():
                number = int(token[1:])
                if number > len(values) or types[type_oid := type_oids[number - 1]].oid != type_oid:
                    return None
                parameters[f"p{number}"] = values[number - 1]
                tokens[index] = f" CAST(:p{number} AS {types[type_oid].name})"
        return Statement("".join(tokens), parameters)
