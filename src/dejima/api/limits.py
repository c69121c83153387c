"""Limits on client input. docs/api.md documents each one."""

MAX_HEADER_BYTES = 32 * 1024
MAX_REQUEST_BYTES = 16 * 1024 * 1024
MAX_STATEMENT_COUNT = 10_000
MAX_IDEMPOTENCY_KEY_BYTES = 1024
MAX_RESULT_BYTES = 64 * 1024 * 1024
MAX_HEADER_COUNT = 128
MAX_JSON_VALUE_COUNT = 1_000_000
MAX_UNAUTHENTICATED_REQUEST_COUNT = 16
"""Pipelined on one connection."""

MAX_BUFFERED_BYTES = 256 * 1024 * 1024
"""For the requests and unsent responses of all clients of one process."""
REQUEST_MEMORY_FACTOR = 4
"""A request counts this many times its size, because it is also held in decoded form."""
SLOW_CLIENT_SECONDS = 5

DEFAULT_TIMEOUT_MS = 5_000
MAX_TIMEOUT_MS = 600_000

MAX_CONNECTION_COUNT = 4096
"""Authenticated connections per client port."""
AUTHENTICATION_TIMEOUT_SECONDS = 30
IDLE_TIMEOUT_SECONDS = 3600
DRAIN_TIMEOUT_SECONDS = 10

QUERY_THREAD_COUNT = 4
MAX_QUEUED_QUERY_COUNT = 1024
MAX_QUEUED_VERIFICATION_COUNT = 8
