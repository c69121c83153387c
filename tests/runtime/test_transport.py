import asyncio
import random
from types import SimpleNamespace

import pytest
from msgspec import msgpack, structs

from dejima.certificates import create_authority
from dejima.errors import ConfigurationError
from dejima.runtime.framing import FrameDecoder, encode_frame
from dejima.runtime.sockets import parse_address
from dejima.runtime.tls import TlsIdentity
from tests.runtime.network import run_on_event_loop
from tests.support.greetings import encode_greeting_frame


@run_on_event_loop
async def test_one_connection_carries_frames_of_any_size_in_both_directions(network):
    # Nothing listens at the address of "a", so the reply can only use the inbound connection.
    a, b = await network.start_endpoint("a", address_of="c"), await network.start_endpoint("b")
    batches = [["x" * size, "end"] for size in (0, 1, 16370, 16384, 3_000_000, 5)]
    for batch in batches:
        a.transport.send_messages("b", batch)
    assert [await b.events.get() for _ in batches] == [("a", batch) for batch in batches]
    b.transport.send_messages("a", ["reply"])
    assert await a.events.get() == ("b", ["reply"])


@run_on_event_loop
async def test_stopped_node_is_reported_without_a_send_and_is_reached_after_its_restart(network):
    a, b = await network.start_endpoint("a"), await network.start_endpoint("b")
    a.transport.send_messages("b", ["first"])
    await b.events.get()
    b.transport.close()
    assert await a.events.get() == ("b", "unreachable")
    b = await network.start_endpoint("b")
    a.transport.send_messages("b", ["second"])
    assert await b.events.get() == ("a", ["second"])


@run_on_event_loop
async def test_messages_never_reach_another_member_at_the_destination_address(network, caplog):
    a, c = await network.start_endpoint("a"), await network.start_endpoint("c", address_of="b")
    a.transport.send_messages("b", ["private"])
    assert await a.events.get() == ("b", "unreachable")
    assert c.events.empty()
    assert "names 'c'; expected 'b'" in caplog.records[-1].cause


@pytest.mark.parametrize(("name", "authority"), [("evicted", None), ("a", create_authority("other"))])
@run_on_event_loop
async def test_certificate_from_outside_the_alliance_is_refused(network, name, authority):
    b = await network.start_endpoint("b")
    outsider = await network.start_endpoint(name, address_of="a", authority=authority)
    outsider.transport.send_messages("b", ["message"])
    assert await outsider.events.get() == ("b", "unreachable")
    b.transport.send_messages("a", ["message"])
    assert await b.events.get() == ("a", "unreachable")
    assert outsider.events.empty()


GREETING_FRAME = encode_greeting_frame()


@pytest.mark.parametrize(
    ("data", "expected_cause"),
    [
        (encode_frame(b"dejima-node/99"), "unsupported wire protocol b'dejima-node/99'"),
        (encode_greeting_frame(min_level=8, max_level=9, level=9), "c has protocol_level=9, but release"),
        (encode_greeting_frame(min_level=1, max_level=2, level=2), "supports levels 1 to 2; upgrade c"),
        (GREETING_FRAME + encode_greeting_frame(b"", level=9), "c has protocol_level=9, but release"),
        (GREETING_FRAME + encode_frame(b"\xc1"), "malformed frame"),
        (GREETING_FRAME + b"\xff\xff\xff\xff", "exceeds max_frame_bytes"),
        (GREETING_FRAME + encode_frame(msgpack.encode(["forbidden"])), "forbidden message"),
    ],
)
@run_on_event_loop
async def test_invalid_input_closes_only_its_connection(network, caplog, data, expected_cause):
    a, b = await network.start_endpoint("a"), await network.start_endpoint("b")
    context = TlsIdentity(network.create_launch("c")).contexts.client
    reader, writer = await asyncio.open_connection(
        *parse_address(network.alliance.addresses["b"]), ssl=context
    )
    writer.write(data + encode_frame(msgpack.encode(["ignored"])))
    await asyncio.gather(reader.read(), return_exceptions=True)
    writer.close()
    a.transport.send_messages("b", ["valid"])
    assert await b.events.get() == ("a", ["valid"])
    assert expected_cause in caplog.records[0].cause


def test_node_refuses_its_own_certificate_if_it_names_another_node(network):
    with pytest.raises(ConfigurationError, match="the common name is 'b'"):
        TlsIdentity(network.create_launch("a", common_name="b"))


def test_frames_decode_equally_however_the_stream_is_split():
    generator = random.Random(1)
    payloads = [generator.randbytes(generator.randrange(40)) for _ in range(500)]
    stream, decoder, decoded = b"".join(map(encode_frame, payloads)), FrameDecoder(), []
    while stream:
        length = generator.randrange(60)
        decoded += decoder.decode_frames(stream[:length])
        stream = stream[length:]
    assert decoded == payloads


@run_on_event_loop
async def test_handshakes_on_threads_admit_only_certificates_of_the_authority(network, monkeypatch):
    monkeypatch.setattr("dejima.runtime.connection.MAX_INLINE_HANDSHAKES", 0)
    a, b = await network.start_endpoint("a"), await network.start_endpoint("b")
    c = await network.start_endpoint("c", authority=create_authority("other"))
    c.transport.send_messages("b", ["refused"])
    assert await c.events.get() == ("b", "unreachable")
    a.transport.send_messages("b", ["accepted"])
    assert await b.events.get() == ("a", ["accepted"])


@pytest.mark.parametrize("expected_cause", ["revoked generation", "has expired", "authority was removed"])
@run_on_event_loop
async def test_open_connection_ends_with_its_certificate(network, caplog, monkeypatch, expected_cause):
    monkeypatch.setattr("dejima.runtime.connection.MAX_CHECK_INTERVAL_SECONDS", 0.05)
    a, b = await network.start_endpoint("a"), await network.start_endpoint("b")
    a.transport.send_messages("b", ["before"])
    await b.events.get()
    if expected_cause == "has expired":
        monkeypatch.setattr("dejima.runtime.tls.time", SimpleNamespace(time=lambda: 2**40))
    else:
        if expected_cause == "revoked generation":
            network.alliance = structs.replace(network.alliance, generations={"a": 2})
        else:
            network.authority = create_authority("other")
        b.identity.prepare_reload(network.create_launch("b"))()
    while a.identity.reload_listeners:
        await asyncio.sleep(0.01)
    a.transport.send_messages("b", ["after"])

    assert await a.events.get() == ("b", "unreachable")
    assert any(expected_cause in record.cause for record in caplog.records)
