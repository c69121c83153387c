"""The asyncio client."""

import asyncio
from collections.abc import AsyncGenerator, Mapping, Sequence
from contextlib import aclosing
from typing import Any, Self

import httpx

from dejima.client import operations
from dejima.client.errors import ClientError
from dejima.client.results import Commit, QueryResult, TransactionResult
from dejima.transactions import Statement


class AsyncClient:
    """`Client` for asyncio. A cancelled call may still commit, so give it an `idempotency_key`."""

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        authority_file: str | None = None,
        timeout_seconds: float = operations.DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self._pools = operations.ConnectionPools(httpx.AsyncClient, url, token, authority_file)
        self._timeout_seconds = timeout_seconds

    async def execute_statement(
        self,
        sql: str,
        parameters: Mapping[str, Any] | None = None,
        *,
        expected_row_count: int | None = None,
        idempotency_key: str | None = None,
    ) -> TransactionResult:
        statement = Statement(sql, dict(parameters or {}), expected_row_count)
        return await self.execute_transaction([statement], idempotency_key=idempotency_key)

    async def execute_transaction(
        self, statements: Sequence[Statement], *, idempotency_key: str | None = None
    ) -> TransactionResult:
        return await self._run_operation(
            operations.TransactionOperation(statements, idempotency_key, self._timeout_seconds)
        )

    async def execute_query(self, sql: str, parameters: Mapping[str, Any] | None = None) -> QueryResult:
        return await self._run_operation(operations.QueryOperation(sql, parameters, self._timeout_seconds))

    async def get_outcome(self, idempotency_key: str) -> TransactionResult | None:
        return await self._run_operation(operations.OutcomeOperation(idempotency_key, self._timeout_seconds))

    async def stream_changes(
        self, cursor: int | str | None = None, *, tables: Sequence[str] = ()
    ) -> AsyncGenerator[Commit, None]:
        subscription = operations.Subscription(cursor, tables, self._timeout_seconds)
        while True:
            http = self._pools.get_client()
            try:
                response = await http.send(subscription.build_request(http), stream=True)
                async with aclosing(response):
                    if not response.is_success:
                        await response.aread()
                        operations.check_response(response)
                    async for chunk in response.aiter_bytes():
                        for commit in subscription.parse_chunk(chunk):
                            yield commit
                raise httpx.ReadError("the change feed ended")
            except (httpx.TransportError, ClientError) as error:
                self._pools.report_failure(http, error)
                await asyncio.sleep(subscription.get_retry_delay(error))

    async def close(self) -> None:
        for http in self._pools.list_clients():
            await http.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run_operation(self, operation: operations.Operation[operations.T]) -> operations.T:
        operation.max_attempt_seconds = self._pools.max_attempt_seconds
        while True:
            http = self._pools.get_client()
            try:
                return operation.parse_response(await http.send(operation.build_request(http)))
            except (httpx.TransportError, ClientError) as error:
                self._pools.report_failure(http, error)
                await asyncio.sleep(operation.get_retry_delay(error))
