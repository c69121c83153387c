import pytest

from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.messages import Decision, Delta, Vote, VoteType
from dejima.verification.simulation.actions import UpdateItem, UpdatePair
from tests.protocol.scenarios import LayoutScenario, SqlAction, create_rule_scenario, send_partial_inputs


def start_two_path_transaction():
    """Return once c has voted for zone 1, while zone 0's delta from b is still held."""
    scenario = LayoutScenario("ab:0 bc:0 ac:1")
    long_path = scenario.hold_messages(Delta, sender="b", receiver="c")
    transaction = scenario.submit_transaction("a", UpdateItem(0), UpdateItem(10))
    scenario.wait_for_message(Vote, sender="c", vote_type=VoteType.YES)
    return scenario, long_path, transaction


def test_hazard_01_vote_that_lacks_a_changed_group_does_not_commit():
    scenario, _, transaction = start_two_path_transaction()
    scenario.run_for(0.2)
    assert scenario.list_messages(Accept) == []

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED
    assert scenario.get_values("abc") == [1, 1, 1]


@send_partial_inputs
def test_hazard_02_echo_does_not_sustain_a_withdrawn_change():
    check_withdrawn_change(expects_echo=True)


def test_hazard_02_change_that_a_late_input_may_withdraw_is_withheld():
    check_withdrawn_change(expects_echo=False)


def check_withdrawn_change(*, expects_echo):
    schema = """
        CREATE TABLE cell (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER, alarm INTEGER);
        INSERT INTO cell VALUES (1, 0, 0, 0)"""

    def share_column(group, column):
        return Share(group, "entry", f"SELECT id, {column} AS value FROM cell")

    alarm_view = "SELECT id, CASE WHEN alarm = 1 OR x <> y THEN 1 ELSE 0 END AS value FROM cell"
    alarm_share = Share("outward", "entry", alarm_view, "reject", "reject", "reject")
    inputs = share_column("early", "x"), share_column("late", "y")
    scenario = create_rule_scenario(
        a=(schema, *inputs),
        b=(schema, *inputs, alarm_share, share_column("echo", "alarm")),
        c=(schema, share_column("outward", "alarm"), share_column("echo", "alarm")),
    )
    scenario.hold_messages(Delta, group="late")
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE cell SET x = 1, y = 1"))
    scenario.wait_for_message(Delta, group="echo" if expects_echo else "early")
    scenario.run_for(0.02)

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED
    assert scenario.select_rows("b", "SELECT x, y, alarm FROM cell") == [(1, 1, 0)]
    assert scenario.select_rows("c", "SELECT alarm FROM cell") == [(0,)]
    assert bool(scenario.list_messages(Delta, group="echo")) == expects_echo


def test_hazard_03_peer_applies_the_revision_that_the_decision_names():
    scenario, long_path, transaction = start_two_path_transaction()
    second_vote = scenario.hold_messages(Vote, sender="c")
    scenario.release_messages(long_path)
    scenario.run_for(0.05)
    first_revision, second_revision = (vote.revision for vote in scenario.list_messages(Vote, sender="c"))
    assert first_revision != second_revision

    scenario.nodes["c"].crash()
    scenario.release_messages(second_vote)
    scenario.wait_for_message(Decision, receiver="c", revision=second_revision)

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED
    assert scenario.get_values("c") == scenario.get_values("c", item_id=10) == [1]


def test_hazard_04_second_revision_does_not_run_client_sql_again():
    schema = """
        CREATE TABLE draw (id INTEGER PRIMARY KEY, value INTEGER);
        CREATE TABLE total (id INTEGER PRIMARY KEY, value INTEGER);
        INSERT INTO total VALUES (1, 0)"""
    draw_view = "SELECT id, value FROM draw"
    counting_putback = "INSERT INTO draw VALUES (new.id, new.value); UPDATE total SET value = value + 1"
    total_share = Share("totals", "entry", "SELECT id, value FROM total")
    scenario = create_rule_scenario(
        a=(schema, total_share, Share("draws", "entry", draw_view)),
        b=(schema, total_share, Share("draws", "entry", draw_view, on_insert=counting_putback)),
    )
    insertion = SqlAction("INSERT INTO draw (value) VALUES (random()) RETURNING id, value")
    transaction = scenario.submit_transaction("a", insertion)

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED
    assert scenario.select_rows("b", draw_view) == transaction.replies[-1].outcome.results[0].rows
    assert scenario.select_rows("a", "SELECT value FROM total") == [(1,)]


def test_hazard_05_refusal_is_provisional_until_the_long_path_arrives():
    schema = """
        CREATE TABLE parent (id INTEGER PRIMARY KEY, value INTEGER);
        CREATE TABLE child (
            id INTEGER PRIMARY KEY, value INTEGER REFERENCES parent (id) DEFERRABLE INITIALLY DEFERRED
        )"""

    def share_table(group, table):
        return Share(group, "entry", f"SELECT id, value FROM {table}")

    scenario = create_rule_scenario(
        a=(schema, share_table("ab", "parent"), share_table("ac", "child")),
        b=(schema, share_table("ab", "parent"), share_table("bc", "parent")),
        c=(schema, share_table("bc", "parent"), share_table("ac", "child")),
    )
    scenario.hold_messages(Delta, group="bc")
    transaction = scenario.submit_transaction(
        "a", SqlAction("INSERT INTO parent VALUES (1, 0)"), SqlAction("INSERT INTO child VALUES (7, 1)")
    )
    scenario.wait_for_message(Vote, sender="c", vote_type=VoteType.NO)
    scenario.run_for(0.05)

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED
    assert scenario.select_rows("c", "SELECT * FROM child") == [(7, 1)]


@pytest.mark.parametrize(
    ("topology", "slow_group"),
    [
        ("ab:0:left ac:0:left:right bc:0:left:right", "ab"),
        ("ab:0:left ac:0:left:right bc:0:left:right", "ac"),
        ("ab:0:left bc:0:left:right cd:0:left:right ad:0:left:right", "ad"),
        ("abc:0:left bc:0:left:right cd:0:left:right ad:0:left:right", "ad"),
    ],
)
def test_write_to_narrow_and_wide_views_of_a_row_commits_whichever_path_is_faster(topology, slow_group):
    scenario = LayoutScenario(topology)
    scenario.hold_messages(Delta, sender="a", group=slow_group)
    transaction = scenario.submit_transaction("a", UpdatePair(0))
    scenario.run_for(0.02)

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED


def test_halves_of_a_row_that_meet_only_in_a_wide_view_are_non_convergent():
    scenario = LayoutScenario("ab:0:left ac:0:right bc:0:left:right")
    scenario.hold_messages(Delta, group="bc")
    transaction = scenario.submit_transaction("a", UpdatePair(0))
    scenario.run_for(0.02)

    scenario.heal_and_check()
    assert transaction.replies[-1].outcome.error.code == "non_convergent"
