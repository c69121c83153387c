# A reload adopted an older PostgreSQL server

**Found by** an independent tester (a model), core.

**Symptom.** PostgreSQL failed over to a replica that lacked two commits, and the peer reloaded its rules within a second. It
continued on that replica, and both acknowledged writes were gone for good.

**Cause.** Only a reconnection of the store compared the server's state with the known one. A reload, a migration, a switch and a
table image close the adapter and open a new one, which took any state as given.

**Fix.** `PeerStorage._open_adapter`, through which all of them pass, compares the position and the timelines before the log gets a
header. If they differ, the peer restarts and replays its log. That also covers the reopenings during a replay.

**Cost.** One more query per reopening.

**Test.** `tests/operations/test_reopened_database.py`
