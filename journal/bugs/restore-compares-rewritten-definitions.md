# A PostgreSQL restore misjudged which definitions are equal

**Found by.** Independent tester (a model), restores

**Symptom.** A restore reverted a direct change of only the parentheses or a qualifier in a shared view, and the partner received
private rows. After a migration renamed a column, a restore stopped at a `CHECK` with an array cast, also after the operator had added it.

**Cause.** A dump changes casts and parentheses. [The comparison](postgresql-restore-undoes-direct-ddl.md) therefore removed all
parentheses and qualifiers, which is too much, and the casts to seven types, which is too little.

**Fix.** If two texts differ, the server parses and prints each on a temporary table or view, as successive dumps would. They are equal
if they have a result in common. Only whitespace and `NOT VALID` are ignored. A text that the server cannot parse there is compared as it is.

**Cost.** Up to four rolled-back transactions per compared definition of a table or view whose texts differ, during a replay; unmeasured.

**Test.** `test_replay_stops_at_changed_grouping_and_qualifiers` and `test_replay_accepts_casts_that_a_dump_rewrites` in
`tests/operations/test_restored_server_definitions.py`
