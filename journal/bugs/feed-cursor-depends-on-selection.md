# A cursor skipped events under another table selection

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** A consumer resumed at `41-2` with another `table` and missed events, without an error.

**Cause.** The second number counted only the transactions that passed the selection.

**Fix.** A cursor such as `41-2t` counts all transactions of the commit. A stored cursor without the suffix keeps its meaning.

**Cost.** Cursors inside a commit have a new spelling, which an earlier release refuses.

**Test.** `tests/frontends/test_feed_cursors.py`
