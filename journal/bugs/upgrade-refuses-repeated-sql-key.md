# After the upgrade from 0.1.0, a repeated SQL-port key is refused

**Found by** an independent tester (a model), operator's tools. **Open.**

**Symptom.** A client repeats a transaction that it committed with a key under 0.1.0, and gets `idempotency_key_reused`.
The transaction is not applied again. Keys of the HTTP API are not affected.

**Cause.** A stored fingerprint is a digest of the statements as the port translated them. The PostgreSQL port now relays them
instead. At a SQLite member, the queries of a block now have one more parameter, and the results of its writes are compared too.
A one-shot UPDATE at a SQLite member gets its results.

**Failed attempt.** With the old fingerprint, and no comparison where no results are stored, the retry of a block succeeded at a
SQLite member. So did a retry whose UPDATE reported one row, although the committed run had matched none: the client got a
confirmation for a write that was never applied. 0.1.0 stored no results for a block, so nothing distinguishes the two, and the
refusal stays. The upgrade has a step instead: finish such retries first.

**Not attempted.** A one-shot transaction at a PostgreSQL member would need the whole translation and result encoding of 0.1.0.

**Test.** `tests/operations/test_upgraded_keys.py`: an expected failure, and the case that the attempt broke.

**Review.** An independent reviewer (a model) checked the argument, and agrees for transaction blocks.
