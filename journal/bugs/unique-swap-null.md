# An exchange of unique values erased private references

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** Two rows exchanged a unique plate that private rows referenced `ON UPDATE CASCADE`. The references became NULL for
good.

**Cause.** The putback freed the values with NULL. The cascade followed it there, and a NULL references nothing.

**Fix.** A temporary value is undone if it sets a column of more than one row to NULL, which also covers triggers. The next
candidate is not NULL.

**Cost.** None measured.

**Test.** `tests/engine/test_key_updates.py::test_exchange_of_unique_values_keeps_private_references`
