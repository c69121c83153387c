"""Locks the rows that a query with SKIP LOCKED has returned, in place of all that it might have returned."""

from dataclasses import dataclass

from dejima.backends.postgresql.sessions.calls import BATCHES_SQL
from dejima.backends.postgresql.sessions.encodings import is_ambiguous
from dejima.backends.postgresql.sessions.planning import SessionPlanner
from dejima.backends.postgresql.wire_values import OPAQUE_VALUE, ValueDecoder
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.frontends.postgresql_relay.commands import Command, get_result_formats
from dejima.model.changes import LockSet
from dejima.rules.locks.claims import Claim
from dejima.sql import wire


@dataclass
class ClaimRun:
    """If a commit updates a row while the claim runs, the server may lock that row without returning it."""

    claim: Claim
    positions: tuple[int, int] | None = None
    """The applied positions before and after the run, if both are known."""


async def add_recheck_locks(channel: Channel, planner: SessionPlanner, run: ClaimRun, locks: LockSet) -> None:
    """Lock every row that `run` may have locked in the server without returning it."""
    if run.positions is None:
        planner.add_table_locks([run.claim.table.name], locks)
    elif run.positions[0] < run.positions[1]:
        call = channel.backend.build_call(BATCHES_SQL, *map(str, run.positions))
        rows = await channel.run_calls(*channel.backend.wrap_in_peer_role(call))
        batches = [(int(end), bytes.fromhex(entry.decode())) for end, entry in rows if end and entry]
        planner.add_updated_row_locks(run.claim, batches, *run.positions, locks)


async def add_claim_locks(
    channel: Channel,
    planner: SessionPlanner,
    claim: Claim,
    command: Command,
    response: bytes | None,
    locks: LockSet,
) -> None:
    """Lock the rows in the `response` to `command`, which is None if it was too long to keep."""
    if response is not None:
        messages = wire.split_messages(response)
        rows = [wire.unpack_values(each, wire.HEADER.size)[0] for each in messages if each.startswith(b"D")]
        descriptions = [message for message in messages if message.startswith(b"T")]
        if rows and not descriptions:
            await channel.run_calls(wire.build_message(b"D", b"P%b\0" % (command.portal_name or b"")))
            descriptions = channel.backend.descriptions
        columns = wire.parse_description(descriptions[0]) if rows else []
        codec = channel.backend.codec
        decoder, formats = ValueDecoder(planner.enum_oids, codec), get_result_formats(command)
        values = (decoder.decode_values(row, [column[2] for column in columns], formats) for row in rows)
        for row in values:
            exact_row = [OPAQUE_VALUE if is_ambiguous(str(value), codec) else value for value in row]
            planner.add_row_lock(claim, columns, exact_row, locks)
    else:
        planner.add_table_locks([claim.table.name], locks)
