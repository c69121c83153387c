# dejima check proved wrong putbacks

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A putback was `proved` and then failed with `putback_mismatch`, with a domain's default or with rows older than a
`NOT VALID` check.

**Cause.** The catalog omitted the default of a domain, and the prover assumed every constraint for the existing rows.

**Fix.** The catalog has both facts. An unvalidated check or foreign key is not assumed for existing rows.

**Cost.** None measured.

**Test.** `tests/proofs/test_postgresql.py::test_proof_uses_domain_defaults_and_no_unvalidated_constraint`
