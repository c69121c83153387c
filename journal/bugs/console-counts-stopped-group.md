# The console counted a stopped group as writable

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** While a partner's database took no writes, Groups showed "1 of 1 take writes".

**Cause.** The count ignored `nodes_with_database_problem`.

**Fix.** A group with such a member is shown as stopped.

**Cost.** None.

**Test.** `test_group_takes_no_writes_while_the_database_of_a_partner_fails`
