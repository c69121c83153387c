"""The protocol levels that this release supports, and the keys of alliance.toml that need each.

A level covers everything that one release writes and another reads: messages, log records and digests.
To gate a feature on a level:

- Add its keys to `KEY_LEVELS`, and report their use in `list_gated_keys`. Each key is a field with a default
  value, which encodings omit.
- Give it new message and record types. A field that is appended to a released type would also be sent at
  the lower level.
- If it has no key, make it depend on `Header.protocol_level` within an attempt, and elsewhere on
  `MembershipView.protocol_level`.
"""

MIN_PROTOCOL_LEVEL = 3
MAX_PROTOCOL_LEVEL = 4
DEFAULT_PROTOCOL_LEVEL = 4
"""Of an alliance.toml without the key. It must not follow `MAX_PROTOCOL_LEVEL` in later releases, because
a node that joins such an alliance later needs the level with which the others began."""

KEY_LEVELS = {"writers": 4, "receipts": 4, "suspendable": 4, "suspension": 4, "join_policy": 4}
