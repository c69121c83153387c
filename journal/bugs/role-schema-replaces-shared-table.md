# A role's own schema replaced the base table of a shared table

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** A role had a schema of its own name, with a table named like a base table. It read that table through the
shared table, and an acknowledged update overwrote it and reached no member.

**Cause.** The peer used the text of its `search_path` in the role's backend, where `"$user"` means the role.

**Fix.** The peer resolves its path to schemas once, and uses that list. The server skips a schema on which the role
lacks `USAGE`, so a shared table whose names lie there is refused.

**Cost.** One catalog query when a role first names a shared table.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`
