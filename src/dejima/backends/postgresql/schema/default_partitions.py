"""Finds the rows that a DEFAULT partition has taken in place of a removed partition.

A write that was pending during the removal precedes it in the log, so a replay stores its rows in the
partition that it then removes.
"""

from collections import defaultdict
from contextlib import suppress

import psycopg

from dejima.backends.postgresql.catalog.partition_layouts import Layout, Node, NodeKey
from dejima.backends.postgresql.connection import Session


def build_rerouting_conditions(session: Session, layout: Layout, logged: Layout) -> dict[Node, str]:
    """Return a condition for those rows in each leaf of a DEFAULT partition that `logged` already has."""
    nodes = layout.index_nodes()
    removed_nodes, new_nodes = set(logged.subtract_layout(layout)), set(layout.subtract_layout(logged))
    parent_keys = {key[:-1] for key in nodes}
    conditions: dict[Node, list[str]] = defaultdict(list)
    for key, node in logged.index_nodes().items():
        default_key: NodeKey = (*key[:-1], "DEFAULT")
        if node in removed_nodes and default_key in nodes and nodes[default_key] not in new_nodes:
            condition = _convert_bound(session, nodes[key[:-1]], key[-1])
            for other_key, other in nodes.items():
                if (
                    other_key[: len(key)] == default_key
                    and other_key not in parent_keys
                    and other not in new_nodes
                ):
                    conditions[other].append(condition)
    return {node: " OR ".join(terms) for node, terms in conditions.items()}


def _convert_bound(session: Session, parent: Node, bound: str) -> str:
    """Return the condition for the rows of `parent` within `bound`. PostgreSQL needs a partition for that."""
    condition = None  # All rows are selected if `bound` has an enum label that was renamed since.
    with suppress(psycopg.DataError), session.transaction(force_rollback=True):
        [(partition_key,)] = session.execute("SELECT pg_get_partkeydef(%s)", (parent.oid,))
        session.execute(
            f"CREATE TEMP TABLE dejima_parent (LIKE {parent.sql_name}) PARTITION BY {partition_key}"
        )
        session.execute(f"CREATE TEMP TABLE dejima_partition PARTITION OF pg_temp.dejima_parent {bound}")
        [(condition,)] = session.execute(
            "SELECT pg_get_partition_constraintdef('pg_temp.dejima_partition'::regclass)"
        )
    return str(condition or "true")
