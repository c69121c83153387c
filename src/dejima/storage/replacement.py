"""Replaces the contents of a member's SQLite file, and keeps the previous ones."""

from collections.abc import Callable
from glob import escape
from itertools import count
from pathlib import Path

from dejima.backends.sqlite.schema import read_definitions
from dejima.backends.sqlite.snapshots import overwrite_database
from dejima.storage.files import create_directory, replace_file, sync_path
from dejima.storage.mirror import SQLITE_SIDECAR_SUFFIXES

_SUFFIXES = ("", *SQLITE_SIDECAR_SUFFIXES)


def replace_database(database_path: Path, write_copy: Callable[[Path], object]) -> Path | None:
    """Install the file that `write_copy` creates. Return the path at which any previous one is kept."""
    create_directory(database_path.parent)
    staging_path = Path(f"{database_path}.restoring")
    remove_database(staging_path)
    write_copy(staging_path)
    replaced_path = keep_database(database_path)
    if replaced_path.exists():
        install_database(staging_path, database_path)
    else:
        _rename_database(database_path, replaced_path)
        replace_file(staging_path, database_path)
    return replaced_path if replaced_path.exists() else None


def keep_database(database_path: Path) -> Path:
    """Copy the file to a new path with `.replaced`, and return that. A damaged file is not copied."""
    replaced_path = _choose_replaced_path(database_path)
    if read_definitions(database_path):
        replaced_path.touch(0o600)
        is_copied = False
        try:
            is_copied = overwrite_database(database_path, replaced_path)
        finally:
            if not is_copied:
                remove_database(replaced_path)
        sync_path(database_path.parent)
    return replaced_path


def install_database(
    staging_path: Path, database_path: Path, before_change: Callable[[], None] = lambda: None
) -> None:
    """Move the contents of `staging_path` into `database_path`, after one or two calls of `before_change`.

    A usable file is overwritten in one transaction. After a rename, the member's open connections would
    silently continue with the deleted file.
    """
    if read_definitions(database_path) and overwrite_database(staging_path, database_path, before_change):
        remove_database(staging_path)
    else:
        before_change()
        remove_database(database_path)
        sync_path(database_path.parent)
        replace_file(staging_path, database_path)


def list_replaced_databases(database_path: Path) -> list[Path]:
    """Return the paths that `replace_database` has used, also those of which only a sidecar file exists."""
    names = {path.name for path in database_path.parent.glob(f"{escape(database_path.name)}.replaced*")}
    for suffix in SQLITE_SIDECAR_SUFFIXES:
        names = {name.removesuffix(suffix) for name in names}
    prefix = f"{database_path.name}.replaced"
    return [
        database_path.with_name(name)
        for name in sorted(names)
        if name == prefix or name.removeprefix(prefix).isdecimal()
    ]


def list_database_files(path: Path) -> list[Path]:
    return [Path(f"{path}{suffix}") for suffix in _SUFFIXES]


def remove_database(path: Path) -> None:
    for file in list_database_files(path):
        file.unlink(missing_ok=True)


def _choose_replaced_path(database_path: Path) -> Path:
    used_paths = list_replaced_databases(database_path)
    paths = (Path(f"{database_path}.replaced{number if number > 1 else ''}") for number in count(1))
    return next(path for path in paths if path not in used_paths)


def _rename_database(source: Path, destination: Path) -> None:
    for old, new in zip(list_database_files(source), list_database_files(destination), strict=True):
        if old.exists():
            old.replace(new)
    sync_path(source.parent)
