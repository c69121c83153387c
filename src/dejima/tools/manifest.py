"""The layout of DIRECTORY/.run, and cluster.json, which tells clients how to reach each node."""

from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
from msgspec import Struct

from dejima.errors import DejimaError
from dejima.tools.files import write_private_file

StructT = TypeVar("StructT", bound=Struct)


class ClusterError(DejimaError):
    """A cluster cannot be started, stopped or inspected."""


class NodeEntry(Struct, kw_only=True):
    """The pid and the paths are known only on the node's own host."""

    pid: int | None = None
    host: str
    data_directory: str = ""
    log_file: str = ""


class StandbyEntry(NodeEntry, kw_only=True):
    name: str
    http_url: str
    sql_url: str
    database_url: str = ""


class PeerEntry(NodeEntry, kw_only=True):
    http_url: str
    token: str
    sql_url: str
    database_url: str = ""
    mirror: str = ""
    standbys: list[StandbyEntry] = []
    """These entries and the peer's own describe processes, any of which may be the primary."""

    @property
    def http_urls(self) -> list[str]:
        return [self.http_url, *(standby.http_url for standby in self.standbys)]

    @property
    def primary_sql_url(self) -> str:
        """A libpq URL that finds the primary."""
        if not self.standbys:
            return self.sql_url
        url = urlsplit(self.sql_url)
        hosts = [urlsplit(standby.sql_url).netloc.rpartition("@")[2] for standby in self.standbys]
        query = "&".join(filter(None, [url.query, "target_session_attrs=read-write"]))
        return url._replace(netloc=",".join([url.netloc, *hosts]), query=query).geturl()


class Manifest(Struct):
    peers: dict[str, PeerEntry] = {}
    witnesses: dict[str, NodeEntry] = {}
    mirrors: dict[str, NodeEntry] = {}
    """Mirror processes, named PEER.mirror."""
    authority_file: str = ""
    """The certificate to trust when `http_url` uses HTTPS."""

    @property
    def nodes(self) -> dict[str, NodeEntry]:
        return {**self.witnesses, **self.mirrors, **self.standbys, **self.peers}

    @property
    def standbys(self) -> dict[str, StandbyEntry]:
        return {standby.name: standby for peer in self.peers.values() for standby in peer.standbys}


class RunDirectory:
    """The generated files of the cluster of one alliance directory."""

    def __init__(self, directory: Path) -> None:
        self.path = directory.resolve() / ".run"
        self.lock_file = self.path / "lock"
        self.plan_file = self.path / "plan.json"
        self.alliance_cache_file = self.path / "alliance.json"
        self.manifest_file = self.path / "cluster.json"
        self.authority_file = self.path / "certificates" / "alliance-authority.crt"
        self.authority_key_file = self.authority_file.with_suffix(".key")

    def get_certificate_file(self, name: str) -> Path:
        return self.path / "certificates" / f"{name}.crt"

    def get_private_key_file(self, name: str) -> Path:
        return self.path / "certificates" / f"{name}.key"

    def get_launch_file(self, name: str) -> Path:
        return self.path / "launch" / f"{name}.json"

    def get_log_file(self, name: str) -> Path:
        return self.path / "logs" / f"{name}.log"

    def get_pid_file(self, name: str) -> Path:
        return self.path / "pids" / f"{name}.pid"


def read_generated_file(file: Path, struct_type: type[StructT]) -> StructT:
    try:
        return msgspec.json.decode(file.read_bytes(), type=struct_type)
    except FileNotFoundError:
        raise ClusterError(f"{file} does not exist; `dejima cluster up` creates it") from None
    except msgspec.DecodeError as error:
        raise ClusterError(f"{file} is corrupt ({error}); delete it and run `dejima cluster up`") from None


def write_generated_file(file: Path, value: Struct, *, durable: bool = True) -> None:
    write_private_file(file, msgspec.json.format(msgspec.json.encode(value)) + b"\n", durable=durable)


def read_manifest(directory: Path) -> Manifest:
    """Read cluster.json. `authority_file` is valid even if `directory` was copied from another machine."""
    run_directory = RunDirectory(directory)
    manifest = read_generated_file(run_directory.manifest_file, Manifest)
    manifest.authority_file = str(run_directory.authority_file)
    return manifest
