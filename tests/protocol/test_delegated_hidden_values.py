"""A contended write discloses no value that it hides through another path."""

import pytest
from msgspec import structs

from dejima.model.transactions import Status
from dejima.protocol.messages import Delegate, Delta, Vote, VoteType
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_late_inputs import HIDDEN_COLUMN, SCHEMA, SECRET, share_columns


def create_delegating_share(*arguments, **options):
    return structs.replace(share_columns(*arguments, **options), delegate=True)


def list_messages_with_secret(scenario, receiver):
    messages = scenario.list_messages((Delegate, Delta), receiver=receiver)
    return [
        each for each in messages if str(SECRET) in str(each.steps if type(each) is Delta else each.update)
    ]


@pytest.mark.parametrize("is_flag_withheld", [False, True])
@pytest.mark.parametrize("is_filter_at_b", [True, False])
def test_relay_keeps_a_delegated_value_that_another_input_hides(is_filter_at_b, is_flag_withheld):
    """Peer a delegates the secret to b, and sends its flag through d. The queue host is behind the filter."""
    schema = SCHEMA + HIDDEN_COLUMN
    notes = {
        group: create_delegating_share(group, "secret") for group in ("ab", "out", "cf", "fg", "gh", "hi")
    }
    flags = [share_columns(group, "is_public") for group in ("ad", "bd")]
    states = share_columns("da", "is_hidden")
    relayed_flags = share_columns(
        "bd", "is_public", condition="is_hidden = 0" if is_flag_withheld else "true"
    )
    output = create_delegating_share("out", "secret", condition="is_public = 1")
    wide_share = create_delegating_share("be", "secret", "is_public")
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, notes["ab"], flags[0], states),
        b=(schema, notes["ab"], flags[1], output if is_filter_at_b else wide_share),
        c=(schema, notes["out"], notes["cf"]),
        d=(schema, flags[0], states, relayed_flags),
        f=(schema, notes["cf"], notes["fg"]),
        g=(schema, notes["fg"], notes["gh"]),
        h=(schema, notes["gh"], notes["hi"]),
        i=(schema, notes["hi"]),
        **({} if is_filter_at_b else {"e": (schema, wide_share, output)}),
    )
    for _ in range(3):
        for origin in "ac" * 3:
            scenario.submit_transaction(origin, SqlAction("UPDATE item SET secret = secret + 1 WHERE id = 1"))
        scenario.wait_until_idle()
    assert scenario.select_rows("c", "SELECT secret FROM item") == [(18,)]

    action = SqlAction(f"UPDATE item SET secret = {SECRET}, is_public = 0 WHERE id = 1")
    assert scenario.wait_for_status(scenario.submit_transaction("a", action)) is Status.COMMITTED

    assert scenario.list_messages(Delegate, sender="a")
    assert scenario.select_rows("c", "SELECT * FROM item") == []
    assert list_messages_with_secret(scenario, "b")
    assert not list_messages_with_secret(scenario, "c")


def test_origin_sends_the_other_changes_of_a_delegated_write_at_once():
    """Otherwise the host d can send its row with the old flag first, which overwrites the flag at a."""
    schema, create_share = SCHEMA + HIDDEN_COLUMN, create_delegating_share
    flags, notes = create_share("ab", "is_public", "is_hidden"), create_share("da", "secret")
    states = create_share("ae", "is_hidden")
    host_shares = [create_share(group, "secret", "is_public", "is_hidden >= 0") for group in ("ad", "bd")]
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, flags, create_share("ad", "secret", "is_public", "is_public >= 0"), states, notes),
        b=(schema, flags, create_share("bd", "secret", "is_public")),
        c=(schema, share_columns("out", "secret")),
        d=(schema, *host_shares, notes, create_share("out", "secret", condition="is_public = 1")),
        e=(schema, states),
    )
    for _ in range(3):
        for origin in "adad":
            scenario.submit_transaction(origin, SqlAction("UPDATE item SET secret = secret + 1 WHERE id = 1"))
        scenario.wait_until_idle()

    action = SqlAction(f"UPDATE item SET secret = {SECRET}, is_public = 0 WHERE id = 1")
    assert scenario.wait_for_status(scenario.submit_transaction("a", action)) is Status.COMMITTED

    assert scenario.list_messages(Delegate, sender="a")
    assert scenario.select_rows("a", "SELECT secret, is_public FROM item") == [(SECRET, 0)]
    assert not scenario.list_messages(Vote, sender="a", vote_type=VoteType.WAITING)
