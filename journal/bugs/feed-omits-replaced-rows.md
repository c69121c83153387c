# The feed continued past rows that changed without events

**Found by** an independent tester (a model), clients and connectors.

**Symptom.** A consumer got neither events nor `cursor_expired` after a direct `DROP` or `ATTACH` of a partition, after a table was
unmanaged for a while, and after one migration dropped a table and another created it. Its copy stayed wrong.

**Cause.** The commit of a table image had an empty feed entry. A migration's events cover only the tables that exist afterwards.

**Fix.** The commit of an image names its tables in the new field `omitted_tables`, so every replay stores the same feed entry.
A new empty partition expires no cursor. A reader finds a recreated table in the feed's stored schemas, which keep that boundary.
Dropping a table expires no cursor until its name returns, so ordinary migrations do not interrupt consumers of all tables.

**Cost.** Consumers of such a table, or of all tables, must reload, even if the dropped partition or the newly managed table was empty.
The time is unmeasured; no query is added. The log's commit record has one more optional field.

**Test.** `tests/operations/test_feed_omissions.py`
