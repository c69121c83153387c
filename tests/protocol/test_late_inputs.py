"""A value stays at a peer while an input that hides it, there or at a later member, can still arrive."""

import pytest
from msgspec import structs

from dejima.config.model import RejectRule, Settings, Share
from dejima.engine.chunks.encoding import unpack_changes
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol.messages import ChunkReply, Delta, DeltaOffer, Proceed, Vote
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SECRET = 424242
SCHEMA = """CREATE TABLE item (id INTEGER PRIMARY KEY, secret INTEGER, is_public INTEGER);
    INSERT INTO item VALUES (1, 0, 1);"""
HIDDEN_COLUMN = "ALTER TABLE item ADD is_hidden INTEGER DEFAULT 0;"
TRIGGER = "CREATE TRIGGER set_flag AFTER UPDATE OF is_public ON item BEGIN {} WHERE id = NEW.id; END;"


def share_columns(group, value, flag="0", condition="true"):
    view = f"SELECT id, {value} AS value, {flag} AS flag FROM item WHERE {condition}"
    assignments = [
        f"{name} = new.{column}" for name, column in ((value, "value"), (flag, "flag")) if name != "0"
    ]
    on_update = f"UPDATE item SET {', '.join(assignments)} WHERE id = new.id"
    return Share(group, "entry", view, on_insert="reject", on_update=on_update, on_delete="DELETE FROM item")


def create_scenario(relay_schema, relay_share, **other_peers):
    """A write at a reaches b with the secret directly, and with its flag through d."""
    flag_shares = [share_columns(group, "is_public") for group in ("ad", "bd")]
    return create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(SCHEMA, share_columns("ab", "secret"), flag_shares[0]),
        b=(SCHEMA + relay_schema, share_columns("ab", "secret"), flag_shares[1], relay_share),
        c=(SCHEMA, share_columns("out", "secret")),
        d=(SCHEMA, *flag_shares),
        **other_peers,
    )


def check_secret_is_withheld(scenario, row_ids=(1,)):
    held = scenario.hold_messages(Delta, sender="d")
    transaction = scenario.submit_transaction(
        "a", SqlAction(f"UPDATE item SET secret = {SECRET}, is_public = 0")
    )
    scenario.run_for(0.05)
    scenario.release_messages(held)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    deltas = scenario.list_messages(Delta, receiver="c")
    assert len(deltas) <= len(row_ids)
    assert all(list(delta.steps) == [0] for delta in deltas)
    changes = [change for delta in deltas for change in delta.steps[0]]
    changes.sort(key=lambda change: change[1])
    assert changes == [("entry", (row_id,), (row_id, 0, 0), None) for row_id in row_ids]


@pytest.mark.parametrize(
    "relay_schema",
    [
        "ALTER TABLE item ADD is_hidden INTEGER GENERATED ALWAYS AS (1 - is_public);",
        HIDDEN_COLUMN + TRIGGER.format("UPDATE item SET is_hidden = 1 - NEW.is_public"),
        HIDDEN_COLUMN
        + "CREATE TABLE state (id INTEGER PRIMARY KEY, level INTEGER); INSERT INTO state VALUES (1, 1);"
        + TRIGGER.format("UPDATE state SET level = NEW.is_public")
        + "CREATE TRIGGER copy_level AFTER UPDATE ON state "
        + "BEGIN UPDATE item SET is_hidden = 1 - NEW.level; END",
    ],
    ids=["generated", "trigger", "two_triggers"],
)
def test_filter_on_a_derived_column(relay_schema):
    share = share_columns("out", "secret", condition="is_hidden = 0")
    check_secret_is_withheld(create_scenario(relay_schema, share))


@pytest.mark.parametrize("is_filter_at_b", [True, False])
def test_dependent_chunks_await_the_flag(is_filter_at_b):
    """Each chunk updates the counter at b, so they run serially."""
    schema = SCHEMA + "".join(f"INSERT INTO item VALUES ({row_id}, 0, 1);" for row_id in range(2, 9))
    counter = """CREATE TABLE counter (id INTEGER PRIMARY KEY, total INT); INSERT INTO counter VALUES (1, 0);
        CREATE TRIGGER count_update AFTER UPDATE ON item BEGIN UPDATE counter SET total = total + 1; END;"""
    notes, flags = share_columns("ab", "secret"), [share_columns(each, "is_public") for each in ("ad", "bd")]
    output = share_columns("out", "secret", condition="is_public = 1")
    wide_share = share_columns("be", "secret", "is_public")
    scenario = create_rule_scenario(
        Settings(large_transaction_rows=4, chunk_rows=2),
        columns=("id", "value", "flag"),
        a=(schema, notes, flags[0]),
        b=(schema + counter, notes, flags[1], output if is_filter_at_b else wide_share),
        c=(schema, share_columns("out", "secret")),
        d=(schema, *flags),
        **({} if is_filter_at_b else {"e": (schema, wide_share, output)}),
    )
    held = scenario.hold_messages(DeltaOffer, sender="d")
    action = SqlAction(f"UPDATE item SET secret = {SECRET}, is_public = 0")
    transaction = scenario.submit_transaction("a", action)
    scenario.run_for(0.05)
    scenario.release_messages(held)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    parts = [delta.steps[0] for delta in scenario.list_messages(Delta, receiver="c")]
    parts += [unpack_changes(reply.chunk) for reply in scenario.list_messages(ChunkReply, receiver="c")]
    expected = {("entry", (row_id,), (row_id, 0, 0), None) for row_id in range(1, 9)}
    assert {change for part in parts for change in part} == expected


def test_path_through_a_group_that_the_relay_does_not_know():
    scenario = create_scenario("", share_columns("out", "secret", condition="is_public = 1"))
    membership_view = scenario.nodes["b"].node._membership_view
    groups = {name: group for name, group in membership_view.alliance.groups.items() if name != "ad"}
    membership_view.alliance = structs.replace(membership_view.alliance, groups=groups)
    check_secret_is_withheld(scenario)


def test_filter_at_the_next_member():
    wide_share = share_columns("be", "secret", "is_public")
    filtered_share = share_columns("out", "secret", condition="is_public = 1")
    check_secret_is_withheld(create_scenario("", wide_share, e=(SCHEMA, wide_share, filtered_share)))


def test_filter_at_the_next_member_on_a_conditionally_assigned_column():
    notes, wide_share = share_columns("ab", "secret"), share_columns("be", "secret", "is_public")
    on_update = "UPDATE item SET secret = new.value, is_public = iif(new.value < 0, 0, is_public)"
    flag_shares = [share_columns(group, "is_public") for group in ("ad", "bd")]
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(SCHEMA, notes, flag_shares[0]),
        b=(SCHEMA, structs.replace(notes, on_update=on_update), flag_shares[1], wide_share),
        c=(SCHEMA, share_columns("out", "secret")),
        d=(SCHEMA, *flag_shares),
        e=(SCHEMA, wide_share, share_columns("out", "secret", condition="is_public = 1")),
    )
    check_secret_is_withheld(scenario)


@pytest.mark.parametrize("second_column", ["0", "secret"])
def test_peers_that_await_each_other(second_column):
    schema = SCHEMA + HIDDEN_COLUMN
    condition = "true" if second_column == "0" else "is_public >= 0"
    notes, states = share_columns("ab", "secret"), share_columns("db", "is_hidden", second_column, condition)
    output = share_columns("out", "secret", condition="is_public = 1")
    flags = share_columns("bd", "is_public", condition="is_hidden = 0")
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, notes, share_columns("ad", "is_public")),
        b=(schema, notes, share_columns("bd", "is_public"), states, output),
        c=(schema, share_columns("out", "secret")),
        d=(schema, share_columns("ad", "is_public"), flags, states),
    )
    check_secret_is_withheld(scenario)


@pytest.mark.parametrize(("is_filter_at_b", "is_filter_at_d"), [(True, True), (False, True), (False, False)])
def test_waiting_peer_behind_a_relay_is_released_first(is_filter_at_b, is_filter_at_d):
    """The flag takes the path a, d, e, b. Peer d waits for a column of a that does not change."""
    schema = SCHEMA + HIDDEN_COLUMN
    notes, states = share_columns("ab", "secret"), share_columns("da", "is_hidden")
    flags = {group: share_columns(group, "is_public") for group in ("ad", "be")}
    output = share_columns("out", "secret", condition="is_public = 1")
    wide_share = share_columns("bf", "secret", "is_public")
    relay = share_columns("de", "is_public", "0" if is_filter_at_d else "is_hidden")
    first_relay = share_columns("de", "is_public", condition="is_hidden = 0") if is_filter_at_d else relay
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, notes, flags["ad"], states, share_columns("ae", "secret")),
        b=(schema, notes, flags["be"], output if is_filter_at_b else wide_share),
        c=(schema, share_columns("out", "secret")),
        d=(schema, flags["ad"], states, first_relay),
        e=(schema, relay, flags["be"], share_columns("ae", "secret")),
        **({} if is_filter_at_b else {"f": (schema, wide_share, output)}),
    )
    check_secret_is_withheld(scenario)


def test_input_for_another_row_does_not_end_the_wait():
    """The flag of row 2 reaches the relay e directly, and that of row 1 through d."""
    schema = SCHEMA + "INSERT INTO item VALUES (2, 0, 1);"
    notes, flags = share_columns("ab", "secret"), share_columns("be", "is_public")
    direct = share_columns("ae", "is_public", condition="id = 2")
    first, second = (share_columns(group, "is_public", condition="id = 1") for group in ("ad", "de"))
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, notes, direct, first),
        b=(schema, notes, flags, share_columns("out", "secret", condition="is_public = 1")),
        c=(schema, share_columns("out", "secret")),
        d=(schema, first, second),
        e=(schema, direct, second, flags),
    )
    check_secret_is_withheld(scenario, row_ids=(1, 2))


def test_wide_input_for_another_row_does_not_end_the_wait():
    """As above, but the table with the flag also shows the secret."""
    schema = SCHEMA + "INSERT INTO item VALUES (2, 0, 1);"
    notes, rows = share_columns("ab", "secret"), share_columns("be", "secret", "is_public")
    direct = share_columns("ae", "secret", "is_public", "id = 2")
    first, second = (share_columns(group, "secret", "is_public", "id = 1") for group in ("ad", "de"))
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, notes, direct, first),
        b=(schema, notes, rows, share_columns("out", "secret", condition="is_public = 1")),
        c=(schema, share_columns("out", "secret")),
        d=(schema, first, second),
        e=(schema, direct, second, rows),
    )
    check_secret_is_withheld(scenario, row_ids=(1, 2))


@pytest.mark.parametrize("has_one_input_group", [False, True])
@pytest.mark.parametrize(
    "view",
    [
        "SELECT item.id, item.secret AS value, 0 AS flag FROM item "
        "JOIN item AS parent ON parent.id = item.parent_id WHERE parent.is_public = 1",
        "SELECT id, secret AS value, 0 AS flag FROM item "
        "WHERE parent_id IN (SELECT id FROM item AS parent WHERE parent.is_public = 1)",
        "SELECT owner AS id, sum(secret) AS value, 0 AS flag FROM item "
        "GROUP BY owner HAVING max(is_public) = 1",
    ],
    ids=["join", "subquery", "aggregate"],
)
def test_hiding_row_of_the_same_table_is_awaited(view, has_one_input_group):
    """Row 2 decides whether b shows the secret of row 1, and arrives later, through d."""
    schema = f"""{SCHEMA} INSERT INTO item VALUES (2, 0, 1);
        ALTER TABLE item ADD parent_id INTEGER; UPDATE item SET parent_id = 2 WHERE id = 1;
        ALTER TABLE item ADD owner INTEGER NOT NULL DEFAULT 1;
        CREATE INDEX item_parent ON item (parent_id); CREATE INDEX item_owner ON item (owner);"""
    output = Share("out", "entry", view, on_insert="reject", on_update="reject", on_delete="reject")
    direct = share_columns("ae", "secret", "is_public", "id = 1")
    first, second = (share_columns(group, "secret", "is_public", "id = 2") for group in ("ad", "de"))
    rows = share_columns("be", "secret", "is_public")
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, direct, first),
        b=(schema, rows, output) if has_one_input_group else (schema, direct, second, output),
        c=(SCHEMA, share_columns("out", "secret")),
        d=(schema, first, second),
        **({"e": (schema, direct, second, rows)} if has_one_input_group else {}),
    )
    check_secret_is_withheld(scenario)


@pytest.mark.parametrize("is_filter_at_b", [True, False])
def test_unrelated_group_does_not_reverse_the_release_order(is_filter_at_b):
    """The flag takes the path a, d, f, g, b. Peer d awaits e, which shares another table with b."""
    schema = SCHEMA + HIDDEN_COLUMN + "CREATE TABLE other (id INTEGER PRIMARY KEY, value INT, flag INT);"
    notes, unrelated = share_columns("ab", "secret"), Share("be", "entry", "SELECT * FROM other")
    flags = {group: share_columns(group, "is_public") for group in ("ad", "df", "fg", "bg")}
    states = [share_columns(group, "is_hidden") for group in ("ae", "de")]
    output = share_columns("out", "secret", condition="is_public = 1")
    wide_share = share_columns("bh", "secret", "is_public")
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, notes, flags["ad"], states[0]),
        b=(schema, notes, flags["bg"], unrelated, output if is_filter_at_b else wide_share),
        c=(schema, share_columns("out", "secret")),
        d=(schema, flags["ad"], states[1], share_columns("df", "is_public", condition="is_hidden = 0")),
        e=(schema, *states, unrelated),
        f=(schema, flags["df"], flags["fg"]),
        g=(schema, flags["fg"], flags["bg"]),
        **({} if is_filter_at_b else {"h": (schema, wide_share, output)}),
    )
    check_secret_is_withheld(scenario)


@pytest.mark.xfail(
    strict=True, reason="b and d each withhold a change from the other, so one must send first"
)
def test_peer_that_withholds_the_flag_does_not_get_the_secret():
    schema = SCHEMA + HIDDEN_COLUMN
    notes, flags = share_columns("ab", "secret"), share_columns("ad", "is_public")
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(schema, notes, flags),
        b=(
            schema,
            notes,
            share_columns("bd", "is_public"),
            share_columns("db", "secret", "is_hidden", "is_public = 1"),
        ),
        d=(
            schema,
            flags,
            share_columns("bd", "is_public", condition="is_hidden = 0"),
            share_columns("db", "secret", "is_hidden"),
        ),
    )
    action = SqlAction(f"UPDATE item SET secret = {SECRET}, is_public = 0")
    scenario.wait_for_status(scenario.submit_transaction("a", action))
    deltas = scenario.list_messages(Delta, sender="b", receiver="d")
    assert deltas
    assert not any(str(SECRET) in str(delta.steps) for delta in deltas)


def test_secret_stays_withheld_if_a_relay_rejects_the_flag():
    notes, flags = share_columns("ab", "secret"), [share_columns(each, "is_public") for each in ("ad", "bd")]
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(SCHEMA, notes, flags[0]),
        b=(SCHEMA, notes, flags[1], share_columns("out", "secret", condition="is_public = 1")),
        c=(SCHEMA, share_columns("out", "secret")),
        d=(SCHEMA.replace("is_public INTEGER", "is_public INTEGER CHECK (is_public = 1)"), *flags),
    )
    action = SqlAction(f"UPDATE item SET secret = {SECRET}, is_public = 0")
    assert scenario.wait_for_status(scenario.submit_transaction("a", action)) is Status.REJECTED
    assert scenario.list_messages(Delta, receiver="c") == []


@pytest.mark.parametrize(("limit", "expected_status"), [(SECRET, Status.COMMITTED), (1, Status.REJECTED)])
def test_only_the_change_that_can_end_a_refusal_is_released(limit, expected_status):
    """Member d takes the flag only after the value, which b withholds from it as it does from c."""
    notes, flags = share_columns("ab", "secret"), [share_columns(each, "is_public") for each in ("ad", "bd")]
    condition = f"new.flag = 0 AND (SELECT secret FROM item) <> {limit}"
    checked_flags = structs.replace(flags[0], reject=(RejectRule(condition, "the value is missing"),))
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"),
        a=(SCHEMA, notes, flags[0]),
        b=(
            SCHEMA,
            notes,
            flags[1],
            share_columns("aa", "secret", condition="is_public >= 0"),
            share_columns("out", "secret", condition="is_public = 1"),
        ),
        c=(SCHEMA, share_columns("out", "secret")),
        d=(SCHEMA, share_columns("aa", "secret"), checked_flags, flags[1]),
    )
    action = SqlAction(f"UPDATE item SET secret = {SECRET}, is_public = 0")
    assert scenario.wait_for_status(scenario.submit_transaction("a", action)) is expected_status
    assert scenario.list_messages(Proceed, receiver="b")[0].receivers == ("d",)
    assert str(SECRET) not in repr([each.steps for each in scenario.list_messages(Delta, receiver="c")])


def test_released_changes_need_no_second_trial():
    scenario = create_scenario("", share_columns("out", "secret", condition="is_public = 1"))
    trial_jobs = []

    def deliver_result(job, deliver):
        trial_jobs.extend([job] * isinstance(job, RunTrials))
        deliver()

    scenario.nodes["b"].deliver_result = deliver_result
    transaction = scenario.submit_transaction("a", SqlAction(f"UPDATE item SET secret = {SECRET}"))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert len(scenario.list_messages(Proceed, receiver="b")) >= 1
    assert len(trial_jobs) == 1
    assert scenario.select_rows("c", "SELECT secret FROM item") == [(SECRET,)]


def test_successor_follows_a_released_attempt_and_is_released_before_its_decision():
    scenario = create_scenario("", share_columns("out", "secret", condition="is_public = 1"))
    held = scenario.hold_messages(Vote, sender="c")
    transactions = []
    for count in (1, 2):
        transactions.append(
            scenario.submit_transaction("a", SqlAction("UPDATE item SET secret = secret + 1"))
        )
        scenario.wait_until(lambda count=count: len(scenario.list_messages(Delta, receiver="c")) == count)
    assert all(transaction.open_request_count for transaction in transactions)
    scenario.release_messages(held)
    assert [scenario.wait_for_status(each) for each in transactions] == [Status.COMMITTED] * 2
    assert len({delta.header.number for delta in scenario.list_messages(Delta, receiver="c")}) == 2
    assert scenario.select_rows("c", "SELECT secret FROM item") == [(2,)]


CLAIM = "UPDATE slot SET use_count = use_count + 1;"
INSERT = "INSERT INTO item VALUES (new.id, new.value, {})"


def share_rows(group, *columns, on_insert=None, **options):
    return structs.replace(
        share_columns(group, *columns, **options), on_insert=on_insert or INSERT.format("new.flag")
    )


def create_claim_scenario(claim=CLAIM, settings=None, *, has_relay=False, has_waiting_detour=False):
    """Member b selects a flag for a new row, d brings the real one, and c filters on it for e."""
    schema = f"""{SCHEMA} CREATE TABLE slot (flag INTEGER PRIMARY KEY, use_count INTEGER);
        INSERT INTO slot VALUES (1, 0);"""
    wide = [share_rows(group, "secret", "is_public") for group in (("bf", "cf") if has_relay else ("bc",))]
    public = share_rows("ce", "secret", "is_public", condition="is_public = 1")
    flags = [share_rows(group, "0", "is_public") for group in ("ad", "bd")]
    secrets = share_rows("ab", "secret", on_insert=claim + INSERT.format("(SELECT flag FROM slot)"))
    # With this share, d awaits a value that a never sends.
    unused = [share_rows("da", "secret", condition="id < 0")] * has_waiting_detour
    last_flags = (
        share_rows("bd", "0", "is_public", condition="coalesce(secret, 0) >= 0") if unused else flags[1]
    )
    return create_rule_scenario(
        settings,
        columns=("id", "value", "flag"),
        a=(schema, secrets, flags[0], *unused),
        b=(schema, secrets, structs.replace(flags[1], on_insert="reject", on_delete="reject"), wide[0]),
        c=(schema, wide[-1], public),
        d=(
            schema,
            structs.replace(flags[0], on_insert=INSERT.replace("new.value", "0").format("new.flag")),
            last_flags,
            *unused,
        ),
        e=(schema, public),
        **({"f": (schema, *wide)} if has_relay else {}),
    )


def insert_secrets(scenario, flag, row_count=1):
    held = [scenario.hold_messages(each, sender="d") for each in (Delta, DeltaOffer)]
    rows = ", ".join(f"({row_id}, {SECRET}, {flag})" for row_id in range(2, 2 + row_count))
    transaction = scenario.submit_transaction("a", SqlAction(f"INSERT INTO item VALUES {rows}"))
    scenario.run_for(0.05)
    for each in held:
        scenario.release_messages(each)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED


@pytest.mark.parametrize("has_waiting_detour", [False, True])
@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize("claim", ["", CLAIM], ids=["lookup", "claim"])
def test_new_row_awaits_the_flag_that_replaces_a_selected_one(claim, has_relay, has_waiting_detour):
    scenario = create_claim_scenario(claim, has_relay=has_relay, has_waiting_detour=has_waiting_detour)
    insert_secrets(scenario, flag=0)

    assert not scenario.list_messages(Delta, receiver="e")
    assert bool(scenario.list_messages(Proceed, receiver="d")) == has_waiting_detour


@pytest.mark.parametrize("has_relay", [False, True])
def test_chunks_await_the_flag_that_replaces_a_claimed_one(has_relay):
    scenario = create_claim_scenario(
        settings=Settings(large_transaction_rows=4, chunk_rows=2), has_relay=has_relay
    )
    insert_secrets(scenario, flag=0, row_count=8)

    assert scenario.list_messages(DeltaOffer, receiver="c")
    assert not any(scenario.list_messages(each, receiver="e") for each in (Delta, DeltaOffer))


def test_row_with_a_claimed_flag_is_released_if_no_path_replaces_it():
    scenario = create_claim_scenario()
    insert_secrets(scenario, flag=1)

    assert scenario.list_messages(Delta, sender="b", receiver="c")[0].provisional_steps == (0,)
    assert scenario.select_rows("e", "SELECT secret FROM item WHERE id = 2") == [(SECRET,)]


def test_batch_does_not_release_the_step_that_a_relay_refuses():
    """Member d gets two flags for the last row. Only outside a batch does it forward the right one."""
    scenario, writes = create_claim_scenario(has_waiting_detour=True), []
    for row in (*((row_id, 0, 1) for row_id in range(2, 8)), (8, SECRET, 0)):
        writes.append(scenario.submit_transaction("a", SqlAction(f"INSERT INTO item VALUES {row}")))
        scenario.run_for(0.001)

    def list_secret_deltas(receiver):
        deltas = scenario.list_messages(Delta, receiver=receiver)
        return [delta for delta in deltas if str(SECRET) in repr(delta.steps)]

    assert set(map(scenario.wait_for_status, writes)) == {Status.COMMITTED}
    assert any(delta.header.batch for delta in list_secret_deltas("c"))
    assert list_secret_deltas("e") == []
