# A reconfiguration accepted a key that existing rows violate

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** After a change of the key, a `DELETE` of one row removed two at both members.

**Cause.** The scan in the child process lacked the checks of a first start. Equal digests were enough.

**Fix.** That scan also looks for duplicate keys, NULL keys and values of a wrong type. A member that finds one refuses
the change for all parties, and supplies no rows.

**Cost.** One more query per table in each such scan.

**Test.** `tests/operations/test_reconfiguration_checks.py`
