"""A random alliance in which each member refuses certain writes, each for another reason.

The members a - b - c share `item`. Its column `value` takes any write. Each value of its column `code` that
`get_refused_code` returns breaks one rule at one member.
"""

from tests.support.alliances import AllianceBuilder

PEERS = "abc"
TABLES = ("item", "counter", "ring", "tag", "note", "audit")
DECLARED_CAUSES = ("check_violation", "unique_violation", "foreign_key_violation", "rule_rejected")
TRIGGER_CAUSES = ("constraint_violation", "not_null_violation", "overflow", "transaction_too_large")
_CAUSES = (*DECLARED_CAUSES, *TRIGGER_CAUSES, "statement_timeout", "putback_mismatch")
SLOW_QUERY = (
    "SELECT count(*) FROM zone v, zone w, zone x, zone y, zone z WHERE v.id + w.id + x.id + y.id < -z.id"
)


def get_refused_code(peer, cause):
    return 1 + PEERS.index(peer) * len(_CAUSES) + _CAUSES.index(cause)


def select_numbers(columns, count):
    """Return a query of `columns`, which are expressions of i, for i from 1 to `count`."""
    numbers = f"SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count}"
    return f"SELECT * FROM (WITH RECURSIVE n(i) AS ({numbers}) SELECT {columns} FROM n) AS numbers"


def _define_trigger(name, condition, sql, is_postgresql):
    header = f"CREATE TRIGGER {name} AFTER UPDATE ON item FOR EACH ROW WHEN ({condition})"
    if not is_postgresql:
        return f"{header} BEGIN {sql}; END;"
    return (
        f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {sql}; RETURN NULL; END $$;"
        f"{header} EXECUTE FUNCTION {name}();"
    )


def _define_triggers(peer, is_postgresql):
    insertion = "INSERT INTO audit (value)"
    actions = {
        "constraint_violation": "RAISE 'refused'" if is_postgresql else "SELECT RAISE(ROLLBACK, 'refused')",
        "not_null_violation": f"{insertion} VALUES (NULL)",
        "overflow": f"{insertion} VALUES (abs(new.id - new.id - 9223372036854775807 - 1))",
        "transaction_too_large": f"{insertion} SELECT 0 FROM item, zone WHERE zone.id <= 8",
        "statement_timeout": f"{insertion} {SLOW_QUERY}",
    }
    return "\n".join(
        _define_trigger(f"cause_{cause}", f"new.code = {get_refused_code(peer, cause)}", sql, is_postgresql)
        for cause, sql in actions.items()
    ) + _define_trigger("log_item", "new.id % 10 = 1", f"{insertion} VALUES (new.value)", is_postgresql)


class RefusingAlliance(AllianceBuilder):
    def __init__(self, random):
        has_default_sizes = random.random() < 0.3
        self.chunk_rows, self.large_rows = (500, 4000) if has_default_sizes else (random.randint(5, 40), 100)
        self.row_count = 3 * self.large_rows
        super().__init__(
            chunk_rows=self.chunk_rows,
            large_transaction_rows=self.large_rows,
            max_changed_rows=6 * self.row_count,
            unreachable_timeout_ms=2000,
            seal_timeout_ms=500,
        )
        self.postgresql_peers = [peer for peer in PEERS if random.random() < 0.5]
        self.trigger_peers = [peer for peer in PEERS if random.random() < 0.6]
        for peer in PEERS:
            self.add_peer(peer, self._define_schema(peer, random), exempt_tables=["memo"])
        for group in ("ab", "bc"):
            self._add_tables(group)
        self.add_group(
            "ca",
            {"c": "SELECT id, value FROM ring", "a": "SELECT id, -value AS value FROM ring"},
            table="ring",
        )
        self.get_share("a", "ca").update(
            on_insert="reject",
            on_delete="reject",
            on_update="UPDATE ring SET value = -new.value WHERE id = old.id",
        )

    def _define_schema(self, peer, random):
        is_postgresql = peer in self.postgresql_peers
        deferral = random.choice(["", "DEFERRABLE INITIALLY DEFERRED"])
        audit_key = random.choice(["", f"id {'SERIAL' if is_postgresql else 'INTEGER'} PRIMARY KEY,"])
        return f"""
            CREATE TABLE zone (id INTEGER PRIMARY KEY);
            CREATE TABLE item (
                id {random.choice(["INTEGER", "BIGINT"])} PRIMARY KEY, value BIGINT,
                code INTEGER UNIQUE CHECK (code <> {get_refused_code(peer, "check_violation")})
                    REFERENCES zone {deferral});
            CREATE TABLE counter (id INTEGER PRIMARY KEY, value BIGINT);
            CREATE TABLE ring (id INTEGER PRIMARY KEY, value BIGINT);
            CREATE TABLE tag (number INTEGER PRIMARY KEY, id INTEGER, value BIGINT);
            CREATE TABLE note (id INTEGER PRIMARY KEY, value BIGINT);
            CREATE TABLE audit ({audit_key} value BIGINT NOT NULL);
            CREATE TABLE memo (id INTEGER PRIMARY KEY);
            {_define_triggers(peer, is_postgresql) if peer in self.trigger_peers else ""}
            INSERT INTO zone {select_numbers("i", 200)};
            DELETE FROM zone WHERE id = {get_refused_code(peer, "foreign_key_violation")};
            INSERT INTO item VALUES (0, 0, {get_refused_code(peer, "unique_violation")});
            INSERT INTO item (id, value) {select_numbers("i, 0", self.row_count)};
            INSERT INTO note {select_numbers("i, 0", self.row_count)};
            INSERT INTO counter VALUES (1, 0), (2, 0);
            INSERT INTO ring VALUES (1, 0);
            INSERT INTO tag VALUES (1, 1, 0), (2, 2, 0);"""

    def _add_tables(self, group):
        def define_item_share(peer):
            hidden_code = 0 if peer == "b" else get_refused_code(peer, "putback_mismatch")
            return {
                "view": f"SELECT * FROM item WHERE id > 0 AND (code IS NULL OR code <> {hidden_code})",
                "reject": [
                    {"when": f"new.code = {get_refused_code(peer, 'rule_rejected')}", "message": "no"}
                ],
            }

        columns = dict.fromkeys(("id", "value", "code"), "integer")
        self.add_group(group, {peer: define_item_share(peer) for peer in group}, columns=columns)
        for table in ("counter", "ring"):
            self.add_group(group, dict.fromkeys(group, f"SELECT id, value FROM {table}"), table=table)
        rejections = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
        tag_share = {"view": "SELECT id, value FROM tag", **rejections}
        self.add_group(group, dict.fromkeys(group, tag_share), table="tag")
