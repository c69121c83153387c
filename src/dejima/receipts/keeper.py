"""Signs a member's committed changes once per second, and collects the other members' signatures.

A commit carries its shared changes into the change feed. The keeper reads them from there, so it sees only
what has committed, and continues from its stored position after a restart, a restore or a failover.
"""

import logging
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import Protocol, TypeVar

from dejima.certificates import CertificateError, Credentials
from dejima.engine.commits.feed import decode_shared_commits
from dejima.engine.interface import Reader, ReceiptRow
from dejima.protocol.receipt_messages import ReceiptBatches, ReceiptMessage, ReceiptRequest, SignedBatch
from dejima.receipts import rows, signing
from dejima.receipts.pacing import Pacer
from dejima.receipts.rows import BatchKey, Progress, StoredChanges

REQUEST_DELAY_SECONDS = 1.0
"""A signature that is missing for this long is requested, and again at this interval."""
MAX_AWAITED_SECONDS = 3600
MAX_AWAITED_COUNT = 64
"""Of the seconds that are tracked for one group and signer. An export requests any other one."""
MAX_MESSAGE_BATCH_COUNT = 256
"""About 4 MiB. The receiver requests the rest."""
MAX_COMMIT_BYTES = 1 << 20
MAX_BUFFERED_CHANGE_COUNT = 4 * signing.MAX_BATCH_CHANGE_COUNT
MAX_UNSTORED_POSITION_COUNT = 10_000
"""The stored position may lag by this many commits without receipts, which a restart reads again."""

T = TypeVar("T")
logger = logging.getLogger(__name__)


class KeeperHost(Protocol):
    name: str

    def get_credential_file(self, name: str) -> bytes:
        """Return the loaded content of "authority_file", "certificate_file" or "private_key_file"."""

    def read_database(self, read: Callable[[Reader], T]) -> Awaitable[T]:
        """Run `read` on a thread, and repeat it while the database is unavailable."""

    def store_rows(self, rows: list[ReceiptRow]) -> Awaitable[None]:
        """Return once `rows` are durable and readable."""

    def send_message(self, member: str, message: ReceiptMessage) -> None: ...


class ReceiptKeeper:
    """Only one of its coroutines may run at a time."""

    def __init__(self, host: KeeperHost, progress: Progress, now: float) -> None:
        self._host, self._pacer = host, Pacer()
        self.position = self._stored_position = progress.position
        self.awaited = dict.fromkeys(progress.awaited, now)
        """When each second became awaited, or when this process started."""
        self._request_times: dict[BatchKey, float] = {}
        self._unchecked = set(self.awaited)
        self._rows: dict[tuple[str, str], bytes] = {}
        self._byte_count = 0
        self._has_new_rows = False
        """Since the progress was last stored."""
        self._unsent: defaultdict[tuple[str, str, int], list[SignedBatch]] = defaultdict(list)
        """By group, recipient and second."""
        self._certificates: dict[str, bytes] = {}
        """Those of `_unsent`, by id."""

    def compute_lags(self, now: float) -> dict[str, float]:
        """Return, by signer, the age in seconds of the oldest change that it has yet to sign."""
        lags: dict[str, float] = {}
        for (_, signer, second), start_time in self.awaited.items():
            lags[signer] = max(lags.get(signer, 0.0), now - start_time, now - second - 1)
        return lags

    async def sign_commits(self, end_position: int, now: float) -> None:
        """Sign the commits up to `end_position`. Those of the current second wait for its end."""
        entries: list[StoredChanges] = []
        change_count = 0
        while self.position < end_position:
            page = await self._host.read_database(lambda reader: reader.read_feed_batches(self.position))
            last_position = page[-1][0] if page else self.position
            async for commit in self._pacer.iterate_values(decode_shared_commits(page, self.position)):
                if commit.timestamp // 1_000_000 == int(now):
                    last_position = end_position = commit.position - 1
                    break
                async for entry in self._pacer.iterate_values(signing.iterate_entries(commit)):
                    entries.append(entry)
                    if (change_count := change_count + len(entry.changes)) >= MAX_BUFFERED_CHANGE_COUNT:
                        await self._sign_entries(entries, now)
                        entries, change_count = [], 0
            if last_position <= self.position:
                break
            self.position = last_position
        await self._sign_entries(entries, now)

    async def _sign_entries(self, entries: list[StoredChanges], now: float) -> None:
        if not entries:
            return
        name, get_file = self._host.name, self._host.get_credential_file
        credentials = Credentials(get_file("certificate_file"), get_file("private_key_file"))
        self._certificates[rows.compute_short_id(credentials.certificate)] = credentials.certificate
        async for row in self._pacer.iterate_values(rows.iterate_change_rows(entries)):
            await self._add_rows(row)
        certificate_row = rows.create_certificate_row(credentials.certificate)
        awaited_counts = Counter(key[:2] for key in self.awaited)
        async for group, second, batch in self._pacer.iterate_values(
            signing.iterate_batches(credentials, entries)
        ):
            await self._add_rows(rows.create_batch_row((group, name, second), batch), certificate_row)
            for member in batch.recipients:
                key = group, member, second
                if len(self._unsent[key]) < MAX_MESSAGE_BATCH_COUNT:
                    self._unsent[key].append(batch)
                if key not in self.awaited and awaited_counts[group, member] < MAX_AWAITED_COUNT:
                    self.awaited[key] = now
                    awaited_counts[group, member] += 1
                self._unchecked.add(key)

    async def handle_messages(self, messages: Iterable[tuple[str, ReceiptMessage]]) -> None:
        """Answer only the last copy of a request.

        Each answer reads the database, and overdue requests repeat every second. If all were answered, a
        signer that has fallen behind would have ever more of them to answer before it signs again.
        """
        requests: dict[tuple[str, str, int], ReceiptRequest] = {}
        for sender, message in messages:
            if isinstance(message, ReceiptRequest):
                requests[sender, message.group, message.second] = message
            else:
                await self.handle_message(sender, message)
        for (sender, _, _), request in requests.items():
            await self.handle_message(sender, request)

    async def handle_message(self, sender: str, message: ReceiptMessage) -> None:
        if isinstance(message, ReceiptRequest):
            return await self._answer_request(sender, message)
        key, authorities = (
            (message.group, sender, message.second),
            self._host.get_credential_file("authority_file"),
        )
        certificates = {rows.compute_short_id(each): each for each in message.certificates}
        async for batch in self._pacer.iterate_values(message.batches):
            certificate = certificates.get(batch.certificate_id, b"")
            try:
                signing.check_batch(batch, sender, certificate, authorities)
            except CertificateError as error:
                return logger.warning("receipt_batch_refused", extra={"member": sender, "cause": str(error)})
            await self._add_rows(rows.create_batch_row(key, batch), rows.create_certificate_row(certificate))
            self._unchecked.add(key)

    async def _answer_request(self, sender: str, request: ReceiptRequest) -> None:
        def read_reply(reader: Reader) -> ReceiptBatches:
            [stored] = rows.read_batches(reader, [(request.group, self._host.name, request.second)]).values()
            seeds = set(request.known_seeds)
            batches = [each for each in stored if sender in each.recipients and each.salt_seed not in seeds]
            del batches[MAX_MESSAGE_BATCH_COUNT:]
            certificates = list(rows.read_certificates(reader, batches).values())
            return ReceiptBatches(request.group, request.second, batches, certificates)

        if (reply := await self._host.read_database(read_reply)).batches:
            self._host.send_message(sender, reply)

    async def _add_rows(self, *new_rows: ReceiptRow) -> None:
        self._has_new_rows = True
        for key, part, value in new_rows:
            self._rows[key, part] = value
            self._byte_count += len(value)
        if self._byte_count >= MAX_COMMIT_BYTES:
            await self._store_rows()

    async def _store_rows(self) -> None:
        stored_rows = [(key, part, value) for (key, part), value in self._rows.items()]
        self._rows, self._byte_count = {}, 0
        await self._host.store_rows(stored_rows)

    async def flush_work(self, *, renews_progress: bool = False) -> None:
        """Store the new rows with the progress, and then send the new batches."""
        is_behind = self.position - self._stored_position > MAX_UNSTORED_POSITION_COUNT
        if self._has_new_rows or is_behind or renews_progress:
            key, part, value = rows.create_progress_row(Progress(self.position, list(self.awaited)))
            self._rows[key, part], self._stored_position, self._has_new_rows = value, self.position, False
            await self._store_rows()
        for (group, member, second), batches in self._unsent.items():
            certificates = [self._certificates[each] for each in {batch.certificate_id for batch in batches}]
            self._host.send_message(member, ReceiptBatches(group, second, batches, certificates))
        self._unsent.clear()
        self._certificates.clear()

    async def check_awaited(self, now: float, exported_keys: Iterable[BatchKey] = ()) -> None:
        """End the wait for each second that is signed. Request the overdue ones, and `exported_keys`."""
        for key in [
            key for key, start_time in self.awaited.items() if now - start_time > MAX_AWAITED_SECONDS
        ]:
            logger.warning("receipts_missing", extra={"group": key[0], "member": key[1], "second": key[2]})
            del self.awaited[key]
        self._request_times = {key: time for key, time in self._request_times.items() if key in self.awaited}
        due = {*exported_keys}
        for key, start_time in self.awaited.items():
            if now - self._request_times.get(key, start_time) >= REQUEST_DELAY_SECONDS:
                self._request_times[key] = now
                due.add(key)
        keys, self._unchecked = due.union(self._unchecked.intersection(self.awaited)), set()
        if not keys:
            return
        read = partial(_find_unsigned, own_name=self._host.name, keys=keys)
        known_seeds = await self._host.read_database(read)
        for key in keys:
            if key not in known_seeds:
                self.awaited.pop(key, None)
            elif key in due:
                self._host.send_message(key[1], ReceiptRequest(key[0], key[2], known_seeds[key]))


def _find_unsigned(reader: Reader, own_name: str, keys: set[BatchKey]) -> dict[BatchKey, list[bytes]]:
    """Return those of `keys` with a change that their signer has not signed, and its batches' seeds."""
    batches = rows.read_batches(reader, keys.union((group, own_name, second) for group, _, second in keys))
    return {
        key: [batch.salt_seed for batch in batches[key]]
        for key in keys
        if not signing.is_covered(batches[key[0], own_name, key[2]], key[1], batches[key])
    }
