# A key update between filtered views was rejected although a third view showed it

**Found by** a reviewer (a model) of the tests.

**Symptom.** The write got `putback_rejected` in 2 of 8 simulated message orders.

**Cause.** The filtered view with the new row arrived first, and the receiver sent that insertion to the unfiltered group.
It then removed the same insertion from that group's delta as a duplicate. The remaining deletion and marker could not run as an update.

**Fix.** A new marker keeps its deletion and its insertion, both in an input and in an output.

**Cost.** A delta in a cycle of views may repeat those two changes. Speed was not measured.

**Test.** `tests/protocol/test_copy_view_changes.py::test_key_update_between_filtered_views_commits_if_an_unfiltered_view_shows_it`
