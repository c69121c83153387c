import pytest

from dejima.config.alliance import load_alliance
from dejima.config.model import ColumnType, RejectRule
from dejima.config.peer import load_peer
from dejima.errors import ConfigurationError

ALLIANCE = """name = "example"
[peers.fleet]
address = "fleet.example:7400"
[peers.app]
[groups.pool]
members = ["fleet", "app"]
[groups.pool.tables.vehicle]
key = ["id"]
columns = { id = "integer", status = "text" }
"""
SHARE = '''[[shares]]
group = "pool"
table = "vehicle"
view = """
SELECT id, status
FROM car"""
on_insert = "Reject"
[[shares.reject]]
when = "new.status = 'é'"
message = "refused"
'''
SCHEMA = "CREATE TABLE car (\n    id INTEGER PRIMARY KEY, status TEXT);\n"
TWO_SETS = '[witness_sets]\nnorth = ["n1", "n2", "n3"]\nsouth = ["s1", "s2", "s3"]\n'


def load_files(directory, alliance=ALLIANCE, peer=SHARE, **write_options):
    (directory / "peers/fleet").mkdir(parents=True, exist_ok=True)
    files = {"alliance.toml": alliance, "peers/fleet/peer.toml": peer, "peers/fleet/schema.sql": SCHEMA}
    for name, text in files.items():
        (directory / name).write_text(text, **{"encoding": "utf-8", **write_options})
    loaded = load_alliance(directory)
    return loaded, load_peer(directory, loaded, "fleet")


def test_omitted_keys_get_defaults(tmp_path):
    alliance, peer = load_files(tmp_path)
    assert alliance.peers == {"fleet": "default", "app": "default"}
    assert alliance.witness_sets == {"default": ("witness_1", "witness_2", "witness_3")}
    assert alliance.addresses == {"fleet": "fleet.example:7400"}
    assert alliance.groups["pool"].tables["vehicle"].columns["status"] is ColumnType.TEXT
    assert (peer.database, peer.mirror, peer.schema_sql) == (None, None, SCHEMA)
    [share] = peer.shares
    assert (share.on_insert, share.on_update) == ("reject", None)
    assert share.reject == (RejectRule("new.status = 'é'", "refused"),)


def test_boolean_literal_is_refused_as_a_column_name(tmp_path):
    with pytest.raises(ConfigurationError, match=r"columns\.true"):
        load_files(tmp_path, ALLIANCE.replace("status", "true"))


def test_peers_choose_among_witness_sets(tmp_path):
    text = ALLIANCE.replace("[peers.app]", 'witness_set = "south"\n[peers.app]\nwitness_set = "north"')
    alliance, _ = load_files(tmp_path, text + TWO_SETS + "[settings]\nseal_timeout_ms = 9\n")
    assert alliance.peers == {"fleet": "south", "app": "north"}
    assert alliance.settings.seal_timeout_ms == 9


def test_paths_are_relative_to_the_peer_file(tmp_path):
    _, peer = load_files(tmp_path, peer=f'database = "sqlite:///fleet.db"\nmirror = "copy"\n{SHARE}')
    assert peer.database == f"sqlite:///{tmp_path}/peers/fleet/fleet.db"
    assert peer.mirror == f"{tmp_path}/peers/fleet/copy"


@pytest.mark.parametrize("options", [{"encoding": "utf-8-sig"}, {"newline": "\r\n"}, {"newline": "\r"}])
def test_byte_order_mark_and_line_ends_change_nothing(tmp_path, options):
    assert load_files(tmp_path, **options) == load_files(tmp_path)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_other_encodings_are_refused(tmp_path, encoding):
    with pytest.raises(ConfigurationError, match="not valid UTF-8"):
        load_files(tmp_path, encoding=encoding)


@pytest.mark.parametrize(
    ("old", "new", "expected_key", "expected_text"),
    [
        ('name = "example"', "", "name", "missing"),
        ('"example"', "example", "line 1, column 8", "invalid TOML"),
        ("name =", "name\u00a0=", "line 1, column 5", "U+00A0 NO-BREAK SPACE"),
        ("members", "member", "groups.pool.member", 'did you mean "members"'),
        ('"app"]', '"App"]', "groups.pool.members", 'did you mean "app"'),
        ('"app"]', '"fleet"]', "groups.pool.members", "listed 2 times"),
        (', "app"]', "]", "groups.pool.members", "fewer than 2"),
        ('["id"]', '"id"', "groups.pool.tables.vehicle.key", "an array of strings"),
        ('["id"]', "[]", "groups.pool.tables.vehicle.key", "empty"),
        ('["id"]', '["number"]', "groups.pool.tables.vehicle.key", "id, status"),
        ('"text"', '"varchar"', "groups.pool.tables.vehicle.columns.status", "timestamp"),
        (":7400", ":74000", "peers.fleet.address", "host:port"),
        ("[peers.app]", '[peers.app]\naddress = "fleet.example:7400"', "peers.app.address", "'fleet'"),
        ("[peers.app]", '[peers."../app"]', "peers.../app", "not a valid name"),
        ("[peers.app]", "[peers.app]\n[peers.witness_1]", "witnesses", "also a peer"),
        ("[peers.app]", "[peers.app]\n[witnesses.only]", "witnesses", "3 or 5"),
        ("[peers.app]", f"[peers.app]\n{TWO_SETS}", "peers.fleet.witness_set", "north, south"),
        (
            "[peers.app]",
            "[peers.app]\n[settings]\nseal_timeout_ms = 0",
            "settings.seal_timeout_ms",
            "positive",
        ),
        ("pool", "dejima", "groups.dejima.tables.vehicle", "reserved prefix"),
    ],
)
def test_alliance_error_names_file_key_cause_and_fix(tmp_path, old, new, expected_key, expected_text):
    with pytest.raises(ConfigurationError) as raised:
        load_files(tmp_path, alliance=ALLIANCE.replace(old, new))
    assert (raised.value.file, raised.value.key) == (str(tmp_path / "alliance.toml"), expected_key)
    assert expected_text in str(raised.value)


@pytest.mark.parametrize(
    ("text", "expected_key", "expected_text"),
    [
        ("", "shares", "does not share its table vehicle"),
        (f'{SHARE}mirror = "none"', "shares[0].reject[0].mirror", "above the first [[shares]]"),
        (SHARE * 2, "shares[1].table", "shared twice"),
        (SHARE.replace("[[shares]]", "[shares]"), "shares", "double brackets"),
        (SHARE.replace('"pool"', '"pol"'), "shares[0].group", 'did you mean "pool"'),
        (SHARE.replace('"vehicle"', '"vehicles"'), "shares[0].table", 'did you mean "vehicle"'),
        (SHARE.replace("view", "on_update"), "shares[0].view", "missing"),
        (SHARE.replace("on_insert", "datalog"), "shares[0].view", "datalog replaces view"),
        (SHARE.replace('"Reject"', '" "'), "shares[0].on_insert", "empty"),
        (SHARE.replace('message = "refused"', ""), "shares[0].reject[0].message", "missing"),
        (f'database = "oracle://user:secret@host/name"\n{SHARE}', "database", "sqlite:///FILE"),
        (f'mirror = "backup:740000"\n{SHARE}', "mirror", "host:port"),
        (f"http_workers = -1\n{SHARE}", "http_workers", "from 0 to 16"),
        (f'name = "app"\n{SHARE}', "name", "unknown key"),
    ],
)
def test_peer_error_names_file_key_cause_and_fix(tmp_path, text, expected_key, expected_text):
    with pytest.raises(ConfigurationError) as raised:
        load_files(tmp_path, peer=text)
    assert (raised.value.file, raised.value.key) == (str(tmp_path / "peers/fleet/peer.toml"), expected_key)
    assert expected_text in str(raised.value)
    assert "secret" not in str(raised.value)
