# A terminated backend caused a final rejection

**Found by.** `dejima history run` with `terminate-backends`, at 826c3dd5.

**Symptom.** A session's write was `rejected` with `constraint_violation` and the detail "terminating connection due to administrator command". A client does not repeat such a write.

**Cause.** The backend was terminated just after it had answered one of the peer's calls. The peer read ReadyForQuery and the FATAL error together, and resumed before the end of file.
It took the error for that of the call, and an unknown SQLSTATE counts as a trigger's refusal. This was deduced from the code: the only other source of a `ServerError` already excludes FATAL errors.

**Fix.** `run_calls` treats an error of any other severity than ERROR as the end of the backend.

**Cost.** None.

**Test.** `tests/backends/postgresql/test_session_calls.py`
