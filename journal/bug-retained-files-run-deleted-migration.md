# Files that a peer kept in memory ran a deleted migration

**Found by.** Two independent testers (models), restarts and guards.

**Symptom.** An operator deleted a `migration.sql` that was refused or had stalled. A restart after a database failover, or a publication,
then ran it, and it deleted acknowledged rows.

**Cause.** Regressions of e56961e1 and d72dd982. Both reuse loaded files to keep their revocations, and those files held the script.

**Fix.** Reused files have no script. Only a start or a reload that reads the disk runs one.

**Cost.** A script that had not run needs another reload.

**Test.** The suite has none.
