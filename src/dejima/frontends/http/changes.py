"""The change feed, as server-sent events.

Each consumer pulls pages at its own pace, so a slow one holds at most one page in memory and never delays a
commit. Consumers at the same cursor share one read and one encoding. A large event is sent in parts.
"""

import asyncio
import re
from collections import deque
from collections.abc import Callable, Hashable, Sequence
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
MIN_PUBLICATION_INTERVAL_SECONDS = 0.01
PUBLICATION_INTERVAL_SECONDS_PER_STREAM = 0.0005
"""About ten times the cost of one send, which bounds the feed's share of the event loop."""
MAX_PUBLICATION_INTERVAL_SECONDS = 0.5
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


class Part(NamedTuple):
    """The result of one read."""

    data: bytes
    page: Page | None = None
    """The rest of the page, if `data` is its start."""


PartCallback = Callable[[Part | Refusal], None]


class ChangeFeed:
    """Publishes commits at intervals. Pages end at `published_position`, so streams reach equal cursors."""

    def __init__(self, context: ApiContext) -> None:
        self.context = context
        self.streams: set[ChangeStream] = set()
        self.published_position = 0
        self._loop = asyncio.get_running_loop()
        self._next_publication_time = 0.0
        self._is_publication_scheduled = False
        self._running_reads: dict[Hashable, list[PartCallback]] = {}
        context.service.add_commit_listener(self._schedule_publication)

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
        if position != self.published_position:
            self._schedule_publication()
        connection.start_stream(stream)

    def submit_read(self, key: Hashable, read: Callable[[Reader], Part], reply: PartCallback) -> None:
        """Reply with the result of `read`, or with that of the running read that has the same `key`."""
        if key in self._running_reads:
            return self._running_reads[key].append(reply)
        self._running_reads[key] = [reply]
        self.context.queries.submit_feed_read(read, partial(self._finish_read, key))

    def _finish_read(self, key: Hashable, result: Part | Refusal) -> None:
        for reply in self._running_reads.pop(key):
            reply(result)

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

    def _schedule_publication(self) -> None:
        if self.streams and not self._is_publication_scheduled:
            self._is_publication_scheduled = True
            self._loop.call_at(self._next_publication_time, self._publish_commits)

    def _publish_commits(self) -> None:
        interval_seconds = min(
            MIN_PUBLICATION_INTERVAL_SECONDS + PUBLICATION_INTERVAL_SECONDS_PER_STREAM * len(self.streams),
            MAX_PUBLICATION_INTERVAL_SECONDS,
        )
        self._next_publication_time = self._loop.time() + interval_seconds
        self._is_publication_scheduled = False
        self.published_position = self.context.service.get_position()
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
        self._empty_read_position = -1
        """The `published_position` when a read last found no commit."""
        self._heartbeat_timer: asyncio.TimerHandle | None = None
        """None until the head is sent. That waits for the first page, so a bad cursor is an HTTP error."""

    def resume(self) -> None:
        if self._is_reading or not self._is_open() or not self._check_token():
            return
        if not self._connection.is_writable:
            return
        unread_count = self._feed.published_position - self._cursor.position
        if self._parts:
            self._is_reading, encode_part = True, self._parts[0]
            self._feed.submit_read(encode_part, lambda _: Part(encode_part()), self._send_part)
        elif unread_count > 0 or self._heartbeat_timer is None:
            self._is_reading, commit_count = True, max(min(unread_count, PAGE_COMMIT_COUNT), 1)
            read = partial(self._read_page, self._cursor, commit_count)
            self._feed.submit_read((self._cursor, self._tables), read, self._send_part)

    def close(self) -> None:
        self._feed.streams.discard(self)
        self._connection.stream = None
        if self._heartbeat_timer is not None:
            self._heartbeat_timer.cancel()

    def _is_open(self) -> bool:
        return self._connection.stream is self

    def _check_token(self) -> bool:
        """Return whether the stream's token is valid, and otherwise end the stream."""
        context = self._feed.context
        if not (access := context.tokens.get_access(self._token)):
            self._send_error(
                Refusal(Status.INVALID, "unauthorized", "the token was revoked", context.service.name)
            )
        return bool(access)

    def _read_page(self, cursor: Cursor, commit_count: int, reader: Reader) -> Part:
        history = self._feed.context.service.history
        parts: list[Callable[[], bytes]] = []
        events: list[bytes] = []
        for commit in reader.read_changes(cursor.position, commit_count, self._tables):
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
        parts.append(partial(b"".join, events))
        return Part(parts[0](), Page(cursor, parts[1:]))

    def _send_part(self, result: Part | Refusal) -> None:
        self._is_reading = False
        if not self._is_open() or not self._check_token():
            return
        if isinstance(result, Refusal):
            return self._send_error(result)
        if self._heartbeat_timer is None:
            self._connection.write_stream(STREAM_HEAD)
            self._send_heartbeat()
        events, page = result
        if page is None:
            self._parts.popleft()
        else:
            self._cursor, self._parts = page.cursor, deque(page.parts)
        if events:
            self._connection.write_stream(events)
        elif self._empty_read_position == self._feed.published_position:
            return
        else:  # The read may have begun before the last publication.
            self._empty_read_position = self._feed.published_position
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
