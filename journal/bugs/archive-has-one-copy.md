# A backup within the retention could not be replayed

**Found by** reading the manual's limits.

**Symptom.** A PostgreSQL member restored a backup that was younger than `log_retention_seconds`, and its peer refused to start.
Resynchronizing then lost the private writes after that backup.

**Cause.** Only the mirror archived old log segments, and a rebuilt mirror starts with an empty archive. Also, each archive deleted
its oldest segments while its disk had under 1 GiB free, even if another program had filled that disk for a moment.

**Fix.** A PostgreSQL member's peer archives too. The replay reads the mirror's archive if that reaches back to the database's
position, and otherwise the peer's. Only that second archive is deleted early. The others warn and keep their segments.

**Alternatives.** Copying the archive during a rebuild would hold up writes for the transfer of 36 hours of log, and would not help
if the mirror and the database are lost together. Deleting only what the last backup covers is impossible, because `pg_dump` does
not report to the peer.

**Cost.** The peer's disk holds the compressed log for the retention, and one of its threads compresses each segment. A mirror's disk
that is too small for the retention now fills up and stops writes, where it formerly made backups unusable.

**Tests.** `tests/operations/test_archives.py`. It replaces `test_backup_is_refused_after_low_disk_space_deleted_its_segments`,
which required the deletion, and checks the same refusal after the loss of both archives.
