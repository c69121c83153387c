"""The check that a key history reaches back to the backup only compares times."""

import pytest
from msgspec.structs import replace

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


@pytest.mark.xfail(strict=True, reason="The check assumes that the present retention has always applied")
def test_raised_retention_does_not_hide_an_expired_key_update():
    scenario, backup = run_after_backup([change_key(1, 7)])
    expire_key_history(scenario)
    for name in "ab":
        files = scenario.nodes[name].database.storage.files
        seconds = 2 * files.alliance.settings.idempotency_retention_seconds
        settings = replace(files.alliance.settings, idempotency_retention_seconds=seconds)
        scenario.nodes[name].install_files(
            files._replace(alliance=replace(files.alliance, settings=settings))
        )
    scenario.run_for(10.0)

    assert "--match-keys" in resynchronize_peer(scenario, backup)
