"""Passes a peer's loaded configuration and credentials to the process that replaces it."""

import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

from msgspec import Struct, json
from msgspec.structs import replace

from dejima.config.launch import Launch, PeerLaunch

_DESCRIPTOR_VARIABLE = "DEJIMA_LOADED_FILES_DESCRIPTOR"
_CREDENTIAL_FIELDS = (
    "authority_file",
    "certificate_file",
    "private_key_file",
    "client_certificate_file",
    "client_private_key_file",
)

Credentials = dict[str, bytes]
"""The contents of certificate and key files, by the field of the launch that names each."""


class LoadedFiles(Struct):
    launch: PeerLaunch
    credentials: Credentials

    def copy_credentials(self) -> PeerLaunch:
        """Return `launch` with the paths of in-memory copies of `credentials`."""
        from dejima.frontends.certificate import create_memory_file

        paths: dict[str, Any] = {name: create_memory_file(each) for name, each in self.credentials.items()}
        return replace(self.launch, **paths)


def read_credentials(launch: Launch) -> Credentials:
    credentials = {}
    for name in _CREDENTIAL_FIELDS:
        if path := getattr(launch, name, None):
            with suppress(OSError):  # Loading the TLS context reports an unreadable file.
                credentials[name] = Path(path).read_bytes()
    return credentials


def restart_process(files: LoadedFiles | None) -> NoReturn:
    """Execute this program again, in which `take_inherited_files` returns `files`."""
    import tempfile

    if files is not None:
        with tempfile.TemporaryFile(dir="/dev/shm") as file:
            file.write(json.encode(files))
            descriptor = os.dup(file.fileno())
        os.set_inheritable(descriptor, True)
        os.environ[_DESCRIPTOR_VARIABLE] = str(descriptor)
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def take_inherited_files() -> LoadedFiles | None:
    if (descriptor := os.environ.pop(_DESCRIPTOR_VARIABLE, None)) is None:
        return None
    with open(int(descriptor), "rb") as file:
        file.seek(0)
        return json.decode(file.read(), type=LoadedFiles)
