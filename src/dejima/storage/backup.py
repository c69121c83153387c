"""Backups of a SQLite member: a directory with one committed state of its database, and a manifest."""

import hashlib
import shutil
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec

from dejima.backends.sqlite.snapshots import copy_database, open_snapshot
from dejima.engine.commits.timelines import read_history
from dejima.errors import FormatVersionError, StorageError
from dejima.storage.files import create_directory, replace_file
from dejima.storage.replacement import replace_database

BACKUP_FORMAT_VERSION = 1
MANIFEST_FILE_NAME = "backup.json"
DATABASE_FILE_NAME = "database.db"


class _Versioned(msgspec.Struct):
    format_version: int


class BackupManifest(_Versioned):
    owner: str
    position: int
    sha256: str
    timeline: str = "0"
    """For the operator. Recovery reads the timeline from the database."""


def create_backup(database_path: Path, owner: str, directory: Path) -> BackupManifest:
    """Copy a database that may be in use. The manifest is written last, so it marks a complete backup."""
    if directory.exists() and any(directory.iterdir()):
        raise StorageError(f"{directory} is not empty; give each backup a new directory")
    if not database_path.exists():
        raise StorageError(f"{database_path} does not exist; start the peer, or pass --data-directory")
    create_directory(directory)
    copy_path = directory / DATABASE_FILE_NAME
    copy_path.touch(0o600)
    copy_database(database_path, copy_path)
    with closing(open_snapshot(copy_path)) as snapshot:
        position = snapshot.get_applied_position()
        timeline = f"{read_history(snapshot).find_timeline(position):x}"
    manifest = BackupManifest(BACKUP_FORMAT_VERSION, owner, position, _compute_checksum(copy_path), timeline)
    staging_path = directory / f"{MANIFEST_FILE_NAME}.tmp"
    staging_path.write_bytes(msgspec.json.format(msgspec.json.encode(manifest)))
    replace_file(staging_path, directory / MANIFEST_FILE_NAME)
    return manifest


def restore_backup(directory: Path, owner: str, database_path: Path) -> tuple[BackupManifest, Path | None]:
    """Replace the database of a stopped peer, and also return the path at which the previous one is kept.

    A backup that fails a check changes nothing.
    """
    manifest, copy_path = _read_manifest(directory / MANIFEST_FILE_NAME), directory / DATABASE_FILE_NAME
    if manifest.owner != owner:
        raise StorageError(f"the backup {directory} belongs to {manifest.owner!r}, not to {owner!r}")
    if _compute_checksum(copy_path) != manifest.sha256:
        raise StorageError(f"{copy_path} does not match the sha256 in {MANIFEST_FILE_NAME}")
    return manifest, replace_database(database_path, partial(shutil.copyfile, copy_path))


def _read_manifest(file: Path) -> BackupManifest:
    try:
        content = file.read_bytes()
        format_version = msgspec.json.decode(content, type=_Versioned).format_version
        if format_version != BACKUP_FORMAT_VERSION:
            raise FormatVersionError(str(file), format_version, BACKUP_FORMAT_VERSION)
        return msgspec.json.decode(content, type=BackupManifest)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        raise StorageError(f"{file.parent} is not a complete backup: {error}") from error


def _compute_checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
