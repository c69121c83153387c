"""The check that a key history reaches back to the backup only compares times."""

import pytest

from tests.protocol.test_copy_key_updates import (
    SECOND,
    change_key,
    commit_writes,
    expire_key_history,
    resynchronize_peer,
    run_after_backup,
)


@pytest.mark.xfail(strict=True, reason="A backup is dated by its last commit")
def test_recent_backup_of_an_idle_peer_needs_no_operator():
    scenario, _ = run_after_backup([])
    expire_key_history(scenario)
    backup = scenario.nodes["b"].create_backup()
    commit_writes(scenario, change_key(1, 7))

    assert resynchronize_peer(scenario, backup) == [SECOND, (7, "of 1", 1)]
