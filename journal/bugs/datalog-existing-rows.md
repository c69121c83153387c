# Datalog constraints were assumed for existing rows

**Found by.** A review of the documented limits (a model).

**Symptom.** A group started, or switched to edited rules, with rows that violate a constraint. Incremental checks
never reported them.

**Cause.** Only changes were checked.

**Fix.** The scan that precedes each start and switch also queries for violations, and the group is refused as for a
duplicate key. Refusing to open the database was rejected: the operator needs the peer to correct the rows.

**Cost.** One query per constraint and scan. A first start with Datalog shares scans in a child process. A group that an
earlier release started is checked only at its next change.

**Test.** `tests/operations/test_datalog_start.py`
