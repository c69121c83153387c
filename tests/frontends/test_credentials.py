from contextlib import closing
from pathlib import Path

import psycopg
import pytest
from cryptography.hazmat.primitives.serialization import (
    BestAvailableEncryption,
    Encoding,
    PrivateFormat,
    load_pem_private_key,
)

from dejima.certificates import create_authority, issue_credentials
from dejima.client import AuthenticationError, Client
from dejima.errors import ConfigurationError
from tests.frontends.stub_peer import READ_TOKEN, WRITE_TOKEN, StubPeer


def write_credentials(directory):
    """Return the authority's file and the launch fields of a new certificate."""
    directory.mkdir()
    authority = create_authority("test")
    certificate, private_key = issue_credentials(authority, "fleet", ["127.0.0.1"])
    contents = {
        "authority": authority.certificate,
        "client_certificate_file": certificate,
        "client_private_key_file": private_key,
    }
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    files = {name: str(directory / name) for name in contents}
    return files.pop("authority"), files


def check_both_ports(peer, authority_file):
    with Client(peer.url, WRITE_TOKEN, authority_file=authority_file) as client:
        assert client.execute_query("SELECT :a", {"a": 1}).rows == [(1,)]
    with psycopg.connect(
        peer.sql_url, sslmode="verify-full", sslrootcert=authority_file, autocommit=True
    ) as connection:
        assert connection.execute("SELECT %s", [1]).fetchall() == [(1,)]


def test_certificate_rotates_on_both_ports(tmp_path):
    old_authority_file, old_fields = write_credentials(tmp_path / "old")
    new_authority_file, new_fields = write_credentials(tmp_path / "new")
    with closing(StubPeer(**old_fields)) as peer:
        with pytest.raises(psycopg.OperationalError, match="requires TLS"):
            psycopg.connect(peer.sql_url, sslmode="disable")
        with pytest.raises(ConfigurationError, match="cannot load"):
            peer.reload_credentials(client_private_key_file=new_fields["client_private_key_file"])
        check_both_ports(peer, old_authority_file)
        peer.reload_credentials(**new_fields)
        check_both_ports(peer, new_authority_file)


@pytest.mark.parametrize("field", ["http_address", "sql_address"])
def test_port_beyond_loopback_requires_tls(field):
    with pytest.raises(ConfigurationError, match="requires TLS"):
        StubPeer(**{field: "0.0.0.0:0"})


def test_revoked_token_stops_working_on_open_connections(peer):
    with (
        Client(peer.url, WRITE_TOKEN) as client,
        closing(psycopg.connect(peer.sql_url, autocommit=True)) as connection,
    ):
        peer.commit_row({"id": 1})
        feed = client.stream_changes(0)
        next(feed)
        peer.reload_credentials(write_tokens=("new-token",))
        peer.commit_row({"id": 2})

        with pytest.raises(AuthenticationError):
            next(feed)
        with pytest.raises(AuthenticationError):
            client.execute_statement("UPDATE cab")
        with pytest.raises(psycopg.OperationalError, match="revoked"):
            connection.execute("UPDATE cab")
    assert peer.requests == []
    psycopg.connect(peer.sql_url, password="new-token").close()


@pytest.mark.parametrize(
    ("field", "expected_message"),
    [("password", "authentication failed"), ("user", "expected 'dejima'"), ("dbname", "expected 'fleet'")],
)
def test_sql_login_names_the_wrong_field(peer, field, expected_message):
    with pytest.raises(psycopg.OperationalError, match=expected_message):
        psycopg.connect(peer.sql_url, **{field: "wrong"})


def test_read_token_cannot_write_over_sql(peer):
    with psycopg.connect(peer.sql_url, password=READ_TOKEN, autocommit=True) as connection:
        connection.execute("BEGIN READ WRITE")
        assert connection.execute("SELECT %s", [1]).fetchall() == [(1,)]
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute("WITH t AS (SELECT 1) DELETE FROM cab")
    assert peer.requests == []


def test_encrypted_key_is_refused_without_a_prompt(tmp_path, capfd):
    fields = write_credentials(tmp_path / "tls")[1]
    key_file = Path(fields["client_private_key_file"])
    key = load_pem_private_key(key_file.read_bytes(), None)
    key_file.write_bytes(
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, BestAvailableEncryption(b"secret"))
    )

    with pytest.raises(ConfigurationError, match="unencrypted private key"):
        StubPeer(**fields)
    assert "pass phrase" not in capfd.readouterr().err
