# A group committed on differing copies after an edit of a stopped peer's file

**Found by** the audit of known bugs (N5).

**Symptom.** A row was deleted in the SQLite file of a stopped peer. After its start, the group took writes for up to an hour.

**Cause.** The count of other connections' commits begins at 0 with each start, so only the periodic comparison found the change.

**Fix.** A clean stop stores the size and time of the SQLite files, or a digest of the PostgreSQL definitions. If they differ at the
next start, each group refuses writes until its copies are compared. Any other restart compares all groups a minute later.
A reviewer (a model) found that the digest needs no clean stop. A PostgreSQL peer without standbys now stores it at each verification,
so direct DDL at a killed peer has the same effect.

**Alternatives.** The suspended stage ends only with a switch, which a pending change of the group can block for days. Waiting for a
comparison at each start would make every crash and takeover cost a scan. A checksum at each stop would delay it by a scan.
With a comparison right after each restart, a test that migrates after a crash once saw writes that did not commit.

**Cost.** One scan of each group at each member after a restart or takeover. After a restore, a direct write to an unmanaged SQLite
table or another connection's checkpoint, shared writes wait for that scan. `dejima cluster up` fails if it finds a difference.
A PostgreSQL peer that is killed between its own migration or reconfiguration and the next poll also waits for a scan. Speed was not measured.

**Open.** After a change at a running peer, a killed SQLite peer or a replica, the group commits until the comparison ends. A running SQLite
peer cannot tell such a change from a direct write to an unmanaged table, so waiting for the comparison would stop ordinary members.

**Tests.** `tests/operations/test_outside_changes.py`, and an expected failure in `test_known_outages.py`.
