"""Replaces a node's directory with an empty one or with an earlier copy."""

import shutil
import tempfile
from collections import defaultdict
from pathlib import Path
from random import Random

MAX_COPY_COUNT = 3


class DiskCopies:
    def __init__(self, copy_directory: Path) -> None:
        """`copy_directory` must be on the file system of the nodes' directories."""
        self._copy_directory = copy_directory
        self._copies: defaultdict[Path, list[Path]] = defaultdict(list)

    def save_copy(self, directory: Path) -> None:
        """Copy `directory`, whose node must be paused or down. The first copy and the newest ones stay."""
        copies = self._copies[directory]
        copies.append(self._create_directory(directory))
        if len(copies) > MAX_COPY_COUNT:
            shutil.rmtree(copies.pop(1))

    def restore_copy(self, directory: Path, random: Random) -> None:
        self._replace_directory(directory, self._create_directory(random.choice(self._copies[directory])))

    def erase_directory(self, directory: Path) -> None:
        self._replace_directory(directory, self._create_directory())

    def _create_directory(self, source: Path | None = None) -> Path:
        self._copy_directory.mkdir(exist_ok=True)
        directory = Path(tempfile.mkdtemp(dir=self._copy_directory))
        if source is not None:
            shutil.copytree(source, directory, dirs_exist_ok=True)
        return directory

    def _replace_directory(self, directory: Path, replacement: Path) -> None:
        """Rename, so that a direct reader never opens a partly copied or partly deleted database."""
        discarded = directory.replace(self._create_directory())
        replacement.replace(directory)
        shutil.rmtree(discarded)
