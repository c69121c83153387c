"""`python -m dejima.storage.snapshot_compaction SNAPSHOT EXPIRY_JSON SEGMENT...` advances a snapshot.

It exits when its standard input closes, so it never outlives the node that started it.
"""

import gc
import os
import sys
from contextlib import closing
from pathlib import Path
from threading import Thread

from msgspec import json

from dejima.backends.sqlite.snapshots import open_snapshot
from dejima.errors import DejimaError
from dejima.protocol.records import Record
from dejima.storage.directory import read_segment_file
from dejima.storage.interface import Expiry
from dejima.storage.log import decode_records
from dejima.storage.replay import replay_records

FOLD_NICENESS = 10


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def _fold_segments(snapshot_file: str, expiry_json: str, *segment_files: str) -> None:
    Thread(target=_exit_with_parent, daemon=True).start()
    os.nice(FOLD_NICENESS)
    gc.disable()
    expiry = json.decode(expiry_json, type=Expiry)
    try:
        with closing(open_snapshot(Path(snapshot_file))) as snapshot:
            for file in segment_files:
                replay_records(decode_records(read_segment_file(Path(file)), Record), snapshot, expiry.now)
            while snapshot.expire_rows(expiry.now, expiry.retention):
                pass
            snapshot.sync_commits()
    except DejimaError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    _fold_segments(*sys.argv[1:])
