# A takeover waited for a paused primary's table lock

Found by an independent tester (a model), standbys.

The primary paused inside a DDL transaction while both standbys recompiled their rules. The promoted one joined its compiling thread,
which waited for that table lock, before it ended the former primary's backends. No replica served.

While that thread runs, a promoted standby now ends the writers for whose locks a replica waits. Ending all backends of the peer at that
point would also close its own, and discard the compiled rules.

Test: `test_standby_whose_compilation_waits_for_a_lock_takes_over`.

Cost: a takeover queries PostgreSQL's lock waits while a compilation runs. Writes do no more work.
