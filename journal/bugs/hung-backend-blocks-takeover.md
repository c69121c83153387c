# A standby's hung connection blocked its takeover

**Found by.** An independent tester (a model), core, from reading.

**Symptom.** The standby's idle PostgreSQL backend got SIGSTOP, and the primary was killed. No replica served within 60 s.

**Cause.** The standby's schema check and the first statement of its takeover waited without a timeout. The failover detection
ends such a wait only if another server has replaced this one.

**Fix.** Both have a timeout of 3 s, after which the replica opens new connections.

**Cost.** A standby whose schema check takes longer compiles its rules again, at the latest when it takes over. This is unmeasured.

**Open.** A single backend that begins to hang during a compilation still blocks the takeover, because those queries have no timeout.
`test_standby_takes_over_although_its_compilation_hangs` is an expected failure. It passes if the backend resumes after the primary's
death.

**Test.** `test_standby_takes_over_although_its_backend_hangs`
