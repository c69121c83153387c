"""The blocking client."""

import time
from collections.abc import Generator, Mapping, Sequence
from contextlib import closing
from typing import Any, Self

import httpx

from dejima.client import operations
from dejima.client.errors import ClientError
from dejima.client.results import Commit, QueryResult, TransactionResult
from dejima.model.transactions import Statement


class Client:
    """A connection pool to one peer, which threads and forked processes may share.

    Each call retries for up to `timeout_seconds` and then raises a `ClientError`. `authority_file` is the
    PEM certificate to trust for an https `url`, in place of the system's authorities. For a peer with
    standbys, `url` lists all replicas, and the client finds the primary.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        authority_file: str | None = None,
        timeout_seconds: float = operations.DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self._pools = operations.ConnectionPools(httpx.Client, url, token, authority_file)
        self._timeout_seconds = timeout_seconds

    def execute_statement(
        self,
        sql: str,
        parameters: Mapping[str, Any] | None = None,
        *,
        expected_row_count: int | None = None,
        idempotency_key: str | None = None,
    ) -> TransactionResult:
        """Commit a transaction of one statement."""
        statement = Statement(sql, dict(parameters or {}), expected_row_count)
        return self.execute_transaction([statement], idempotency_key=idempotency_key)

    def execute_transaction(
        self, statements: Sequence[Statement], *, idempotency_key: str | None = None
    ) -> TransactionResult:
        """Commit `statements` at most once. All attempts use `idempotency_key`, by default a random one."""
        return self._run_operation(
            operations.TransactionOperation(statements, idempotency_key, self._timeout_seconds)
        )

    def execute_query(self, sql: str, parameters: Mapping[str, Any] | None = None) -> QueryResult:
        return self._run_operation(operations.QueryOperation(sql, parameters, self._timeout_seconds))

    def get_outcome(self, idempotency_key: str) -> TransactionResult | None:
        """Return the committed result for `idempotency_key`, or None if the peer stores no outcome."""
        return self._run_operation(operations.OutcomeOperation(idempotency_key, self._timeout_seconds))

    def stream_changes(
        self, cursor: int | str | None = None, *, tables: Sequence[str] = ()
    ) -> Generator[Commit, None, None]:
        """Yield each commit after `cursor` once and in order, reconnecting as needed.

        Without `cursor`, the feed starts at the peer's position when iteration begins. With `tables`, it
        has only the changes of those base tables.
        """
        subscription = operations.Subscription(cursor, tables, self._timeout_seconds)
        while True:
            http = self._pools.get_client()
            try:
                with closing(http.send(subscription.build_request(http), stream=True)) as response:
                    if not response.is_success:
                        response.read()
                        operations.check_response(response)
                    for chunk in response.iter_bytes():
                        yield from subscription.parse_chunk(chunk)
                raise httpx.ReadError("the change feed ended")
            except (httpx.TransportError, ClientError) as error:
                self._pools.report_failure(http, error)
                time.sleep(subscription.get_retry_delay(error))

    def close(self) -> None:
        for http in self._pools.list_clients():
            http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run_operation(self, operation: operations.Operation[operations.T]) -> operations.T:
        operation.max_attempt_seconds = self._pools.max_attempt_seconds
        while True:
            http = self._pools.get_client()
            try:
                return operation.parse_response(http.send(operation.build_request(http)))
            except (httpx.TransportError, ClientError) as error:
                self._pools.report_failure(http, error)
                time.sleep(operation.get_retry_delay(error))
