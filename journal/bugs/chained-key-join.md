# A chain of two optional key joins rejected a valid write

**Found by** following a lead of an independent tester (a model).

**Symptom.** With `cab LEFT JOIN radio ON cab_id = id LEFT JOIN antenna ON radio_id = cab_id`, a row with a value for the antenna and
none for the radio got `putback_mismatch`.

**Cause.** The derived putback kept a radio row only while it had a value of its own, but the view reaches the antenna through it.

**Fix.** The row is also kept while a table that is joined through it has a value. A middle table without shared columns is unchanged.

**Cost.** None.

**Test.** `tests/engine/test_key_updates.py::test_chain_of_key_joins_keeps_the_row_that_leads_to_a_value`
