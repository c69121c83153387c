# The history checker excused broken promises

**Found by.** Independent auditor (a model), checks

**Symptom.** By reading: it accepted `overloaded` and `pending` local writes, 40001 during any fault of the member,
`unavailable` shared writes among healthy nodes, stale direct reads at a SQLite primary with standbys or after a plain
crash, and every such refusal if no fault was recorded.

**Cause.** The exemptions were wider than the promises, or the check was missing.

**Fix.** Each needs a recorded fault of a kind and a node that explains it. A direct read of a replica's file asks that
replica whether it is the primary. `--strict` is the only mode. Capacity rejections needed no change: `check_serial_order`
already requires a state that explains each.

**Cost.** A load on a machine that starves its nodes can now fail the check.

**Test.** `tests/verification/history/test_exemptions.py`, `tests/verification/history/test_database_reader.py`
