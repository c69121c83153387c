# A block chained to a failed one saw half a cascade

**Found by.** An independent tester (a model), SQL values.

**Symptom.** At a PostgreSQL member with `default_transaction_read_only = on`, the block after `BEGIN`, an error and
`ROLLBACK AND CHAIN` reads a total of 210 for 200, and commits. It named no isolation level.

**Cause.** From reading: `_raise_isolation` records its own level in `transaction.options`, which `_end_explicitly` takes for
the client's choice. The server has probably undone that level in the abort.

**Fix.** The level that the peer has raised no longer counts as named, so the chained block is raised again.

**Cost.** One more round trip in such a block.

**Test.** `tests/frontends/test_session_isolation.py::test_block_chained_to_a_failed_one_has_one_snapshot`
