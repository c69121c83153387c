"""Records when a replica was last the primary, so that offline commands can select its directory."""

from pathlib import Path

from dejima.storage.files import replace_file

_FILE_NAME = "primary_epoch"


def store_primary_epoch(data_directory: Path, epoch: int) -> None:
    temporary_file = data_directory / f"{_FILE_NAME}.tmp"
    temporary_file.write_text(str(epoch))
    replace_file(temporary_file, data_directory / _FILE_NAME)


def read_primary_epoch(data_directory: Path) -> int:
    """Return 0 if the replica has never been the primary."""
    try:
        return int((data_directory / _FILE_NAME).read_text())
    except (FileNotFoundError, ValueError):
        return 0
