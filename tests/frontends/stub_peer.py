"""The real client servers in front of a scripted peer, for schedules that a cluster cannot reproduce."""

import asyncio
import socket
import threading
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import msgspec
import uvloop

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.config.launch import PeerLaunch
from dejima.config.model import Alliance, Group, PeerConfig
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.interface import CommittedChanges
from dejima.frontends.server import start_client_apis
from dejima.model.transactions import Outcome, Refusal, RefusalError, StatementResult, Status
from dejima.protocol.interface import PeerStatus
from dejima.sql.catalog import Catalog

WRITE_TOKEN = "write-token"
READ_TOKEN = "read-token"
SLOW_SQL = "SELECT slow"
WAIT_SECONDS = 60


def create_refusal(status, code="code", message="message", detail=""):
    return Outcome(status, error=Refusal(status, code, message, "fleet", detail))


def echo_parameters(statement):
    parameters = statement.parameters
    return StatementResult(list(parameters), [tuple(parameters.values())] if parameters else [], 1)


class StubReader:
    def __init__(self, peer):
        self.peer = peer
        self.catalog = Catalog(SQLITE_DIALECT, {})
        self.fractional_names = set()

    def is_indexed(self, *_):
        return False

    def begin_snapshot(self):
        return 0

    def get_wal_bytes(self):
        return 0

    def end_snapshot(self):
        pass

    def execute_query(self, statement, timeout_seconds):
        if statement.sql == SLOW_SQL:
            if threading.current_thread() is not self.peer.thread:
                self.peer.slow_query_started.set()
            if not self.peer.slow_query_released.wait(timeout_seconds):
                raise RefusalError(Refusal(Status.INVALID, "query_timeout", "timeout", "fleet"))
        return echo_parameters(statement)

    def get_views(self):
        return {}

    def describe_statement(self, sql):
        return StatementResult([], [], 0)

    def read_changes(self, after_position, limit, tables):
        if after_position < self.peer.expired_position:
            raise RefusalError(Refusal(Status.INVALID, "cursor_expired", "expired", "fleet"))
        return self.peer.commits[after_position : after_position + limit]

    def interrupt(self):
        self.peer.slow_query_released.set()

    def close(self):
        pass


class StubPeer:
    """Answers each transaction with the next of `outcomes`, or else commits it and echoes its parameters.

    An outcome of None holds the reply in `held_replies`.
    """

    name = "fleet"
    rules_version = 0
    deferred_reads = None
    alliance = Alliance(
        "test",
        dict.fromkeys(("fleet", "dispatcher", "unrelated_peer"), "default"),
        {"default": ("witness_1",)},
        {
            "pool": Group(("fleet", "dispatcher"), {}),
            "unrelated_group": Group(("dispatcher", "unrelated_peer"), {}),
        },
    )

    def __init__(self, **launch_fields):
        self.requests, self.held_replies, self.commits, self.listeners = [], [], [], []
        self.outcomes = deque()
        self.expired_position = 0
        self.history = TimelineHistory()
        self.status = PeerStatus("ready", "", 0, {"pool": ""}, [], [], 0, [], [], [], {})
        self.slow_query_started, self.slow_query_released = threading.Event(), threading.Event()
        self.launch = PeerLaunch(
            name=self.name,
            alliance=self.alliance,
            peer=PeerConfig(self.name, "peer.toml", ()),
            database_url="sqlite:///:memory:",
            http_address="127.0.0.1:0",
            sql_address="127.0.0.1:0",
            write_tokens=(WRITE_TOKEN,),
            read_tokens=(READ_TOKEN,),
            **dict.fromkeys(("listen_address", "data_directory", "mirror"), ""),
            **dict.fromkeys(("authority_file", "certificate_file", "private_key_file"), ""),
        )
        self.launch = msgspec.structs.replace(self.launch, **launch_fields)
        self.loop = uvloop.new_event_loop()
        with ThreadPoolExecutor() as pool:  # Playwright runs an event loop on the calling thread.
            self.apis = pool.submit(
                self.loop.run_until_complete, start_client_apis(self, self.launch)
            ).result()
        self.http_port, self.sql_port = (listener.get_port() for listener in self.apis.listeners)
        self.url = (
            f"{'https' if self.launch.client_certificate_file else 'http'}://127.0.0.1:{self.http_port}"
        )
        self.sql_url = f"postgresql://dejima:{WRITE_TOKEN}@127.0.0.1:{self.sql_port}/fleet"
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()

    def call_on_loop(self, function, *arguments):
        async def call_function():
            return function(*arguments)

        return asyncio.run_coroutine_threadsafe(call_function(), self.loop).result(WAIT_SECONDS)

    def open_socket(self, port):
        return socket.create_connection(("127.0.0.1", port), WAIT_SECONDS)

    def reload_credentials(self, **launch_fields):
        self.call_on_loop(
            self.apis.context.prepare_reload(msgspec.structs.replace(self.launch, **launch_fields))
        )

    def drop_connections(self):
        for connection in self.call_on_loop(list, self.apis.listeners[0].connections):
            self.call_on_loop(connection.transport.abort)

    def commit_row(self, row):
        self.commits.append(CommittedChanges(len(self.commits) + 1, {"id": [("cab", None, row)]}))
        self.status.position += 1
        for listener in self.listeners:
            self.call_on_loop(listener)

    def begin_close(self):
        return asyncio.run_coroutine_threadsafe(self.apis.close(), self.loop)

    def close(self):
        self.slow_query_released.set()
        self.begin_close().result(WAIT_SECONDS)
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()

    # PeerService.

    def submit(self, request, reply):
        self.requests.append(request)
        committed = Outcome(Status.COMMITTED, "id", list(map(echo_parameters, request.statements)))
        if outcome := self.outcomes.popleft() if self.outcomes else committed:
            reply(outcome)
        else:
            self.held_replies.append(reply)

    async def get_outcome(self, idempotency_key):
        is_known = any(request.idempotency_key == idempotency_key for request in self.requests)
        return Outcome(Status.COMMITTED, "id") if is_known else None

    def get_position(self):
        return self.status.position

    def open_reader(self):
        return StubReader(self)

    def set_late_outcome_listener(self, listener):
        self.on_late_outcome = listener

    def add_commit_listener(self, listener):
        self.listeners.append(listener)

    def find_read_refusal(self, sql):
        return None

    async def wait_until_current(self):
        """The stub has no other process."""

    def is_current(self):
        return True

    def is_ready(self):
        return self.status.state == "ready"

    async def probe_nodes(self):
        pass

    def get_status(self):
        return self.status

    def get_timings(self):
        return {"participant": {"locks": {1000: 2}}}
