"""The transition tables of a relayed transaction."""

import pytest

from dejima.frontends.postgresql_relay.lifecycle import AbortState, Event, Lifecycle


def test_commit_without_begin_stays_implicit():
    lifecycle = Lifecycle()
    lifecycle.advance_block(Event.BEGIN_IMPLICITLY)
    lifecycle.advance_block(Event.COMMIT)
    assert lifecycle.is_implicit() and lifecycle.is_committing()
    with pytest.raises(RuntimeError, match=r"COMMITTING_IMPLICIT.*Event\.BEGIN"):
        lifecycle.advance_block(Event.BEGIN)


def test_abort_is_reported_only_after_its_rollback_and_again_after_a_cleanup():
    lifecycle = Lifecycle()
    lifecycle.advance_abort(Event.ABORT)
    with pytest.raises(RuntimeError, match=r"ABORTED.*REPORT_ERROR"):
        lifecycle.advance_abort(Event.REPORT_ERROR)
    for event, expected_state in (
        (Event.ROLL_BACK, AbortState.ROLLED_BACK),
        (Event.REPORT_ERROR, AbortState.REPORTED),
        (Event.ABORT, AbortState.REPORTED),
        (Event.REPLACE_BLOCK, AbortState.REPLACED),
        (Event.REPORT_ERROR, AbortState.REPLACED_REPORTED),
    ):
        lifecycle.advance_abort(event)
        assert lifecycle.abort_state is expected_state
