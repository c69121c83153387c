# Recovery moved a `CYCLE` sequence to its maximum

**Found by** a developer (a model), by reading the code.

**Symptom.** After a reconnection or a replay, a sequence that had wrapped around generated its newest keys again.

**Cause.** The peer restored the highest logged value.

**Fix.** The values are applied in log order. [A later fix](restore-rewinds-unwrapped-sequence.md) defines which one is newer.

**Cost.** A replay runs one statement per logged value of a cyclic sequence.

**Test.** `tests/backends/postgresql/test_sequence_recovery.py`: the two tests of cyclic sequences
