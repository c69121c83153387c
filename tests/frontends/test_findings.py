"""The lines that `dejima status` and the console derive from a peer's status."""

from dejima.frontends.findings import MAX_LISTED_HOT_KEYS, list_notices
from dejima.protocol.interface import PeerStatus


def test_hot_keys_are_truncated_per_queue_host():
    hot_keys = [*((f"item(id) = ({index})", "b") for index in range(100)), ("note(id) = (1)", "c")]
    status = PeerStatus("ready", "", 0, {}, [], [], 0, [], [], hot_keys, {})
    assert list(list_notices("a", status))[MAX_LISTED_HOT_KEYS:] == [
        "a: writes to 100 keys in total queue at b",
        "a: writes to note(id) = (1) queue at c",
    ]
