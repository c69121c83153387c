"""A serial trial of chunks against the trial of the undivided step."""

from itertools import filterfalse
from random import Random

import pytest

from dejima.config.model import RejectRule
from dejima.engine.chunks.encoding import PackedEffects, unpack_changes, unpack_operations
from dejima.engine.interface import Step
from dejima.model.changes import is_key_update_marker
from tests.engine.test_generated_views import generate_write
from tests.engine.test_view_deltas import REJECTING_PUTBACKS, SCHEMA, VIEWS
from tests.support.members import define_share, have_conflict

COUNTER_SCHEMA = """
    CREATE TABLE item (id INTEGER PRIMARY KEY, v INTEGER);
    CREATE TABLE counter (id INTEGER PRIMARY KEY, v INTEGER);
    INSERT INTO item VALUES (1, 0), (2, 0), (3, 0);
    INSERT INTO counter VALUES (1, 0);
    CREATE TRIGGER t AFTER UPDATE ON item BEGIN UPDATE counter SET v = v + 1; END;
"""
COUNTER_SHARE = define_share("h.t", "id, v", "SELECT * FROM counter")
UPDATES = [("t", (key,), (key, 0), (key, 1)) for key in (1, 2, 3)]


@pytest.fixture
def database_url(sqlite_url):
    return sqlite_url


def define_item_share(**options):
    return define_share("g.t", "id, v", "SELECT * FROM item", **options)


def run_serially(member, steps):
    effects = PackedEffects(member.alliance.settings)
    return member.database.run_serial_trial(lambda: steps, effects), effects


def run_incoming_serially(member, changes):
    return run_serially(member, [Step(incoming=[("g", [change])]) for change in changes])


def list_changes(effects, group):
    return [change for chunk in effects.changes[group].chunks for change in unpack_changes(chunk)]


def list_operations(effects):
    return [operation for chunk in effects.operations.chunks for operation in unpack_operations(chunk)]


@pytest.mark.parametrize(
    "view", [*VIEWS.values(), "SELECT x AS id, sum(y) AS v FROM a GROUP BY x"], ids=[*VIEWS, "sum"]
)
def test_replayed_chunks_have_the_net_changes_of_the_whole_step(open_member, view):
    member = open_member(SCHEMA, define_share("g.t", "id, v", view, **REJECTING_PUTBACKS))
    random, serial_count = Random(0), 0
    for _ in range(100):
        whole = member.run_statements(*(generate_write(random) for _ in range(5)))
        if whole.steps[0].refusal is not None:
            continue
        trial, effects = run_serially(member, [Step(replay=[operation]) for operation in whole.operations])
        if trial is not None:
            serial_count += 1
            assert trial.steps[0].refusal is None
            assert list_operations(effects) == whole.operations
            actual, expected = (
                sorted(filterfalse(is_key_update_marker, changes))
                for changes in (list_changes(effects, "g"), whole.steps[0].changes.get("g", []))
            )
            assert actual == expected
        member.apply_trial(whole)
    assert serial_count >= 5


def test_row_that_several_chunks_change_keeps_the_index_of_its_first_change(open_member):
    member = open_member(COUNTER_SCHEMA, define_item_share())
    whole = member.run_statements("UPDATE item SET v = 1", "UPDATE item SET v = 2 WHERE id = 1")
    _, effects = run_serially(member, [Step(replay=[operation]) for operation in whole.operations])

    assert list_changes(effects, "g") == whole.steps[0].changes["g"]


def test_incoming_chunks_see_the_writes_of_earlier_ones(open_member):
    member = open_member(COUNTER_SCHEMA, define_item_share(), COUNTER_SHARE)
    trial, effects = run_incoming_serially(member, UPDATES)

    assert list(effects.changes) == ["h"]
    assert list_changes(effects, "h") == [("t", (1,), (1, 0), (1, 3))]
    assert list_operations(effects) == member.run_incoming(("g", UPDATES)).operations
    assert have_conflict(trial, member.run_statements("SELECT v FROM item WHERE id = 1"))


@pytest.mark.parametrize(("counter_value", "is_rejected"), [(1, False), (3, True)])
@pytest.mark.parametrize("group", "gh")
def test_reject_rule_sees_only_the_final_state(open_member, group, counter_value, is_rejected):
    rules = {group: (RejectRule(f"new.id = 1 AND (SELECT v FROM counter) = {counter_value}", "rejected"),)}
    counter_share = define_share("h.t", "id, v", "SELECT * FROM counter", reject=rules.get("h", ()))
    member = open_member(COUNTER_SCHEMA, define_item_share(reject=rules.get("g", ())), counter_share)
    refusal = run_incoming_serially(member, UPDATES)[0].steps[0].refusal

    assert refusal == member.run_incoming(("g", UPDATES)).steps[0].refusal
    assert (refusal is not None) == is_rejected


def test_incoming_row_that_a_later_chunk_changes_requires_the_whole_step(open_member):
    share = define_item_share(on_update="UPDATE item SET v = v + 1 WHERE id IN (new.id, new.id - 2)")
    assert run_incoming_serially(open_member(COUNTER_SCHEMA, share), UPDATES)[0] is None


def test_deletion_after_an_update_requires_the_whole_step(open_member):
    member = open_member(COUNTER_SCHEMA, define_item_share())
    changes = [("t", (3,), (3, 0), None), UPDATES[0]]

    assert run_incoming_serially(member, changes)[0] is not None
    assert run_incoming_serially(member, changes[::-1])[0] is None


def test_rollback_of_earlier_chunks_requires_the_whole_step(open_member):
    trigger = """CREATE TRIGGER u BEFORE UPDATE ON item
                 WHEN new.id = 2 AND (SELECT v FROM item WHERE id = 3) = 0
                 BEGIN SELECT RAISE(ROLLBACK, 'row 3 must change first'); END"""
    member = open_member(COUNTER_SCHEMA + trigger, define_item_share())
    steps = [Step(incoming=[("g", changes)]) for changes in (UPDATES[:1], UPDATES[1:])]

    assert run_serially(member, steps)[0] is None
    assert member.run_incoming(("g", UPDATES)).steps[0].refusal is None


def test_row_limit_applies_to_the_sum_of_the_chunks(open_member):
    member = open_member(COUNTER_SCHEMA, define_item_share(), max_changed_rows=5)
    assert run_incoming_serially(member, UPDATES)[0].steps[0].refusal.code == "transaction_too_large"
