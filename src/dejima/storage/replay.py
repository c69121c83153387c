"""Brings a database up to date from log records, if they continue its history and fit its schema."""

from collections.abc import Iterable, Iterator, Sequence
from hashlib import blake2b

from msgspec import msgpack

from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.commits.timelines import TimelineHistory, read_history, write_history
from dejima.engine.interface import Commit, CommitStore, apply_in_order
from dejima.errors import LogGapError
from dejima.protocol.records import LogHeader, Record
from dejima.protocol.recovery import RecoveredState
from dejima.storage.interface import ReadableLog
from dejima.storage.log import decode_records, list_segments
from dejima.storage.merged_log import MergedLog, find_start_position
from dejima.storage.table_definitions import (
    is_same_timeline,
    list_missing_changes,
    read_history_with_definitions,
    repeat_view_changes,
    write_definitions,
)


class ColumnChangeError(LogGapError):
    """The database has every commit of the log, but lacks a later change of its tables."""


def read_current_records(copy: ReadableLog) -> list[Record]:
    """Return the last checkpoint and the records after it."""
    segments = list_segments(copy)
    return decode_records(copy.read_segment(segments[-1].first_sequence), Record) if segments else []


def read_logged_tables(copy: ReadableLog) -> set[str] | None:
    """Return the tables that were managed at the end of `copy`, or None if it has no header."""
    headers = [record for record in read_current_records(copy) if isinstance(record, LogHeader)]
    return set(headers[-1].table_versions) if headers else None


def compute_table_versions(database: CommitStore) -> dict[str, bytes]:
    """Return a digest of each table's columns, which give the values of a row image their meaning."""
    return {
        table.name: blake2b(
            msgpack.encode([(column.name, column.declared_type) for column in table.columns]), digest_size=8
        ).digest()
        for table in database.list_tables()
    }


def list_altered_tables(old_versions: dict[str, bytes], new_versions: dict[str, bytes]) -> list[str]:
    """Return the tables that exist in both schemas, with different columns."""
    return [name for name, version in old_versions.items() if new_versions.get(name, version) != version]


def check_ancestor(database: CommitStore, history: TimelineHistory) -> None:
    """Raise `LogGapError` unless the state of `database` is one that `history` has passed through."""
    position = database.get_applied_position()
    if not history.has_state(read_history(database), position):
        raise LogGapError(f"the database is at {position=} of another timeline than the log")


def check_continuity(copy: MergedLog, stored_position: int) -> None:
    """Raise `LogGapError` unless `copy` has every commit after `stored_position`."""
    position = stored_position
    for segment in copy.select_segments(stored_position):
        if segment.start_position > position:
            raise _create_gap_error(stored_position, position + 1)
        position = max(position, segment.end_position)


def _create_gap_error(stored_position: int, missing_position: int) -> LogGapError:
    return LogGapError(
        f"the database is at position={stored_position}, but the log has no record of "
        f"position={missing_position}, so the database must come from a newer backup or snapshot"
    )


def replay_records(
    records: Iterable[Record], database: CommitStore, now: float, state: RecoveredState | None = None
) -> None:
    """Apply the commits in `records` that `database` lacks. They continue `state`, if it is given.

    Raises `LogGapError` at the first commit that does not follow the database's position or fit its schema.
    """
    stored_position = position = database.get_applied_position()
    is_whole_segment, state = state is None, state or RecoveredState()
    batches: list[tuple[LogHeader | None, list[Commit]]] = []
    for record in records:
        header = state.header
        commit = state.add_record(record)
        if commit is not None and state.position == position + 1:
            # A session of an earlier process may still commit the first one. Its own position row stops that.
            if position - stored_position < 2 or batches[-1][0] is not header:
                batches.append((header, []))
            batches[-1][1].append(commit)
            position += 1
        elif state.position > position:
            raise _create_gap_error(stored_position, position + 1)
        elif is_whole_segment and state.position == position and state.header is not None:
            last_header = batches[-1][0] if batches else None
            if state.header is not last_header:
                batches.append((state.header, []))
    for header, commits in batches:
        if header is not None:
            if not commits:
                _adopt_present_definitions(database, header)
                continue
            adopt_header(database, header, commits)
        stored_position += len(commits)
        apply_in_order(database, commits, stored_position, now)


def _adopt_present_definitions(database: CommitStore, header: LogHeader) -> None:
    """Store the definitions of `header` if `database` has them, as after a migration.

    A later header that reverts them then differs from the stored ones. Missing definitions are no error,
    because no commit depends on them.
    """
    history = read_history_with_definitions(database)
    if (
        history.definitions_version < header.history.definitions_version
        and header.table_versions.items() <= compute_table_versions(database).items()
        and not list_missing_changes(database, history, header.history)
    ):
        repeat_view_changes(database, history, header.history)
        write_definitions(database, header.history)


def adopt_header(database: CommitStore, header: LogHeader, commits: Sequence[Commit]) -> None:
    """Move `database` to the timeline of `header`, under whose schema `commits` were captured.

    A database that is on that timeline already may differ in tables that `commits` do not write: its member
    has altered those since. So may a table whose last change `header` precedes.
    Any other difference raises `LogGapError`.
    """
    versions = compute_table_versions(database)
    history = read_history_with_definitions(database)
    is_new_timeline = not is_same_timeline(history, header.history)
    conflicts = {
        name
        for name in list_altered_tables(header.table_versions, versions)
        if is_new_timeline
        and history.schema_positions.get(name, -1) <= header.history.schema_positions.get(name, -1)
    }
    if conflicts and not commits:
        raise ColumnChangeError(
            f"the database has every commit of the log, but the peer last ran with other columns in table "
            f"{', '.join(sorted(conflicts))}; give the database those columns"
        )
    if differing := {name for name, _ in header.table_versions.items() - versions.items()}:
        for commit in commits:
            for operations in iterate_operations(commit):
                conflicts |= differing.intersection(operation[0] for operation in operations)
    if conflicts:
        raise LogGapError(
            f"the database is at position={database.get_applied_position()}, and the log continues with "
            f"other columns in table {', '.join(sorted(conflicts))}; "
            "give the database the schema that it had after that position"
        )
    if changes := list_missing_changes(database, history, header.history):
        raise (LogGapError if commits else ColumnChangeError)(
            f"the database is at position={database.get_applied_position()}, and lacks schema changes that "
            f"were made there by another connection; {'; '.join(changes)}"
        )
    repeat_view_changes(database, history, header.history)
    if is_new_timeline:
        write_history(database, header.history)
    elif history.definitions_version < header.history.definitions_version:
        write_definitions(database, header.history)


def replay_segments(copy: MergedLog, database: CommitStore, now: float) -> None:
    """Advance `database` to the end of `copy`. The retention of a commit starts at the end of its segment."""
    for segment in copy.select_segments(database.get_applied_position()):
        replay_records(decode_records(segment.read_payloads(), Record), database, min(now, segment.end_time))


def list_replayed_tables(copy: MergedLog, position: int) -> set[str]:
    """Return the tables that were managed at any time since the last checkpoint before `position`."""
    records = (record for segment in read_records_after(copy, position) for record in segment)
    return {name for record in records if isinstance(record, LogHeader) for name in record.table_versions}


def list_live_transactions(copy: MergedLog, position: int) -> Iterator[str]:
    """Yield the id of each transaction that is undecided, or is committed after `position`."""
    state = RecoveredState()
    for records in read_records_after(copy, position):
        state = RecoveredState()
        yield from (commit.transaction_id for commit in map(state.add_record, records) if commit)
    yield from (record.commit.transaction_id for each in state.prepared.values() for record in each.values())


def has_schema_commit(copy: MergedLog, position: int) -> bool:
    """Return whether a migration or a table image is committed after `position`."""
    for records in read_records_after(copy, position):
        state = RecoveredState()
        for commit in map(state.add_record, records):
            if commit and state.position > position and (commit.migration or commit.table_image):
                return True
    return False


def read_records_after(copy: MergedLog, position: int) -> Iterator[list[Record]]:
    """Yield the records of each segment of `MergedLog.select_segments`."""
    for segment in copy.select_segments(position):
        yield decode_records(segment.read_payloads(), Record)


def read_start_position(copy: ReadableLog, first_sequence: int) -> int:
    """Return the position of the oldest database that a segment continues."""
    return find_start_position(decode_records(copy.read_segment(first_sequence)[:1], Record))
