"""A member's database, driven the way the protocol drives it."""

from unittest.mock import patch

from msgspec import msgpack

from dejima.backends.connect import open_database
from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Settings, Share, SharedTable
from dejima.engine.interface import Commit, Step, TrialRequest
from dejima.model import spans
from dejima.model.transactions import Statement


def define_share(name, columns, view, key=("id",), **options):
    """Return a (share, shared table) pair. `name` is GROUP.TABLE and `columns` is like "id, label:text"."""
    parts = [column.strip().partition(":") for column in columns.split(",")]
    types = {column: ColumnType(type_name or "integer") for column, _, type_name in parts}
    return Share(*name.split("."), view=view, **options), SharedTable(tuple(key), types)


def build_step(*statements, **options):
    return Step(statements=[Statement(sql) if isinstance(sql, str) else sql for sql in statements], **options)


def have_conflict(first, second):
    """Whether the locks of two trials conflict."""
    return spans.have_conflict(first.locks, second.locks)


def run_without_plans(database, requests):
    """Return the trials of a PostgreSQL `database` whose general runner sends one statement at a time."""
    with (
        patch.object(database._runner, "planner", None),
        patch.object(database.requests.copies, "find_plan", lambda *_, **__: None),
        patch.object(database.requests._scheduler, "_can_interleave", False),
    ):
        return database.run_trials(requests)


class Member:
    audits_deltas = False

    def __init__(
        self, url, schema, *shares, managed_tables="all", exempt_tables=(), function_tables=(), **settings
    ):
        groups = {}
        for share, table in shares:
            groups.setdefault(share.group, Group(("fleet", "other"), {})).tables[share.table] = table
        self.url = url
        self.alliance = Alliance(
            "test", {"fleet": "w", "other": "w"}, {}, groups, settings=Settings(**settings)
        )
        own_shares = tuple(share for share, _ in shares)
        self.config = PeerConfig(
            "fleet",
            "peer.toml",
            own_shares,
            schema,
            managed_tables=managed_tables,
            exempt_tables=exempt_tables,
            function_tables=dict(function_tables),
        )
        self.open()

    def open(self):
        self.database = open_database(self.alliance, self.config, self.url, durable=False)
        self.reader = self.database.open_reader()

    def close(self):
        self.reader.close()
        self.database.close()

    def restart(self):
        self.close()
        self.open()

    def run_steps(self, steps, base=()):
        trial = self.database.run_trial(steps, base)
        if self.audits_deltas:
            self.database.audit_trial(TrialRequest(steps, base), trial)
        return trial

    def run_statements(self, *statements):
        return self.run_steps([build_step(*statements)])

    def run_incoming(self, *incoming):
        return self.run_steps([Step(incoming=incoming)])

    def get_refusal(self, *statements):
        return self.run_statements(*statements).steps[0].refusal

    def apply_trial(self, trial, results=(), now=1000.0):
        position = self.database.get_applied_position() + 1
        logged_operations = msgpack.decode(msgpack.encode(trial.operations))
        commit = Commit(f"transaction-{position}", logged_operations, list(results))
        self.database.apply_commits([commit], position, now)

    def commit_statements(self, *statements):
        trial = self.run_statements(*statements)
        assert trial.steps[0].refusal is None
        self.apply_trial(trial)
        return trial.steps[0]

    def select_rows(self, sql):
        return self.reader.execute_query(Statement(sql), timeout_seconds=60).rows


def submit_statements(origin, receiver, *statements):
    """Commit at both members and return None, or at neither and return the refusal."""
    first = origin.run_statements(*statements)
    second = receiver.run_incoming(*first.steps[0].changes.items())
    refusal = first.steps[0].refusal or second.steps[0].refusal
    if refusal is None:
        origin.apply_trial(first)
        receiver.apply_trial(second)
    return refusal


class AuditedMember(Member):
    """Every delta is compared with the whole views."""

    audits_deltas = True
