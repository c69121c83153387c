# A copy went on after `replace_rows` was removed

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** After a refused join, the joiner removed the option. The next `reconfigure` still deleted its own row.

**Cause.** The stage `COPYING` survived every edit that kept the views, and implied the right to replace rows.

**Fix.** Removing the option returns the member to `JOINING`, where the right is derived from the files again.

**Cost.** A copy that is stopped in this way resumes only with the option.

**Test.** `tests/protocol/test_joins.py`
