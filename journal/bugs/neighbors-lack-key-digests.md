# A resynchronization misses key digests without a fence

Open. Found by an independent tester (a model), keys and upgrades. Both cases break C4: a retry applies twice.

| Case | Cause, from reading | Possible fix, untried |
|---|---|---|
| The origin loses its disk and mirror, and is down for longer than the retention while its neighbor runs. 683fc72 has this too. | Each block of 128 digests is a result at the neighbor, and expires by that neighbor's run time. Nothing reports an expired block. | Stop that clock while the origin is unreachable. |
| A member joins under 683fc72. After the upgrade, the origin is resynchronized while only that member answers. | The release logs no `KeyDigestGaps`, and an empty record means complete. | Wait for all members during one retention after an upgrade. |

**Tests.** `test_downtime_of_the_origin_does_not_expire_its_digests` in `tests/operations/test_key_history.py`, and
`test_member_that_joined_before_the_upgrade_is_not_enough` in `tests/operations/test_upgraded_joins.py`. Both are expected failures that
depend on timing, so neither is strict.
