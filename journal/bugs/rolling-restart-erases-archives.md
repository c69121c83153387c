# A rolling restart erased every log archive

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** Each replica of a PostgreSQL member was down in turn for over two sweeps. A backup within the retention was then
refused.

**Cause.** A repair without a common live segment deleted the copy's archive, which might have been of another history.

**Fix.** A repair keeps the archive. The replay reads the archives of all replicas together, and skips segments that end with
commits of another history. Only retention, a resynchronization and an uninstall delete an archive.

**Cost.** A replay decodes each segment twice. The mirror protocol has one more request.

**Test.** `test_backup_is_replayed_after_a_rolling_restart`, `tests/storage/test_merged_log.py`
