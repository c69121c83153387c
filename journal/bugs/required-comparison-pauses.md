# A group waited minutes for its required comparison

**Found by.** Independent tester (a model), recovery, by reading

**Symptom.** A peer whose file had changed started while its partner was down. The group refused writes long after the
partner's return.

**Cause.** The comparison's timeout counted as work, after which the monitor pauses in proportion.

**Fix.** Groups that refuse writes until their comparison are also compared during that pause.

**Cost.** Repeated requests to the absent partner.

**Test.** `test_group_resumes_after_its_required_comparison_has_timed_out`
