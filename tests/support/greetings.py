"""The first frame of a node, for tests that write to a node's port themselves."""

from msgspec.structs import replace

from dejima.config.levels import DEFAULT_PROTOCOL_LEVEL, MAX_PROTOCOL_LEVEL, MIN_PROTOCOL_LEVEL
from dejima.runtime.framing import NODE_GREETING, Capabilities, encode_frame, encode_greeting


def encode_greeting_frame(greeting=NODE_GREETING, **capabilities):
    defaults = Capabilities("test", MIN_PROTOCOL_LEVEL, MAX_PROTOCOL_LEVEL, DEFAULT_PROTOCOL_LEVEL)
    return encode_frame(encode_greeting(greeting, replace(defaults, **capabilities)))
