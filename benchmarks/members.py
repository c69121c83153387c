"""A member with one shared table, for the benchmarks of the database engine."""

from collections import Counter
from pathlib import Path

from dejima.backends.connect import open_database
from dejima.backends.postgresql.database import PostgresqlDatabase
from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Settings, Share, SharedTable
from dejima.engine.interface import Commit


def select_numbers(count, columns):
    """Return a query of `columns` for each n below `count`."""
    series = f"s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n + 1 < {count})"
    return f"WITH RECURSIVE {series} SELECT {columns} FROM s"


def open_member(url, schema_sql, view, **putbacks):
    """Share `view`, which has the columns id and v, as table t of group g."""
    table = SharedTable(("id",), {"id": ColumnType.INTEGER, "v": ColumnType.INTEGER})
    peers, groups = {"member": "", "other": ""}, {"g": Group(("member", "other"), {"t": table})}
    settings = Settings(max_transaction_bytes=2**30)
    alliance = Alliance("benchmark", peers, {}, groups, settings=settings)
    config = PeerConfig("member", "peer.toml", (Share("g", "t", view, **putbacks),), schema_sql)
    return open_database(alliance, config, url, durable=False)


def apply_trial(database, trial, position):
    assert trial.steps[0].refusal is None, trial.steps[0].refusal
    database.apply_commits([Commit(str(position), trial.operations, [])], position, 0.0)


def read_server_usage(database):
    usage = Counter()
    if isinstance(database, PostgresqlDatabase):
        for connection in (database.trial_connection, database.apply_connection):
            statistics = Path(f"/proc/{connection.libpq.backend_pid}/schedstat").read_text()
            usage["server CPU us"] += int(statistics.split()[0]) / 1000
            usage["round trips"] += connection.round_trip_count
    return usage
