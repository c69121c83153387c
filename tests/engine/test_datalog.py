"""Datalog shares behave as a naive evaluator of their rules does, with work proportional to the change."""

from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from benchmarks.datalog.comparison import DifferentialTest
from benchmarks.datalog.scaling import measure_file
from benchmarks.datalog.verification import verify_file
from dejima.backends.connect import MEMORY_URL
from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.engine.interface import Step
from dejima.errors import ConfigurationError
from dejima.verification.bench.parameters import DatabaseKind
from tests.support.members import Member, define_share, have_conflict, submit_statements

RULE_DIRECTORY = Path(__file__).parent / "datalog"
RIDE_SCHEMA = """
CREATE TABLE driver (id BIGINT PRIMARY KEY, name TEXT, licence TEXT DEFAULT 'none');
CREATE TABLE ride (id BIGINT PRIMARY KEY, driver BIGINT REFERENCES driver (id), fare DOUBLE PRECISION);
CREATE INDEX ride_driver ON ride (driver);
CREATE TABLE cancelled (id BIGINT PRIMARY KEY);
INSERT INTO driver VALUES (1, 'Ann', 'A-1'), (2, 'Bo', 'B-2');
INSERT INTO ride VALUES (1, 1, 7.5), (2, 2, 9);
"""
RIDE_SHARE = define_share(
    "g.ride", "id, name:text, driver, fare:float", None, datalog=str(RULE_DIRECTORY / "driven_rides.dl")
)


class LocalPeers:
    """Two databases that exchange changes without the protocol."""

    def __init__(self, directory, urls, resources):
        alliance = load_alliance(directory)
        self.members = {}
        for name, url in urls.items():
            config = load_peer(directory, alliance, name)
            shares = [(share, alliance.groups[share.group].tables[share.table]) for share in config.shares]
            self.members[name] = resources.enter_context(closing(Member(url, config.schema_sql, *shares)))

    def submit_statements(self, peer, statements):
        origin, receiver = self.members[peer], self.members["partner" if peer == "member" else "member"]
        return submit_statements(origin, receiver, *statements) is None

    def read_table(self, peer, table):
        return self.members[peer].select_rows(f'SELECT * FROM "{table}"')


def commit_changes(member, *changes):
    trial = member.run_incoming(("g", list(changes)))
    assert trial.steps[0].refusal is None
    member.apply_trial(trial)


def define_rules(tmp_path, columns, text, **options):
    (tmp_path / "rules.dl").write_text(text, encoding="utf-8", newline="")
    return define_share("g.t", columns, None, datalog=str(tmp_path / "rules.dl"), **options)


@pytest.mark.parametrize(
    ("database_url", "has_primary_keys", "update_count"),
    [("sqlite", True, 200), ("sqlite", False, 200), ("postgresql", True, 60)],
    indirect=["database_url"],
)
@pytest.mark.parametrize("rule_file", sorted(RULE_DIRECTORY.glob("*.dl")), ids=lambda file: file.stem)
def test_random_updates_equal_naive_evaluation(
    rule_file, database_url, has_primary_keys, update_count, tmp_path
):
    test = DifferentialTest(rule_file, seed=int(has_primary_keys))
    test.write_alliance(tmp_path, DatabaseKind.SQLITE, has_primary_keys)
    with ExitStack() as resources:
        test.run_updates(
            LocalPeers(tmp_path, {"member": database_url, "partner": MEMORY_URL}, resources), update_count
        )
    assert test.outcomes["put_committed"] >= update_count // 20
    assert test.outcomes["local_committed"] >= update_count // 20


def test_verification_script_runs_cluster_and_reports_invalid_file(tmp_path):
    rule_file = RULE_DIRECTORY / "licensed_cabs.dl"
    assert verify_file(rule_file, tmp_path / "valid", DatabaseKind.SQLITE, 20, seed=1)[0] == "verified"
    (tmp_path / "empty.dl").write_text("")
    verdict, details = verify_file(
        tmp_path / "empty.dl", tmp_path / "invalid", DatabaseKind.SQLITE, 1, seed=1
    )
    assert verdict == "refused"
    assert "declares no view" in details


def test_scaling_benchmark_measures_each_size(tmp_path):
    assert len(measure_file(RULE_DIRECTORY / "pooled_cabs.dl", tmp_path, [4000, 5000], seed=1)) == 2


def test_writes_follow_foreign_keys_and_keep_undeclared_columns(open_member):
    member = open_member(RIDE_SCHEMA, RIDE_SHARE)
    commit_changes(
        member,
        ("ride", (1,), (1, "Ann", 1, 7.5), (1, "Anna", 1, 7.5)),
        ("ride", (2,), (2, "Bo", 2, 9.0), None),
        ("ride", (3,), None, (3, "Cy", 3, 4.0)),
    )
    expected_drivers = [(1, "Anna", "A-1"), (2, "Bo", "B-2"), (3, "Cy", "none")]
    assert member.select_rows("SELECT * FROM driver ORDER BY id") == expected_drivers
    assert member.select_rows("SELECT * FROM cancelled") == [(2,)]


def test_updates_of_unrelated_rows_do_not_conflict(open_member):
    member = open_member(RIDE_SCHEMA, RIDE_SHARE)
    first = member.run_incoming(("g", [("ride", (1,), (1, "Ann", 1, 7.5), (1, "Ann", 1, 8.0))]))
    second = member.run_incoming(("g", [("ride", (2,), (2, "Bo", 2, 9.0), (2, "Bo", 2, 8.0))]))
    assert not have_conflict(first, second)
    assert have_conflict(first, member.run_statements("UPDATE driver SET name = 'Anna' WHERE id = 1"))


def test_rows_read_do_not_grow_with_the_children_of_a_parent(open_member):
    rides = ", ".join(f"({number}, 1, 1)" for number in range(10, 2000))
    database = open_member(f"{RIDE_SCHEMA} INSERT INTO ride VALUES {rides}", RIDE_SHARE).database
    execute_rule, rows_read = database.executor.execute_rule, []

    def record_rows(sql, parameters):
        rows_read.extend(rows := execute_rule(sql, parameters))
        return rows

    database.executor.execute_rule = record_rows
    changes = [("ride", (1,), (1, "Ann", 1, 7.5), None), ("ride", (3,), None, (3, "Ann", 1, 2.0))]
    assert database.run_trial([Step(incoming=[("g", changes)])]).steps[0].refusal is None
    assert 0 < len(rows_read) < 20


def test_putback_that_changes_an_unrequested_row_is_rejected(open_member, tmp_path):
    rules = "source a('ID':int). view v('ID':int). v(I) :- a(I). +a(I) :- v(I)."
    rules += "+a(J) :- v(I), not a(I), J = I + 1."
    member = open_member("CREATE TABLE a (id BIGINT PRIMARY KEY)", define_rules(tmp_path, "id", rules))
    assert member.run_incoming(("g", [("t", (1,), None, (1,))])).steps[0].refusal.code == "putback_mismatch"


def test_private_null_is_copied_and_shared_null_is_rejected(open_member, tmp_path):
    rules = """\ufeffsource a('ID':int, 'X':int, 'NOTE':string).\r\nview v('ID':int, 'X':int). % comment\r
        -a(I, X, N) :- a(I, X, N), not v(I, X).
        +a(I, X, N) :- v(I, X), a(I, _, N).
        +a(I, X, null) :- v(I, X), not a(I, _, _)."""
    schema = (
        "CREATE TABLE a (id BIGINT, x BIGINT, note TEXT); INSERT INTO a VALUES (1, NULL, NULL), (2, 2, NULL)"
    )
    member = open_member(schema, define_rules(tmp_path, "id, x", rules))
    commit_changes(
        member, ("t", (1,), (1, None), (1, 5)), ("t", (2,), (2, 2), None), ("t", (3,), None, (3, 3))
    )
    assert member.select_rows("SELECT * FROM a ORDER BY id") == [(1, 5, None), (3, 3, None)]
    assert "NULL" in member.run_incoming(("g", [("t", (4,), None, (4, None))])).steps[0].refusal.message


@pytest.mark.parametrize(
    ("table", "columns", "cause"),
    [
        ("b (id BIGINT)", "id", "line 1, column 8: source a is not a base table"),
        ("a (code BIGINT)", "id", "table a has no column 'id'"),
        ("a (id TEXT)", "id", "(?i)a.id has type text, not int"),
        ("a (id BIGINT)", "id:text", "line 2, column 6: view column id has type int"),
        ("a (id BIGINT)", "id, x", r"the view has the columns \(id\)"),
    ],
)
def test_declarations_must_match_the_schemas(open_member, tmp_path, table, columns, cause):
    rules = "source a('ID':int).\nview v('ID':int).\n-a(I) :- a(I), not v(I)."
    with pytest.raises(ConfigurationError, match=cause):
        open_member(f"CREATE TABLE {table}", define_rules(tmp_path, columns, rules))


def test_declared_types_cover_dates_decimals_and_short_texts(open_member, tmp_path):
    rules = """source a('DAY':string, 'CODE':string, 'PRICE':real).
        view v('DAY':string, 'CODE':string, 'PRICE':real).
        -a(D, C, P) :- a(D, C, P), D >= '2020', not v(D, C, P).
        +a(D, C, P) :- v(D, C, P)."""
    schema = """CREATE TABLE a (day DATE PRIMARY KEY, code VARCHAR(3), price NUMERIC(6, 2));
        INSERT INTO a VALUES ('2019-01-01', 'a', 1), ('2021-02-03', 'b', 0.1)"""
    member = open_member(
        schema, define_rules(tmp_path, "day:text, code:text, price:float", rules, key=["day"])
    )
    old, new = ("2021-02-03", "b", 0.1), ("2022-03-04", "c", 2.3)
    commit_changes(member, ("t", old[:1], old, None), ("t", new[:1], None, new))
    assert list(member.database.scan_shared_table("g", "t")) == [new]
