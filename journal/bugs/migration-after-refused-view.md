# A start with a new migration blamed peer.toml for a view that it no longer had

**Found by** an independent tester (a model), operator's tools.

**Symptom.** 683fc72 ran a PostgreSQL view with `'tomorrow'`, which is now refused. The operator followed the fix that `dejima check` names:
migration.sql added a flag column, and the edited view used it. The upgraded peer exited, and blamed peer.toml for `'tomorrow'`. Nothing was lost.

**Cause.** A start with a new script installs the recorded shares, because the script's check compares their rows with those of the edited
views. Here the recorded view does not compile, and the edited one compiles only after the script.

**Fix.** The start is still refused, but the error names migration.sql, the share in effect and the steps that work: start without the script
and with a view that fits the current schema, such as one with a fixed date, and then reconfigure with the script.

**Rejected without a trial.** A fallback to the shares of the files cannot compile this view either, and where it can, it would run putbacks
that were written for the migrated rows on unmigrated ones. Running the script with no view installed would skip the check that it changes no shared row (O21).

**Cost.** None at run time. This upgrade takes two steps.

**Test.** `tests/operations/test_upgraded_views.py` checks the error and follows its steps.
