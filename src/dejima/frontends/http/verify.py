"""`GET /v1/verify`: compares this member's shared tables with the other members' copies."""

import asyncio
from urllib.parse import parse_qs

from dejima.config.model import Group
from dejima.frontends import limits
from dejima.frontends.context import ApiContext, InvalidRequestError
from dejima.frontends.http.bodies import VerificationBody, encode_json
from dejima.frontends.http.exchange import Request, Responder
from dejima.frontends.http.responses import OK_HEAD
from dejima.model.transactions import Refusal, Status


class VerifyEndpoint:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._tasks: set[asyncio.Task[None]] = set()

    def start_verification(self, connection: Responder, request: Request) -> None:
        service = self._context.service
        groups = service.alliance.get_groups(service.name)
        names = parse_qs(request.target.partition(b"?")[2].decode("latin-1")).get("group", list(groups))
        if unknown := [name for name in names if name not in groups]:
            raise InvalidRequestError(
                "unknown_group", f"{service.name} is not a member of group {unknown[0]!r}"
            )
        if not service.is_ready():
            return connection.send_refusal(self._context.queries.not_ready)
        if len(self._tasks) >= limits.MAX_QUEUED_VERIFICATION_COUNT:
            message = f"max_queued_verification_count={limits.MAX_QUEUED_VERIFICATION_COUNT} is reached"
            return connection.send_refusal(
                Refusal(Status.OVERLOADED, "too_many_queries", message, service.name)
            )
        task = asyncio.create_task(self._send_reports(connection, {name: groups[name] for name in names}))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _send_reports(self, connection: Responder, groups: dict[str, Group]) -> None:
        tables = await self._context.service.verify_groups(groups)
        is_verified = not any(table.differences or table.error for table in tables)
        connection.send_response(OK_HEAD, encode_json(VerificationBody(is_verified, tables)))
