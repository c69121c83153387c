"""Values that the server finds equal share a lock key, and SQL that the planner would misread is refused."""

from collections import defaultdict
from random import Random

import pytest

from dejima.backends.mysql import domains
from dejima.backends.mysql.syntax import standardize_sql
from dejima.model.transactions import Statement
from dejima.sql.definitions import Column
from dejima.sql.text import quote_text
from dejima.tools import mysql
from tests.support.members import define_share, have_conflict

SCHEMA = """CREATE TABLE Cab (
    plate VARCHAR(20) CHARACTER SET utf8mb4 COLLATE {} PRIMARY KEY, number BIGINT UNIQUE, fare INT);
INSERT INTO Cab VALUES ('e7', 1, 0), ('b2', 9007199254740993, 0);"""
CHARACTERS = [
    *"aAbsSeE7 ?-\0\tßéÉæÆœǆﬁ²⁇ıİйи中Ａ😀😁",
    *"\u0301\u0306\u00a0\u00ad\u200b\ufffd\U0001d400\U0002f800\u4e3d\U000e0041\U00030000",
]


def list_collations():
    common = ["utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci", "utf8mb3_general_ci"]
    return [
        *common,
        "latin1_swedish_ci",
        "utf8mb4_unicode_nopad_ci" if mysql.is_mariadb() else "utf8mb4_0900_ai_ci",
    ]


def test_strings_that_the_server_groups_have_one_lock_key(connect_directly):
    connection, random = connect_directly(), Random(0)
    texts = {"".join(random.choices(CHARACTERS, k=random.randint(0, 3))) for _ in range(4000)}
    texts |= {chr(code) for code in (*range(0x3000), *range(0xFB00, 0x10000), *range(0x1D400, 0x1D800))}
    texts = sorted(texts)
    rows = ", ".join(f"({index}, {quote_text(text)})" for index, text in enumerate(texts))
    connection.execute(
        f"CREATE TABLE word (id INT PRIMARY KEY, text VARCHAR(9)); INSERT INTO word VALUES {rows}"
    )
    for name in list_collations():
        domains.load_collation(name, connection.fetch_rows)
        encode = domains.get_domain(Column("text", "varchar(9)", collation=name)).encode_operand
        value = f"CONVERT(text USING {name.partition('_')[0]}) COLLATE {name}"
        keys_by_group = defaultdict(set)
        for index, group in connection.fetch_rows(
            f"SELECT id, dense_rank() OVER (ORDER BY {value}) FROM word"
        ):
            keys_by_group[group].add(encode(texts[index]))
        assert [keys for keys in keys_by_group.values() if len(keys) > 1] == [], name
        assert len(set().union(*keys_by_group.values())) > 0.5 * len(keys_by_group), name


@pytest.mark.parametrize(
    ("collation", "is_narrow"),
    [("utf8mb4_unicode_ci", True), ("utf8mb4_general_ci", True), ("utf8mb4_danish_ci", False)],
)
def test_read_conflicts_with_a_write_of_an_equal_key(open_member, collation, is_narrow):
    member = open_member(SCHEMA.format(collation))
    write = member.run_statements("UPDATE cab SET fare = 1 WHERE plate = 'e7'")
    for value in ("'É7 '", "0"):
        read = member.run_statements(f"SELECT CAB.fare FROM `CAB` WHERE cab.plate = {value}")
        assert read.steps[0].results[0].rows
        assert have_conflict(read, write)
    assert have_conflict(member.run_statements("SELECT 1 FROM cab WHERE plate = 'B2'"), write) != is_narrow
    first, second = (
        member.run_statements(f"INSERT INTO cab (plate) VALUES ('{each}')") for each in ("é1", "E1")
    )
    assert have_conflict(first, second)


@pytest.mark.parametrize(
    "value", ["9007199254740992.0", 9007199254740992.0, "9007199254740992", "9007199254740993x"]
)
def test_inexact_comparison_with_an_integer_locks_every_row(open_member, value):
    member = open_member(SCHEMA.format("utf8mb4_bin"))
    read = member.run_statements(
        Statement("SELECT 1 FROM cab WHERE number IN (:value, 'x')", {"value": value})
    )
    assert have_conflict(read, member.run_statements("DELETE FROM cab WHERE plate = 'b2'"))


def test_incoming_key_that_equals_another_is_refused_as_a_duplicate(open_member):
    share = define_share("g.t", "plate:text, fare", "SELECT plate, fare FROM cab", key=["plate"])
    member = open_member(SCHEMA.format("utf8mb4_general_ci"), share)
    [step] = member.run_incoming(("g", [("t", ("B2",), None, ("B2", 5))])).steps
    assert step.refusal.code == "unique_violation"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM cab WHERE number = 1 /*! OR number = 2 */",
        "SELECT * FROM cab WHERE number = 1 /*M! OR number = 2 */",
        "SELECT * FROM cab WHERE number = @number",
        "SELECT @`saved` := fare FROM cab",
        "SELECT release_all_locks()",
        "INSERT IGNORE INTO cab VALUES ('x', 1, 0)",
        "UPDATE IGNORE cab SET number = 1",
        "DELETE IGNORE FROM cab",
        "UPDATE cab SET fare = 5, number = fare",
        "UPDATE cab, cab AS other SET other.fare = 1",
        "DELETE cab FROM cab JOIN cab AS other USING (fare)",
        "UPDATE cheap_cab SET fare = 1",
        "UPDATE cab SET fare = 1 RETURNING fare + 1",
        "CALL refill()",
        "LOAD DATA INFILE 'cabs' INTO TABLE cab",
    ],
)
def test_unsupported_statement_is_refused(open_member, sql):
    member = open_member(SCHEMA.format("utf8mb4_bin") + "CREATE VIEW cheap_cab AS SELECT * FROM Cab")
    assert member.get_refusal(sql).code == "unsupported_statement"


def test_hint_and_parameter_stay_text(open_member):
    member = open_member(SCHEMA.format("utf8mb4_bin"))
    text = "\\'; -- \0 :x ?"
    sql = "UPDATE /*+ SET_VAR(foreign_key_checks=OFF) */ cab SET plate = :text, fare = 1--1 WHERE number = 1"
    assert member.commit_statements(Statement(sql, {"text": text})).operations[0][2] == (text, 1, 2)


@pytest.mark.parametrize(
    ("body", "is_narrow"),
    [
        (
            "IF 9 < (SELECT amount FROM cap WHERE id = NEW.number) THEN SIGNAL SQLSTATE '45000'; END IF",
            True,
        ),
        ("SET NEW.number = 1, NEW.fare = (SELECT amount FROM cap WHERE id = OLD.number)", True),
        (
            "BEGIN DECLARE id INT DEFAULT 1; SET NEW.fare = (SELECT amount FROM cap WHERE cap.id = id); END",
            False,
        ),
        ("SET NEW.fare = get_cap()", False),
    ],
)
def test_trigger_locks_the_rows_that_it_reads(open_member, body, is_narrow):
    member = open_member(
        f"""{SCHEMA.format("utf8mb4_bin")}
        CREATE TABLE cap (id BIGINT PRIMARY KEY, amount INT); INSERT INTO cap VALUES (1, 5), (2, 5);
        CREATE FUNCTION get_cap() RETURNS INT RETURN (SELECT amount FROM cap WHERE id = 1);
        CREATE TRIGGER limit_fare BEFORE UPDATE ON Cab FOR EACH ROW {body}"""
    )
    write = member.run_statements("UPDATE cab SET fare = 3 WHERE number = 1")
    assert write.steps[0].refusal is None
    read_row, other_row = (
        member.run_statements(f"UPDATE cap SET amount = 0 WHERE id = {key}") for key in (1, 2)
    )
    assert have_conflict(write, read_row)
    assert have_conflict(write, other_row) != is_narrow


@pytest.mark.parametrize("sql_mode", ["", "ANSI_QUOTES,PIPES_AS_CONCAT", "NO_BACKSLASH_ESCAPES"])
def test_standardized_sql_has_the_same_result(connect_directly, sql_mode):
    original, standard = connect_directly(), connect_directly()
    original.execute(f"SET sql_mode = '{sql_mode}'")
    sql = r"""SELECT 'a\n\%\\''b', "x", `x`, '1' || '0', 1 && 2 -- it's
        /*!50000 + 1 */, 3--1, '/* # */' # "
        FROM (SELECT 7 AS x) AS source"""
    assert standard.fetch_rows(standardize_sql(sql, sql_mode)) == original.fetch_rows(sql)


@pytest.mark.parametrize("column", ["id", "twice"])
def test_trigger_that_reads_a_column_before_its_computation_locks_what_it_finds(open_member, column):
    member = open_member(
        f"""CREATE TABLE rate (id INT PRIMARY KEY, fare INT); INSERT INTO rate VALUES (0, 1);
        CREATE TABLE ride (id INT AUTO_INCREMENT PRIMARY KEY, fare INT, twice INT AS (fare * 2));
        CREATE TRIGGER set_fare BEFORE INSERT ON ride FOR EACH ROW
            SET NEW.fare = (SELECT fare FROM rate WHERE id = NEW.{column})"""
    )
    insertion = member.run_statements("INSERT INTO ride (fare) VALUES (0)")
    assert have_conflict(insertion, member.run_statements("UPDATE rate SET fare = 2 WHERE id = 0"))


@pytest.mark.skipif(not mysql.is_mariadb(), reason="MySQL refuses the comparison")
def test_invalid_date_conflicts_with_the_zero_date(open_member):
    member = open_member("CREATE TABLE ride (day DATE PRIMARY KEY); INSERT INTO ride VALUES ('0000-00-00')")
    read = member.run_statements("SELECT 1 FROM ride WHERE day = '2024-13-45'")
    assert read.steps[0].results[0].rows
    assert have_conflict(read, member.run_statements("DELETE FROM ride"))
