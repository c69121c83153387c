"""A change of a serving member's rules compiles only the shares that it can affect."""

import pytest
from msgspec.structs import replace

from dejima.backends.postgresql.backend import EAGER_VIEW_COUNT
from dejima.config.model import RejectRule
from dejima.engine import shares
from dejima.errors import ConfigurationError
from tests.support.members import define_share

SCHEMA = """CREATE TABLE item (id bigint PRIMARY KEY, owner bigint, value bigint);
CREATE INDEX item_order ON item (value, id);
INSERT INTO item VALUES (1, 0, 0), (2, 1, 0), (3, 2, 0);"""
CLAIM = """UPDATE item SET value = new.value WHERE id = (
    SELECT id FROM item WHERE value = 0 ORDER BY id LIMIT 1 FOR UPDATE)"""


def define_owner_share(owner, **options):
    return define_share(
        f"g{owner}.t", "id, value", f"SELECT id, value FROM item WHERE owner = {owner}", **options
    )


@pytest.fixture
def reinstall(monkeypatch):
    """A function that changes shares by index, and returns the groups whose putbacks that has compiled."""
    groups, compile_putback = [], shares.compile_putback

    def record_group(share, *arguments):
        groups.append(share.group)
        return compile_putback(share, *arguments)

    def change_shares(member, changes, is_serving=True):
        groups.clear()
        new_shares = [changes.get(index, share) for index, share in enumerate(member.config.shares)]
        member.config = replace(member.config, shares=tuple(filter(None, new_shares)), is_serving=is_serving)
        member.restart()
        return groups

    monkeypatch.setattr(shares, "compile_putback", record_group)
    return change_shares


def update_value(member, owner, value):
    key = owner + 1
    return member.run_incoming((f"g{owner}", [("t", (key,), (key, 0), (key, value))]))


def test_new_reject_rule_compiles_one_share(open_member, reinstall):
    member = open_member(SCHEMA, *map(define_owner_share, range(3)))
    expected_trial = update_value(member, 0, -1)
    share, _ = define_owner_share(1, reject=(RejectRule(when="new.value < 0", message="negative"),))

    assert reinstall(member, {1: share}) == ["g1"]

    assert update_value(member, 1, -1).steps[0].refusal.message == "negative"
    trial = update_value(member, 0, -1)
    assert (trial.operations, trial.locks) == (expected_trial.operations, expected_trial.locks)
    assert reinstall(member, {}, is_serving=False) == ["g0", "g1", "g2"]


def test_unchanged_claim_still_changes_the_locks_of_other_writes(open_member, reinstall):
    member = open_member(SCHEMA, define_owner_share(0, on_update=CLAIM), define_owner_share(1))
    write = "UPDATE item SET value = 5 WHERE id = 3"
    expected_locks = member.run_statements(write).locks
    assert member.database.executor.planner.orders

    assert reinstall(member, {1: None}) == []

    assert member.run_statements(write).locks == expected_locks


def define_numbered_share(owner, column_number=1):
    on_update = f"""UPDATE item SET value = new.value, owner = {owner}
        WHERE id = old.id AND EXISTS (SELECT id FROM item WHERE id = old.id GROUP BY {column_number})"""
    return define_owner_share(owner, on_update=on_update)


def test_statement_that_differs_only_in_integers_is_analyzed_at_its_first_use(open_member):
    member = open_member(SCHEMA, *map(define_numbered_share, range(2)))
    compiled_rules = member.database.executor._rules
    assert [sql for sql in compiled_rules if "owner = 0\n" in sql] != []
    assert [sql for sql in compiled_rules if "owner = 1\n" in sql] == []

    trial = update_value(member, 1, 5)

    assert [operation[2][:3] for operation in trial.operations] == [(2, 1, 5)]
    assert len(trial.locks) == len(update_value(member, 0, 5).locks)


def test_start_refuses_a_statement_whose_integer_alone_is_wrong(open_member):
    with pytest.raises(ConfigurationError, match=r"g1\.t.*GROUP BY"):
        open_member(SCHEMA, define_numbered_share(0), define_numbered_share(1, column_number=2))


def test_rule_that_reads_a_removed_shared_table_is_refused(open_member, reinstall):
    on_update = "UPDATE item SET value = new.value WHERE id = old.id AND EXISTS (SELECT 1 FROM G1_t)"
    member = open_member(SCHEMA, define_owner_share(0, on_update=on_update), define_owner_share(1))
    config = member.config
    assert reinstall(member, {}) == ["g0", "g1"]

    with pytest.raises(ConfigurationError, match=r"g0\.t\]\.on_update"):
        reinstall(member, {1: None})

    member.config = config
    member.open()


def test_client_writes_an_unchanged_shared_table(open_member, reinstall):
    member = open_member(SCHEMA, *map(define_owner_share, range(2)))
    assert reinstall(member, {1: define_owner_share(1, on_delete="reject")[0]}) == ["g1"]

    statement = "UPDATE g0_t SET value = 7"
    if refusal := member.get_refusal(statement):  # PostgreSQL defines the views now, and a peer tries again.
        assert refusal.code == "database_busy"

    assert member.commit_statements(statement).changes == {"g0": [("t", (1,), (1, 0), (1, 7))]}


def test_hub_runs_a_rule_that_reads_one_of_many_views_of_one_shape(open_member):
    owners = range(EAGER_VIEW_COUNT + 2)
    rule = RejectRule(when=f"EXISTS (SELECT 1 FROM g{owners[-1]}_t)", message="the last owner has items")
    member = open_member(SCHEMA, define_owner_share(0, reject=(rule,)), *map(define_owner_share, owners[1:]))
    assert update_value(member, 0, 5).steps[0].refusal is None

    member.commit_statements(f"INSERT INTO item VALUES (9, {owners[-1]}, 0)")

    assert update_value(member, 0, 5).steps[0].refusal.message == rule.message


def test_views_of_one_shape_keep_their_own_constants(open_member):
    member = open_member(SCHEMA, *map(define_owner_share, range(3)))

    for owner in range(3):
        change = ("t", (owner + 1,), (owner + 1, 0), (owner + 1, 7))
        assert update_value(member, owner, 7).steps[0].changes == {f"g{owner}": [change]}


def test_other_schema_compiles_all_shares(open_member, reinstall):
    member = open_member(SCHEMA + "CREATE TABLE note (id bigint PRIMARY KEY)", define_owner_share(0))
    member.config = replace(member.config, managed_tables="shared")

    assert reinstall(member, {}) == ["g0"]
