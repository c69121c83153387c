# `cluster up` accepted a readable database password

**Found by.** An independent tester (a model), privacy.

**Symptom.** A peer started from a `peer.toml` of mode 0644 with a password, which the manual says is refused.

**Cause.** Only `peer run` checked the mode.

**Fix.** Both ways of building a launch share the check.

**Cost.** Such a file needs `chmod 600`.

**Test.** `tests/operations/test_password_file.py`
