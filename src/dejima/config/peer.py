"""Loading and validating a member's private peer.toml."""

import re
from contextlib import suppress
from pathlib import Path

import msgspec

from dejima.config.alliance import ALLIANCE_FILE_NAME
from dejima.config.document import Section, load_document, read_text, split_address, suggest_name
from dejima.config.model import Alliance, PeerConfig, RejectRule, Share
from dejima.config.mysql_url import MYSQL_PREFIX, parse_mysql_url
from dejima.config.templates import PLACEHOLDER, expand_template
from dejima.errors import ConfigurationError

SQLITE_PREFIX = "sqlite:///"
MANAGED_POSTGRESQL = "postgresql"
MANAGED_MYSQL = "mysql"
MANAGED_SERVERS = (MANAGED_POSTGRESQL, MANAGED_MYSQL)
"""The `database` values that ask `cluster up` for a local server."""
NO_MIRROR = "none"
MAX_HTTP_WORKERS = 16

_SQL_KEYS = ("view", "on_insert", "on_update", "on_delete")
_POSTGRESQL_URL_PATTERN = re.compile(
    r"""(?!.*(%(?![0-9a-fA-F]{2})|%00))postgres(ql)?://
    ([^/@\ ]*@)?
    ((\[[^\]/@]+\]|[^\[/@?:,]*+)(:\d*+)?(,|(?=[/?])|$))*+  # Hosts and ports.
    (/[^?@]*)?
    (\?(password=[^&=\ ]*(&|$)|(?!password=)\w+=[^&=]*(&|$))*)?""",
    re.VERBOSE,
)
"""The errors of libpq quote a malformed part of a URL, or the rest of a password that it took for a host."""


def get_peer_directory(directory: Path, name: str) -> Path:
    return directory / "peers" / name


def list_local_peers(directory: Path, alliance: Alliance) -> list[str]:
    """Return the members whose private directory is present."""
    return [name for name in alliance.peers if get_peer_directory(directory, name).is_dir()]


def load_peer(directory: Path, alliance: Alliance, name: str) -> PeerConfig:
    """Read the peer.toml and schema.sql of member `name`, or raise `ConfigurationError`.

    Paths in the result are absolute. The SQL is not compiled.
    """
    if name not in alliance.peers:
        alliance_file = str(directory / ALLIANCE_FILE_NAME)
        fix = suggest_name(name, alliance.peers)
        raise ConfigurationError(alliance_file, "peers", f"{name!r} is not declared", fix)
    peer_directory = get_peer_directory(directory, name)
    document = load_document(peer_directory / "peer.toml")
    schema_file, migration_file = peer_directory / "schema.sql", peer_directory / "migration.sql"
    implied = {
        "name": name,
        "file": str(document.file),
        "keeps_managed_tables": False,
        "releases_exempt_tables": False,
        "is_serving": False,
        "schema_sql": read_text(schema_file) if schema_file.exists() else None,
        "migration_sql": read_text(migration_file) if migration_file.exists() else None,
    }
    document.check_keys([field for field in PeerConfig.__struct_fields__ if field not in implied])
    for key in ("http_address", "sql_address"):
        document.get_address(key)
    if not 0 <= (worker_count := document.get_value("http_workers", int, 0)) <= MAX_HTTP_WORKERS:
        fix = f"set it to an integer from 0 to {MAX_HTTP_WORKERS}"
        raise document.create_error("http_workers", f"{worker_count} is out of range", fix)
    config = document.convert_to(
        PeerConfig,
        shares=_load_shares(document, alliance, name),
        database=_load_database(document),
        mirror=_load_mirror(document),
        client_certificate_file=document.get_path("client_certificate_file"),
        client_private_key_file=document.get_path("client_private_key_file"),
        **implied,
    )
    if isinstance(config.managed_tables, tuple) and (
        names := {*config.managed_tables} & {*config.exempt_tables}
    ):
        cause = f"table {min(names)} is in exempt_tables too"
        raise document.create_error("managed_tables", cause, "remove it from one of the lists")
    _check_replication(document, config, len(alliance.standby_addresses.get(name, ())))
    return config


def _check_replication(document: Section, config: PeerConfig, standby_count: int) -> None:
    if standby_count and (config.database or "").startswith(MANAGED_MYSQL):
        fix = "remove standby_addresses from alliance.toml, and set mirror"
        raise document.create_error("database", "a MySQL member cannot have standbys", fix)
    if standby_count:
        allowed_counts = list(range(1, standby_count + 2))
    else:
        allowed_counts = [1 if config.mirror == NO_MIRROR else 2]
    if config.min_log_copies not in (None, *allowed_counts):
        cause = f"{config.min_log_copies} does not fit this peer's mirror and its {standby_count} standbys"
        raise document.create_error("min_log_copies", cause, f"use one of {allowed_counts}")
    if standby_count == 1 and config.min_log_copies is None:
        fix = "set it to 1 to keep writing without the other replica, or to 2 to keep every write on both"
        raise document.create_error("min_log_copies", "a peer with one standby requires this key", fix)
    if standby_count and config.mirror not in (None, NO_MIRROR):
        raise document.create_error("mirror", "the standbys are this peer's mirrors", "remove the key")


def _load_database(document: Section) -> str | None:
    url: str | None = document.get_value("database", str, None)
    if url is None or url in MANAGED_SERVERS:
        return url
    if url.startswith(MYSQL_PREFIX):
        with suppress(ValueError):
            if parse_mysql_url(url).database:
                return url
        fix = 'write "mysql://USER:PASSWORD@HOST:PORT/NAME", with special characters percent-encoded'
        fix += ", and only the options socket, ssl-ca and ssl-mode (DISABLED or VERIFY_IDENTITY)"
        raise document.create_error("database", "the MySQL URL is malformed", fix)
    if url.startswith(("postgresql://", "postgres://")):
        if not _POSTGRESQL_URL_PATTERN.fullmatch(url):
            raise document.create_error(
                "database",
                "the PostgreSQL URL is malformed",
                "percent-encode special characters, above all in the password: % as %25, @ as %40, "
                "/ as %2F and a space as %20",
            )
        return url
    path = url.removeprefix(SQLITE_PREFIX)
    if path in (url, "", ":memory:"):
        raise document.create_error(
            "database",
            "the value is not the URL of a SQLite file, or of a PostgreSQL or MySQL database",
            'write "sqlite:///FILE", "postgresql://USER@HOST/NAME" or "mysql://USER@HOST/NAME", '
            "or omit the key for embedded SQLite",
        )
    return SQLITE_PREFIX + document.resolve_path(path)


def _load_mirror(document: Section) -> str | None:
    mirror: str | None = document.get_value("mirror", str, None)
    if mirror is None or split_address(mirror):
        return mirror
    if mirror.lower() == NO_MIRROR:
        return NO_MIRROR
    if not mirror.strip() or ":" in mirror.split("/")[0]:
        raise document.create_error(
            "mirror",
            f"{mirror!r} is neither a directory nor host:port",
            'write a path, the "host:port" of a mirror process, or "none"',
        )
    return document.resolve_path(mirror)


def _load_shares(document: Section, alliance: Alliance, peer: str) -> tuple[Share, ...]:
    groups = alliance.get_groups(peer)
    shares: dict[tuple[str, str], Share] = {}
    templates = document.get_section_array("shares")
    for member, section in (
        entry for each in templates for entry in expand_template(each, alliance.member_sets)
    ):
        share = _load_share(section, member)
        if share.group not in alliance.groups:
            raise section.create_error(
                "group", f"unknown group {share.group!r}", suggest_name(share.group, groups)
            )
        if share.group not in groups:
            raise section.create_error(
                "group",
                f"{peer} is not a member of group {share.group}",
                f"add it to groups.{share.group}.members in {ALLIANCE_FILE_NAME}, or remove this share",
            )
        if share.table not in groups[share.group].tables:
            fix = suggest_name(share.table, groups[share.group].tables)
            raise section.create_error("table", f"group {share.group} has no table {share.table!r}", fix)
        if shares.setdefault((share.group, share.table), share) is not share:
            raise section.create_error(
                "table", f"{share.group}.{share.table} is shared twice", "combine the views with UNION ALL"
            )
    for group_name, group in groups.items():
        for table in group.tables:
            if (group_name, table) not in shares:
                raise document.create_error(
                    "shares",
                    f"{peer} is a member of group {group_name} but does not share its table {table}",
                    f'add [[shares]] with group = "{group_name}", table = "{table}" and a view',
                )
    return tuple(shares.values())


def _check_key_placement(section: Section) -> None:
    """TOML assigns a key at the end of the file to the last table, not to the peer."""
    for key in (section.values.keys() & PeerConfig.__struct_fields__) - {
        "name",
        "file",
        "schema_sql",
        "shares",
    }:
        raise section.create_error(key, "this key belongs to the peer", "move it above the first [[shares]]")


def _load_share(section: Section, member: str) -> Share:
    for table in (section, *section.get_section_array("reject")):
        _check_key_placement(table)
    reject_rules = tuple(rule.convert_to(RejectRule) for rule in section.get_section_array("reject"))
    section.check_keys([field for field in (*Share.__struct_fields__, "for_each") if field != "datalog_text"])
    share = section.convert_to(Share, reject=reject_rules)
    for key in _SQL_KEYS:
        if key not in section.values:
            continue
        if share.datalog is not None:
            raise section.create_error(key, f"datalog replaces {key}", f"remove either datalog or {key}")
        if not section.values[key].strip():
            raise section.create_error(key, "the SQL is empty", "write the SQL, or remove the key")
        if key != "view" and section.values[key].strip().lower() == "reject":
            share = msgspec.structs.replace(share, **{key: "reject"})
    if share.datalog is None:
        if share.view is None:
            raise section.create_error(
                "view", "required key is missing", "set view to a SELECT, or datalog to a rule file"
            )
        return share
    datalog_file = section.resolve_path(share.datalog)
    if not Path(datalog_file).is_file():
        raise section.create_error(
            "datalog", f"{datalog_file} does not exist", "give the rule file's path relative to peer.toml"
        )
    return msgspec.structs.replace(
        share, datalog=datalog_file, datalog_text=read_text(Path(datalog_file)).replace(PLACEHOLDER, member)
    )
