"""Copies and replaces the parts of a peer's storage, as disk snapshots and database dumps do."""

import os
import shutil
import subprocess
from contextlib import suppress
from functools import cache
from pathlib import Path
from urllib.parse import urlsplit

import psycopg

from tests.support.clusters import wait_until

SQLITE_PREFIX = "sqlite:///"


@cache
def _get_program_directory():
    return Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())


def wait_until_archived(directory, text):
    """Wait until no live log segment has `text`. A write is in several if one ends during its commit."""

    def is_archived():
        with suppress(FileNotFoundError):
            return not any(text.encode() in path.read_bytes() for path in Path(directory).rglob("log/*.log"))

    wait_until(is_archived)


class DirectoryPart:
    """The entries of `directory` that match `pattern`."""

    def __init__(self, directory, pattern="*"):
        self._directory, self._pattern = Path(directory), pattern

    def save_copy(self, destination):
        _copy_entries(self._directory, destination, self._pattern)
        return destination

    def restore_copy(self, source):
        """With None, leave the part empty."""
        for path in self._directory.glob(self._pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        if source is not None:
            _copy_entries(source, self._directory, self._pattern)


class PostgresqlPart:
    def __init__(self, url):
        self._url = url

    def save_copy(self, destination):
        subprocess.run([_get_program_directory() / "pg_dump", "-f", destination, self._url], check=True)
        return destination

    def restore_copy(self, source):
        with psycopg.connect(self._url, autocommit=True) as connection:
            connection.execute("DROP SCHEMA IF EXISTS dejima_internal, public CASCADE; CREATE SCHEMA public")
        if source is not None:
            options = ["-Xq", "--set=ON_ERROR_STOP=1", "-f", source, self._url]
            subprocess.run(
                [_get_program_directory() / "psql", *options], check=True, stdout=subprocess.DEVNULL
            )


class MysqlPart:
    def __init__(self, url):
        self._url = urlsplit(url)

    def _run_client(self, program, *arguments, **options):
        url = self._url
        login = ["--no-defaults", f"--host={url.hostname}", f"--port={url.port}", f"--user={url.username}"]
        environment = os.environ | {"MYSQL_PWD": url.password}
        subprocess.run([program, *login, *arguments], env=environment, check=True, **options)

    def save_copy(self, destination):
        options = ["--single-transaction", "--routines", "--no-tablespaces", f"--result-file={destination}"]
        self._run_client("mysqldump", *options, self._url.path[1:])
        return destination

    def restore_copy(self, source):
        name = self._url.path[1:]
        self._run_client("mysql", f"--execute=DROP DATABASE {name}; CREATE DATABASE {name}")
        if source is not None:
            self._run_client("mysql", name, input=source.read_bytes())


def list_storage_parts(cluster, peer):
    """Return the "database", the "log" and, if there is one, the "mirror" of `peer`."""
    entry, nodes = cluster.manifest.peers[peer], cluster.manifest.nodes
    parts = {"log": DirectoryPart(entry.data_directory, "log")}
    if entry.database_url.startswith(SQLITE_PREFIX):
        path = Path(entry.database_url.removeprefix(SQLITE_PREFIX))
        parts["database"] = DirectoryPart(path.parent, f"{path.name}*")
    else:
        part_type = MysqlPart if entry.database_url.startswith("mysql") else PostgresqlPart
        parts["database"] = part_type(entry.database_url)
    if f"{peer}.mirror" in nodes:
        parts["mirror"] = DirectoryPart(nodes[f"{peer}.mirror"].data_directory)
    elif entry.mirror != "none":
        parts["mirror"] = DirectoryPart(entry.mirror)
    return parts


def _copy_entries(source, destination, pattern):
    destination.mkdir(parents=True, exist_ok=True)
    for path in source.glob(pattern):
        (shutil.copytree if path.is_dir() else shutil.copy)(path, destination / path.name)
