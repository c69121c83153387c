# A peer stayed on a read-only PostgreSQL host

Found by an independent tester (a model), standbys.

A planned failover made the URL's first host read-only and promoted the second. The peer refused writes until it was restarted, because
it chose a host only after it had lost its connection.

The periodic check, and the repetition of a failed apply, now close a read-only connection if a new one accepts writes. The peer then finds
another server, and recovers as after a crash. Cost: one more round trip per check, and a connection attempt while the server is read-only.

Test: `test_read_only_host_is_left_for_a_writable_one`.
