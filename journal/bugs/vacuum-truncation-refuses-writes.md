# Writes were refused while VACUUM truncated a table

**Symptom.** HTTP writes got `database_busy`, although a direct write waited at most 64 ms.

**Cause.** VACUUM gives up its exclusive lock when it sees a waiter, and looks every 20 ms. A trial waits 3 ms at a time, five times.

**Fix.** After a blocked trial, the peer requests a lock on each table that a VACUUM holds exclusively, for up to 100 ms. The trial is then
repeated as it is for the peer's own locks. A longer lock timeout for all trials would delay every batch behind any row lock.

**Test.** `tests/backends/postgresql/test_maintenance.py::test_write_waits_for_the_lock_of_a_vacuum`
