"""A replay stores exactly the rows of its trial, and only the peer writes managed tables."""

import pytest

from dejima.backends.mysql.errors import DIRECT_WRITE_ERROR, ServerError
from dejima.backends.mysql.own_tables import compute_digest
from dejima.engine.interface import Commit
from dejima.model.transactions import Statement
from dejima.tools import mysql
from tests.support.members import build_step, define_share

ITEM_SCHEMA = (
    "CREATE TABLE item (id INT PRIMARY KEY, value INT UNIQUE); INSERT INTO item VALUES (1, 1), (2, 2);"
)
AUDIT_SCHEMA = """CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, entry TEXT);
DELIMITER //
CREATE TRIGGER log_update AFTER UPDATE ON item FOR EACH ROW BEGIN
    INSERT INTO audit (entry) VALUES (CONCAT("it's\\n", NEW.id, ' ', RAND()));  # A comment's end
END //
DELIMITER ;
"""
VALUES = {
    "BIGINT UNSIGNED": ["0", "18446744073709551615"],
    "INT(5) ZEROFILL": ["7", "0"],
    "DECIMAL(40, 20)": ["-12345678901234567890.12345678901234567891", "0.00000000000000000001"],
    "DOUBLE": ["-1.2345678901234567e-100", "-0.000012345678901234567e0", "1.7976931348623157e308"],
    "FLOAT": ["1.1", "16777217", "1e-30"],
    "BIT(64)": ["b'1'", "x'ffffffffffffffff'"],
    "YEAR": ["0", "2155"],
    "TIME(6)": ["'-838:59:59'", "'00:00:00.000001'"],
    "DATE": ["'0000-00-00'", "'2024-02-29'"],
    "DATETIME(3)": ["'0000-00-00'", "'2024-03-31 02:30:00.120'"],
    "TIMESTAMP(6) NULL": ["'2024-10-27 00:30:00.000001'", "'1970-01-01 00:00:01'"],
    "ENUM('2', '1', 'N')": ["'1'", "'2'", "'N'"],
    "SET('a', 'b')": ["'a,b'", "''"],
    "VARCHAR(9) CHARACTER SET latin1": ["'é€'", "'É€'", "x'81'", "''"],
    "VARCHAR(9) COLLATE utf8mb4_general_ci": ["'😀,''\\'", "'a'", "'A '", "char(0 USING utf8mb4)"],
    "BINARY(3)": ["x'00ff'", "''"],
    "JSON": ["""'{"b": [1, 2.5], "a": "é"}'""", "'null'", "json_object('fare', 12.50, 'at', now())"],
    "POINT": ["point(1, 2)", "point(0.1, -2)"],
}


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["keyed", "keyless"])
def test_replay_stores_each_value_exactly(open_member, key):
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(VALUES))
    member = open_member(f"CREATE TABLE item (id INT {key}, {columns}, twice INT AS (id * 2))")
    fields = (f"hex(CAST(c{index} AS BINARY))" for index in range(len(VALUES)))
    query = f"SELECT id, twice, c4 + 0e0, {', '.join(fields)} FROM item ORDER BY id"
    rows = [[each[index % len(each)] for each in VALUES.values()] for index in range(4)] + [
        ["NULL"] * len(VALUES)
    ]
    writes = [f"INSERT INTO item VALUES ({n}, {', '.join(row)}, DEFAULT)" for n, row in enumerate(rows)]
    for row in rows:
        writes.append(
            f"UPDATE item SET {', '.join(f'c{n} = {sql}' for n, sql in enumerate(row))} WHERE id < 2"
        )
    for sql in [*writes, "DELETE FROM item"]:
        assert member.commit_statements(sql, query).results[1].rows == member.select_rows(query), sql


def test_keyless_table_tells_apart_rows_that_compare_equal(open_member):
    schema = "CREATE TABLE tag (name VARCHAR(9) COLLATE utf8mb4_general_ci);"
    member = open_member(schema + "INSERT INTO tag VALUES ('a'), ('A'), ('A')")
    member.commit_statements("DELETE FROM tag WHERE hex(name) = '41' LIMIT 1")
    assert sorted(member.select_rows("SELECT name FROM tag")) == [("A",), ("a",)]


def test_json_is_stored_as_its_trial_saw_it_or_refused(open_member):
    member = open_member("CREATE TABLE item (id INT PRIMARY KEY, body JSON)")
    query, committed_count = "SELECT body FROM item ORDER BY id", 0
    for number in range(60):
        trial = member.run_statements(
            f"INSERT INTO item VALUES ({number}, json_array(rand({number}) / 7))", query
        )
        if refusal := trial.steps[0].refusal:
            assert refusal.code == "invalid_value"
            continue
        member.apply_trial(trial)
        assert trial.steps[0].results[1].rows == member.select_rows(query)
        committed_count += 1
    assert committed_count > 40


def test_trigger_and_self_updating_column_take_effect_once(open_member):
    column = "ALTER TABLE item ADD at DATETIME(6) DEFAULT NOW(6) ON UPDATE NOW(6);"
    member = open_member(ITEM_SCHEMA + column + AUDIT_SCHEMA)
    query = "SELECT * FROM item, audit ORDER BY item.id, audit.id"
    step = member.commit_statements(
        "UPDATE item SET value = value + 10", "UPDATE item SET value = 5, at = at WHERE id = 1", query
    )
    assert step.results[2].rows == member.select_rows(query)
    assert [entry[:6] for (entry,) in member.select_rows("SELECT entry FROM audit")] == [
        "it's\n1",
        "it's\n2",
        "it's\n1",
    ]


@pytest.mark.parametrize(
    ("sql", "is_changed"),
    [
        ("UPDATE item SET value = value", False),
        ("INSERT INTO item (id) VALUES (1) ON DUPLICATE KEY UPDATE value = 1", False),
        ("UPDATE item SET at = now(6)", True),
        ("UPDATE item SET id = id + 10", True),
        ("UPDATE item SET value = NULL", True),
    ],
)
@pytest.mark.parametrize("column_type", ["DATETIME", "TIMESTAMP"])
def test_self_updating_column_changes_only_with_its_row(open_member, column_type, sql, is_changed):
    column = f"ALTER TABLE item ADD at {column_type}(6) DEFAULT '2020-01-01' ON UPDATE NOW(6);"
    member = open_member(ITEM_SCHEMA + column)
    query = "SELECT *, at > '2020-01-01' FROM item ORDER BY id LIMIT 1"
    [row] = member.commit_statements(sql, query).results[1].rows
    assert member.select_rows(query) == [row]
    assert row[-1] == is_changed


def test_surrogate_code_point_is_refused(open_member):
    member = open_member("CREATE TABLE item (id INT PRIMARY KEY, name TEXT)")
    assert member.get_refusal("INSERT INTO item VALUES (1, x'eda080')").code == "invalid_value"
    member.commit_statements("INSERT INTO item VALUES (1, 'a')")
    assert member.select_rows("SELECT * FROM item") == [(1, "a")]


def test_new_connection_captures_rows_although_a_replay_first_ran_the_triggers(open_member):
    """Connections share a trigger's cached body. In MySQL, it keeps the first result of `@name IS NULL`."""
    member = open_member(ITEM_SCHEMA + AUDIT_SCHEMA)
    member.database.apply_commits([Commit("replayed", [("item", (1, 1), (1, 3))], [])], 1, 0.0)
    for _ in range(20):  # A connection uses one of 16 caches.
        member.database.store.connection.close()
        trial = member.run_statements("UPDATE item SET value = 4 WHERE id = 1")
        assert [table for table, _, _ in trial.operations] == ["item", "audit"]


def test_capture_continues_after_a_failed_replay(open_member):
    member = open_member(ITEM_SCHEMA)
    conflicting, missing = (build_step(replay=[("item", old, (1, 7))]) for old in (None, (9, 9)))
    trial = member.run_steps([conflicting, missing, build_step("DELETE FROM item WHERE id = 2")])
    assert [step.refusal and step.refusal.code for step in trial.steps] == ["conflict", "conflict", None]
    assert trial.operations == [("item", (2, 2), None)]


@pytest.mark.parametrize("settings", ["DO 0", "SET foreign_key_checks = 0"])
@pytest.mark.parametrize(
    "sql", ["INSERT IGNORE INTO item VALUES (3, 3)", "UPDATE item SET value = NULL", "DELETE FROM item"]
)
def test_direct_write_is_refused(open_member, connect_directly, settings, sql):
    member = open_member(ITEM_SCHEMA)
    with pytest.raises(ServerError, match="write through the dejima peer fleet") as raised:
        connect_directly().execute(f"{settings}; {sql}")
    assert raised.value.number == DIRECT_WRITE_ERROR
    assert member.select_rows("SELECT * FROM item ORDER BY id") == [(1, 1), (2, 2)]


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL"])
def test_only_a_write_that_would_cascade_is_refused(open_member, action):
    member = open_member(
        f"""{ITEM_SCHEMA} CREATE TABLE part (id INT PRIMARY KEY, item_id INT,
        FOREIGN KEY (item_id) REFERENCES item (id) ON DELETE {action} ON UPDATE {action});
        INSERT INTO part VALUES (1, 1);
        CREATE TRIGGER move BEFORE UPDATE ON item FOR EACH ROW IF NEW.value = 9 THEN SET NEW.id = 9; END IF"""
    )
    for sql in (
        "DELETE FROM item",
        "UPDATE item SET id = 5 WHERE id = 1",
        "UPDATE item SET value = 9 WHERE id = 1",
        "REPLACE INTO item VALUES (7, 1)",
    ):
        assert member.get_refusal(sql).code == "foreign_key_violation", sql
    assert "table part" in member.database.list_schema_warnings()[0]
    member.commit_statements("UPDATE item SET value = 0 WHERE id = 1", "DELETE FROM part", "DELETE FROM item")


def test_function_in_a_query_has_its_writes_captured(open_member):
    function = (
        "CREATE FUNCTION bump() RETURNS INT BEGIN UPDATE item SET value = 8 WHERE id = 2; RETURN 1; END"
    )
    member = open_member(ITEM_SCHEMA + function, define_share("g.t", "id, value", "SELECT * FROM item"))
    assert member.commit_statements("SELECT bump()").changes == {"g": [("t", (2,), (2, 2), (2, 8))]}


def test_reserved_key_is_not_generated_again(open_member):
    member = open_member(ITEM_SCHEMA.replace("PRIMARY KEY", "AUTO_INCREMENT PRIMARY KEY"))
    member.database.reserve_keys([("item", None, (40, 1)), ("item", None, (7, 2))])
    [result] = member.commit_statements("INSERT INTO item (value) VALUES (3) RETURNING id").results
    assert result.rows[0][0] == result.last_insert_rowid > 40
    assert member.select_rows("SELECT count(*) FROM item") == [(3,)]


def test_values_up_to_the_packet_limit_commit_and_larger_ones_are_refused(open_member, mysql_url):
    member = open_member(
        "CREATE TABLE item (id INT PRIMARY KEY, body LONGTEXT)", max_transaction_bytes=1 << 30
    )
    [(packet_bytes,)] = mysql.run_sql(mysql_url, "SELECT @@max_allowed_packet")
    insert = """INSERT INTO item VALUES (1, repeat('''', :count))"""
    for count in (packet_bytes // 2 - 1000, packet_bytes // 2 + 1000):
        assert member.get_refusal(Statement(insert, {"count": count})).code in (
            "transaction_too_large",
            "invalid_value",
        )
    count = packet_bytes // 2 - (1 << 18)
    member.apply_trial(
        member.run_statements(Statement(insert, {"count": count})), [("key", b"r" * packet_bytes)]
    )
    assert member.select_rows("SELECT length(body) FROM item") == [(count,)]
    assert member.database.get_result("key") == b"r" * packet_bytes
    [commit] = member.reader.read_changes(0, 1)
    assert len(commit.transactions["transaction-1"][0][2]["body"]) == count


def test_key_filter_omits_no_stored_result(open_member):
    member = open_member("CREATE TABLE item (id INT PRIMARY KEY)")
    keys = [f"key-{index}" for index in range(2500)]
    member.apply_trial(member.run_statements("INSERT INTO item VALUES (1)"), [(key, b"old") for key in keys])
    for index in range(4):
        member.database.check_server()
        results = [(keys[index], b"new"), (f"later-{index}", b"new")]
        member.apply_trial(member.run_statements("UPDATE item SET id = id + 1"), results)
        expected = [b"new"] * (index + 1) + [b"old"] * (len(keys) - index - 1) + [b"new", None]
        assert member.database.get_results([*keys, f"later-{index}", "unknown"]) == expected
    assert not member.database.store.key_filter.may_contain(compute_digest("unknown"))
