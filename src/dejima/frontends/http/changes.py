"""The change feed, as server-sent events.

Each consumer pulls from the database at its own pace, so a slow one holds at most one page in memory and
never delays a commit. A large event is encoded and sent in parts.
"""

import asyncio
import re
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple
from urllib.parse import parse_qs

from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.interface import Reader
from dejima.frontends.context import ApiContext, InvalidRequestError
from dejima.frontends.http.bodies import ChangeBody, CommitBody, encode_json, encode_row
from dejima.frontends.http.exchange import Request, Responder
from dejima.frontends.http.responses import STATUS_HEADS, encode_refusal, format_head
from dejima.model.transactions import Refusal, Status
from dejima.runtime.service import create_not_primary_refusal

PAGE_COMMIT_COUNT = 128
PART_ROW_COUNT = 1000
HEARTBEAT_INTERVAL_SECONDS = 15
STREAM_HEAD = format_head(200, "Cache-Control: no-store", content_type="text/event-stream; charset=utf-8")


class Cursor(NamedTuple):
    """Follows the commit at `position` and the first `event_count` transactions of the next commit."""

    position: int
    event_count: int = 0
    counts_all: bool = True
    """False for an id without the suffix `t`, which counts only the transactions of the selected tables."""

    def find_timeline(self, history: TimelineHistory) -> int | None:
        """Return the timeline of the last commit that the consumer has seen any part of."""
        return history.find_timeline(self.position + bool(self.event_count))

    def format_id(self, history: TimelineHistory) -> str:
        text = str(self.position)
        if self.event_count:
            text += f"-{self.event_count}{'t' * self.counts_all}"
        timeline = self.find_timeline(history)
        return text if timeline is None else f"{text}.{timeline:x}"


class Page(NamedTuple):
    cursor: Cursor
    """That after its last event."""
    parts: list[Callable[[], bytes]]
    """Each encodes the next bytes of the stream."""


class ChangeFeed:
    def __init__(self, context: ApiContext) -> None:
        self.context = context
        self.streams: set[ChangeStream] = set()
        context.service.add_commit_listener(self._resume_streams)

    def open_stream(self, connection: Responder, request: Request) -> None:
        service = self.context.service
        if not service.is_ready():
            return connection.send_refusal(self.context.queries.not_ready)
        position = service.get_status().position
        query = parse_qs(request.target.partition(b"?")[2].decode("latin-1"), keep_blank_values=True)
        tables = frozenset(query.pop("table", ()))
        cursor, timeline = _parse_cursor(request, query, position)
        if cause := _find_expiry_cause(cursor, timeline, service.history, tables):
            refusal = Refusal(Status.INVALID, "cursor_expired", cause, service.name)
            return self._refuse_cursor(connection, format_head(410), refusal)
        if cursor[:2] > (position, 0):
            message = f"the cursor is past this peer's {position=}"
            refusal = Refusal(Status.INVALID, "invalid_cursor", message, service.name)
            return self._refuse_cursor(connection, STATUS_HEADS[Status.INVALID], refusal)
        stream = ChangeStream(self, connection, request.token, cursor, tables)
        self.streams.add(stream)
        connection.start_stream(stream)

    def _refuse_cursor(self, connection: Responder, head: bytes, refusal: Refusal) -> None:
        """A primary that has been replaced does not know the cursors of its successor."""

        def send_response(is_primary: bool) -> None:
            if is_primary:
                connection.send_response(head, encode_refusal(refusal))
            else:
                connection.send_refusal(create_not_primary_refusal(refusal.peer))

        if (confirm_epoch := self.context.queries.confirm_epoch) is None:
            send_response(is_primary=True)
        else:
            confirm_epoch(send_response)

    def _resume_streams(self) -> None:
        for stream in tuple(self.streams):
            stream.resume()


class ChangeStream:
    def __init__(
        self, feed: ChangeFeed, connection: Responder, token: bytes, cursor: Cursor, tables: frozenset[str]
    ) -> None:
        self._tables = tables
        self._feed = feed
        self._connection = connection
        self._token = token
        self._cursor = cursor
        self._parts: deque[Callable[[], bytes]] = deque()
        """The unsent rest of the page before `_cursor`. It can start within an event."""
        self._is_reading = False
        self._has_unread_commits = False
        self._heartbeat_timer: asyncio.TimerHandle | None = None
        """None until the head is sent. That waits for the first page, so a bad cursor is an HTTP error."""

    def resume(self) -> None:
        self._has_unread_commits = True
        if not self._is_reading and self._connection.is_writable and self._is_open():
            self._is_reading = True
            self._has_unread_commits = False
            self._feed.context.queries.submit_feed_read(self._read_part, self._send_part)

    def close(self) -> None:
        self._feed.streams.discard(self)
        self._connection.stream = None
        if self._heartbeat_timer is not None:
            self._heartbeat_timer.cancel()

    def _is_open(self) -> bool:
        return self._connection.stream is self

    def _read_part(self, reader: Reader) -> tuple[Page | None, bytes]:
        """Return the next bytes, and the rest of their page if that is new. It may be called again."""
        if self._parts:
            return None, self._parts[0]()
        cursor, parts = self._read_page(reader)
        return Page(cursor, parts[1:]), parts[0]()

    def _read_page(self, reader: Reader) -> Page:
        cursor, history = self._cursor, self._feed.context.service.history
        parts: list[Callable[[], bytes]] = []
        events: list[bytes] = []
        for commit in reader.read_changes(cursor.position, PAGE_COMMIT_COUNT, self._tables):
            selected = [entry for entry in enumerate(commit.transactions.items(), 1) if entry[1][1]]
            if cursor.counts_all:
                remaining = [entry for entry in selected if entry[0] > cursor.event_count]
            else:
                remaining = selected[cursor.event_count :]
            cursor = Cursor(commit.position)
            for count, (transaction_id, rows) in remaining:
                is_last = count == remaining[-1][0] and (
                    not self._tables or count == len(commit.transactions)
                )
                event_cursor = cursor if is_last else Cursor(commit.position - 1, count)
                event_id = event_cursor.format_id(history)
                origin = commit.origins.get(transaction_id)
                head = encode_json(CommitBody(event_id, transaction_id, origin, commit.time, []))
                events.append(b"id: %b\ndata: %b" % (event_id.encode(), head.removesuffix(b"]}")))
                if isinstance(rows, list) and len(rows) <= PART_ROW_COUNT:
                    events.append(_encode_changes(rows, 0))
                else:
                    parts.append(partial(b"".join, events))
                    parts += (
                        partial(_encode_changes, rows, start) for start in range(0, len(rows), PART_ROW_COUNT)
                    )
                    events = []
                events.append(b"]}\n\n")
            if not remaining or event_cursor != cursor:
                events.append(f"id: {cursor.format_id(history)}\n\n".encode())
        return Page(cursor, [*parts, partial(b"".join, events)])

    def _send_part(self, result: tuple[Page | None, bytes] | Refusal) -> None:
        self._is_reading = False
        context = self._feed.context
        if not self._is_open():
            return
        if not context.tokens.get_access(self._token):
            result = Refusal(Status.INVALID, "unauthorized", "the token was revoked", context.service.name)
        if isinstance(result, Refusal):
            return self._send_error(result)
        if self._heartbeat_timer is None:
            self._connection.write_stream(STREAM_HEAD)
            self._send_heartbeat()
        page, events = result
        if page is None:
            self._parts.popleft()
        else:
            self._cursor, self._parts = page.cursor, deque(page.parts)
        if events:
            self._connection.write_stream(events)
        if events or self._has_unread_commits:
            self.resume()

    def _send_error(self, refusal: Refusal) -> None:
        self.close()
        if self._heartbeat_timer is not None:
            if not self._parts:  # A consumer discards an incomplete event only if no blank line follows.
                self._connection.write_stream(b"event: error\ndata: %b\n\n" % encode_refusal(refusal))
            self._connection.close()
        elif refusal.code == "cursor_expired":
            self._connection.send_response(format_head(410), encode_refusal(refusal))
        else:
            self._connection.send_refusal(refusal)

    def _send_heartbeat(self) -> None:
        """Send the cursor without data, so that a consumer can resume before its first commit too."""
        if self._connection.is_writable and self._is_open() and not self._parts:
            event_id = self._cursor.format_id(self._feed.context.service.history)
            self._connection.write_stream(f"id: {event_id}\n\n".encode())
        loop = asyncio.get_running_loop()
        self._heartbeat_timer = loop.call_later(HEARTBEAT_INTERVAL_SECONDS, self._send_heartbeat)


def _encode_changes(rows: Sequence[Any], start: int) -> bytes:
    """Return up to `PART_ROW_COUNT` elements of the JSON array of `rows`, from index `start`."""
    part = rows[start : start + PART_ROW_COUNT]
    changes = [ChangeBody(table, encode_row(old), encode_row(new)) for table, old, new in part]
    return b"," * bool(start) + encode_json(changes)[1:-1]


def _parse_cursor(request: Request, query: dict[str, list[str]], position: int) -> tuple[Cursor, int | None]:
    """Return the requested cursor, by default the current `position`, and its timeline if it names one."""
    text = query.pop("cursor", [str(position)])[-1]
    text = request.headers.get(b"last-event-id", b"").decode("latin-1").strip() or text
    if query:
        raise InvalidRequestError(
            "invalid_cursor", f"unknown parameter {min(query)!r}; expected 'cursor' or 'table'"
        )
    match = re.fullmatch(r"([0-9]{1,19})(?:-([0-9]{1,9})(t)?)?(?:\.([0-9a-f]{1,16}))?", text)
    if match is None:
        message = f"cursor={text!r} is neither an event id nor an integer from 0 to {position}"
        raise InvalidRequestError("invalid_cursor", message)
    cursor = Cursor(int(match[1]), int(match[2] or 0), bool(match[3] or not match[2]))
    return cursor, int(match[4], 16) if match[4] else None


def _find_expiry_cause(
    cursor: Cursor, timeline: int | None, history: TimelineHistory, tables: frozenset[str]
) -> str:
    if timeline is not None and timeline != cursor.find_timeline(history):
        return f"position={cursor.position} of timeline={timeline:x} is not in this peer's history"
    for table, position in history.schema_positions.items():
        if cursor.position < position and (table in tables or not tables):
            return f"the changes of {table} up to {position=} have the columns of an earlier schema"
    return ""
