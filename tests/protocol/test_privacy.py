"""What other members can infer from the protocol's messages."""

from msgspec import msgpack

from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta, Vote
from dejima.verification.simulation.actions import IncrementCounter, UpdateItem
from tests.protocol.scenarios import LayoutScenario, SqlAction, create_rule_scenario


def test_numbers_of_attempts_and_votes_count_no_private_write():
    def list_numbers(private_write_count):
        scenario = LayoutScenario("ab")
        for origin in "ab" * private_write_count:
            scenario.submit_transaction(origin, IncrementCounter())
        scenario.run_for(0.5)
        scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0)))
        return [(vote.number, vote.sequence, vote.revision) for vote in scenario.list_messages(Vote)]

    assert list_numbers(0) == list_numbers(20) != []


def test_vote_has_no_row_count_of_another_group():
    schema = """CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER); INSERT INTO item VALUES (1, 0);
        CREATE TABLE job (id INTEGER PRIMARY KEY, value INTEGER);
        INSERT INTO job
        WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 777) SELECT n, 0 FROM s;"""
    trigger = "CREATE TRIGGER t AFTER UPDATE ON item BEGIN UPDATE job SET value = 1; END"
    item, job = Share("ab", "entry", "SELECT * FROM item"), Share("bc", "entry", "SELECT * FROM job")
    scenario = create_rule_scenario(a=(schema, item), b=(schema + trigger, item, job), c=(schema, job))
    scenario.wait_for_status(scenario.submit_transaction("a", SqlAction("UPDATE item SET value = 1")))

    assert scenario.select_rows("c", "SELECT sum(value) FROM job") == [(777,)]
    fields = [
        field for vote in scenario.list_messages(Vote) for field in msgpack.decode(msgpack.encode(vote))
    ]
    assert fields and 777 not in fields and 778 not in fields


def test_row_is_not_sent_while_the_change_that_hides_it_takes_a_longer_path():
    schema = """CREATE TABLE item (id INTEGER PRIMARY KEY, secret INTEGER, is_public INTEGER);
        INSERT INTO item VALUES (1, 0, 1)"""

    def share_column(group, column, condition="true"):
        return Share(group, "entry", f"SELECT id, {column} AS value FROM item WHERE {condition}")

    scenario = create_rule_scenario(
        a=(schema, share_column("ab", "secret"), share_column("ad", "is_public")),
        b=(
            schema,
            share_column("ab", "secret"),
            share_column("bd", "is_public"),
            share_column("bc", "secret", "is_public = 1"),
        ),
        c=(schema, share_column("bc", "secret")),
        d=(schema, share_column("ad", "is_public"), share_column("bd", "is_public")),
    )
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE item SET secret = 42, is_public = 0"))

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    deltas = scenario.list_messages(Delta, receiver="c")
    assert [delta.steps for delta in deltas] == [{0: [("entry", (1,), (1, 0), None)]}]
