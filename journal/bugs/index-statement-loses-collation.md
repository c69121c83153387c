# A replayed full-text statement compared differently than its trial

**Found by.** Independent tester (a model), rules

**Symptom.** A trigger's statement compared `old.id` with text, or a `NOCASE` column with another spelling. The index kept a
deleted note and lacked an inserted page.

**Cause.** The logged statement had bare parameters for OLD and NEW, without the rowid's affinity or the column's collation.

**Fix.** The parameter of a rowid is cast to an integer, and that of a collated column gets `COLLATE`, unless a column on its left
decides the collation.

**Cost.** None measured.

**Test.** `tests/backends/sqlite/test_index_triggers.py::test_replayed_statement_keeps_the_affinity_and_the_collation_of_its_values`
