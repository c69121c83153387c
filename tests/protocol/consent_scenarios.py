"""An alliance whose group `pricing` has standing consent.

That group starts with the required members a and b, and the suspendable members f and g. The peers
j and k can join it. The controller of suspensions, d, is outside the group.
"""

from msgspec.structs import replace

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable, Suspension
from dejima.config.publication import list_allowlists, merge_allowlists
from dejima.protocol.membership.plan import Files
from dejima.protocol.messages import CopyChunk, Delta
from dejima.verification.simulation.database import ReusableDatabase
from tests.protocol.scenarios import Scenario
from tests.protocol.suspension_scenarios import TABLE, TIMEOUT_SECONDS, SuspensionScenario

PEERS, FOUNDERS, SUSPENDABLE = "abdfgjk", "abfg", "fgj"
SCHEMA = "CREATE TABLE tariff (id INTEGER PRIMARY KEY, value INTEGER, night INTEGER);"
ROWS = "INSERT INTO tariff (id, value) VALUES (0, 0), (1, 0);"
VIEW = "SELECT id, value FROM tariff"
NIGHT_TABLE = SharedTable(("id",), dict.fromkeys(("id", "value", "night"), ColumnType.INTEGER))
NIGHT_VIEW = "SELECT id, value, night FROM tariff"


def create_alliance(members, peers=PEERS, table=TABLE, **group_fields):
    suspendable = tuple(name for name in SUSPENDABLE if name in members)
    group = Group(tuple(members), {"tariff": table}, suspendable={"tariff": suspendable})
    return Alliance(
        "test",
        dict.fromkeys(peers, "main"),
        {"main": ("w1", "w2", "w3")},
        {"pricing": replace(group, **{"join_policy": "authority"} | group_fields)},
        suspension=Suspension("d", TIMEOUT_SECONDS, suspendable),
    )


class ConsentScenario(SuspensionScenario):
    def __init__(self, *, replicated="", seed=0, write_trace=print, **group_fields):
        self._allowlists, self._files, self._replicated = {}, {}, replicated
        self._group_fields = group_fields
        databases = {name: ReusableDatabase(*self._create_files(name, FOUNDERS)) for name in PEERS}
        Scenario.__init__(self, databases["d"].files.alliance, databases, "SELECT 1", seed, write_trace)
        self.run_for(1.0)

    def _create_files(self, name, members, view=VIEW, **fields):
        alliance = create_alliance(members, **self._group_fields | fields)
        alliance = replace(alliance, standby_addresses=dict.fromkeys(self._replicated, ("", "")))
        shares = (Share("pricing", "tariff", view, replace_rows=True),) * (name in members)
        schema = SCHEMA + ROWS * (name in FOUNDERS)
        self._files[name] = Files(alliance, PeerConfig(name, "peer.toml", shares, schema))
        return self._files[name]

    def _install_files(self, name):
        alliance, config = self._files[name]
        alliance = merge_allowlists(alliance, self._allowlists.get(name, {}))
        replicas = [replica for each in self.replica_sets if each.name == name for replica in each.replicas]
        for process in replicas or [self.nodes[name]]:
            process.install_files(Files(alliance, config))

    def edit_files(self, name, members=FOUNDERS, **fields):
        self._create_files(name, members, **fields)
        self._install_files(name)

    def publish_members(self, members, receivers=PEERS):
        for name in receivers:
            self._allowlists[name] = list_allowlists(create_alliance(members))
            self._install_files(name)

    def start_join(self, name, members=None):
        members = members or FOUNDERS + name
        self.publish_members(members)
        self.edit_files(name, members)

    def get_members(self, name):
        node = self.nodes[name].node
        is_member = (
            node is not None and node.is_ready() and self.nodes[name].get_status().groups.get("pricing") == ""
        )
        return (
            "".join(sorted(node.reconfiguration.records["pricing"].definition.members)) if is_member else ""
        )

    def get_changes(self, name):
        return self.nodes[name].get_status().changes

    def wait_for_members(self, members, peers=None, timeout=20.0):
        self.wait_until(lambda: all(self.get_members(name) == members for name in peers or members), timeout)

    def enter_maintenance(self, name):
        self.set_maintenance(name, is_enabled=True)
        self.wait_until(lambda: self.nodes[name].has_state("suspended"))

    def check_group(self, members):
        """Wait until nobody is suspended, and check that each of `members` writes to all the others."""
        self.release_messages(*self._filters, drop=True)
        self.cluster.start_processes()
        self.wait_for_suspended_members(timeout=60.0)
        self.wait_for_members(members)
        self.run_for(1.0)
        expected_value = self.get_value(members[0], "tariff") + len(members)
        assert [self.increment(name, "tariff") for name in members] == ["committed"] * len(members)
        assert [self.get_value(name, "tariff") for name in members] == [expected_value] * len(members)
        assert len({tuple(self.select_rows(name, VIEW)) for name in members}) == 1

    def has_received_rows(self, name):
        chunks = self.list_messages(CopyChunk, receiver=name)
        return any(chunk.rows for chunk in chunks) or bool(self.list_messages(Delta, receiver=name))
