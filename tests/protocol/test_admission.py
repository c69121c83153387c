from dejima.config.model import Settings
from dejima.protocol.transactions.admission import AdmissionLimit

MAX_LIMIT = Settings().max_queued_transactions


def list_limits(windows, open_count=200):
    """Return the limit after each window, which is a list of commit latencies in seconds."""
    admission, limits = AdmissionLimit(Settings()), []
    for index, latencies in enumerate(windows):
        for latency in latencies:
            admission.record_commit(latency)
        limits.append(admission.compute_limit(index * 0.11, open_count))
    return limits


def test_standing_queue_shrinks_the_limit_until_it_drains():
    limits = list_limits([[0.02]] + [[0.6] * 20] * 5 + [[0.02]] * 40)

    assert limits[:2] == [MAX_LIMIT, MAX_LIMIT]
    assert 200 > limits[2] > limits[5]
    assert limits[-1] == MAX_LIMIT


def test_slow_writes_beside_fast_ones_are_not_overload():
    assert set(list_limits([[0.02, 3.0, 3.0]] * 20)) == {MAX_LIMIT}


def test_few_consecutive_slow_writes_are_not_overload():
    assert set(list_limits(([[0.02]] + [[3.0]] * 4) * 10)) == {MAX_LIMIT}


def test_standing_queue_shrinks_the_limit_at_a_low_rate():
    assert list_limits([[0.02]] + [[0.6]] * 10)[-1] < 200


def test_backlog_of_a_stall_is_not_overload():
    assert set(list_limits([[0.02]] + [[1.0 - 0.1 * index] * 20 for index in range(9)])) == {MAX_LIMIT}


def test_long_round_trip_is_not_overload():
    assert set(list_limits([[0.9]] * 20)) == {MAX_LIMIT}


def test_limit_grows_while_pending_writes_occupy_all_of_it():
    limits = list_limits([[0.02]] + [[0.6] * 20] * 30 + [[]] * 10)

    assert limits[-1] == limits[30] + 10


def test_delay_from_a_saturated_machine_does_not_refuse_a_few_clients():
    """The latency does not fall with the limit, so the refusals gain nothing."""
    client_count = 16
    limits = list_limits([[0.02]] + [[0.6] * client_count] * 50, open_count=client_count)

    assert limits[-1] >= client_count


def test_limit_without_commits_grows_again_one_timeout_after_the_last():
    admission = AdmissionLimit(Settings())
    admission.record_commit(0.02)
    for now in (0.0, 1.0, 2.0):
        admission.compute_limit(now, 21)

    admission.record_timeout(0.5, 2.5, 21)

    assert [admission.compute_limit(now, 20) for now in (3.0, 4.0, 5.0)] == [20, 20, 21]


def test_timeout_lowers_the_limit_only_if_no_write_committed_in_time_meanwhile():
    admission = AdmissionLimit(Settings())
    admission.record_commit(0.02)
    admission.compute_limit(1.0, 200)

    admission.record_timeout(0.9, 1.5, 200)
    assert admission.compute_limit(1.5, 199) == MAX_LIMIT
    admission.record_timeout(1.1, 1.55, 199)
    assert admission.compute_limit(1.55, 198) == 198
