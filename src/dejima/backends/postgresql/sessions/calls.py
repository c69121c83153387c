"""The fixed statements that the peer runs in a client's backend."""

from dejima.backends.postgresql.catalog.queries import COMMITS_TABLE, OWN_SCHEMA
from dejima.backends.postgresql.trials.audit import CODE_VERSION_SQL
from dejima.sql.wire import build_call, build_message

BEGIN, COMMIT, ROLLBACK = map(build_call, (b"BEGIN", b"COMMIT", b"ROLLBACK"))
SAVEPOINT, RELEASE, ROLLBACK_TO = (
    build_call(f"{command} {OWN_SCHEMA}".encode()) for command in ("SAVEPOINT", "RELEASE", "ROLLBACK TO")
)
RUN_DEFERRED_WORK = build_call(b"SET CONSTRAINTS ALL IMMEDIATE")
SET_READ_ONLY = build_call(b"SET transaction_read_only = on")
USE_ONE_SNAPSHOT = build_call(b"SET transaction_isolation = 'repeatable read'")
SET_READ_WRITE = build_call(b"SET transaction_read_only = off")
CATALOG_PATH = "pg_catalog, pg_temp"
"""Under this search_path, no object of a client replaces a built-in one."""
SET_PATH_SQL = "SELECT WHERE pg_catalog.set_config('search_path', $1, true) IS NULL"
USE_CATALOG_PATH = build_call(SET_PATH_SQL.encode(), [CATALOG_PATH.encode()])
SET_TCP_TIMEOUT = build_call(b"SET LOCAL tcp_user_timeout = 60000")
"""Releases a writer's locks if the peer's machine is gone, or its client reads nothing of a long result."""
AVOID_JIT = build_call(b"SET LOCAL jit = off")
AVOID_WORKERS = build_call(b"SET LOCAL max_parallel_workers_per_gather = 0")
"""The server's report of a statement's activity omits the scans of parallel workers."""
CODE_VERSION = build_call(CODE_VERSION_SQL.encode())
READ_POSITION = build_call(f"SELECT max(position) FROM {COMMITS_TABLE}".encode())
BATCHES_SQL = f"""SELECT position, encode(commits, 'hex') FROM {COMMITS_TABLE}
WHERE position > $1 AND position <= $2 AND length(commits) < 262144 ORDER BY 1 LIMIT 64"""
"""Returns feed entries, of a bounded size."""
FIND_UNMANAGED_READ = build_call(b"""
WITH locks AS (SELECT * FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid())
SELECT heap::regclass FROM locks,
    coalesce((SELECT indrelid FROM pg_catalog.pg_index WHERE indexrelid = relation), relation) AS heap
WHERE mode = 'SIReadLock' AND virtualtransaction IN (SELECT virtualxid FROM locks)
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = heap AND tgname ~ '^dejima_')
LIMIT 1""")
"""Returns a table through which a direct connection could make a SERIALIZABLE transaction fail at COMMIT."""
MANAGED_KEY_SQL = """SELECT FROM pg_catalog.pg_index JOIN pg_catalog.pg_trigger ON tgrelid = indrelid
WHERE indexrelid = to_regclass($1) AND indisunique AND tgname ~ '^dejima_'"""
"""Returns rows if its parameter names a unique index of a managed table."""
FIND_WAITER_SQL = """SELECT FROM pg_locks
WHERE NOT granted AND {} = ANY (pg_blocking_pids(pid)) LIMIT 1"""
"""Returns a row if a backend waits for the one whose process id is formatted in."""
SHOW_ISOLATION = build_call(b"SHOW transaction_isolation")
SHOW_READ_ONLY = build_call(b"SHOW transaction_read_only")
FAIL = build_message(b"D", b"Sdejima refused a statement\0")
"""Causes an error, so that the server treats the transaction as failed."""
