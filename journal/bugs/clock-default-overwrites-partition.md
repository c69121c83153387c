# A column with a clock default overwrote a partition's default

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** After `ADD COLUMN created_at timestamptz DEFAULT now()` on the SQL port, a partition had its parent's default
for another column.

**Cause.** The port fills the column with a literal, and then sets each default again whose text may read the clock, such as
`'unknown'`. It did so for the whole tree.

**Fix.** Each table of the tree gets its own expression, with `ONLY`.

**Cost.** One statement for each partition and such default.

**Test.** `test_added_clock_column_keeps_the_defaults_of_a_partition`
