# A cycle with a narrower group fired a trigger twice

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** One update reached a member through a view without `status`, and then through one with it. The audit trigger recorded
a row that no transaction wrote.

**Cause.** Putbacks ran in the order of arrival, so the narrow one wrote its part first.

**Fix.** A derived putback runs after those of the wider views of its rows, and then finds its change already shown.

**Cost.** Two views that each have a changed column which the other lacks still cause one update each, as does a written putback.

**Test.** `tests/engine/test_reject_rules.py::test_narrow_view_of_a_change_does_not_fire_triggers_again`
