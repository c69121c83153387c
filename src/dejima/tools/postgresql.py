"""Runs a local PostgreSQL server on a loopback port."""

import os
import secrets
import shutil
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from importlib.util import find_spec
from pathlib import Path
from urllib.parse import quote

from dejima.errors import DejimaError
from dejima.sql.text import quote_name, quote_text
from dejima.storage.files import create_directory, replace_file
from dejima.tools.files import write_private_file
from dejima.tools.ports import allocate_ports, is_port_free

_UNREADABLE_TABLES_SQL = """SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't'
AND NOT (has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))
AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = pg_class.oid AND deptype = 'e')"""
"""A peer's role needs no access to the tables that it does not manage, but pg_dump would lock them."""
_LOCALE_OPTIONS_SQL = """SELECT format(
    'TEMPLATE template0 ENCODING %L LC_COLLATE %L LC_CTYPE %L',
    pg_encoding_to_char(encoding), datcollate, datctype
) || CASE datlocprovider
    WHEN 'i' THEN format(' LOCALE_PROVIDER icu ICU_LOCALE %L',
        coalesce(j ->> 'datlocale', j ->> 'daticulocale'))
    WHEN 'b' THEN format(' LOCALE_PROVIDER builtin BUILTIN_LOCALE %L', j ->> 'datlocale') ELSE ''
END || coalesce(' ICU_RULES ' || quote_literal(j ->> 'daticurules'), '')
FROM pg_database AS d, to_jsonb(d) AS j WHERE datname = current_database()"""
"""The columns that are read as JSON exist only in some server versions."""
SUPERUSER = "dejima"
SERVICE_ACCOUNT = "postgres"
"""The operating-system user and group of a server that root starts: PostgreSQL refuses to run as root."""
SOCKET_DIRECTORY = "@dejima"
"""An abstract socket leaves no file behind."""
CLUSTER_SETTINGS = {
    "max_prepared_transactions": 1000,
    "max_connections": 3000,
    "shared_buffers": "1GB",
    "max_wal_size": "4GB",
}
"""One server holds the databases of all members on a host."""


def start_server(directory: Path, port: int, settings: Mapping[str, object] | None = None) -> str:
    """Start the server in `directory`, which is created on first use, and return its superuser's URL."""
    if not (directory / "data").exists():
        _initialize_server(directory, durable=(settings or {}).get("fsync") != "off")
    settings = {
        "listen_addresses": "127.0.0.1",
        "port": port,
        "unix_socket_directories": SOCKET_DIRECTORY,
        **(settings or {}),
    }
    lines = (f"{name} = '{value}'\n" for name, value in settings.items())
    (directory / "data" / "postgresql.auto.conf").write_text("".join(lines))
    write_private_file(directory / "port", str(port).encode())
    if not is_server_running(directory):  # The server refuses a pid file that is empty or has a reused pid.
        (directory / "data" / "postmaster.pid").unlink(missing_ok=True)
    _run_server_program(directory, "pg_ctl", "start", "--wait", "--log={directory}/server.log")
    return get_database_url(directory, "postgres")


def stop_server(directory: Path, mode: str = "fast") -> None:
    """Stop the server, if it runs. With `mode="immediate"`, its next start is a crash recovery."""
    if is_server_running(directory):
        _run_server_program(directory, "pg_ctl", "stop", "--wait", "--timeout=600", f"--mode={mode}")


def is_server_running(directory: Path) -> bool:
    """After a power loss, the pid file may be incomplete or name an unrelated process."""
    import psutil

    try:
        pid, _, _, port, *_ = (directory / "data" / "postmaster.pid").read_text().splitlines()
        return psutil.Process(int(pid)).name() == "postgres" and not is_port_free(int(port))
    except (FileNotFoundError, ValueError, psutil.NoSuchProcess):
        return False


def read_password(directory: Path) -> str:
    return (directory / "password").read_text()


def get_database_url(directory: Path, name: str, user: str = SUPERUSER, password: str = "") -> str:
    """`password` defaults to that of the superuser."""
    password, port = password or read_password(directory), (directory / "port").read_text()
    return f"postgresql://{user}:{password}@127.0.0.1:{port}/{quote(name)}"


def select_unix_socket(url: str) -> str:
    """Return a URL with which libpq avoids TCP, which takes a fifth of the CPU time of a short statement."""
    return f"{url}?host={quote(SOCKET_DIRECTORY)}"


def create_database(directory: Path, name: str, *, durable: bool = True, options_sql: str = "") -> str:
    """Return the URL of database `name`. Create it and start the server, on its previous port, if needed."""
    if find_spec("psycopg") is None:
        raise DejimaError("the PostgreSQL driver is not installed; pip install 'dejima-peer[postgres]'")
    if not is_server_running(directory):
        start_server(directory, _choose_port(directory), CLUSTER_SETTINGS if durable else {"fsync": "off"})
    command = quote_text(f"CREATE DATABASE {quote_name(name)} {options_sql}")
    is_missing = f"NOT EXISTS (SELECT FROM pg_database WHERE datname = {quote_text(name)})"
    run_script(get_database_url(directory, "postgres"), f"SELECT {command} WHERE {is_missing} \\gexec")
    return get_database_url(directory, name)


def copy_schema(source_url: str, directory: Path, name: str, *, copies_rows: bool = False) -> str:
    """Create database `name` with the schema, and optionally the rows, of `source_url`. Return its URL.

    A copy with rows also has the source's locale, which must therefore be installed on this machine.
    """
    options = ["--no-owner", "--no-privileges", "--no-tablespaces", "--no-subscriptions"]
    options += [] if copies_rows else ["--schema-only"]
    unreadable_tables = run_script(source_url, _UNREADABLE_TABLES_SQL).splitlines()
    options += [f"--exclude-table={table}" for table in unreadable_tables]
    schema_sql = _run_client_program("pg_dump", source_url, *options)
    schema_sql += "".join(f"CREATE TABLE {table} ();" for table in unreadable_tables)
    # Row-security policies name roles.
    roles_sql = run_script(
        source_url,
        "SELECT format('CREATE ROLE %I;', rolname) FROM pg_roles "
        f"WHERE rolname !~ '^pg_' AND rolname <> '{SUPERUSER}'",
    )
    settings_sql = run_script(
        source_url,
        "SELECT format('SELECT set_config(%L, %L, false); ALTER DATABASE %I SET %1$s FROM CURRENT;', "
        f"name, setting, {quote_text(name)}) FROM pg_settings WHERE name IN ('search_path', 'TimeZone')",
    )
    locale_sql = run_script(source_url, _LOCALE_OPTIONS_SQL) if copies_rows else ""
    url = create_database(directory, name, durable=False, options_sql=locale_sql)
    run_script(url, roles_sql + settings_sql + schema_sql)
    return url


def run_script(url: str, sql: str) -> str:
    """Run `sql` in psql, and return the rows that it prints."""
    options = ["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]
    return _run_client_program("psql", url, *options, input_text=sql)


@cache
def get_program_path(program: str) -> str:
    try:
        return f"{subprocess.check_output(['pg_config', '--bindir'], text=True).strip()}/{program}"
    except (OSError, subprocess.CalledProcessError) as error:
        raise DejimaError(f"install PostgreSQL 15 or later, with pg_config on PATH: {error}") from error


def _choose_port(directory: Path) -> int:
    """Return the server's previous port, unless it is unknown or another program has taken it."""
    with suppress(FileNotFoundError, ValueError):
        if is_port_free(port := int((directory / "port").read_text())):
            return port
    return allocate_ports(1)[0]


def _initialize_server(directory: Path, *, durable: bool) -> None:
    """The directory `data` appears only when it is complete."""
    create_directory(directory)
    shutil.rmtree(directory / "data.new", ignore_errors=True)
    write_private_file(directory / "password", secrets.token_hex(16).encode())
    if os.geteuid() == 0:
        for path in (directory, directory / "password"):
            shutil.chown(path, SERVICE_ACCOUNT)
    options = [f"--username={SUPERUSER}", "--auth=scram-sha-256", "--pwfile={directory}/password"]
    options += [] if durable else ["--no-sync"]
    _run_server_program(directory, "initdb", *options, "--encoding=UTF8", "--locale=C", data_name="data.new")
    replace_file(directory / "data.new", directory / "data")


def _run_client_program(program: str, url: str, *arguments: str, input_text: str = "") -> str:
    from psycopg.conninfo import conninfo_to_dict, make_conninfo

    # Other users can read a command line, but not an environment.
    parameters = conninfo_to_dict(url, client_encoding="UTF8")
    password = parameters.pop("password", None)
    result = subprocess.run(
        [
            get_program_path(program),
            "--no-password",
            f"--dbname={make_conninfo('', **parameters)}",
            *arguments,
        ],
        env=os.environ | ({"PGPASSWORD": str(password)} if password else {}),
        input=input_text,
        capture_output=True,
        encoding="utf-8",
    )
    if result.returncode != 0:
        raise DejimaError(f"{program} failed: {result.stderr.strip()}")
    return result.stdout


def _run_server_program(directory: Path, program: str, *arguments: str, data_name: str = "data") -> None:
    """`{directory}` in `arguments` stands for `directory`.

    `SERVICE_ACCOUNT` reaches the directory through an inherited descriptor, so its parents can stay private.
    """
    account = SERVICE_ACCOUNT if os.geteuid() == 0 else None
    descriptor = os.open(directory, os.O_RDONLY)
    path = f"/proc/self/fd/{descriptor}" if account else directory.resolve()
    options = [argument.format(directory=path) for argument in arguments]
    try:
        result = subprocess.run(
            [get_program_path(program), f"--pgdata={path}/{data_name}", *options],
            cwd="/",
            user=account,
            group=account,
            extra_groups=[] if account else None,
            pass_fds=[descriptor],
            capture_output=True,
            text=True,
        )
    finally:
        os.close(descriptor)
    if result.returncode != 0:
        raise DejimaError(f"{program} failed in {directory}: {result.stderr.strip()}")
