# A role's function assumed the peer's role

**Found by.** The manual listed it as a limit, and an independent tester (a model), access control, reproduced it.

**Symptom.** A role created a function with `SET ROLE NONE` on a direct connection, called it through the port, and read
a private table.

**Cause.** The backend logs in as the peer's role, which trials and commits in that backend need.

**Fix.** A role that can alter code which may change the role is refused at its login, and its open sessions
end after the next periodic check. The server itself refuses the change in a `SECURITY DEFINER` function.
The peer's own calls in a role's backend no longer use the role's `search_path` or its temporary relations, through
which they ran its code.

A role could still replace a function between two checks, and its triggers and constraints ran as the peer's role. So a role
with a `CREATE` privilege or a permanent object now needs membership in `dejima_trusted`, which the administrator grants.

**Alternative.** A login as the client's role would stop the replacement, but every trial, commit and migration in a backend
needs the peer's privileges. Triggers run as the writer on any server.

**Cost.** A role that runs DDL needs that grant, and both routes stay open to it. A role that owns a function with `EXECUTE` must
make it `SECURITY DEFINER`. Two catalog queries per connected role and periodic check.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`

**Review.** An independent reviewer (a model) checked the argument, and agrees that what remains needs the administrator's explicit
grant.
