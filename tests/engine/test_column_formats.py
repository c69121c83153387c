"""Each UUID and TIME column of a managed SQLite table has one text format."""

from contextlib import closing
from datetime import time
from uuid import UUID

import apsw
import pytest

from dejima.errors import ConfigurationError
from dejima.frontends.sqlite_sessions.binding import bind_statements
from dejima.model.transactions import Statement
from tests.support.members import Member, build_step, define_share, have_conflict

KEY, OTHER_KEY = (UUID(f"{letter}621e1f8-c36c-495a-93fc-0c247a3e6e5f") for letter in "cd")
UPPER_KEY = str(KEY).upper()
SCHEMA = "CREATE TABLE slot (id INTEGER PRIMARY KEY, device UUID UNIQUE, starts_at TIME);"


def build_insertion(row_id, column, text):
    return f"INSERT INTO slot (id, {column}) VALUES ({row_id}, '{text}')"


def bind_uuid(member, sql, value=KEY):
    return bind_statements(member.reader, [Statement(sql, {"key": str(value)})], [{"key": "uuid"}])[0]


@pytest.mark.parametrize(
    ("column", "texts"),
    [
        ("device", [*(UUID(int=number << 8) for number in range(9)), OTHER_KEY, UPPER_KEY]),
        ("device", [*(UUID(int=number + 1000) for number in range(40)), KEY.hex]),
        ("device", [str(KEY).capitalize()]),
        ("starts_at", [*["09:00:00"] * 40, "09:30"]),
        ("starts_at", ["09:00:00.5", "09:30:00.500", "09:30:10.000"]),
    ],
)
def test_installation_refuses_several_formats_and_names_a_conversion(sqlite_url, column, texts):
    script = ";".join(build_insertion(index, column, text) for index, text in enumerate(texts))
    with pytest.raises(ConfigurationError, match=rf"slot\.{column} has .* several text formats") as refusal:
        Member(sqlite_url, SCHEMA + script)
    with closing(apsw.Connection(sqlite_url.removeprefix("sqlite:///"))) as connection:
        connection.execute(str(refusal.value).partition("convert it: ")[2])
    with closing(Member(sqlite_url, SCHEMA)) as member:
        parse_text = UUID if column == "device" else time.fromisoformat
        stored_texts = [text for (text,) in member.select_rows(f"SELECT {column} FROM slot ORDER BY id")]
        assert list(map(parse_text, stored_texts)) == [parse_text(str(text)) for text in texts]


def test_conversion_keeps_the_references_to_a_mixed_column(sqlite_url):
    schema = f"""{SCHEMA} INSERT INTO slot (device) VALUES ('{UPPER_KEY}'), ('{OTHER_KEY}');
        CREATE TABLE lease (device UUID PRIMARY KEY REFERENCES slot (device));
        CREATE TABLE bill (id INTEGER PRIMARY KEY, device TEXT REFERENCES lease);
        INSERT INTO lease VALUES ('{UPPER_KEY}'); INSERT INTO bill VALUES (1, '{UPPER_KEY}')"""
    with pytest.raises(ConfigurationError) as refusal:
        Member(sqlite_url, schema)
    with closing(apsw.Connection(sqlite_url.removeprefix("sqlite:///"))) as connection:
        connection.execute(str(refusal.value).partition("convert it: ")[2])
    with closing(Member(sqlite_url, schema)) as member:
        sql = "SELECT device FROM slot JOIN lease USING (device) JOIN bill USING (device)"
        assert member.select_rows(sql) == [(str(KEY),)]


@pytest.mark.parametrize(
    ("default_sql", "expected_text"), [("'AB' || hex(zeroblob(15))", KEY.hex.upper()), ("uuid()", str(KEY))]
)
def test_first_parameter_takes_the_format_of_the_default(sqlite_url, default_sql, expected_text):
    with closing(Member(sqlite_url, SCHEMA.replace("UNIQUE", f"DEFAULT ({default_sql})"))) as member:
        member.commit_statements(bind_uuid(member, "INSERT INTO slot (device) VALUES (:key)"))
        assert member.select_rows("SELECT device FROM slot") == [(expected_text,)]


@pytest.mark.parametrize(
    ("column", "texts", "other_text"),
    [
        ("device", [UUID(int=1), UPPER_KEY, "none"], OTHER_KEY),
        ("device", [KEY.hex, UUID(int=1)], OTHER_KEY),
        ("starts_at", ["09:30", "09:30:15", "24:00"], "10:00:00"),
        ("starts_at", ["09:30:00", "09:30:00.500000", "10:00:00"], "10:00:00.5"),
        ("starts_at", ["09:30:00", "09:30:00.5", "09:30:00.123456"], "10:00:00.500"),
    ],
)
def test_first_values_decide_the_format(sqlite_url, column, texts, other_text):
    with closing(Member(sqlite_url, SCHEMA)) as member:
        insertions = [build_insertion(index, column, text) for index, text in enumerate(texts)]
        other_insertion = build_insertion(9, column, other_text)
        assert member.get_refusal(*insertions, other_insertion).code == "invalid_value"
        assert member.get_refusal(other_insertion) is None  # The refused trial has decided nothing.
        base = member.run_statements(*insertions).operations
        assert member.run_steps([build_step(other_insertion)], base).steps[0].refusal.code == "invalid_value"
        member.commit_statements(*insertions)
        assert member.get_refusal(other_insertion).code == "invalid_value"
        member.restart()
        assert member.get_refusal(other_insertion).code == "invalid_value"


@pytest.mark.parametrize(("other_text", "is_conflict"), [("09:30:00", True), ("10:00", False)])
def test_concurrent_first_values_conflict_if_their_formats_differ(sqlite_url, other_text, is_conflict):
    with closing(Member(sqlite_url, SCHEMA)) as member:
        insertions = build_insertion(1, "starts_at", "09:30"), build_insertion(2, "starts_at", other_text)
        assert have_conflict(*map(member.run_statements, insertions)) is is_conflict


def test_table_with_a_virtual_column_is_checked(sqlite_url):
    schema = SCHEMA.replace("device", "twice AS (2 * id), device") + build_insertion(1, "device", KEY)
    with closing(Member(sqlite_url, schema)) as member:
        assert member.get_refusal(build_insertion(2, "device", OTHER_KEY.hex)).code == "invalid_value"
        member.commit_statements(build_insertion(2, "device", OTHER_KEY))


def test_column_that_an_earlier_release_left_mixed_opens_and_can_be_converted(sqlite_url, caplog):
    with closing(Member(sqlite_url, SCHEMA + build_insertion(1, "device", UPPER_KEY))) as member:
        with closing(apsw.Connection(sqlite_url.removeprefix("sqlite:///"))) as connection:
            connection.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 0)
            connection.execute(build_insertion(2, "device", OTHER_KEY))
        member.restart()
        assert "mixed_column_formats" in caplog.messages
        for key, row_id in [(KEY, 1), (OTHER_KEY, 2)]:
            query = bind_uuid(member, "SELECT id FROM slot WHERE device = :key", key)
            assert member.reader.execute_query(query, 60).rows == [(row_id,)]
        insertion = "INSERT INTO slot (device) VALUES (:key)"
        assert "several text formats" in member.get_refusal(bind_uuid(member, insertion)).message
        member.commit_statements("UPDATE slot SET device = lower(device)")
        member.restart()
        assert member.get_refusal(bind_uuid(member, insertion)).code == "unique_violation"


def test_every_comparison_finds_a_late_value_of_a_mixed_column(sqlite_url):
    script = ";".join(build_insertion(index, "device", UUID(int=index + 10)) for index in range(100))
    with closing(Member(sqlite_url, SCHEMA + script)) as member:
        with closing(apsw.Connection(sqlite_url.removeprefix("sqlite:///"))) as connection:
            connection.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 0)
            connection.execute(build_insertion(100, "device", UPPER_KEY))
        member.restart()
        for condition in ("device >= :key", ":key = device", "device IN (:key)", "NOT (device <> :key)"):
            for negation, expected_count in ("", 1), ("NOT", 100):
                query = bind_uuid(member, f"SELECT count(*) FROM slot WHERE {negation} ({condition})")
                assert member.reader.execute_query(query, 60).rows == [(expected_count,)], query.sql


@pytest.mark.parametrize(("type_name", "text"), [("UUID", UPPER_KEY), ("char(32)", KEY.hex)])
def test_incoming_uuid_joins_its_parent(sqlite_url, type_name, text):
    schema = f"""CREATE TABLE driver (id {type_name} PRIMARY KEY); INSERT INTO driver VALUES ('{text}');
        CREATE TABLE job (id INTEGER PRIMARY KEY, driver_id {type_name} REFERENCES driver)"""
    share = define_share("g.t", "id, driver_id:uuid", "SELECT id, driver_id FROM job")
    with closing(Member(sqlite_url, schema, share)) as member:
        member.apply_trial(member.run_incoming(("g", [("t", (1,), None, (1, str(KEY)))])))
        assert member.select_rows("SELECT job.id FROM job JOIN driver ON driver.id = driver_id") == [(1,)]


@pytest.mark.parametrize("relation", ["slot", "archive", "devices"])
def test_uuid_lookup_uses_the_indexes(sqlite_url, relation):
    schema = f"""{SCHEMA} {build_insertion(1, "device", UPPER_KEY)};
        CREATE TABLE archive (device UUID PRIMARY KEY); INSERT INTO archive VALUES ('{KEY.hex}');
        CREATE VIEW devices AS SELECT device FROM slot UNION ALL SELECT device FROM archive"""
    with (
        closing(Member(sqlite_url, schema, exempt_tables=("archive",))) as member,
        closing(apsw.Connection(sqlite_url.removeprefix("sqlite:///"))) as connection,
    ):
        query = bind_uuid(member, f"SELECT 1 FROM {relation} WHERE device = :key")
        assert len(member.reader.execute_query(query, 60).rows) == 1 + (relation == "devices")
        plan = str(connection.execute(f"EXPLAIN QUERY PLAN {query.sql}", query.parameters).fetchall())
        assert "SEARCH" in plan and "SCAN slot" not in plan and "SCAN archive" not in plan
