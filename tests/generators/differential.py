"""Runs random SQL through real peers and on a plain database, and compares results, rows and views.

Peer `a` has a random schema and shares random views of it with `b`, which stores each in a table. `b` also
writes one of them. The plain database has the schema of `a`, and recomputes each view after each transaction.
Each seed then runs the large writes, claims and key updates of `bulk_writes`, and the
batches of `step_plans`.
"""

import base64
import json
import logging
import re
from contextlib import closing
from datetime import date
from decimal import Decimal
from functools import partial
from uuid import UUID

import apsw
import psycopg
import pymysql

from dejima.backends.connect import open_database
from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.errors import ConfigurationError, StorageError
from tests.generators import step_plans
from tests.generators.bulk_writes import ChainComparison
from tests.generators.random_sql import (
    CANONICAL_VALUES,
    KEYS,
    TABLES,
    Query,
    SqlGenerator,
    format_literal,
    list_declared_types,
    parse_timestamp,
)
from tests.generators.runner import run_generator
from tests.support.alliances import AllianceBuilder
from tests.support.clusters import connect_database
from tests.support.mysql import PortConnection

VIEW_COUNT = 6
TRANSACTION_COUNT = 150
WRITABLE_VIEW = "writable"

_DATABASE_ERRORS = (apsw.Error, psycopg.Error, StorageError)
_ORDERED_TYPES = ("integer", "float", "decimal", "date", "timestamp")


_PARSERS = {
    "integer": lambda value: Decimal(str(value)).normalize() + 0,
    "float": lambda value: float(value) + 0.0,
    "decimal": lambda value: Decimal(str(value)).normalize() + 0,
    "text": str,
    "boolean": {0: False, 1: True, "0": False, "1": True}.__getitem__,
    "bytes": lambda value: base64.b64decode(value["$bytes"]) if isinstance(value, dict) else value,
    "date": lambda value: date.fromisoformat(str(value)),
    "timestamp": parse_timestamp,
    "uuid": lambda value: UUID(str(value)),
    "json": lambda value: json.dumps(json.loads(value), sort_keys=True),
}
"""By shared type, converts the value of any driver or of the HTTP API to one comparable form."""


def normalize_rows(rows, types):
    return sorted((tuple(map(normalize_value, row, types)) for row in rows), key=repr)


def normalize_value(value, type_name):
    return None if value is None else _PARSERS[type_name](value)


def name_columns(view):
    return dict(zip(["id", *(f"v{index}" for index in range(len(view.types) - 1))], view.types, strict=True))


def keep_json_as_text(connection):
    if isinstance(connection, psycopg.Connection):
        for name in ("json", "jsonb"):
            connection.adapters.register_loader(name, psycopg.types.string.TextLoader)
    return connection


def execute_statement(connection, query):
    """Return the normalized rows of `query`, or else the number of rows that it wrote."""
    cursor = connection.execute(query.sql)
    if query.types:
        return normalize_rows(cursor.fetchall(), query.types)
    return connection.changes() if isinstance(connection, apsw.Connection) else cursor.rowcount


class InvalidStateError(Exception):
    """The plain database accepts a transaction that a peer must refuse."""


class Comparison:
    def __init__(self, case):
        self._case = case
        self._random = random = case.random
        self._dialects = {name: random.choice(["sqlite", "postgres"]) for name in "ab"}
        for name in random.choice(["a", "a", "ab", "b"]) if case.get_mysql_directory else ():
            self._dialects[name] = "mysql"
        self._dialect = self._dialects["a"]
        self._generator = SqlGenerator(random, self._dialect)
        self._plain = self._connect_plain_database()
        self._table = random.choice(TABLES)
        columns = self._generator.columns[self._table]
        self._shared_columns = [columns[0], *random.sample(columns[1:], 4)]
        ordered = [index for index in range(1, 5) if self._shared_columns[index].type in _ORDERED_TYPES]
        self._increasing_index = random.choice([None, *ordered])
        """The column of the writable view that a `reject` rule at `a` keeps from decreasing."""
        self._views = self._generate_views()
        self._cluster = self._start_alliance()
        self._databases = {
            name: keep_json_as_text(case.cleanup.enter_context(self._cluster.connect_database(name)))
            for name in "ab"
        }
        url = self._cluster.manifest.peers["a"].sql_url
        session = PortConnection(url) if self._dialect == "mysql" else psycopg.connect(url, autocommit=True)
        self._session = keep_json_as_text(case.cleanup.enter_context(closing(session)))

    def _create_database(self):
        if self._dialect == "sqlite":
            return f"sqlite:///{self._case.directory}/scratch.db"
        is_mysql = self._dialect == "mysql"
        return self._case.create_mysql_database() if is_mysql else self._case.create_postgresql_database()

    def _connect_plain_database(self):
        if self._dialect == "mysql":
            from dejima.backends.mysql.installation import run_script

            run_script(url := self._create_database(), self._generator.schema)
            # With only a BEFORE UPDATE trigger, MySQL 8.4 repeats an UPDATE's error 1048 in later INSERTs.
            for table in self._generator.columns:
                run_script(url, f"CREATE TRIGGER empty_{table} BEFORE INSERT ON {table} FOR EACH ROW DO 0")
            return self._case.cleanup.enter_context(connect_database(url))
        if self._dialect == "sqlite":
            connection = apsw.Connection(":memory:")
            connection.execute("PRAGMA foreign_keys = ON")
        else:
            connection = psycopg.connect(self._case.create_postgresql_database(), autocommit=True)
        self._case.cleanup.callback(connection.close)
        connection.execute(self._generator.schema)
        return keep_json_as_text(connection)

    def _generate_views(self):
        outputs = "".join(
            f", {column.name} AS v{index}" for index, column in enumerate(self._shared_columns[1:])
        )
        types = [column.type for column in self._shared_columns]
        views = {WRITABLE_VIEW: Query(f"SELECT id{outputs} FROM {self._table}", types)}
        url = self._create_database()
        for index in range(VIEW_COUNT):
            view = self._generator.generate_query()
            if self._is_view_supported(view, url):
                views[f"view{index}"] = view
        return views

    def _is_view_supported(self, view, url):
        """Return whether a peer starts with `view`. It may refuse one, for example for its collations."""
        table = SharedTable(("id",), {name: ColumnType(each) for name, each in name_columns(view).items()})
        alliance = Alliance("test", {"a": "w", "b": "w"}, {}, {"g": Group(("a", "b"), {"t": table})})
        share = Share("g", "t", view=view.sql, on_insert="reject", on_update="reject", on_delete="reject")
        try:
            open_database(
                alliance, PeerConfig("a", "peer.toml", (share,), self._generator.schema), url, durable=False
            ).close()
        except ConfigurationError:
            self._case.counts["views refused"] += 1
            return False
        self._case.counts[f"views on {self._dialect}"] += 1
        return True

    def _start_alliance(self):
        list_types = partial(list_declared_types, self._dialects["b"])
        alliance = AllianceBuilder().add_peer("a", self._generator.schema).add_peer("b", "")
        for name, view in self._views.items():
            columns = name_columns(view)
            definitions = ", ".join(f"{column} {list_types(each)[0]}" for column, each in columns.items())
            alliance.schemas["b"] += f"CREATE TABLE {name} ({definitions}, PRIMARY KEY (id));\n"
            share = {"view": view.sql}
            if name != WRITABLE_VIEW:
                share |= dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
            elif self._increasing_index:
                column = list(columns)[self._increasing_index]
                share["reject"] = [{"when": f"new.{column} < old.{column}", "message": "the value decreases"}]
            alliance.add_group("g", {"a": share, "b": f"SELECT * FROM {name}"}, table=name, columns=columns)
        return self._case.start_alliance(
            alliance,
            *([name for name in "ab" if self._dialects[name] == each] for each in ("postgres", "mysql")),
        )

    def compare_transaction(self):
        """Run one random transaction through the peers and on the plain database."""
        route = self._random.choice(["http"] * 3 + ["sql port", "putback"])
        if route == "putback":
            description, run_plain, run_at_peer = self._prepare_incoming_write()
        else:
            description, run_plain, run_at_peer = self._prepare_statements(route)
        context = f"{route} at {self._dialects}: {description}"
        actual = run_at_peer()
        try:
            self._plain.execute("BEGIN")
            expected = run_plain()
            self._recompute_views()
            self._plain.execute("COMMIT")
        except (*_DATABASE_ERRORS, InvalidStateError) as error:
            expected = error
            self._plain.execute("ROLLBACK")
        is_refused = isinstance(expected, Exception)
        assert isinstance(actual, str) if is_refused else actual == expected, (
            f"{context}\n{expected=}\n{actual=}"
        )
        self._case.counts[f"{route} {'refused' if is_refused else 'committed'}"] += 1
        self._compare_rows(context)

    def _recompute_views(self):
        rows_by_view = {name: execute_statement(self._plain, view) for name, view in self._views.items()}
        for name, rows in rows_by_view.items():
            if len({row[0] for row in rows}) < len(rows):
                raise InvalidStateError(f"{name} has a duplicate key")
        return rows_by_view

    def _compare_rows(self, context):
        for table in (*TABLES, "audit", "tally"):
            expected, actual = (
                sorted(map(repr, connection.execute(f"SELECT * FROM {table}").fetchall()))
                for connection in (self._plain, self._databases["a"])
            )
            assert actual == expected, (
                f"{context}\ntable {table}: {set(expected) ^ set(actual) or 'row counts differ'}"
            )
        for name, expected in self._recompute_views().items():
            view = self._views[name]
            actual = execute_statement(self._databases["b"], view._replace(sql=f"SELECT * FROM {name}"))
            assert actual == expected, f"{context}\n{view.sql}\n{expected=}\n{actual=}"
            self._case.counts["view rows compared"] += len(expected)

    def _prepare_statements(self, route):
        parameters = self._generator.parameters = {}
        statements = [self._generator.generate_statement() for _ in range(self._random.choice([1, 1, 2, 3]))]
        inlined = [
            each._replace(
                sql=re.sub(
                    r":(p\d+)", lambda match: format_literal(parameters[match[1]], self._dialect), each.sql
                )
            )
            for each in statements
        ]

        def run_in_session():
            try:
                with self._session.transaction():
                    return [execute_statement(self._session, statement) for statement in inlined]
            except (psycopg.Error, pymysql.Error) as error:
                assert error.sqlstate and not error.sqlstate.startswith(("08", "40", "5", "XX")), inlined
                return str(error)

        return (
            f"{[each.sql for each in statements]} {parameters}",
            lambda: [execute_statement(self._plain, statement) for statement in inlined],
            run_in_session
            if route == "sql port"
            else lambda: self._submit_statements("a", statements, parameters),
        )

    def _submit_statements(self, peer, statements, parameters):
        """Return results as those of `execute_statement`, or the text of the refusal."""
        encoded = {
            name: {"$bytes": base64.b64encode(value).decode()} if isinstance(value, bytes) else value
            for name, value in parameters.items()
        }
        outcome = self._cluster.submit_transaction(
            peer, *({"sql": each.sql, "parameters": encoded} for each in statements)
        )
        if outcome["status"] in ("rejected", "invalid"):
            return str(outcome)
        assert outcome["status"] == "committed", (statements, outcome)
        return [
            normalize_rows(result["rows"], statement.types) if statement.types else result["row_count"]
            for statement, result in zip(statements, outcome["results"], strict=True)
        ]

    def _prepare_incoming_write(self):
        """Change one row of the writable view at `b`. The plain database gets the equivalent write."""
        random, view = self._random, self._views[WRITABLE_VIEW]
        key = random.choice(KEYS)
        lookup = view._replace(sql=f"{view.sql} WHERE id = {key}")
        old_rows = execute_statement(self._plain, lookup)
        values = [key, *(random.choice([None, *CANONICAL_VALUES[name]]) for name in view.types[1:])]
        new_rows = normalize_rows([values], view.types)
        index = random.randrange(1, len(values))
        if not old_rows:
            template = "INSERT INTO {table} ({columns}) VALUES ({values})"
        elif random.random() < 0.2:
            template, new_rows = "DELETE FROM {table} WHERE id = {key}", []
        else:
            template = "UPDATE {table} SET {column} = {value} WHERE id = {key}"
            new_rows = [(*old_rows[0][:index], new_rows[0][index], *old_rows[0][index + 1 :])]

        def format_write(table, columns, dialect, values):
            literals = [format_literal(value, dialect) for value in values]
            lists = {"columns": ", ".join(columns), "values": ", ".join(literals)}
            return template.format(
                table=table, key=key, column=columns[index], value=literals[index], **lists
            )

        def run_plain():
            if new_rows != old_rows:
                columns = [each.name for each in self._shared_columns]
                stored_values = list(map(self._generator.format_stored_value, values, view.types))
                self._plain.execute(format_write(self._table, columns, self._dialect, stored_values))
            if execute_statement(self._plain, lookup) != new_rows:
                raise InvalidStateError("the view does not show the requested row")
            pair = [row[self._increasing_index] for row in old_rows + new_rows if self._increasing_index]
            if len(pair) == 2 and None not in pair and pair[1] < pair[0]:
                raise InvalidStateError("the reject rule holds")
            return [1]

        sql = format_write(WRITABLE_VIEW, list(name_columns(view)), self._dialects["b"], values)
        return sql, run_plain, lambda: self._submit_statements("b", [Query(sql, [])], {})


def run_case(case):
    comparison = Comparison(case)
    for _ in range(TRANSACTION_COUNT):
        comparison.compare_transaction()
    case.cleanup.close()
    if case.get_mysql_directory:  # The other comparisons need foreign-key actions, or PostgreSQL.
        return
    chain = ChainComparison(case)
    for _ in range(chain.step_count):
        chain.compare_step()
    case.cleanup.close()
    plans = step_plans.PlanComparison(case)
    for _ in range(step_plans.BATCH_COUNT):
        plans.compare_batch()


if __name__ == "__main__":
    logging.disable(logging.WARNING)  # The test client logs each refusal, and many are expected.
    run_generator(run_case, __doc__, supports_mysql=True)
