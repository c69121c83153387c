"""Restarts a peer with a current, old or empty database, log, mirror and co-located witness, or a backup.

The copies are taken between writes, restarts, migrations and earlier losses. The peer must never answer from
an old state. It must recover by itself if enough is current, and otherwise by a resynchronization.
"""

import itertools
import logging
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import psutil

from dejima.tools.manifest import RunDirectory
from dejima.tools.ports import allocate_ports
from tests.generators.runner import run_generator
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.storage import DirectoryPart, list_storage_parts

PRIVATE_SCHEMA = """
CREATE TABLE note (id INTEGER PRIMARY KEY, first TEXT, second TEXT);
CREATE TABLE padding (id INTEGER PRIMARY KEY, body TEXT);
"""
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = {}"
ROUND_COUNT = 3
REPORT_SECONDS = 1.0
"""Other nodes know of a private write after this long."""
WITNESS_OUTAGE_SECONDS = 4.0


class RecoveryRun:
    """Peer a loses parts of its storage. Item 1 counts acknowledged writes, and item 2 interrupted ones."""

    def __init__(self, case):
        self.case, self.random = case, case.random
        self.uses_postgresql = self.random.random() < 0.4
        alliance = create_item_alliance(*self.random.choice([["ab"], ["ab", "bc"], ["ab", "ac"]]))
        alliance.schemas["a"] += PRIVATE_SCHEMA
        if mirror := self.random.choice([None, None, "none", f"127.0.0.1:{allocate_ports(1)[0]}"]):
            alliance.peers["a"]["mirror"] = mirror
        self.cluster = case.start_alliance(alliance, "a" if self.uses_postgresql else "")
        manifest = self.cluster.manifest
        witness, *self.other_witnesses = manifest.witnesses
        self.nodes = [name for name in ("a", "a.mirror", witness) if name in manifest.nodes]
        self.parts = list_storage_parts(self.cluster, "a")
        self.parts["witness"] = DirectoryPart(manifest.nodes[witness].data_directory)
        self.snapshots, self.backups = [], []
        self.item_ids_by_key = {}
        self.numbers = itertools.count(1)
        self.note_states = [[]]
        """Every committed content of the private table. The last one is current."""

    def run_round(self):
        actions = [self.write_shared, self.write_private, self.take_snapshot] * 3
        actions += [self.fill_segments, self.restart_peer, self.migrate_online, self.migrate_offline]
        for action in self.random.choices(actions, k=self.random.randint(3, 8)):
            self.log_step(action.__name__)
            action()
            self.note_states.append(self.query_notes())
        cursor = self.read_cursor()
        time.sleep(REPORT_SECONDS)
        self.kill_nodes()
        ages = self.replace_parts()
        state = self.start_and_observe()
        self.log_step(state)
        if state != "ready":
            current = {name for name, age in ages.items() if age == "current"}
            has_database = "database" in current or ("mirror" in current and not self.uses_postgresql)
            assert not (has_database and current & {"log", "mirror"}), f"a is {state} with {ages}"
            self.repair_peer(ages)
        self.check_recovered(cursor)

    def replay_migration(self):
        """Few random rounds restore a database that precedes an online migration and no offline one."""
        self.cluster.stop_node("a")
        copy = self.parts["database"].save_copy(self.case.directory / "before-migration")
        self.cluster.start_node("a")
        self.migrate_online()
        self.note_states.append(self.query_notes())
        self.cluster.kill_node("a")
        self.parts["database"].restore_copy(copy)
        self.cluster.start_node("a", wait=False)
        assert wait_until(self.observe_peer) == "ready"

    def log_step(self, label):
        self.case.counts[label] += 1
        with (self.case.directory / "steps.txt").open("a") as file:
            print(label, file=file)

    def write_shared(self):
        origin, key = self.random.choice("aab"), f"key-{next(self.numbers)}"
        self.cluster.commit_when_available(origin, INCREMENT.format(1), idempotency_key=key)
        self.item_ids_by_key[origin, key] = 1

    def write_private(self):
        number, columns = next(self.numbers), self.list_text_columns()
        values = ", ".join(f"'{column} of {number}'" for column in columns)
        sql = f"INSERT INTO note (id, {', '.join(columns)}) VALUES ({number}, {values})"
        self.cluster.commit_when_available("a", sql)

    def fill_segments(self):
        insert = {"sql": "INSERT INTO padding VALUES (1, :body)", "parameters": {"body": "x" * 500_000}}
        for _ in range(self.random.choice([1, 4, 20])):
            self.cluster.commit_when_available("a", insert)
            self.cluster.commit_when_available("a", "DELETE FROM padding")

    def restart_peer(self):
        self.cluster.kill_node("a")
        self.cluster.start_node("a")

    def migrate_online(self):
        """Also number the notes in scan order, which a direct index has changed without a log record."""
        for _ in range(2):
            self.write_private()
            self.note_states.append(self.query_notes())
        column = self.list_text_columns()[1]
        reordering = "; CLUSTER note USING descending; DROP INDEX descending" if self.uses_postgresql else ""
        self.execute_directly(f"CREATE INDEX descending ON note (id DESC, {column}){reordering}")
        source = f"SELECT id, row_number() OVER () AS number FROM note WHERE {column} IS NOT NULL OR id <> 0"
        numbering = f"UPDATE note SET {column} = number FROM ({source}) AS source WHERE note.id = source.id"
        file = self.cluster.directory / "peers/a/migration.sql"
        file.write_text(f"{numbering}; DROP INDEX IF EXISTS descending; {self.create_migration()}")
        self.run_tool("reconfigure", self.cluster.directory)
        file.unlink()

    def execute_directly(self, script):
        with self.cluster.connect_database("a") as connection:
            connection.execute(script)

    def migrate_offline(self):
        script = self.create_migration()
        self.cluster.stop_node("a")
        self.execute_directly(script)
        self.cluster.start_node("a")

    def create_migration(self):
        """Keep the number of columns, so that a row image of either schema fits the other."""
        added, dropped = f"column_{next(self.numbers)}", self.list_text_columns()[0]
        return f"ALTER TABLE note ADD COLUMN {added} TEXT; ALTER TABLE note DROP COLUMN {dropped}"

    def take_snapshot(self):
        prefix = self.case.directory / f"snapshot-{next(self.numbers)}"
        prefix.mkdir()
        for name in self.nodes:
            self.cluster.pause_node(name)
        wait_until(self.are_nodes_paused)
        self.snapshots.append({name: part.save_copy(prefix / name) for name, part in self.parts.items()})
        for name in self.nodes:
            self.cluster.resume_node(name)
        if not self.uses_postgresql and self.random.random() < 0.5:
            self.backups.append(prefix / "backup")
            self.run_tool("peer", "backup", self.cluster.directory, "a", self.backups[-1])

    def are_nodes_paused(self):
        """A child process that advances the mirror's snapshot must have finished too."""
        processes = [psutil.Process(self.cluster.manifest.nodes[name].pid) for name in self.nodes]
        children = [child for process in processes for child in process.children()]
        return all(process.status() == psutil.STATUS_STOPPED for process in processes) and not any(
            "snapshot.db" in str(child.as_dict(["cmdline"])) for child in children
        )

    def kill_nodes(self):
        with ThreadPoolExecutor() as pool:
            for origin in self.random.sample("ab", self.random.randint(0, 2)):
                key = f"key-{next(self.numbers)}"
                self.item_ids_by_key[origin, key] = 2
                options = {"idempotency_key": key, "timeout_ms": 200}
                pool.submit(self.cluster.submit_transaction, origin, INCREMENT.format(2), **options)
            time.sleep(self.random.random() * 0.015)
            for name in self.nodes:
                self.cluster.kill_node(name)

    def replace_parts(self):
        """Return the age of each part."""
        choices = ["current", "current", "empty", *["old"] * 2 * bool(self.snapshots)]
        ages = {name: self.random.choice(choices) for name in self.parts}
        snapshots = self.snapshots
        if snapshots and self.random.random() < 0.25:  # The whole machine is rolled back.
            ages, snapshots = dict.fromkeys(ages, "old"), [self.random.choice(snapshots)]
        for name, part in self.parts.items():
            if ages[name] != "current":
                part.restore_copy(self.random.choice(snapshots)[name] if ages[name] == "old" else None)
        if self.backups and self.random.random() < 0.25:
            ages["database"] = "backup"
            self.run_tool("peer", "restore", self.cluster.directory, "a", self.random.choice(self.backups))
        for name, age in ages.items():
            self.log_step(f"{name} {age}")
        return ages

    def start_and_observe(self):
        """Query the peer from its start until it is "ready" or "fenced", or has "exited"."""
        paused_witnesses = self.other_witnesses[: self.random.choice([0, 0, 0, 1, 2])]
        for name in paused_witnesses:
            self.cluster.pause_node(name)
        for name in reversed(self.nodes):
            self.cluster.start_node(name, wait=False)
        if paused_witnesses:
            self.log_step(f"{len(paused_witnesses)} paused witnesses")
            end_time = time.monotonic() + WITNESS_OUTAGE_SECONDS
            wait_until(lambda: self.observe_peer() or time.monotonic() > end_time)
        for name in paused_witnesses:
            self.cluster.resume_node(name)
        state = wait_until(self.observe_peer)
        if state == "ready":  # A witness that answers late may still fence the peer.
            time.sleep(REPORT_SECONDS if paused_witnesses else 0)
            state = wait_until(self.observe_peer)
        return state

    def observe_peer(self):
        if not self.cluster.is_running("a"):
            log = RunDirectory(self.cluster.directory).get_log_file("a").read_text()
            assert "Traceback" not in log and "\nerror: " in log, log[-2000:]
            return "exited"
        with suppress(httpx.TransportError):
            state = self.cluster.get_status("a")["state"]
            if (notes := self.query_notes()) is not None:
                assert notes == self.note_states[-1], f"a answers {notes}; expected {self.note_states[-1]}"
            if (rows := self.query_rows("SELECT value FROM item WHERE id = 1")) is not None:
                assert rows == [{"value": self.count_writes(1)}], f"a answers {rows} from an old state"
            return state if state in ("ready", "fenced") else None

    def repair_peer(self, ages):
        """Follow the manual: restore a lost database, and resynchronize unless the log continues it."""
        if ages["database"] == "empty" and self.backups:
            self.cluster.stop_node("a")
            self.run_tool("peer", "restore", self.cluster.directory, "a", self.backups[-1])
            self.cluster.start_node("a", wait=False)
            if wait_until(self.observe_peer) == "ready":
                return
        self.cluster.stop_node("a")
        self.run_tool("peer", "resynchronize", self.cluster.directory, "a", "--discard-log")
        self.cluster.start_node("a")

    def check_recovered(self, cursor):
        notes = self.query_notes()
        assert notes in self.note_states, f"the private rows {notes} were never committed together"
        if notes != self.note_states[-1]:
            assert self.read_cursor(cursor) is None, f"the feed accepts {cursor=} of lost commits"
        self.note_states.append(notes)
        for (origin, key), item_id in self.item_ids_by_key.items():
            self.cluster.commit_when_available(origin, INCREMENT.format(item_id), idempotency_key=key)
        expected_rows = [(self.count_writes(1),), (self.count_writes(2),)]
        for peer, rows in self.cluster.query_all_peers(
            "SELECT value FROM item WHERE id < 3 ORDER BY id"
        ).items():
            assert rows == expected_rows, f"{peer} has {rows}; expected {expected_rows}"

    def count_writes(self, item_id):
        return list(self.item_ids_by_key.values()).count(item_id)

    def query_rows(self, sql):
        """Return the rows at peer a as dictionaries, or None if it refuses the query."""
        body = self.cluster.send_request("a", "POST", "/v1/query", json={"sql": sql}).json()
        return (
            [dict(zip(body["columns"], row, strict=True)) for row in body["rows"]] if "rows" in body else None
        )

    def query_notes(self):
        return self.query_rows("SELECT * FROM note ORDER BY id")

    def list_text_columns(self):
        response = self.cluster.send_request("a", "POST", "/v1/query", json={"sql": "SELECT * FROM note"})
        return response.json()["columns"][1:]

    def read_cursor(self, cursor=None):
        """Return the first event id of a's feed after `cursor`, or None if that is refused."""
        entry = self.cluster.manifest.peers["a"]
        headers = {"Authorization": f"Bearer {entry.token}"} | ({"Last-Event-ID": cursor} if cursor else {})
        url = f"{entry.http_url}/v1/changes"
        with httpx.stream("GET", url, headers=headers, timeout=60, trust_env=False) as response:
            return next(response.iter_lines()).removeprefix("id: ") if response.is_success else None

    def run_tool(self, *arguments):
        process = run_command(*arguments)
        assert process.returncode == 0, process.stdout + process.stderr


def run_case(case):
    run = RecoveryRun(case)
    for _ in range(ROUND_COUNT):
        run.run_round()
    run.replay_migration()


if __name__ == "__main__":
    logging.disable(logging.WARNING)  # Refusals are expected.
    run_generator(run_case, __doc__)
