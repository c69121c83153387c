# Behind PgBouncer in session mode, the SQL port accepts no client

**Found by.** An independent tester (a model), clients and connectors.

**State.** Fixed for tokens (progress; S1, K7). Open for database roles, which get 28000 with the cause (S10).

**Symptom.** Each login fails with `unsupported startup parameter`, although `dejima check` passes and HTTP works.

**Cause.** A session sent its own and the client's settings as start-up parameters, so that `RESET` restores them. PgBouncer passes
on only five. The session also used the pooler's [random process id](pooler-process-ids.md).

**Fix.** The peer knows a pooler by a process id that differs from `pg_backend_pid()`. It then applies the settings after the
login, and again after each `RESET`, `SET ... DEFAULT` and `DISCARD ALL`. A direct login only omits an empty `options`.

**Cost.** Behind a pooler, two more round trips per login and one per reset. Unmeasured. There, a `RESET` inside `DO` or a function
selects the server's default and not the client's start-up value. If such code turns off capture unnoticed, writes fail until `RESET ALL`.

**Test.** `tests/frontends/postgresql_relay/test_pooler.py`, which needs PgBouncer.

**Rejected.** `SET ROLE` after the login: the default role would be the peer's, so `RESET ROLE` in the client's code would gain
its privileges before the peer could set the role again.
