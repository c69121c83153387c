# Resynchronizing a moved row under a partial unique index needs `--match-keys`

Open. No fix was tried. Found by an independent tester (a model), starts, who traced it to 6bde0d0d.

- **Symptom:** the key has a unique index with `WHERE id IS NOT NULL`, and a row moves between groups after the
  backup. The resynchronization leaves the peer fenced. Nothing is lost; the tester's run with `--match-keys` passed.
- **Cause (from reading):** `protocol/membership/base_rows.py` ignores every partial index.
- **Test (strict xfail):** `test_moved_row_under_a_partial_unique_index_needs_no_operator` in
  `tests/protocol/test_copy_row_moves.py`.
