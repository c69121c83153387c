# Keyed requests hung while PostgreSQL was down

Found by an independent tester (a model), recorded histories.

A repeated key got no response during an outage, and after four of them no write did. The lookup retried inside its job, which held a
trial lane, and a request's timeout began to count only after the lookup.

The job now reports the keys that it cannot read, and the protocol repeats them. Keys that the in-memory filter rules out need no read.
A request whose lookup outlasts its timeout, or 2 s if that is longer, gets `pending` with `key_history_unknown` and never runs. A lookup of an
outcome gets `pending` after 5 s. A peer does not answer a neighbor's request for key digests from unreadable blocks.

Tests: `test_keyed_requests_end_while_the_server_is_down`, `test_request_whose_lookup_hangs_is_answered_and_never_runs`.

Cost: a lookup that is only slow now ends as `pending`, and the client must repeat the request.
