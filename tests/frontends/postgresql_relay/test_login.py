"""A session logs in wherever libpq can, and verifies the server as libpq does."""

import asyncio
import shutil
import subprocess
from contextlib import closing, suppress

import psycopg
import pytest
import uvloop
from psycopg.conninfo import make_conninfo

from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.backends.postgresql.sessions.login import Endpoint
from dejima.backends.postgresql.sessions.roles import RoleLoginError, verify_role
from dejima.sql import wire
from dejima.tools import postgresql
from dejima.tools.ports import allocate_ports

METHODS = ("trust", "password", "md5", "scram-sha-256")
PASSWORD = "pa\N{COMBINING DIAERESIS}ss\N{NO-BREAK SPACE}word"


def create_certificate(path):
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=localhost", "-keyout", f"{path}.key"]
    subprocess.run([*command, "-out", f"{path}.crt"], check=True, capture_output=True)


@pytest.fixture(scope="module")
def server_directory(tmp_path_factory):
    directory, [port] = tmp_path_factory.mktemp("tls"), allocate_ports(1)
    with psycopg.connect(postgresql.start_server(directory, port, {"fsync": "off"})) as connection:
        for method in METHODS:
            encryption = "md5" if method == "md5" else "scram-sha-256"
            connection.execute(f"SET password_encryption = '{encryption}'")
            connection.execute(f"CREATE USER \"{method}\" PASSWORD '{PASSWORD}'")
    postgresql.stop_server(directory)
    data_directory = directory / "data"
    create_certificate(data_directory / "server")
    for name in ("server.key", "server.crt"):
        shutil.chown(data_directory / name, data_directory.owner())
    (data_directory / "pg_hba.conf").write_text(
        "".join(f"host all {name} 127.0.0.1/32 {name}\n" for name in METHODS)
    )
    postgresql.start_server(directory, port, {"fsync": "off", "ssl": "on"})
    yield directory
    postgresql.stop_server(directory, "immediate")


def create_endpoint(directory, **options):
    url = make_conninfo(
        postgresql.get_database_url(directory, "postgres"), **{"password": PASSWORD} | options
    )
    with psycopg.connect(url) as connection:
        return Endpoint(connection.pgconn, url)


async def fetch_identity(endpoint):
    """Return the user and whether it uses TLS, and the SQLSTATE of a statement that is then canceled."""
    connection, event = SessionConnection(endpoint, None), asyncio.Event()
    connection.on_event = event.set

    async def wait_for_response():
        while connection.is_running:
            event.clear()
            await event.wait()

    await connection.start_login({})
    await wait_for_response()
    connection.send_calls(
        [wire.build_call(b"SELECT user, ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()")]
    )
    await wait_for_response()
    rows = connection.rows
    connection.send_calls([wire.build_call(b"SELECT pg_sleep(30)")])
    connection.cancel_request()
    await wait_for_response()
    connection.close()
    return rows, (connection.error or {}).get(b"C")


@pytest.mark.parametrize("sslmode", ["disable", "require"])
@pytest.mark.parametrize("method", METHODS)
def test_session_logs_in_and_cancels(server_directory, method, sslmode):
    endpoint = create_endpoint(server_directory, user=method, sslmode=sslmode)
    expected_row = [method.encode(), b"t" if sslmode == "require" else b"f"]
    assert uvloop.run(fetch_identity(endpoint)) == ([expected_row], b"57014")


def test_session_refuses_a_server_that_the_root_certificate_does_not_cover(server_directory, tmp_path):
    root_file = shutil.copy(server_directory / "data" / "server.crt", tmp_path / "root.crt")
    options = {
        "host": "localhost",
        "hostaddr": "127.0.0.1",
        "sslmode": "verify-full",
        "sslrootcert": root_file,
    }
    first, second = (create_endpoint(server_directory, user="trust", **options) for _ in range(2))
    assert uvloop.run(fetch_identity(first))[0] == [[b"trust", b"t"]]

    create_certificate(tmp_path / "root")
    with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
        uvloop.run(fetch_identity(second))


@pytest.mark.parametrize("method", METHODS)
def test_client_role_is_accepted_only_if_the_server_verifies_its_password(server_directory, method):
    async def log_in(password):
        endpoint = create_endpoint(server_directory, user="md5").copy_for_user(method, password.encode())
        with closing(SessionConnection(endpoint, None)) as connection, suppress(RoleLoginError):
            return await verify_role(connection, method, {})

    assert uvloop.run(log_in("wrong")) is None
    assert uvloop.run(log_in(PASSWORD)) == (None if method == "trust" else (method, {}))


@pytest.mark.parametrize("method", METHODS[1:])
def test_session_reads_the_password_file_at_each_login(server_directory, tmp_path, method):
    def write_password(password):
        password_file.write_text(f"*:*:*:{method}:{password}\n")

    def set_password(password):
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(f"SET password_encryption = '{'md5' if method == 'md5' else METHODS[-1]}'")
            connection.execute(f"ALTER USER CURRENT_USER PASSWORD '{password}'")
        write_password(password)

    (password_file := tmp_path / "pgpass").touch(0o600)
    write_password(PASSWORD)
    options = {"user": method, "password": "", "passfile": str(password_file)}
    url = make_conninfo(postgresql.get_database_url(server_directory, "postgres"), **options)
    endpoint = create_endpoint(server_directory, **options)
    for password in ("second", PASSWORD):
        set_password(password)
        assert uvloop.run(fetch_identity(endpoint))[0] == [[method.encode(), b"t"]]


@pytest.mark.parametrize("requirement", ["scram-sha-256", "md5,scram-sha-256", "!password", "!md5,!none"])
@pytest.mark.parametrize("method", METHODS)
def test_session_accepts_the_authentication_methods_that_libpq_does(server_directory, method, requirement):
    """The server asks the peer's role for `method` only after the peer has connected."""
    endpoint = create_endpoint(server_directory, user=METHODS[-1], require_auth=requirement)
    endpoint._user = endpoint._identity[b"user"] = method.encode()
    try:
        create_endpoint(server_directory, user=method, require_auth=requirement)
        expected_rows = [[method.encode(), b"t"]]
    except psycopg.OperationalError:
        expected_rows = []
    actual_rows = []
    with suppress(OSError):
        actual_rows = uvloop.run(fetch_identity(endpoint))[0]
    assert actual_rows == expected_rows


def test_session_uses_a_renewed_root_certificate(server_directory, tmp_path):
    root_file = shutil.copy(server_directory / "data" / "server.crt", tmp_path / "root.crt")
    endpoint = create_endpoint(
        server_directory, user="trust", sslmode="verify-ca", sslrootcert=str(root_file)
    )
    assert uvloop.run(fetch_identity(endpoint))[0] == [[b"trust", b"t"]]
    create_certificate(tmp_path / "root")
    with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
        uvloop.run(fetch_identity(endpoint))
