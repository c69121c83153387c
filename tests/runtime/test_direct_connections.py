"""A message is "SLOT:text", or has no slot. A worker here shares its event loop with its main process."""

import asyncio

from msgspec import msgpack, structs

from dejima.runtime import direct_connections
from dejima.runtime.direct_connections import MAIN_SLOT, MAX_CONNECTIONS_PER_NODE, DirectConnections
from dejima.runtime.levels import FollowingLevelState
from dejima.runtime.sockets import parse_address
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.transport import Transport
from tests.runtime.network import run_on_event_loop

decode_messages = msgpack.Decoder(list[str]).decode


def get_slot(_sender, _receiver, message):
    return int(message[0]) if ":" in message else None


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.001)


class Node:
    """Records (process index, message). Process 0 is the main one, and `workers[0]` is process 1."""

    def __init__(self, launch, slot_masks):
        self.received, self.workers, self.identities = [], [], []
        self.transport = Transport(launch.alliance, TlsIdentity(launch), decode_messages, get_slot=get_slot)
        self.transport.pass_socket = self.pass_socket
        for index in range(1, len(slot_masks)):
            self.identities.append(identity := TlsIdentity(launch))
            identity.levels = FollowingLevelState(launch)
            self.workers.append(
                DirectConnections(
                    launch.alliance,
                    identity,
                    get_slot,
                    decode_messages,
                    lambda _, messages, index=index: self.received.extend((index, each) for each in messages),
                    self.transport.send_messages,
                )
            )
        self.processes = [self.transport.direct, *self.workers]
        self.set_slot_masks(slot_masks)

    def set_slot_masks(self, slot_masks):
        self.slot_masks = slot_masks
        for process, slot_mask in zip(self.processes, slot_masks, strict=True):
            process.set_slot_mask(slot_mask)

    def pass_socket(self, slot, accepted_socket):
        index = next(index for index, slot_mask in enumerate(self.slot_masks) if slot_mask >> slot & 1)
        self.processes[index].adopt_socket(slot, accepted_socket)

    def handle_messages(self, _sender, messages):
        self.received += [(0, each) for each in messages]

    def handle_unreachable(self, _node):
        pass

    async def get_receiver_index(self, message):
        await wait_until(lambda: any(each == message for _, each in self.received))
        return next(index for index, each in self.received if each == message)


async def start_node(network, name, *slot_masks):
    node = Node(network.create_launch(name), slot_masks)
    await node.transport.start(network.alliance.addresses[name], node)
    for process in (node.transport, *node.workers):
        network.callback(process.close)
    return node


async def connect_worker(worker, name, slot):
    """Return the number of messages that it took."""
    sent_count = 0
    while not worker.tables.get(name, [None] * (MAIN_SLOT + 1))[slot]:
        worker.send_messages(name, ["connect" if slot == MAIN_SLOT else f"{slot}:connect"], may_connect=True)
        sent_count += 1
        await asyncio.sleep(0.001)
    return sent_count


@run_on_event_loop
async def test_messages_bypass_both_main_processes_once_there_is_traffic(network):
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 0, 0x0F, 0xF0)
    sent_count = await connect_worker(a.workers[0], "b", 0) + await connect_worker(a.workers[0], "b", 7)
    await wait_until(lambda: len(b.received) == sent_count and "a" in b.workers[1].tables)

    a.workers[0].send_messages("b", ["3:low", "4:high", "ping"], may_connect=True)
    b.workers[1].send_messages("a", ["4:reply"], may_connect=True)

    assert b.received[0] == (0, "0:connect")
    assert [await b.get_receiver_index(each) for each in ("3:low", "4:high", "ping")] == [1, 2, 0]
    assert await a.get_receiver_index("4:reply") == 1


@run_on_event_loop
async def test_node_without_workers_follows_the_slots_of_another(network):
    a, b = await start_node(network, "a", 0, 0x01, 0xFE), await start_node(network, "b", 0xFF)
    await connect_worker(a.workers[0], "b", 0)
    await wait_until(lambda: "a" in b.transport.direct.tables)
    b.transport.send_messages("a", ["0:owned", "1:other"])
    assert [await a.get_receiver_index(each) for each in ("0:owned", "1:other")] == [1, 0]

    a.set_slot_masks([0xFF, 0, 0])
    await wait_until(lambda: "a" not in b.transport.direct.tables)
    b.transport.send_messages("a", ["0:returned"])

    assert await a.get_receiver_index("0:returned") == 0


@run_on_event_loop
async def test_main_process_replies_on_the_connection_of_a_worker(network):
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 1 << MAIN_SLOT, 0xFF)
    await connect_worker(a.workers[0], "b", MAIN_SLOT)
    await wait_until(lambda: "a" in b.transport.direct.tables)

    b.transport.send_messages("a", ["0:delta", "ping"])

    assert [await a.get_receiver_index(each) for each in ("0:delta", "ping")] == [1, 0]


@run_on_event_loop
async def test_idle_connection_closes(network, monkeypatch):
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 0xFF)
    await connect_worker(a.workers[0], "b", 0)

    monkeypatch.setattr(direct_connections, "MAX_IDLE_SWEEP_COUNT", 1)
    await wait_until(lambda: not (a.workers[0]._list_connections() or b.transport.direct._list_connections()))

    b.transport.send_messages("a", ["0:late"])
    assert await a.get_receiver_index("0:late") == 0


@run_on_event_loop
async def test_connections_of_one_node_are_limited(network):
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 0xFF)
    established = []
    handle_established = b.transport.direct.handle_established
    b.transport.direct.handle_established = lambda each: (established.append(each), handle_established(each))

    while len(established) < MAX_CONNECTIONS_PER_NODE + 3:
        await a.workers[0]._connect("b", 0)

    await wait_until(lambda: established[2].is_closing())
    await wait_until(lambda: len(b.transport.direct._list_connections()) == MAX_CONNECTIONS_PER_NODE)


@run_on_event_loop
async def test_worker_delivers_nothing_from_a_node_whose_revocation_was_on_its_way(network):
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 0, 0xFF)
    await connect_worker(a.workers[0], "b", 0)
    [connection, *_] = b.workers[0]._list_connections()
    b.workers[0].is_current = lambda: False
    a.workers[0].send_messages("b", ["0:revoked"])
    await wait_until(lambda: any(b"revoked" in each for each in connection.held_payloads))

    b.identities[0].reload_alliance(structs.replace(network.alliance, generations={"a": 2}))
    b.workers[0].is_current = lambda: True
    b.workers[0].deliver_held_frames()

    await wait_until(lambda: "b" not in a.workers[0].tables)
    assert (1, "0:revoked") not in b.received


@run_on_event_loop
async def test_frame_of_a_higher_level_waits_for_the_main_process(network):
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 0, 0xFF)
    for node in (a, b):
        node.identities[0].levels.set_level(3, b"")
    await connect_worker(a.workers[0], "b", 0)
    [connection, *_] = b.workers[0]._list_connections()

    a.identities[0].levels.set_level(4, b"")
    a.workers[0].send_messages("b", ["0:raised"])
    await wait_until(lambda: any(b"raised" in each for each in connection.held_payloads))
    b.identities[0].levels.set_level(4, b"")
    b.workers[0].deliver_held_frames()

    assert b.received[-1] == (1, "0:raised")


@run_on_event_loop
async def test_frame_that_a_lost_worker_has_not_handled_reaches_its_main_process(network, monkeypatch):
    monkeypatch.setattr(direct_connections, "MAX_RESENT_AGE_SECONDS", 600)
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 0, 0xFF)
    await connect_worker(a.workers[0], "b", 0)

    a.workers[0].send_messages("b", ["0:unhandled"])
    b.workers[0].close()

    await wait_until(lambda: (0, "0:unhandled") in b.received)


@run_on_event_loop
async def test_unanswered_frame_to_a_replaced_primary_is_relayed(network):
    addresses = network.alliance.addresses
    network.alliance = structs.replace(network.alliance, standby_addresses={"b": (addresses["c"],)})
    a, b = await start_node(network, "a", 0, 0xFF), await start_node(network, "b", 0, 0xFF)
    b.workers[0].epoch = 1
    await connect_worker(a.workers[0], "b", 0)

    a.workers[0].send_messages("b", ["0:unanswered"])
    a.workers[0].raise_node_epoch("b", 2)

    await wait_until(lambda: (0, "0:unanswered") in b.received)
    await a.workers[0]._connect("b", 0)
    await wait_until(lambda: not b.workers[0]._list_connections())
    assert "b" not in a.workers[0].tables


@run_on_event_loop
async def test_connection_without_a_certificate_delivers_nothing(network):
    b = await start_node(network, "b", 0, 0xFF)
    reader, writer = await asyncio.open_connection(*parse_address(network.alliance.addresses["b"]))

    writer.write(b"\x03")
    assert await reader.readexactly(1) == b"\x03"
    writer.write(msgpack.encode(["3:plaintext"]))
    await reader.read()
    writer.close()

    assert not b.received
