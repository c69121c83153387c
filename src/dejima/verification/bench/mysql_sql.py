"""Translates the benchmarks' SQL, which SQLite and PostgreSQL accept, for MySQL and MariaDB."""

import re
from functools import cache

from dejima.verification.bench.workload import LatencyClass, Operation

_TABLE_PATTERN = re.compile(r"(?is)CREATE TABLE (\w+) \((.*?)\)\s*(?=;|$)")
_REFERENCE_PATTERN = re.compile(
    r"(?i)(^|,)(\s*(?!FOREIGN)(\w+)[^,]*?) (REFERENCES \w+(?: ?\([^)]*\))?(?: ON \w+ (?:SET |NO )?\w+)*)"
)
_TYPE_NAMES = {
    "text": "varchar(200)",
    "timestamptz|timestamp with time zone": "datetime(6)",
    "jsonb": "json",
    "bytea": "longblob",
    r"numeric(?! ?\()": "decimal(20, 6)",
}
_SETTINGS_SQL = """SET sql_mode = CONCAT(@@sql_mode, ',ANSI_QUOTES,PIPES_AS_CONCAT,NO_AUTO_VALUE_ON_ZERO')
/*!80000 , cte_max_recursion_depth = 1000000000 */ /*M! , max_recursive_iterations = 1000000000 */;
"""


@cache
def convert_statement(sql: str) -> str:
    """Keep the meaning of shared results. MySQL's `/` yields a decimal, and `now()` whole seconds."""
    sql = re.sub(r"(\w+) ->> '(\w+)' AS BIGINT", r"JSON_VALUE(\1, '$.\2') AS SIGNED", sql)
    return re.sub(r"\b(waiting|value|\w+_mills) / ", r"\1 DIV ", sql).replace("now()", "now(6)")


def convert_operation(operation: Operation) -> None:
    """An interactive transaction becomes one HTTP request, whose first result is its `locked_column`."""
    statements = operation.statements = list(map(convert_statement, operation.statements))
    if operation.uses_sql_port and operation.latency_class is not LatencyClass.READ:
        statements[0] = statements[0].replace("*", operation.locked_column or "0", 1)
    operation.uses_sql_port = False


def convert_schema(sql: str) -> str:
    """Return a script with MySQL's types, table value constructors, indexes and foreign keys."""
    for pattern, type_name in _TYPE_NAMES.items():
        sql = re.sub(rf"(?i)(?<=\w )(?<!AS )({pattern})(?!\w)", type_name, sql)
    sql = re.sub(r"(:\d\d)(\+00:00|Z)'", r"\1'", sql)
    sql = re.sub(r"DEFAULT ('[\[{].*?'|now\(\))", r"DEFAULT (\1)", sql)
    sql = re.sub(r"CREATE INDEX ON (\w+)", r"ALTER TABLE \1 ADD INDEX", sql)
    sql = re.sub(r"(?s)AS \(VALUES \((.*?)\)\)", lambda each: f"AS (SELECT {_join_rows(each[1])})", sql)
    keys: dict[str, str] = {}

    def convert_table(table: re.Match[str]) -> str:
        name, body = table.groups()
        if key := re.search(r"(?i)PRIMARY KEY \(([^)]*)\)|(?:^|,)\s*(\w+) [^,]*PRIMARY KEY(?! \()", body):
            keys[name] = key[1] or key[2]
        references = [f", FOREIGN KEY ({each[3]}) {each[4]}" for each in _REFERENCE_PATTERN.finditer(body)]
        body = _REFERENCE_PATTERN.sub(r"\1\2", body) + "".join(references)
        return f"CREATE TABLE {name} ({body})"

    sql = _TABLE_PATTERN.sub(convert_table, sql)
    return _SETTINGS_SQL + re.sub(
        r"REFERENCES (\w+)\b(?! ?\()", lambda each: f"{each[0]} ({keys[each[1]]})", sql
    )


def _join_rows(rows: str) -> str:
    return re.sub(r"\),\s*\(", " UNION ALL SELECT ", rows)


def complete_production_schema(sql: str, audited_tables: list[str]) -> tuple[str, str]:
    """Return a fleet's tables without PostgreSQL's abbreviations, and the triggers of `audited_tables`."""
    bodies = dict(_TABLE_PATTERN.findall(sql))
    sql = re.sub(
        r"LIKE (\w+)( INCLUDING \w+)+", lambda each: re.sub(r"CHECK \(.*?\)", "", bodies[each[1]]), sql
    )
    columns = {
        name: re.findall(r"(?:^|,)\s*([a-z_]+) [A-Z]", body) for name, body in _TABLE_PATTERN.findall(sql)
    }

    def name_columns(insert: re.Match[str]) -> str:
        names = columns[insert[1]][: insert[2].count(",") + 1]
        return f"INSERT INTO {insert[1]} ({', '.join(names)}) SELECT {insert[2]}FROM"

    triggers = []
    for table in audited_tables:
        row = ", ".join(f"'{name}', NEW.{name}" for name in columns[table])
        triggers.append(
            f"{table}_updated_at BEFORE UPDATE ON {table} FOR EACH ROW SET NEW.updated_at = now(6)"
        )
        triggers += (
            f"{table}_audit_{event} AFTER {event} ON {table} FOR EACH ROW INSERT INTO audit_log "
            f"(table_name, operation, new_row) VALUES ('{table}', '{event}', JSON_OBJECT({row}))"
            for event in ("INSERT", "UPDATE")
        )
    sql = re.sub(r"(?s)INSERT INTO (\w+)\nSELECT (.*?)FROM", name_columns, sql)
    return sql, "".join(f"CREATE TRIGGER {each};\n" for each in triggers)
