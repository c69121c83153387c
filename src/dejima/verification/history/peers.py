"""Records change feeds and reads through the peers' HTTP API."""

import ssl
from collections import deque
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import httpx
import msgspec

from dejima.client.operations import create_http_options
from dejima.tools.manifest import Manifest, read_manifest
from dejima.verification.history.checksums import format_checksum_query
from dejima.verification.history.files import Recorder
from dejima.verification.history.markers import find_marker_owners
from dejima.verification.history.records import (
    FINAL_CLOCK,
    Commit,
    CounterColumn,
    CounterColumns,
    Evidence,
    HistoryError,
    MarkerScan,
    Read,
)

FINAL_TIMEOUT_SECONDS = 60.0


class _RowChange(msgspec.Struct, gc=False):
    table: str
    old: dict[str, Any] | None
    new: dict[str, Any] | None


class _Event(msgspec.Struct, gc=False):
    transaction_id: str = ""
    changes: list[_RowChange] = []


_decode_event = msgspec.json.Decoder(_Event).decode


class _PrimaryTransport(httpx.HTTPTransport):
    """Sends each request to the replicas at `urls` in turn, beginning with the last one that answered."""

    def __init__(self, urls: list[str], tls_context: ssl.SSLContext) -> None:
        super().__init__(verify=tls_context)
        self._urls = deque(map(httpx.URL, urls))

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        for _ in range(len(self._urls) - 1):
            with suppress(httpx.TransportError):
                response = self._send_request(request)
                if response.is_success or b"not_primary" not in response.read():
                    return response
            self._urls.rotate()
        return self._send_request(request)

    def _send_request(self, request: httpx.Request) -> httpx.Response:
        request.url = request.url.copy_with(netloc=self._urls[0].netloc)
        return super().handle_request(request)


def create_http_client(manifest: Manifest, peer: str, timeout_seconds: float) -> httpx.Client:
    """Return a client of `peer` that raises `httpx.HTTPError` for every status except success."""
    entry = manifest.peers[peer]
    options = create_http_options(entry.http_url, entry.token, manifest.authority_file)
    return httpx.Client(
        **options,
        transport=_PrimaryTransport(entry.http_urls, options["verify"]),
        timeout=timeout_seconds,
        event_hooks={"response": [httpx.Response.raise_for_status]},
    )


class FeedReader:
    def __init__(self, peer: str, http: httpx.Client, columns: list[CounterColumn], cursor: int = 0) -> None:
        self._peer = peer
        self._http = http
        self._columns = columns
        self.cursor = cursor

    def record_commits(self, record: Recorder) -> None:
        """Record the feed up to the peer's current position. After `httpx.HTTPError`, call it again."""
        position = self._http.get("/v1/status", params={"probe": False}).json()["position"]
        if position <= self.cursor:
            return
        try:
            with self._http.stream("GET", "/v1/changes", params={"cursor": self.cursor}) as response:
                for commit_position, payloads in _parse_commits(response.iter_lines()):
                    self._record_commit(commit_position, payloads, record)
                    if self.cursor >= position:
                        return
        except httpx.HTTPStatusError as error:
            if error.response.status_code == httpx.codes.GONE:
                self.cursor = position  # The history of an earlier load may hold the expired part.
            raise
        raise httpx.ReadError(f"the feed ended at position={self.cursor}, before {position}")

    def _record_commit(self, position: int, payloads: list[bytes], record: Recorder) -> None:
        if position > self.cursor:
            events = [_decode_event(payload) for payload in payloads]
            commit_id = events[0].transaction_id.partition(".")[0] if events else ""
            changes = [change for event in events for change in event.changes]
            record(Commit(self._peer, position, commit_id, self._reduce_changes(changes)))
            if owners := find_marker_owners(b"".join(payloads)) - {self._peer}:
                record(MarkerScan(self._peer, dict.fromkeys(owners, f"the change feed at {position=}")))
            self.cursor = position

    def _reduce_changes(self, changes: list[_RowChange]) -> list[tuple[str, int, int, int]]:
        """Return the net change of each counter."""
        values: dict[tuple[str, int], list[int]] = {}
        for change in changes:
            for column in self._columns:
                if column.table == change.table:
                    for counter, value in _get_counter(column, change.old):
                        values.setdefault(counter, [value, 0])[1] = 0
                    for counter, value in _get_counter(column, change.new):
                        values.setdefault(counter, [0, 0])[1] = value
        return [(name, key, old, new) for (name, key), (old, new) in values.items() if old != new]


def record_final_state(directory: Path, columns: CounterColumns, evidence: Evidence) -> None:
    """Add the rest of each feed, and a last read, from the running and idle cluster in `directory`."""
    manifest = read_manifest(directory)
    for peer, peer_columns in columns.items():
        cursor = max((commit.position for commit in evidence.commits[peer]), default=0)
        with closing(create_http_client(manifest, peer, FINAL_TIMEOUT_SECONDS)) as http:
            try:
                FeedReader(peer, http, peer_columns, cursor).record_commits(evidence.add_observation)
                response = http.post("/v1/query", json={"sql": format_checksum_query(peer_columns)})
            except httpx.HTTPError as error:
                raise HistoryError(f"cannot read the final state of {peer}: {error}") from None
        evidence.add_observation(Read(peer, FINAL_CLOCK, 0.0, 0.0, int(response.json()["rows"][0][0])))


def _get_counter(column: CounterColumn, row: dict[str, Any] | None) -> Iterator[tuple[tuple[str, int], int]]:
    """Yield the counter that `row` holds in `column` with its value, if there is one."""
    if row is not None and row[column.key_column] >= column.min_key and row[column.value_column] is not None:
        yield (column.name, row[column.key_column]), row[column.value_column] - column.initial_value


def _parse_commits(lines: Iterator[str]) -> Iterator[tuple[int, list[bytes]]]:
    """Yield each commit's position and the data of its events. Only its last event has no event count."""
    event_id, payloads = "", []
    for line in lines:
        name, _, value = line.partition(": ")
        if name == "data":
            payloads.append(value.encode())
        elif name == "id":
            event_id = value.partition(".")[0]
        elif not line and event_id.isdecimal():
            yield int(event_id), payloads
            event_id, payloads = "", []
