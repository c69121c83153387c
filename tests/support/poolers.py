"""PgBouncer in session mode."""

import os
import shutil
import socket
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from dejima.tools.ports import LOOPBACK, allocate_ports
from tests.support.clusters import wait_until


@contextmanager
def run_pooler(url, pool_size=100, **passwords):
    """Yield a URL that leads to `url` through a new pooler. `passwords` are those of further roles."""
    server, [port] = urlsplit(url), allocate_ports(1)

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex((LOOPBACK, port)) == 0

    with tempfile.TemporaryDirectory() as directory:
        users_file, settings_file = Path(directory, "users"), Path(directory, "pgbouncer.ini")
        passwords[server.username] = server.password
        users_file.write_text("".join(f'"{user}" "{password}"\n' for user, password in passwords.items()))
        settings_file.write_text(
            f"[databases]\n* = host={server.hostname} port={server.port}\n[pgbouncer]\n"
            f"listen_addr = {LOOPBACK}\nlisten_port = {port}\nunix_socket_dir =\n"
            f"default_pool_size = {pool_size}\nauth_type = scram-sha-256\nauth_file = {users_file}\n"
        )
        user = "nobody" if os.geteuid() == 0 else None  # PgBouncer refuses to run as root.
        for path in (directory, users_file, settings_file) if user else ():
            shutil.chown(path, user)
        program = shutil.which("pgbouncer") or "/usr/sbin/pgbouncer"
        with subprocess.Popen([program, "--quiet", settings_file], user=user) as process:
            try:
                wait_until(is_listening)
                yield url.replace(f":{server.port}/", f":{port}/")
            finally:
                process.kill()
