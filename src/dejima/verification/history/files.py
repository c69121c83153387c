"""Observations on disk. Each recorder has its own file, so histories of several hosts merge by copying."""

import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from dejima.verification.history.records import HistoryError, Observation

Recorder = Callable[[Observation], object]


@contextmanager
def open_recorder(history_directory: Path) -> Iterator[Recorder]:
    """Yield a function that appends to a new file without buffering, since a fault may kill the recorder."""
    history_directory.mkdir(parents=True, exist_ok=True)
    with (history_directory / f"observations-{secrets.token_hex(6)}.jsonl").open("xb", buffering=0) as file:
        yield lambda observation: file.write(msgspec.json.encode(observation) + b"\n")


def read_observations(history_directory: Path) -> Iterator[Observation]:
    """Yield the observations at any depth of `history_directory`, without a file's unfinished last line."""
    decoder = msgspec.json.Decoder(Observation)
    for path in sorted(history_directory.rglob("observations-*.jsonl")):
        with path.open("rb") as lines:
            try:
                yield from (decoder.decode(line) for line in lines if line.endswith(b"\n"))
            except msgspec.DecodeError as error:
                raise HistoryError(f"{path} is corrupt: {error}") from None
