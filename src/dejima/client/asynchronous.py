"""The asyncio client."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Mapping, Sequence
from contextlib import aclosing, asynccontextmanager
from typing import Any, Self

import httpx

from dejima.client import operations
from dejima.client.errors import ClientError
from dejima.client.results import Commit, QueryResult, TransactionResult
from dejima.model.transactions import Statement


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
        self._semaphore = asyncio.Semaphore(operations.POOL_SIZE)
        self._idle_clients: dict[httpx.AsyncClient, list[httpx.AsyncClient]] = {}
        self._busy_clients: set[httpx.AsyncClient] = set()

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
                async with (
                    self._reserve_connection(http, self._timeout_seconds) as client,
                    aclosing(await client.send(subscription.build_request(http), stream=True)) as response,
                ):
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
            for client in (http, *self._idle_clients.pop(http, ()), *self._busy_clients):
                await client.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @asynccontextmanager
    async def _reserve_connection(
        self, http: httpx.AsyncClient, timeout_seconds: float
    ) -> AsyncIterator[httpx.AsyncClient]:
        """Yield a client like `http` that no other call uses.

        A shared httpcore pool takes quadratic time, and a canceled request can keep its connection forever.
        """
        if http.is_closed:
            raise RuntimeError("the client is closed")
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._semaphore.acquire()
        except TimeoutError:
            raise httpx.PoolTimeout(f"all pool_size={operations.POOL_SIZE} connections are in use") from None
        idle_clients = self._idle_clients.setdefault(http, [])
        client = idle_clients.pop() if idle_clients else self._pools.create_client(http.base_url)
        self._busy_clients.add(client)
        try:
            yield client
            idle_clients.append(client)
        except BaseException:
            await client.aclose()
            raise
        finally:
            self._busy_clients.remove(client)
            self._semaphore.release()

    async def _run_operation(self, operation: operations.Operation[operations.T]) -> operations.T:
        operation.max_attempt_seconds = self._pools.max_attempt_seconds
        while True:
            http = self._pools.get_client()
            try:
                async with self._reserve_connection(http, operation.get_remaining_seconds()) as client:
                    response = await client.send(operation.build_request(http))
                return operation.parse_response(response)
            except (httpx.TransportError, ClientError) as error:
                self._pools.report_failure(http, error)
                await asyncio.sleep(operation.get_retry_delay(error))
