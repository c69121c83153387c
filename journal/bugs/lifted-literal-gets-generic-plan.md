# A repeated literal got a generic plan

**Symptom.** From its sixth run on, an HTTP query for a rare, indexed status took 146 ms instead of 0.7 ms.

**Cause.** The peer turns literals into parameters, so that statements share a template, and prepares the result. The server then plans for
an average value. It also builds that generic plan for a partitioned table, which locks every partition.

**Fix.** `PlanChooser` selects the statements that name a partitioned table, or have a literal in a condition without a unique key. They are
sent unnamed, so the server plans them as it would the client's own text. The peer then has to notice changed result columns itself.
Statements by key stay prepared, and those are all of the main job's.

**Other options.** Keeping such literals in the template costs a parse and a lock plan for each distinct value. `force_custom_plan` would
plan every statement of the connection, including those in triggers.

**Test.** `tests/backends/postgresql/test_plan_choice.py`
