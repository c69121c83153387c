# Files that a peer kept in memory ran a deleted migration

**Found by.** Two independent testers (models), restarts and guards. A developer (a model) reproduced the last two cases from their reading.

**Symptom.** An operator deleted a `migration.sql` that was refused or had stalled. The script later ran, and deleted acknowledged rows:

- at a self-restart after a database failover (a regression of e56961e1);
- at a publication, after a refused reload had replaced its stalled one (a regression of d72dd982);
- at a publication, after a start had refused it;
- at the takeover of a standby that had loaded it.

**Cause.** Each path installs files that were read earlier, and those files held the script.

**Fix.** With the peer lock, right before its check, the installer compares a new script with `migration.sql` on disk. If they differ, it
refuses the script and the files that were loaded with it. DDL of the SQL port has no file, and is not compared.

**First fix, replaced.** 5f0d9cb8 removed the script from the files of the first two paths. By reading, that cannot cover the other two: a
publication that overtakes a start, and a takeover, must still run a valid script. It also installed the edited shares without their script.

**Cost.** A script that is deleted or edited while it waits is refused, and needs another reload. The status shows that refusal until then.

**Test.** `tests/operations/test_deleted_files.py`
