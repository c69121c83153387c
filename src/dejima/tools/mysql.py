"""Runs a local MySQL or MariaDB server on a loopback port, and creates the members' databases there."""

import getpass
import hmac
import os
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Mapping
from contextlib import closing, suppress
from functools import cache
from hashlib import sha256
from importlib.util import find_spec
from pathlib import Path
from typing import Any
from urllib.parse import quote

import psutil

from dejima.errors import DatabaseUnavailableError, DejimaError
from dejima.sql.text import quote_name
from dejima.storage.files import create_directory, replace_file
from dejima.tools.files import write_private_file
from dejima.tools.ports import allocate_ports, is_port_free

ADMINISTRATOR = "dejima"
START_TIMEOUT_SECONDS = 600
CLUSTER_SETTINGS = {"max_connections": 3000, "innodb_buffer_pool_size": "1G", "table_open_cache": 8000}
"""One server holds the databases of all members on a host."""
SCRATCH_SETTINGS = {"max_connections": 1000, "innodb_flush_method": "nosync", "performance_schema": "OFF"}
_COMMON_OPTIONS = (
    "--skip-log-bin",
    "--skip-name-resolve",
    "--loose-mysqlx=OFF",
    "--character-set-server=utf8mb4",
)
_ACCOUNTS_SQL = f"""CREATE USER IF NOT EXISTS {ADMINISTRATOR}@'127.0.0.1' IDENTIFIED BY '{{password}}';
GRANT ALL ON *.* TO {ADMINISTRATOR}@'127.0.0.1' WITH GRANT OPTION;
DROP USER IF EXISTS root@localhost;
"""


def start_server(directory: Path, port: int, settings: Mapping[str, object]) -> None:
    """Start the server in `directory`, which is created on first use, and wait until it is ready."""
    if find_spec("pymysql") is None:
        raise DejimaError("the MySQL driver is not installed; pip install 'dejima-peer[mysql]'")
    if not (directory / "data").exists():
        _initialize_server(directory)
    directory = directory.resolve()
    write_private_file(directory / "port", str(port).encode())
    options = {
        "datadir": directory / "data",
        "tmpdir": directory,
        "bind_address": "127.0.0.1",
        "port": port,
        "socket": "server.sock",  # The server resolves it in `datadir`, whose path may be too long for one.
        "pid_file": directory / "server.pid",
        "init_file": directory / "accounts.sql",
        **settings,
    }
    for name in ("server.pid", "data/server.sock.lock"):  # After a crash, these may name another process.
        (directory / name).unlink(missing_ok=True)
    arguments = [*_COMMON_OPTIONS, *(f"--{name}={value}" for name, value in options.items())]
    with (directory / "server.log").open("ab") as log:
        process = subprocess.Popen(
            [*_build_command(), *arguments],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        with suppress(DatabaseUnavailableError):
            run_sql(get_database_url(directory, ""), "DO 0")
            return
        time.sleep(0.05)
    process.kill()
    raise DejimaError(f"the MySQL server did not start; see {directory / 'server.log'}")


def stop_server(directory: Path, signal_number: int = signal.SIGTERM) -> None:
    """Stop the server, if it runs. After SIGKILL, its next start is a crash recovery."""
    if process := find_server_process(directory):
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
            while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                time.sleep(0.02)


def find_server_process(directory: Path) -> psutil.Process | None:
    """After a power loss, the pid file may be incomplete or name an unrelated process."""
    with suppress(FileNotFoundError, ValueError, psutil.Error):
        process = psutil.Process(int((directory / "server.pid").read_text()))
        if f"--pid_file={directory.resolve() / 'server.pid'}" in process.cmdline():
            return process
    return None


def ensure_server(directory: Path, settings: Mapping[str, object] = CLUSTER_SETTINGS) -> None:
    """Start the server unless it runs, on its previous port unless another program has taken that."""
    if find_server_process(directory) is None:
        port_file = directory / "port"
        port = int(port_file.read_text() or 0) if port_file.exists() else 0
        start_server(directory, port if port and is_port_free(port) else allocate_ports(1)[0], settings)


def get_database_url(directory: Path, name: str, user: str = ADMINISTRATOR, password: str = "") -> str:
    """`password` defaults to that of the administrator."""
    password, port = password or (directory / "password").read_text(), (directory / "port").read_text()
    return f"mysql://{user}:{password}@127.0.0.1:{port}/{quote(name)}"


def get_database_name(member: str) -> str:
    """The prefix avoids the server's own databases. The digest keeps a long name unique."""
    suffix = f"_{sha256(member.encode()).hexdigest()[:8]}" if len(member) > 40 else ""
    return f"member_{member[:40]}{suffix}"


def create_member_database(directory: Path, member: str, options_sql: str = "") -> str:
    """Create the database of `member` on the running server. Return a URL whose account can use no other."""
    name, user = get_database_name(member), f"peer_{sha256(member.encode()).hexdigest()[:16]}"
    password = hmac.new((directory / "password").read_bytes(), member.encode(), sha256).hexdigest()
    pattern, account = name.replace("_", r"\_"), f"{user}@'127.0.0.1'"
    run_sql(
        get_database_url(directory, ""),
        f"CREATE DATABASE IF NOT EXISTS {quote_name(name)} {options_sql};"
        f"CREATE USER IF NOT EXISTS {account} IDENTIFIED BY '{password}';"
        f"GRANT ALL ON {quote_name(pattern)}.* TO {account}",
    )
    return get_database_url(directory, name, user, password)


def run_sql(url: str, sql: str) -> list[Any]:
    """Run the statements of `sql` on a new connection, and return the rows of the last."""
    from dejima.backends.mysql.connection import Connection

    with closing(Connection(url)) as connection:
        return list(connection.fetch_rows(sql))


@cache
def get_server_path() -> Path:
    if path := shutil.which("mysqld", path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin"])):
        return Path(path)
    raise DejimaError("install MySQL 8.4 or MariaDB 10.11 or later, with mysqld on PATH")


@cache
def is_mariadb() -> bool:
    return b"MariaDB" in subprocess.check_output([get_server_path(), "--no-defaults", "--version"])


def _build_command() -> list[str]:
    return [str(get_server_path()), "--no-defaults", f"--user={getpass.getuser()}"]


def _initialize_server(directory: Path) -> None:
    """The directory `data` appears only when it is complete."""
    create_directory(directory)
    directory.chmod(0o700)
    shutil.rmtree(new_directory := directory.resolve() / "data.new", ignore_errors=True)
    write_private_file(directory / "password", (password := secrets.token_hex(16)).encode())
    write_private_file(directory / "accounts.sql", _ACCOUNTS_SQL.format(password=password).encode())
    if is_mariadb():
        prefix = get_server_path().resolve().parents[1]
        command = [
            f"{prefix}/bin/mariadb-install-db",
            "--no-defaults",
            "--skip-test-db",
            "--skip-name-resolve",
        ]
    else:
        command = [*_build_command(), "--initialize-insecure"]
    options = [f"--datadir={new_directory}", f"--tmpdir={new_directory.parent}"]
    result = subprocess.run([*command, *options], capture_output=True, text=True)
    if result.returncode != 0:
        raise DejimaError(f"creating the MySQL server in {directory} failed: {result.stderr.strip()}")
    replace_file(new_directory, directory / "data")
