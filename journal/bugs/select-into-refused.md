# SELECT INTO was refused in a migration

**Found by.** An independent tester (a model), SQL port.

**Symptom.** `SELECT * INTO archive FROM account` failed with 42000.

**Cause.** The recording runs each statement through PL/pgSQL's `EXECUTE`, which refuses `SELECT INTO` as the last
statement of its text.

**Fix.** An empty `SELECT` follows the text. `SELECT INTO` counts as repeatable on the same terms as `CREATE TABLE AS`.

**Cost.** None known.

**Test.** `tests/frontends/postgresql_relay/test_table_rewrites.py::test_select_into_creates_a_table`
