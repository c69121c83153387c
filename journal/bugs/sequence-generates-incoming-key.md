# A sequence generated a key that another member had inserted

**Found by** reading the manual, which listed it as a limit.

**Symptom.** After a key arrived over 256 values ahead of a PostgreSQL sequence, the local insert that reached it got
`unique_violation`, and so did one for each following key.

**Cause.** The distance was tested only on arrival. Skipping any distance would move the sequence into another member's range.

**Fix.** The test is repeated as the sequence advances: after every 64 values, a query finds the run of stored keys that begins
within 256, and the sequence moves past it. A write that generates more keys than that can still meet one. The sequence then
skips the run, and a one-shot transaction runs again until the same key fails twice, at most 16 times.

**Options not taken.** A `BEFORE INSERT` trigger cannot tell a generated key from an equal explicit one, so it would turn a
duplicate or an upsert into a new row.

**Cost.** One query per 64 inserts. A write with an explicit duplicate of such a key runs twice before it is refused.

**Later.** This did not cover interactive transactions or `ON CONFLICT`. [Two triggers](upsert-with-generated-keys.md) do.

**Test.** `tests/backends/postgresql/test_sequence_keys.py`
