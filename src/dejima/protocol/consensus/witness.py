"""A witness: a Paxos acceptor for commit decisions that assumes at every start that its disk is old."""

from collections.abc import Callable, Iterable
from random import Random
from typing import Any

from msgspec.structs import replace

from dejima.config.model import Alliance
from dejima.protocol import messages
from dejima.protocol.clock import Clock
from dejima.protocol.consensus import witness_messages
from dejima.protocol.consensus.watches import OpenWatch, WatchTable
from dejima.protocol.consensus.witness_messages import BallotReply, IncarnationVector, PeerMark
from dejima.protocol.consensus.witness_store import WitnessStore, is_forgotten
from dejima.protocol.identifiers import BOOT_SHIFT
from dejima.protocol.interface import Effects, ProtocolViolationError, ResultCallback
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Message
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import BallotCast, IncarnationsSeen, LogTrimmed, PeerMarked, Record
from dejima.protocol.sequencer.positions import upgrade_position
from dejima.protocol.upgrade import upgrade_witness_records

_RETRY_TICKS = 5
_HEARTBEAT_SYNC_SECONDS = 0.2
_READY_TIMEOUT_TICKS = 150
"""After this long, a node that has not answered no longer delays readiness."""


class Witness:
    """Silent until a majority that counts itself knows its new incarnation.

    Until a recovered majority or every other member has sent its state, replies are stamped as recovering.
    Peers count those only for attempts that began after this incarnation did.
    """

    def __init__(
        self, name: str, alliance: Alliance, records: Iterable[Record], random: Random, now: float
    ) -> None:
        self._membership_view, self._clock, self._outbox = (
            MembershipView(name, alliance),
            Clock(now),
            Outbox(name),
        )
        self._random = random
        self._clock.add_timer(self._handle_tick, lambda: self._is_starting)
        self._members = next(members for members in alliance.witness_sets.values() if name in members)
        self._index = self._members.index(name)
        self._majority = len(self._members) // 2 + 1
        self.store = WitnessStore()
        self._watches = WatchTable()
        self._stamp = IncarnationVector((0,) * len(self._members), is_recovering=True)
        for record in upgrade_witness_records(records):
            if isinstance(record, IncarnationsSeen):
                self._stamp = IncarnationVector(record.incarnations, is_recovering=True)
            else:
                self.store.add_record(record)
        self._deferred_losses: set[tuple[str, tuple[int, int]]] = set()
        """Peers' lost revisions. A recovery may still copy a chosen record that names one of them."""
        self._copied_losses: set[tuple[str, tuple[int, int]]] = set()
        """Those that only other members have stored. This witness may have lost the same promise."""
        self._merged_from: dict[str, bool] = {}
        """For each member whose state was merged, whether it had finished its own recovery."""
        self._notified_peers: set[str] = set()
        """Peers that have answered this process or are down. Any other may still deem it unreachable."""
        self._is_starting = True
        self._has_unsynced_heartbeat = False
        self._heartbeat_sync_time = 0.0
        self._peer_handlers: dict[type, Callable[[str, Any], None]] = {
            witness_messages.Accept: self._handle_accept,
            witness_messages.Promise: self._handle_promise,
            witness_messages.Watch: self._handle_watch,
            witness_messages.Trim: self._handle_trim,
            witness_messages.Register: self._handle_register,
            witness_messages.Enlist: self._handle_enlist,
            witness_messages.Heartbeat: self._handle_heartbeat,
            messages.Ping: self._handle_ping,
            messages.Pong: lambda sender, _: self._notified_peers.add(sender),
        }
        self._start_incarnation()

    @property
    def is_recovering(self) -> bool:
        return self._stamp.is_recovering

    def is_serving(self) -> bool:
        return len(self._merged_from) + 1 >= self._majority

    def is_ready(self) -> bool:
        """Return whether a rolling restart may stop the next witness, provided that all nodes are up."""
        if self._clock.tick >= _READY_TIMEOUT_TICKS:
            return self.is_serving()
        return not self._is_starting

    def reload_alliance(self, alliance: Alliance) -> None:
        """Serve the peers of `alliance`, which must have the same witness sets."""
        self._membership_view.alliance = alliance

    def handle_message(self, sender: str, message: Any, now: float) -> None:
        handler = self._peer_handlers.get(type(message))
        if handler is not None and sender in self._membership_view.alliance.peers:
            if self.is_serving():
                handler(sender, message)
        elif isinstance(message, witness_messages.ReplicaRequest):
            self._handle_replica_request(sender, message)
        elif sender in self._members and isinstance(message, witness_messages.Recover):
            self._handle_recover(sender, message)
        elif sender in self._members and isinstance(message, witness_messages.RecoverReply):
            self._handle_recover_reply(sender, message)
        else:
            raise ProtocolViolationError(f"{sender} may not send {type(message).__name__} to a witness")

    def handle_durable(self, record_count: int, now: float) -> None:
        self._outbox.handle_durable(record_count)

    def handle_result(self, callback: ResultCallback, result: Any, now: float) -> None:
        """A witness has no database, so it emits no jobs."""

    def handle_unreachable(self, node: str, now: float) -> None:
        self._notified_peers.add(node)

    def handle_failover(self, node: str, now: float) -> None:
        """The new primary registers like a restarted peer."""

    def poll(self, now: float) -> Effects:
        if self._has_unsynced_heartbeat and abs(now - self._heartbeat_sync_time) >= _HEARTBEAT_SYNC_SECONDS:
            self._has_unsynced_heartbeat, self._heartbeat_sync_time = False, now
            self._outbox.request_sync()
        if self._is_starting:
            self._clock.set_time(now)
            self._clock.run_timers()
            self._is_starting = self._stamp.is_recovering or bool(self._list_awaited_peers())
        return self._outbox.take_effects()

    def get_deadline(self) -> float:
        return self._clock.compute_deadline()

    def _handle_tick(self) -> None:
        if self._clock.tick % _RETRY_TICKS == 0:
            if self._stamp.is_recovering:
                self._request_states()
            self._ping_peers()

    def create_checkpoint(self) -> list[Any]:
        return [self.store.create_checkpoint(), IncarnationsSeen(self._stamp.incarnations)]

    def _store_record(self, record: Record) -> None:
        self.store.add_record(record)
        self._outbox.log(record)

    def _send_when_durable(self, destination: str, message: Message) -> None:
        self._outbox.call_when_durable(self._outbox.send, destination, message)

    # Requests from peers.

    def _handle_promise(self, sender: str, request: witness_messages.Promise) -> None:
        self._handle_ballot(
            sender, BallotCast(request.coordinator, request.number, request.ballot, False, None)
        )

    def _handle_accept(self, sender: str, request: witness_messages.Accept) -> None:
        coordinator, ballot = request.coordinator, request.ballot
        if (ballot == 0 and sender != coordinator) or (request.record is None) != (ballot % 2 == 1):
            raise ProtocolViolationError(f"{sender} may not propose this value at ballot={ballot}")
        self._handle_ballot(sender, BallotCast(coordinator, request.number, ballot, True, request.record))

    def _handle_ballot(self, sender: str, cast: BallotCast) -> None:
        coordinator, number = cast.coordinator, cast.number
        log = self.store.logs[coordinator]
        if is_forgotten(log, number):
            position = upgrade_position(self.store.marks[sender].position)
            self._outbox.send(sender, witness_messages.Forgotten(coordinator, number, position))
            return
        entry = log.ballots.get(number)
        if cast.record and not (entry and entry.record):
            if self.store.names_lost_revision(cast.record):
                self._send_when_durable(sender, witness_messages.Voided(coordinator, number))
                return
            for peer, (low, high) in self._deferred_losses | self._copied_losses:
                if low < cast.record.revisions.get(peer, 0) < high:
                    return
        if (
            entry is None
            or cast.ballot > entry.promised
            or (cast.is_accepted and cast.ballot == entry.promised)
        ):
            entry = self.store.cast_ballot(cast)
            self._outbox.log(cast)
            # A value that is accepted during a recovery may break a promise that the disk lost.
            if cast.ballot == 0 and cast.record is not None and not self._stamp.is_recovering:
                for watch in self._watches.add_record(cast.record):
                    self._answer_watch(watch)
        record = entry.record if cast.record is None else None
        self._send_when_durable(
            sender,
            BallotReply(
                coordinator, number, self._stamp, entry.promised, entry.accepted, entry.is_copied, record
            ),
        )

    def _handle_watch(self, sender: str, request: witness_messages.Watch) -> None:
        for watch in self._watches.add_watch(sender, request):
            self._answer_watch(watch)

    def _answer_watch(self, watch: OpenWatch) -> None:
        request = watch.request
        reply = witness_messages.WatchReply(request.number, request.revisions, self._stamp, watch.timestamp)
        self._send_when_durable(watch.watcher, reply)

    def _handle_trim(self, sender: str, trim: witness_messages.Trim) -> None:
        self._store_record(LogTrimmed(sender, trim))
        self._send_when_durable(sender, witness_messages.Trimmed(trim.watermark))

    def _handle_register(self, sender: str, request: witness_messages.Register) -> None:
        """Approve a peer that has all that this witness knows of, and promise to accept no lost revision."""
        mark = replace(self.store.marks[sender])
        lost_revisions = (request.last_revision, request.boot << BOOT_SHIFT)
        is_current = (
            mark.last_revision <= request.last_revision or mark.last_revision > lost_revisions[1]
        ) and upgrade_position(mark.position) <= request.position
        is_approved = (mark.boot, mark.nonce) == (request.boot, request.nonce) or (
            mark.boot < request.boot and (is_current or request.is_resynchronizing)
        )
        if is_approved:
            if self._stamp.is_recovering:
                self._deferred_losses.add((sender, lost_revisions))
            stored_range = None if self._stamp.is_recovering else lost_revisions
            self._store_record(PeerMarked(sender, PeerMark(request.boot, request.nonce), stored_range))
        numbers = []
        if request.is_resynchronizing:
            numbers = [number for number, entry in self.store.logs[sender].ballots.items() if entry.record]
        reply = witness_messages.RegisterReply(request.nonce, self._stamp, is_approved, mark, numbers)
        self._send_when_durable(sender, reply)

    def _handle_heartbeat(self, sender: str, heartbeat: witness_messages.Heartbeat) -> None:
        self._store_record(PeerMarked(sender, PeerMark(position=heartbeat.position)))
        self._has_unsynced_heartbeat = True

    def _handle_replica_request(self, sender: str, request: witness_messages.ReplicaRequest) -> None:
        """`sender` is PEER/INDEX, because each replica of a peer needs its own replies."""
        peer = sender.partition("/")[0]
        if peer not in self._membership_view.alliance.peers:
            raise ProtocolViolationError(f"{sender} is not a replica of a peer")
        register = self.store.marks[peer].replicas or witness_messages.ReplicaRegister()
        if request.ballot >= max(register.promised, 1) and not self.is_recovering:
            register = replace(register, promised=request.ballot)
            if request.configuration is not None:
                register = replace(register, accepted=request.ballot, configuration=request.configuration)
            self._store_record(PeerMarked(peer, PeerMark(replicas=register)))
        self._send_when_durable(sender, witness_messages.ReplicaReply(request.nonce, self._stamp, register))

    def _handle_enlist(self, sender: str, request: witness_messages.Enlist) -> None:
        self._store_record(PeerMarked(sender, PeerMark(witness_sets=(request.witness_set,))))
        self._send_when_durable(sender, witness_messages.Enlisted(request.witness_set))

    def _handle_ping(self, sender: str, ping: messages.Ping) -> None:
        self._outbox.send(sender, self._stamp)
        self._outbox.send(sender, messages.Pong(ping.send_time))

    # Recovery.

    def _start_incarnation(self) -> None:
        floor = max(self._stamp.incarnations[self._index] + 1, int(self._clock.wall_time * 1e6))
        self._record_incarnation(self._index, floor + self._random.getrandbits(20))
        self._merged_from.clear()
        self._request_states()
        self._update_recovery()

    def _record_incarnation(self, index: int, incarnation: int) -> None:
        known = self._stamp.incarnations
        if incarnation > known[index]:
            self._stamp = replace(
                self._stamp, incarnations=(*known[:index], incarnation, *known[index + 1 :])
            )
            self._outbox.log(IncarnationsSeen(self._stamp.incarnations))
            if self._stamp.is_recovering:
                # That member may have lost its disk, and with it the record of this incarnation.
                self._merged_from.pop(self._members[index], None)

    def _request_states(self) -> None:
        for member in self._members:
            if member != self._membership_view.name and member not in self._merged_from:
                self._send_when_durable(
                    member, witness_messages.Recover(self._stamp.incarnations[self._index])
                )

    def _handle_recover(self, sender: str, request: witness_messages.Recover) -> None:
        self._record_incarnation(self._members.index(sender), request.incarnation)
        state, stamp = self.store.create_checkpoint(), self._stamp
        self._send_when_durable(
            sender,
            witness_messages.RecoverReply(
                stamp.incarnations, state.logs, state.marks, stamp.is_recovering, state.lost_revisions
            ),
        )

    def _handle_recover_reply(self, sender: str, reply: witness_messages.RecoverReply) -> None:
        if len(reply.incarnations) != len(self._members):
            raise ProtocolViolationError(f"{sender} is configured with another witness set")
        own, reported = self._stamp.incarnations[self._index], reply.incarnations[self._index]
        for index, incarnation in enumerate(reply.incarnations):
            self._record_incarnation(index, incarnation)
        if reported > own:
            self._start_incarnation()
            return
        sender_index = self._members.index(sender)
        if reply.incarnations[sender_index] < (known := self._stamp.incarnations[sender_index]):
            # After a disk loss, the sender may have recovered without learning of its higher incarnation.
            self._handle_recover(sender, witness_messages.Recover(known))
            return
        if reported < own or not self._stamp.is_recovering or sender in self._merged_from:
            return
        self.store.merge_state(reply.logs, reply.marks)
        self._copied_losses.update(self.store.list_unknown_losses(reply.lost_revisions))
        self._outbox.log(self.store.create_checkpoint())
        self._merged_from[sender] = not reply.is_recovering
        self._update_recovery()

    def _update_recovery(self) -> None:
        merged = self._merged_from
        is_recovered = sum(merged.values()) >= self._majority or len(merged) == len(self._members) - 1
        self._stamp = replace(self._stamp, is_recovering=not is_recovered)
        if is_recovered:
            # A record in a copied interval may have been chosen, with a vote that this disk has lost.
            losses = {loss for loss in self._copied_losses if not self.store.has_record_within(*loss)}
            for peer, lost_revisions in sorted(self._deferred_losses | losses):
                self._store_record(PeerMarked(peer, PeerMark(), lost_revisions))
            self._deferred_losses.clear()
            self._copied_losses.clear()
        self._is_starting = True
        if self.is_serving():
            for peer in self._list_peers():
                self._send_when_durable(peer, self._stamp)
            self._ping_peers()

    def _list_peers(self) -> list[str]:
        return [peer for peer in self.store.marks if peer in self._membership_view.alliance.peers]

    def _list_awaited_peers(self) -> list[str]:
        if self._stamp.is_recovering or self._clock.tick >= _READY_TIMEOUT_TICKS:
            return []
        return [peer for peer in self._list_peers() if peer not in self._notified_peers]

    def _ping_peers(self) -> None:
        for peer in self._list_awaited_peers():
            self._send_when_durable(peer, messages.Ping())
