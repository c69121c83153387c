"""Invalid input from an authenticated node closes its connection and affects nothing else."""

import enum
import random
import socket
import types
import typing
from collections.abc import Mapping, Sequence
from contextlib import suppress

import pytest
from msgspec import Struct, msgpack, structs

from dejima.config.document import split_address
from dejima.protocol import messages
from dejima.protocol.consensus import witness_messages
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.framing import FrameDecoder, decode_payload, encode_frame
from dejima.runtime.mirror_protocol import MirrorRequest
from tests.support.alliances import create_item_alliance
from tests.support.clusters import TIMEOUT_SECONDS, wait_until
from tests.support.greetings import encode_greeting_frame
from tests.support.load import submit_continuously
from tests.support.mutations import generate_mutations
from tests.support.proxies import create_node_context

JOINER_MESSAGE_TYPES = (messages.GroupOffer, messages.DefinitionRequest)
"""A joiner sends them before the receiver has consented."""
GROUP_MESSAGE_TYPES = [
    entry
    for entry in typing.get_args(messages.Message)
    if "group" in entry.__struct_fields__ and entry not in JOINER_MESSAGE_TYPES
]


def generate_value(value_type, generator):
    """Return a random value of a type that occurs in messages."""
    origin, arguments = typing.get_origin(value_type), typing.get_args(value_type)
    if origin in (types.UnionType, typing.Union):
        return generate_value(generator.choice(arguments), generator)
    if origin is typing.Literal:
        return generator.choice(arguments)
    if origin in (dict, Mapping):
        return dict(generate_value(list[tuple[arguments]], generator))
    if origin is Sequence:
        return generate_value(list[arguments], generator)
    if origin is tuple and ... not in arguments:
        return tuple(generate_value(argument, generator) for argument in arguments)
    if origin is not None:
        return origin(generate_value(arguments[0], generator) for _ in range(generator.randrange(3)))
    if issubclass(value_type, Struct):
        return value_type(*(generate_value(field.type, generator) for field in structs.fields(value_type)))
    if issubclass(value_type, tuple):
        return value_type(*(generate_value(each, generator) for each in value_type.__annotations__.values()))
    if issubclass(value_type, enum.Enum):
        return generator.choice(list(value_type))
    scalars = {
        int: generator.getrandbits(generator.randrange(64)),
        str: "text",
        bytes: b"data",
        bool: True,
        float: 0.5,
    }
    return scalars.get(value_type)


@pytest.mark.parametrize("payload_type", [list[messages.Message], MirrorRequest], ids=["node", "mirror"])
def test_fuzzed_frames_yield_messages_or_a_violation(payload_type):
    generator, decode = random.Random(1), msgpack.Decoder(payload_type).decode
    violation_count = 0
    for _ in range(500):
        value = generate_value(payload_type, generator)
        assert decode(msgpack.encode(value)) == value
        for data in generate_mutations(encode_frame(msgpack.encode(value)), 40):
            try:
                for payload in FrameDecoder().decode_frames(data):
                    decode_payload(decode, payload)
            except ProtocolViolationError:
                violation_count += 1
    assert 0 < violation_count < 500 * 40


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    """The tests connect as the stopped peer c, while a and b write."""
    alliance = create_item_alliance("ab").add_peer("c", "CREATE TABLE note (id INTEGER PRIMARY KEY)")
    for index in range(len(GROUP_MESSAGE_TYPES)):  # The log has only ten equal warnings per minute.
        for peer in "ab":
            alliance.schemas[peer] += f"CREATE TABLE item{index} (id INTEGER PRIMARY KEY, value BIGINT);"
        alliance.add_group(f"ab{index}", dict.fromkeys("ab", f"SELECT id, value FROM item{index}"))
    cluster = start_module_alliance(alliance, deployed=True)
    cluster.stop_node("c")
    return cluster


def send_until_closed(cluster, node, data):
    """Send `data` to `node` during writes, which must all commit. Return the logged cause of the closure."""

    def list_causes():
        return [entry["cause"] for entry in cluster.read_log(node) if entry["event"] == "connection_closed"]

    nodes = cluster.alliance.document["peers"] | cluster.alliance.document["witnesses"]
    cause_count = len(list_causes())
    with (
        submit_continuously(cluster, "a", "UPDATE item SET value = value + 1 WHERE id = 1") as statuses,
        socket.create_connection(split_address(nodes[node]["address"]), TIMEOUT_SECONDS) as plain_socket,
        create_node_context(cluster, "c").wrap_socket(plain_socket) as connection,
        suppress(ConnectionError),
    ):
        connection.sendall(data)
        while connection.recv(4096):
            pass
    assert set(statuses) == {"committed"}
    [cause] = wait_until(lambda: list_causes()[cause_count:])
    return cause


def encode_stream(message):
    return encode_greeting_frame() + encode_frame(msgpack.encode([message]))


@pytest.mark.parametrize("message_type", GROUP_MESSAGE_TYPES)
def test_message_about_another_group_closes_only_its_connection(cluster, message_type):
    group = f"ab{GROUP_MESSAGE_TYPES.index(message_type)}"
    message = structs.replace(generate_value(message_type, random.Random(1)), group=group)
    assert send_until_closed(cluster, "a", encode_stream(message)) == f"c and a do not share group {group!r}"


def test_unanimous_switch_of_another_group_closes_only_its_connection(cluster):
    message = structs.replace(
        generate_value(messages.SwitchRequest, random.Random(1)), group="ab", subject=""
    )
    assert send_until_closed(cluster, "a", encode_stream(message)) == "c and a do not share group 'ab'"


def test_delegated_update_of_another_group_closes_only_its_connection(cluster):
    message = generate_value(messages.Delegate, random.Random(1))
    message.update = structs.replace(message.update, group="ab")
    assert send_until_closed(cluster, "a", encode_stream(message)) == "c and a do not share group 'ab'"


@pytest.mark.parametrize("node", ["a", "witness_1"])
@pytest.mark.parametrize(
    ("data", "expected_cause"),
    [
        (encode_frame(b"dejima-node/99"), "unsupported wire protocol b'dejima-node/99'; this node supports"),
        (encode_greeting_frame() + b"\xff\xff\xff\xff", "exceeds max_frame_bytes"),
        (encode_stream([99]), "malformed frame"),
        (
            encode_stream([*msgpack.decode(msgpack.encode(messages.Ping())), 1]),
            "unknown message type or field",
        ),
        (encode_stream(generate_value(witness_messages.Recover, random.Random(1))), "c may not send Recover"),
    ],
    ids=["version", "size", "type", "field", "role"],
)
def test_invalid_frame_closes_only_its_connection(cluster, node, data, expected_cause):
    assert expected_cause in send_until_closed(cluster, node, data)
