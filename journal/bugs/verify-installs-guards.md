# `verify` changed the database of a stopped peer

Found by an independent tester (a model), membership.

After `uninstall`, `verify` installed the peer's tables and guards again, and edited files changed the guards of a stopped peer. It opened
the database as a starting peer does. It now compiles a SQLite member's views on an empty copy and reads the file read-only, and opens
PostgreSQL as a standby does. It reports a PostgreSQL database without the peer's tables as an error.

Test: `tests/operations/test_offline_verify.py`.

Cost: the command creates an empty copy of a SQLite member's schema. Not measured.
