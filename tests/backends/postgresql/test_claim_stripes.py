"""Workers that cannot see each other's claims take different rows, and still find every free row."""

from contextlib import ExitStack, closing

import pytest

from dejima.engine.claims import runner
from dejima.engine.claims.stripes import ROTATION_SECONDS, StripeOwner
from dejima.engine.interface import TrialRequest
from dejima.model.transactions import Statement
from tests.engine.test_claims import PUTBACKS, define_ride_share, get_claimed_cab, request_ride
from tests.support.members import Member, build_step, have_conflict

WORKER_COUNT = 3
KEYS = {
    "integer": "number",
    "text": "'cab ' || number",
    "uuid": "md5(number::text)::uuid",
    "date": "date '2030-01-01' + number",
}


@pytest.fixture
def open_cabs(postgresql_url):
    def open_member(cab_count, putback=PUTBACKS["subquery"], key_type="integer"):
        schema = f"""CREATE TABLE cab (id {key_type} PRIMARY KEY, zone integer, ride integer UNIQUE);
            CREATE INDEX ON cab (zone);
            INSERT INTO cab SELECT {KEYS[key_type]}, 7 FROM generate_series(1, {cab_count}) AS number"""
        return stack.enter_context(closing(Member(postgresql_url, schema, define_ride_share(putback))))

    with ExitStack() as stack:
        yield open_member


@pytest.fixture
def run_in_worker(monkeypatch):
    def run_request(member, request, worker_index, rotation_index=0):
        monkeypatch.setattr(runner, "monotonic", lambda: (rotation_index + 0.5) * ROTATION_SECONDS)
        member.database.executor.claims.stripe_owner = StripeOwner(worker_index, WORKER_COUNT)
        return member.database.run_trials([request])[0]

    return run_request


@pytest.mark.parametrize(
    ("form", "key_type"), [("with", "integer"), *(("subquery", key_type) for key_type in KEYS)]
)
def test_workers_take_different_rows_also_across_a_rotation(open_cabs, run_in_worker, form, key_type):
    member = open_cabs(100, PUTBACKS[form], key_type)
    trials = [
        run_in_worker(member, request_ride(10), worker_index, rotation_index)
        for worker_index in range(WORKER_COUNT)
        for rotation_index in (0, 1)
    ]
    assert len(set(map(get_claimed_cab, trials))) == 2 * WORKER_COUNT


@pytest.mark.parametrize("form", PUTBACKS)
def test_every_worker_finds_the_last_row_without_locking_the_range(open_cabs, run_in_worker, form):
    member = open_cabs(1, PUTBACKS[form])
    insertion = member.run_statements("INSERT INTO cab VALUES (2, 7, NULL)")
    for worker_index in range(WORKER_COUNT):
        trial = run_in_worker(member, request_ride(10), worker_index)
        assert get_claimed_cab(trial) == 1
        assert not have_conflict(trial, insertion)


def test_one_busy_worker_leaves_no_rows_at_the_head(open_cabs, run_in_worker):
    member, trials = open_cabs(200), []
    for rotation_index in range(60):
        trials.append(run_in_worker(member, request_ride(rotation_index, *trials), 0, rotation_index))
    assert set(map(get_claimed_cab, trials)) >= set(range(1, 11))


def test_claim_with_an_order_takes_the_first_row_in_every_worker(open_cabs, run_in_worker):
    member = open_cabs(100, PUTBACKS["subquery"].replace("LIMIT", "ORDER BY id LIMIT"))
    trials = [run_in_worker(member, request_ride(10), index) for index in range(WORKER_COUNT)]
    assert list(map(get_claimed_cab, trials)) == [1] * WORKER_COUNT
    assert member.database.requests.has_claim(request_ride(10).steps, is_ordered=True)


@pytest.mark.parametrize("limit", ["LIMIT :count", "FETCH FIRST :count ROWS ONLY"])
@pytest.mark.parametrize(("count", "expected_count"), [(2, 2), (9, 9), (20, 12)])
def test_client_query_fills_its_limit_from_other_stripes(
    open_cabs, run_in_worker, limit, count, expected_count
):
    sql = f"SELECT id, zone FROM cab {limit} FOR UPDATE SKIP LOCKED"
    trial = run_in_worker(open_cabs(12), TrialRequest([build_step(Statement(sql, {"count": count}))]), 1)
    rows = trial.steps[0].results[0].rows
    assert len(rows) == len(set(rows)) == expected_count
