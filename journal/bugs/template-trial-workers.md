# `history run` ignored a template's `trial_workers`

**Found by.** A developer (a model), testing [trial workers](../trial-worker.md) under faults.

**Symptom.** The peers ran with the default number of workers, whatever the template's `peer.toml` files said.

**Cause.** The command reads the template's `benchmark.json` and generates a new directory. That file has no such parameter.

**Fix.** Each generated peer gets the `trial_workers` of its file in the template. Other edits of a template are still not used.

**Cost.** None.

**Test.** `tests/verification/history/test_template_workers.py`
