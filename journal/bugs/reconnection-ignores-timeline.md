# A reconnection accepted a server that lacked the last timeline

Found by an independent tester (a model), standbys.

An idle peer restarted, which began a timeline without a commit. A replica that lacked it then replaced the server, at the same address
and position. The peer committed there, and each later start exited with "another timeline than the log".

A reconnection now compares the stored timelines too. If they differ, the peer recovers as after a crash, which writes them.
A database that was already continued that way is not repaired.

Test: `test_server_that_lacks_the_last_timeline_has_another_history`.

Cost: one more read at each reconnection, and a recovery if the timelines differ. Not measured.
