# A role's function assumed the peer's role

**Found by.** The manual listed it as a limit, and an independent tester (a model), access control, reproduced it.

**Symptom.** A role created a function with `SET ROLE NONE` on a direct connection, called it through the port, and read
a private table.

**Cause.** The backend logs in as the peer's role, which trials and commits in that backend need.

**Fix.** Partial. A role that can alter code which may change the role is refused at its login, and its open sessions
end after the next periodic check. The server itself refuses the change in a `SECURITY DEFINER` function.
The peer's own calls in a role's backend no longer use the role's `search_path` or its temporary relations, through
which they ran its code.

**Still open.** A role can replace a function between two checks, and its triggers and constraints run as the peer's
role in replays. A login as the client's role would close the first, but every trial, commit and migration in a backend
needs the peer's privileges. Refusing each role with a `CREATE` privilege would exclude roles with their own schema.

**Cost.** A role that owns a function with `EXECUTE` must make it `SECURITY DEFINER`. One catalog query per connected
role and periodic check.

**Test.** `tests/sessions/test_rights.py`, with an expected failure for the replacement
