"""Gives each client its own `last_insert_rowid()` and `changes()`, although clients share a connection."""

from typing import Any

import apsw

from dejima.backends.sqlite.access import InspectedStatement
from dejima.model.transactions import CHANGES_PARAMETER, LAST_ROWID_PARAMETER, StatementResult

_UNSET_ROWID = -(2**63)


class ClientState:
    """The state after the earlier statements of one step. Before them, a statement's parameters give it."""

    def __init__(self, connection: apsw.Connection) -> None:
        self._connection = connection
        self._values: dict[str, int] = {}
        self._initial_rowid = _UNSET_ROWID

    def reset_values(self) -> None:
        self._values.clear()
        self._connection.set_last_insert_rowid(0)

    def bind_values(self, statement: InspectedStatement, parameters: dict[str, Any]) -> dict[str, Any]:
        """Prepare the connection for `statement`, and return its parameters."""
        self._initial_rowid = _UNSET_ROWID
        if statement.reads_client_state:
            parameters = {CHANGES_PARAMETER: 0, LAST_ROWID_PARAMETER: 0} | parameters | self._values
            rowid = parameters[LAST_ROWID_PARAMETER]
            self._initial_rowid = rowid if type(rowid) is int and rowid.bit_length() < 64 else 0
        self._connection.set_last_insert_rowid(self._initial_rowid)
        return parameters

    def record_write(self, result: StatementResult) -> None:
        """Call this after a successful write, whose `result` gains its `last_insert_rowid`."""
        self._values[CHANGES_PARAMETER] = result.row_count
        if (rowid := self._connection.last_insert_rowid()) != self._initial_rowid:
            self._values[LAST_ROWID_PARAMETER] = result.last_insert_rowid = rowid
