# An open direct write stopped a peer that was reconfigured

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** A reload made a table managed while a direct connection had an open write. A SQLite peer exited with "database is
locked", and a PostgreSQL peer answered nothing until that write ended.

**Cause.** Installing guards needs a lock. SQLite's timeout was a fatal storage error, and PostgreSQL had no timeout.

**Fix.** A peer that has started waits only briefly, and then refuses the files. A switch cannot be refused, so it leaves the
tables that it would release managed until the next reload, and the status says so.

**Alternatives.** Repeating the installation would compile all rules twice, and abort the open sessions, for each attempt.

**Cost.** A PostgreSQL peer answers nothing for up to 1 s per awaited lock. A longer direct transaction makes `reconfigure` exit with 1.

**Test.** `tests/operations/test_reconfiguration_reports.py`
