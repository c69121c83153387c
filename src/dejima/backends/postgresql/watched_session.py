"""A psycopg connection that stops waiting for a server that has been replaced."""

from collections.abc import Callable
from typing import Any, TypeVar

import psycopg
from psycopg.abc import PQGen

from dejima.engine import waiting

NO_REPLY_MESSAGE = "the database server does not answer"
FAILOVER_MESSAGE = f"{NO_REPLY_MESSAGE}, and another one accepts writes"

_Result = TypeVar("_Result")


class WatchedSession(psycopg.Connection[Any]):
    detect_failover: Callable[[], bool] | None = None
    """Called periodically while the server is silent. True closes the connection."""

    def wait(self, gen: PQGen[_Result], *arguments: Any, **options: Any) -> _Result:
        return super().wait(self._watch_operation(gen), *arguments, **options)

    def _watch_operation(self, operation: PQGen[_Result]) -> PQGen[_Result]:
        try:
            awaited_events = next(operation)
            while True:
                if not (events := (yield awaited_events)):
                    self._check_failover()
                awaited_events = operation.send(events)
        except StopIteration as stop:
            result: _Result = stop.value
            return result

    def _check_failover(self) -> None:
        """No other lane may run meanwhile, because psycopg holds a thread lock."""
        waiter = waiting.replace_waiter(waiting.Waiter())
        try:
            if self.detect_failover is not None and self.detect_failover():
                self.close()
                raise psycopg.OperationalError(FAILOVER_MESSAGE)
        finally:
            waiting.replace_waiter(waiter)
