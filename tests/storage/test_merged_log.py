"""A replay selects the segments of the log's own history from the archives of all copies."""

from contextlib import closing

import pytest
from msgspec import msgpack

from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.interface import Commit
from dejima.protocol.records import LogHeader, PeerCheckpoint, Written
from dejima.storage.directory import LogDirectory
from dejima.storage.merged_log import MergedLog
from dejima.storage.replay import list_live_transactions

OLD_HISTORY = TimelineHistory(b"installation").begin_timeline(0)
NEW_HISTORY = OLD_HISTORY.begin_timeline(1)


def install_segment(copy, sequence, history, position, transaction_ids=()):
    """Add a live segment, and archive the previous one."""
    records = [LogHeader(history, {}, float(sequence)), PeerCheckpoint(position, 0, {}, [])]
    for index, transaction_id in enumerate(transaction_ids, 1):
        records.append(Written(position=position + index, commit=Commit(transaction_id, [], [])))
    copy.install_segment(sequence, [msgpack.encode([records])])
    copy.release_segments(copy.list_closed_segments(), float(sequence))


@pytest.mark.parametrize("abandoned_ids", [[], ["abandoned"], ["abandoned"] * 3])
def test_replay_skips_the_abandoned_segments_of_a_former_primary(tmp_path, abandoned_ids):
    with (
        closing(LogDirectory(tmp_path / "former", "a")) as former,
        closing(LogDirectory(tmp_path / "successor", "a")) as successor,
    ):
        install_segment(former, 0, OLD_HISTORY, 0, ["first"])
        install_segment(former, 1, OLD_HISTORY, 1, abandoned_ids)
        install_segment(former, 2, OLD_HISTORY, 1 + len(abandoned_ids))
        install_segment(successor, 1, NEW_HISTORY, 1, ["second"])
        install_segment(successor, 2, NEW_HISTORY, 2, ["third"])
        for copy in (former, successor):
            install_segment(copy, 3, NEW_HISTORY, 3)

        assert list(list_live_transactions(MergedLog(former, successor), 0)) == ["first", "second", "third"]
