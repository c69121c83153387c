"""Sends a suspended member the current rows of the keys that it has missed."""

from dejima.engine.copies.range_digests import KeyRanges
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.copy_source import CopySession, CopySource
from dejima.protocol.membership.groups import MEMBER_STAGES, compute_fingerprint
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT, KeyQueue
from dejima.protocol.membership.suspension.state import SuspensionState
from dejima.protocol.membership.tracking import FollowedCopy
from dejima.protocol.messages import CopyChunk, CopyRequest, CopyState


class CatchUpSource(CopySource):
    """It scans a table only if it does not know the missed keys."""

    state: SuspensionState

    def _create_queue(self, sender: str, session: CopySession) -> KeyQueue | None:
        group, record = session.request.group, self._groups.records.get(session.request.group)
        is_member = record is not None and record.stage in MEMBER_STAGES
        if record and is_member and session.request.fingerprint != compute_fingerprint(record.definition):
            self._end_session(sender, session.request, CopyState.MISMATCHED)
            return None
        if not self._may_send_rows(sender, session.request):
            return None
        tables = self._groups.records[group].definition.select_suspendable_tables(sender)
        queue = KeyQueue(FollowedCopy(group, tables))
        if (missed_keys := self.state.get_missed_keys(sender, group)) is None:
            self._outbox.counters["catch_up_scans"] += 1
            session.ranges = dict.fromkeys(tables, KeyRanges())
        else:
            queue.keys.update(missed_keys)
        return queue

    def _may_send_rows(self, sender: str, request: CopyRequest) -> bool:
        """A stopped group starts again only after the resumption, so its repair must suffice here."""
        state = self._groups.states.get(request.group)
        return (
            state is not None
            and (state.is_started or request.group in self._groups.repaired)
            and state.stores_missed_keys
            and sender in state.suspended_members
        )

    def _is_drained(
        self, session: CopySession, queue: KeyQueue, chunk: CopyChunk, switch: AttemptId | None
    ) -> bool:
        """Until a switch stops the writes, a hot row changes again during each read.

        Only such keys may remain, because the member checks its constraints on the rows that it has by then.
        """
        if switch is not None or not queue.is_drained(CHUNK_ROW_COUNT):
            session.last_keys = None
            return queue.is_drained()
        if session.last_keys is None:
            last_keys = set(queue.keys)
        else:
            last_keys = session.last_keys.difference(row[:2] for row in chunk.rows)
        session.last_keys = last_keys or None
        return not last_keys
