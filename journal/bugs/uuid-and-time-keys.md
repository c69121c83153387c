# One UUID or time got two spellings

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, one parameter was stored in upper case in a parent and in lower case in its empty child, so a
deletion of orphans removed the child. An upsert duplicated a UUID or TIME key. A UUID in a common table expression, and a time in
`CASE`, `nullif` or a row's IN list, missed their rows.

**Cause.** A sample of 32 other values selected a UUID's spelling, per column. A time was stored as sent. Indexes compare text.

**Fix.** A value takes the spelling of the row with its unique or referenced key, any other UUID is canonical, and a key with
two spellings is refused. That includes what the open transaction has sent or read. One scan and then the change feed tell exactly which columns
have non-canonical text. Only those need a search, a list of spellings or a collation. The Python client sends its UUIDs' type.

| Rejected option | Why |
|---|---|
| Always bind the canonical text | A child misses an existing upper-case parent, and an upsert duplicates it. |
| Refuse columns with non-canonical text | The empty child has none. For the whole database, one literal would stop every client. |
| Copy the spelling from any table or row | It [changed text expressions](uuid-in-text-expression-is-respelled.md) and [blocked shared keys](private-uuid-blocks-shared-key.md). |
| Rewrite stored values | The member's literals and text parameters would miss their rows. |

**Cost.** Each execution with such a parameter takes a thread handoff. With 500,000 rows, the first lookup took 201 ms instead
of 14 ms, and later ones about 1 ms. Keyset pagination over non-canonical UUIDs is refused.

**Open.**

- A child without a foreign key is canonical or as sent, so a join misses a parent in another spelling, as in plain SQLite. Nothing names
  the parent, and two tables can spell one value differently, so no spelling is right in general. The table has the failed attempts.
- An INSERT duplicates a non-canonical key if a time passes through a derived table, or if the key is
  [computed and its column has two spellings of the value](insert-spells-key-twice.md).
- Two concurrent transactions can insert one new time key in two spellings. An attempt stored each new key canonically: one parameter
  `10:30` then no longer joined its key with a column that has no foreign key, which plain SQLite does. A canonical spelling of all times
  would hide `09:30` from the literal that finds it today.
  A second attempt looked the spelling up under locks: it bound `coalesce((SELECT ... WHERE starts_at IN (spellings) AND room = $1), $2)`.
  One of the two transactions then got 40001, and one row remained. But concurrent upserts of different times in one room got 40001 too.
  An insert of 1,000 rows took 7.8 s instead of 1.5 s, and one of 3,000 rows exceeded the token limit (one run each, on a busy
  machine). So it was not merged. It also covers no literal, and no key with a computed column.
- An incoming shared UUID is canonical, even if a private table has it in upper case. A foreign key rejects that row, but a plain
  join misses it. Shared keys must be canonical, so no spelling suits both tables in general.

**Test.** `tests/frontends/test_value_meaning.py::test_uuid_has_one_spelling_in_parent_and_child` and the tests after it. Expected failures:
`test_concurrent_upserts_store_a_new_time_key_once`, and `tests/engine/test_known_storage.py::test_incoming_uuid_joins_an_upper_case_key`

**Review.** An independent reviewer (a model) checked the arguments, and agrees only for a child without a foreign key and for an
incoming UUID.
