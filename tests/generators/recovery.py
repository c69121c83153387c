"""Restarts a peer with a current, old or empty database, log, mirror and co-located witness, or a backup.

The copies are taken between writes, restarts, migrations, changes of the managed set and earlier losses. The
peer must never answer from an old state. It must recover by itself if enough is current, and otherwise by the
manual's steps. No command may erase a log that a corrected database can replay.
"""

import itertools
import logging
import signal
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
COLUMN_MISMATCH = "other columns in table note"
ROW_COMPUTATIONS = {
    "window function": """UPDATE note SET {column} = number
        FROM (SELECT id, row_number() OVER () AS number FROM {source}) AS source WHERE note.id = source.id""",
    "generated key": """CREATE TABLE numbering (number {key_type} PRIMARY KEY, note_id INTEGER);
        INSERT INTO numbering (note_id) SELECT id FROM {source};
        UPDATE note SET {column} = (SELECT number FROM numbering WHERE note_id = note.id);
        DROP TABLE numbering""",
}
"""Scripts that number the notes in scan order."""
SERIAL_COLUMN = """ALTER TABLE note ADD COLUMN number SERIAL; UPDATE note SET {column} = number;
    ALTER TABLE note DROP COLUMN number"""


class RecoveryRun:
    """Peer a loses parts of its storage. Item 1 counts acknowledged writes, and item 2 interrupted ones."""

    def __init__(self, case):
        self.case, self.random = case, case.random
        self.uses_mysql = bool(case.get_mysql_directory)
        self.uses_postgresql = self.random.random() < 0.4 and not self.uses_mysql
        self.uses_server = self.uses_postgresql or self.uses_mysql
        alliance = create_item_alliance(*self.random.choice([["ab"], ["ab", "bc"], ["ab", "ac"]]))
        alliance.schemas["a"] += (
            PRIVATE_SCHEMA.replace("body TEXT", "body LONGTEXT") if self.uses_mysql else PRIVATE_SCHEMA
        )
        if mirror := self.random.choice([None, None, "none", f"127.0.0.1:{allocate_ports(1)[0]}"]):
            alliance.peers["a"]["mirror"] = mirror
        self.alliance = alliance
        self.cluster = case.start_alliance(
            alliance,
            "a" * self.uses_postgresql + "c" * (self.uses_mysql and "c" in alliance.peers),
            "a" * self.uses_mysql,
        )
        self.migrate_online = self.crash_server if self.uses_mysql else self.migrate_online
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
        self.offline_scripts_by_dropped_column = {}
        self.has_whole_log = True
        """Whether the log and the mirror have every record since the first start."""

    def run_round(self):
        actions = [self.write_shared, self.write_private, self.take_snapshot] * 3
        actions += [self.fill_segments, self.restart_peer, self.migrate_online, self.migrate_offline]
        actions += [self.change_managed_set]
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
            has_database = "database" in current or ("mirror" in current and not self.uses_server)
            assert not (has_database and current & {"log", "mirror"}), f"a is {state} with {ages}"
            self.repair_peer(ages, state)
        self.has_whole_log &= {ages["log"], ages.get("mirror", "current")} == {"current"}
        self.check_recovered(cursor)

    def replay_change(self, action):
        """Few random rounds restore a database that precedes exactly one change and keep the log."""
        self.log_step(f"replay of {action.__name__}")
        self.cluster.stop_node("a")
        copy = self.parts["database"].save_copy(self.case.directory / f"before-{action.__name__}")
        self.cluster.start_node("a")
        action()
        self.note_states.append(self.query_notes())
        self.write_private()
        self.note_states.append(self.query_notes())
        self.cluster.kill_node("a")
        self.parts["database"].restore_copy(copy)
        state = self.start_peer()
        if action == self.migrate_offline:
            state = self.repeat_offline_migrations(state)
        assert state == "ready", f"a is {state}: {self.read_last_error()}"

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

    def crash_server(self):
        """This replaces `migrate_online`, which a MySQL member refuses. The peer keeps running."""
        from dejima.tools import mysql

        key = f"key-{next(self.numbers)}"
        self.item_ids_by_key["b", key] = 2
        with ThreadPoolExecutor() as pool:
            pool.submit(
                self.cluster.submit_transaction, "b", INCREMENT.format(2), idempotency_key=key, timeout_ms=200
            )
            time.sleep(self.random.random() * 0.02)
            mysql.stop_server(self.case.get_mysql_directory(), signal.SIGKILL)
        mysql.ensure_server(self.case.get_mysql_directory(), mysql.SCRATCH_SETTINGS)
        self.write_shared()

    def migrate_online(self):
        """Also number the notes in scan order, which a direct index has changed without a log record."""
        for _ in range(2):
            self.write_private()
            self.note_states.append(self.query_notes())
        column = self.list_text_columns()[1]
        reordering = "; CLUSTER note USING descending; DROP INDEX descending" if self.uses_postgresql else ""
        self.execute_directly(f"CREATE INDEX descending ON note (id DESC, {column}){reordering}")
        scripts = ROW_COMPUTATIONS | ({"serial column": SERIAL_COLUMN} if self.uses_postgresql else {})
        self.log_step(label := self.random.choice(list(scripts)))
        numbering = scripts[label].format(
            column=column,
            source=f"note WHERE {column} IS NOT NULL OR id <> 0",
            key_type="SERIAL" if self.uses_postgresql else "INTEGER",
        )
        file = self.cluster.directory / "peers/a/migration.sql"
        file.write_text(f"{numbering}; DROP INDEX IF EXISTS descending; {self.create_migration()}")
        self.run_tool("reconfigure", self.cluster.directory)
        file.unlink()

    def change_managed_set(self):
        """Release the notes, change them without a log record, and manage them again."""
        self.write_private()
        self.note_states.append(self.query_notes())
        self.install_peer_keys(
            self.random.choice([{"exempt_tables": ["note"]}, {"managed_tables": "shared"}])
        )
        number, column = next(self.numbers), self.list_text_columns()[1]
        self.execute_directly(
            f"""BEGIN; DELETE FROM note WHERE id % 3 = {number % 3};
            UPDATE note SET {column} = 'direct {number}'; INSERT INTO note (id) VALUES ({number}); COMMIT"""
        )
        self.install_peer_keys({"exempt_tables": [], "managed_tables": "all"})

    def install_peer_keys(self, peer_keys):
        self.alliance.peers["a"].update(peer_keys)
        self.alliance.write_directory(self.cluster.directory, ["a"])
        if self.random.random() < 0.3:
            self.cluster.stop_node("a")
            self.cluster.start_all_nodes()
        else:
            self.run_tool("reconfigure", self.cluster.directory)

    def execute_directly(self, script):
        with self.cluster.connect_database("a") as connection:
            connection.execute(script)

    def migrate_offline(self):
        script = self.offline_scripts_by_dropped_column[self.list_text_columns()[0]] = self.create_migration()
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
        if not self.uses_server and self.random.random() < 0.5:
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

    def start_peer(self):
        self.cluster.start_node("a", wait=False)
        return wait_until(self.observe_peer)

    def read_last_error(self):
        log = RunDirectory(self.cluster.directory).get_log_file("a").read_text()
        return log.rpartition("\nerror: ")[2][-2000:]

    def repair_peer(self, ages, state):
        """Follow the manual: restore a lost database, correct its columns, and only then resynchronize."""
        has_database = ages["database"] != "empty"
        if not has_database and (self.backups or (self.uses_server and self.snapshots)):
            self.cluster.stop_node("a")
            if state == "exited" and self.can_replay_log(ages):
                self.check_refusal("resynchronize")
            if self.backups:
                self.run_tool("peer", "restore", self.cluster.directory, "a", self.backups[-1])
            else:
                self.parts["database"].restore_copy(self.snapshots[-1]["database"])
            has_database, state = True, self.start_peer()
        if "current" in (ages["log"], ages.get("mirror")):  # An old log may precede the database's columns.
            state = self.repeat_offline_migrations(state)
        if state == "ready":
            return
        assert not (has_database and self.can_replay_log(ages)), f"{ages}: {self.read_last_error()}"
        self.cluster.stop_node("a")
        process = run_command("peer", "resynchronize", self.cluster.directory, "a")
        self.log_step("resynchronize refused" if process.returncode else "resynchronize accepted")
        if process.returncode:
            # The database is empty or has another history. The refusal needs a log with commits.
            assert "--discard-log" in process.stderr, process.stderr
            assert {ages["log"], ages.get("mirror", "empty")} != {"empty"} or state == "fenced", (
                process.stderr
            )
            self.run_tool("peer", "resynchronize", self.cluster.directory, "a", "--discard-log")
        self.has_whole_log = False
        self.cluster.start_node("a")

    def can_replay_log(self, ages):
        """Return whether the log continues every copy of the database up to the last commit."""
        return self.has_whole_log and ages["log"] == "current"

    def repeat_offline_migrations(self, state):
        """Return the state of peer a once its replay no longer stops at a change of columns."""
        while state == "exited" and COLUMN_MISMATCH in self.read_last_error():
            for verb in self.random.sample(["resynchronize", "uninstall"], 2):
                self.check_refusal(verb)
            with self.cluster.connect_database("a") as connection:
                sql = "SELECT name FROM pragma_table_info('note')"
                if self.uses_postgresql:
                    sql = "SELECT attname FROM pg_attribute WHERE attrelid = 'note'::regclass AND attnum > 0"
                    sql += " AND NOT attisdropped ORDER BY attnum"
                if self.uses_mysql:
                    sql = "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE()"
                    sql += " AND table_name = 'note' ORDER BY ordinal_position"
                (dropped,) = connection.execute(sql).fetchall()[1]
            self.execute_directly(self.offline_scripts_by_dropped_column[dropped])
            self.log_step("offline migration repeated")
            state = self.start_peer()
        return state

    def check_refusal(self, verb):
        process = run_command("peer", verb, self.cluster.directory, "a")
        assert process.returncode == 1, f"{verb} erased a log that can be replayed: {process.stdout}"
        assert "--discard-log" in process.stderr, process.stderr
        self.log_step(f"{verb} refused")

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
    for action in case.random.sample([run.migrate_online, run.migrate_offline, run.change_managed_set], 3):
        run.replay_change(action)


if __name__ == "__main__":
    logging.disable(logging.WARNING)  # Refusals are expected.
    run_generator(run_case, __doc__, supports_mysql=True)
