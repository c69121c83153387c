"""An alliance for one rule file: `member` runs the rules, and `partner` stores the view as a plain table."""

from collections.abc import Iterable
from pathlib import Path

from dejima.config.model import ColumnType
from dejima.model.changes import Row
from dejima.rules.datalog.program import Declaration, Program
from dejima.sql.text import quote_name, quote_names, quote_text
from dejima.verification.bench.directory import AllianceBuilder
from dejima.verification.bench.parameters import DatabaseKind

GROUP, TABLE = "rules", "shared"

_SQL_TYPES = {ColumnType.INTEGER: "BIGINT", ColumnType.FLOAT: "DOUBLE PRECISION"}
_SETTINGS = {"unreachable_timeout_ms": 10_000, "seal_timeout_ms": 3000, "max_queue_delay_ms": 60_000}


def format_value(value: object) -> str:
    return quote_text(value) if isinstance(value, str) else repr(value)


def find_declared_key(program: Program, relation: str) -> tuple[int, ...]:
    keys = (rule.key for rule in program.constraints if rule.key)
    return next((key.column_indexes for key in keys if key.relation == relation), ())


def get_view_key(program: Program) -> tuple[int, ...]:
    return find_declared_key(program, program.view.name) or tuple(range(len(program.view.columns)))


def define_table(relation: Declaration, key: tuple[int, ...]) -> str:
    items = [f"{quote_name(name)} {_SQL_TYPES.get(kind, kind)}" for name, kind in relation.columns.items()]
    if key:
        items.append(f"PRIMARY KEY ({quote_names(list(relation.columns)[index] for index in key)})")
    return f"CREATE TABLE {quote_name(relation.name)} ({', '.join(items)})"


def list_writes(relation: Declaration, old: set[Row], new: set[Row]) -> list[str]:
    table, statements = quote_name(relation.name), []
    for row in sorted(old - new):
        tests = map("{} = {}".format, map(quote_name, relation.columns), map(format_value, row))
        statements.append(f"DELETE FROM {table} WHERE {' AND '.join(tests)}")
    for row in sorted(new - old):
        statements.append(f"INSERT INTO {table} VALUES ({', '.join(map(format_value, row))})")
    return statements


def write_alliance(
    directory: Path,
    rule_file: Path,
    program: Program,
    member_statements: Iterable[str],
    view_rows: set[Row],
    database: DatabaseKind = DatabaseKind.SQLITE,
) -> None:
    view, key = program.view, get_view_key(program)
    columns = {f"column_{index}": kind for index, kind in enumerate(view.columns.values())}
    definition = {"key": [f"column_{index}" for index in key], "columns": columns}
    outputs = ", ".join(map("{} AS {}".format, map(quote_name, view.columns), columns))
    builder = AllianceBuilder("datalog", database, _SETTINGS)
    builder.add_peer("member", ";\n".join(member_statements))
    builder.add_peer("partner", ";\n".join([define_table(view, key), *list_writes(view, set(), view_rows)]))
    builder.add_share("member", GROUP, TABLE, definition, {"datalog": str(rule_file.resolve())})
    builder.add_share("partner", GROUP, TABLE, definition, {"view": f'SELECT {outputs} FROM "{view.name}"'})
    builder.write_directory(directory)
