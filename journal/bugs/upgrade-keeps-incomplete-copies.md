# The upgrade kept a mirror snapshot or a standby file that lacked rows

**Found by** an independent tester (a model), operator's tools.

**Symptom.** Under 683fc72, a SQLite table was exempted for a direct load and managed again. After the upgrade and a disk loss, the peer
restored itself and was ready without the loaded row (C14, B1). Likewise, a standby that had replayed a migration on old exempt rows
was `in_sync` after the upgrade, and a switchover removed a row.

**Cause.** Both bugs of that release are fixed, but their damage stayed. A start copies the database only if the copy's schema or log
differs, and an upgrade changes neither.

**Fix for mirrors.** A start stores the snapshot if the log's last header is from an earlier release. It does so before it writes its own
header, so an interrupted start repeats the copy. A fenced peer keeps its snapshot, because its database may be older.

**Cost.** The first start after the upgrade copies the SQLite file once. With a mirror process, that needs free space of 1.25 times the
file's size in the data directory. The duration was not measured.

**Failed attempt for standbys, which remain open.** A standby whose file was last used by an earlier release reported it as unusable, and
got the primary's. That repaired the tester's case. With the damaged replica as the last primary, one run left all three files without the row and kept no
`.replaced` file; before the upgrade, two had it. No replica knows whose file is complete, so the attempt was dropped. The changelog has the operator's
step instead: move the standbys' files away during the upgrade, and keep them.

**Tests.** `tests/operations/test_upgraded_copies.py`. The standby case passes with that step, and is an expected failure without it.
