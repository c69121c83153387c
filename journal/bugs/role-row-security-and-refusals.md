# Policies blocked a role's writes, and refusals showed it unreadable values

**Found by.** An independent tester (a model), access control.

**Symptom.** A role under a policy could not write a shared table. A failed commit or a refused migration quoted columns
that the role may not read.

**Cause.** The role's putbacks ran with the peer's `row_security = off`. Trials and migrations run as the peer's role,
and the relay passed on their error text.

**Fix.** A role's putbacks and DDL keep its own `row_security`. Shared views are `security_invoker`, so a trial does not
read them under the role's policies. A role gets a refusal's code and fixed message only.

**Cost.** A role does not learn the name of a constraint that fails only at `COMMIT`.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`
