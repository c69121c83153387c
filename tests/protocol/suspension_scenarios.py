"""An alliance in which the fleets f and g are suspendable from the tariff, and f from the terminals.

App a is the tariff's required member. Dispatcher d is the controller, and shares terminals with airport p.
"""

from msgspec.structs import replace

from dejima.config.model import (
    Alliance,
    ColumnType,
    Group,
    PeerConfig,
    Settings,
    Share,
    SharedTable,
    Suspension,
)
from dejima.protocol.membership.plan import Files
from dejima.verification.simulation.database import ReusableDatabase
from tests.protocol.scenarios import Scenario, SqlAction

TIMEOUT_SECONDS = 2.0
TABLE = SharedTable(("id",), dict.fromkeys(("id", "value"), ColumnType.INTEGER))
GROUPS = {
    "pricing": Group(("a", "f", "g"), {"tariff": TABLE}, suspendable={"tariff": ("f", "g")}),
    "ad": Group(("a", "d"), {"request": TABLE}),
    "df": Group(("d", "f"), {"ride": TABLE, "terminal": TABLE}, suspendable={"terminal": ("f",)}),
    "dp": Group(("d", "p"), {"terminal": TABLE}),
    "fg": Group(("f", "g"), {"referral": TABLE}),
    "pg": Group(("p", "g"), {"permit": TABLE}),
}
TABLE_NAMES = ("tariff", "request", "ride", "terminal", "referral", "permit", "note")
SCHEMA = "".join(
    f"""CREATE TABLE {name} (id INTEGER PRIMARY KEY, value INTEGER, remark TEXT);
    INSERT INTO {name} VALUES (0, 0, 'private'), (1, 0, 'private');"""
    for name in TABLE_NAMES
)
STATE_QUERY = "SELECT (SELECT sum(value) FROM tariff), (SELECT sum(value) FROM terminal)"


def create_files(name, groups=GROUPS, *, shares=(), schema="", **fields):
    """`shares` replace the derived ones of their tables."""
    members = {member for group in groups.values() for each in group.suspendable.values() for member in each}
    alliance = Alliance(
        "test",
        dict.fromkeys("adfgp", "main"),
        {"main": ("w1", "w2", "w3")},
        groups,
        suspension=Suspension("d", TIMEOUT_SECONDS, tuple(sorted(members))),
    )
    by_table = {
        (group, table): Share(group, table, f"SELECT id, value FROM {table}")
        for group, definition in groups.items()
        for table in definition.tables
        if name in definition.members
    } | {(share.group, share.table): share for share in shares}
    config = PeerConfig(name, "peer.toml", tuple(by_table.values()), SCHEMA + schema)
    return Files(replace(alliance, **fields), config)


class SuspensionScenario(Scenario):
    def __init__(self, groups=GROUPS, *, replicated="", settings=None, seed=0, **peers):
        """Each of `peers` has keyword arguments of `create_files`."""
        fields = {
            "standby_addresses": dict.fromkeys(replicated, ("", "")),
            "settings": settings or Settings(),
        }
        files = {name: create_files(name, groups, **fields, **peers.get(name, {})) for name in "adfgp"}
        databases = {name: ReusableDatabase(*each) for name, each in files.items()}
        super().__init__(files["d"].alliance, databases, STATE_QUERY, seed)
        self.run_for(1.0)  # The fleets register their neighbors.

    def submit_sql(self, origin, *statements):
        return self.submit_transaction(origin, *map(SqlAction, statements))

    def run_sql(self, origin, *statements):
        """Return the code of the refusal, or else the status."""
        status = self.wait_for_status(transaction := self.submit_sql(origin, *statements))
        error = transaction.replies[-1].outcome.error
        return error.code if error else str(status)

    def increment(self, origin, *tables, row_id=0):
        return self.run_sql(
            origin, *(f"UPDATE {each} SET value = value + 1 WHERE id = {row_id}" for each in tables)
        )

    def get_value(self, peer, table, row_id=0):
        return self.select_rows(peer, f"SELECT value FROM {table} WHERE id = {row_id}")[0][0]

    def isolate_members(self, *names):
        """Cut off `names` from the other peers, but not from each other. Return a call that ends this."""
        others = [peer for peer in "adfgp" if peer not in names]
        links = [link for name in names for other in others for link in ((name, other), (other, name))]
        filters = [self.hold_messages(sender=sender, receiver=receiver) for sender, receiver in links]
        return lambda: self.release_messages(*filters, drop=True)

    def list_suspended_members(self, peer="d"):
        return self.nodes[peer].get_status().suspended_members if self.nodes[peer].node else None

    def wait_for_suspended_members(self, *names, timeout=10.0):
        """Wait until exactly `names` are suspended, and every running party has applied that."""
        self.wait_until(lambda: self.list_suspended_members() == sorted(names), timeout)
        self.run_for(0.05)

    def suspend_members(self, *names):
        reconnect = self.isolate_members(*names)
        self.wait_for_suspended_members(*sorted({*names, *self.list_suspended_members()}))
        return reconnect

    def set_maintenance(self, name, *, is_enabled):
        results = []
        self.nodes[name].call_node(
            lambda node, _: node.reconfiguration.suspensions.set_maintenance(
                results.append, is_enabled=is_enabled
            )
        )
        self.wait_until(lambda: results)
        return results[0]

    def list_states(self, peer):
        """Return each distinct result of `STATE_QUERY` that a direct reader of `peer` could have seen."""
        return list(dict.fromkeys(each.rows[0] for each in self.nodes[peer].database.history if each.rows))

    def heal_and_check(self):
        self.release_messages(*self._filters, drop=True)
        self.cluster.start_processes()
        self.wait_for_suspended_members(timeout=60.0)
        super().heal_and_check()
