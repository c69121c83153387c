# SIGHUP neither added nor revoked a token of a cluster's peer

**Symptom.** The peer logged `credentials_reloaded`. A new token got 401, and a deleted one kept working.

**Cause.** `cluster up` copied the tokens into the launch file, which is all that the node read again.

**Fix.** The launch file names the directory of the token files, and the node reads them at every load.

**Test.** `tests/operations/test_token_reloads.py`
