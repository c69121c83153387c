"""Random schemas, views and statements whose results do not depend on the order of rows."""

from datetime import UTC, datetime, timedelta, timezone
from typing import NamedTuple

TABLES = ("t0", "t1", "t2")
KEYS = range(1, 9)
CANONICAL_VALUES = {
    "integer": [0, 1, 2, 3, 7, -1, -5, 10, 100],
    "float": [0.5, -2.25, 3.0, 0.1, 1000.125],
    "decimal": ["100", "20", "1.5", "-0.25", "9.99", "0"],
    "text": ["a", "A", "a ", "b", "", "10", "9", "1.0", "é", "É", "it's", "a%", "x:y", "\\n"],
    "boolean": [True, False],
    "bytes": [b"", b"a", b"\x00\xff"],
    "date": ["2024-02-29", "1999-12-31", "2030-01-01"],
    "timestamp": [
        "2024-03-01T10:00:00+00:00",
        "2024-03-01T10:00:00.500000+00:00",
        "2001-01-01T00:00:00+00:00",
    ],
    "uuid": ["00000000-0000-0000-0000-00000000000a", "f47ac10b-58cc-4372-a567-0e02b2c3d479"],
    "json": ['{"k":"a"}', '{"j":[1,2],"k":"b"}', "[]", '"a"', "null"],
}
OTHER_SPELLINGS = {
    "decimal": ["1.50", "20.0"],
    "timestamp": ["2024-03-01 10:00:00", "2024-03-01T12:30:00+03:00"],
    "uuid": ["F47AC10B-58CC-4372-A567-0E02B2C3D479"],
    "json": ['{"k": "b", "j": [1, 2]}'],
}
DECLARED_TYPES = {
    "sqlite": {
        "integer": ["BIGINT", "INT", "NUMERIC", ""],
        "float": ["REAL", "DOUBLE"],
        "decimal": ["TEXT", "NUMERIC", "DECIMAL(8, 2)"],
        "text": ["TEXT", "VARCHAR(40)", "TEXT COLLATE NOCASE", "TEXT COLLATE RTRIM"],
        "boolean": ["BOOLEAN", "INT"],
        "bytes": ["BLOB"],
        "date": ["TEXT", "DATE"],
        "timestamp": ["TEXT", "DATETIME"],
        "uuid": ["TEXT"],
        "json": ["TEXT"],
    },
    "postgres": {
        "integer": ["bigint", "integer", "quantity"],
        "float": ["double precision", "real"],
        "decimal": ["numeric", "numeric(8, 2)"],
        "text": ["text", "varchar(40)", 'text COLLATE "C"', "text COLLATE case_insensitive", "char(4)"],
        "boolean": ["boolean"],
        "bytes": ["bytea"],
        "date": ["date"],
        "timestamp": ["timestamptz", "timestamp"],
        "uuid": ["uuid"],
        "json": ["jsonb"],
    },
    "mysql": {
        "integer": ["bigint", "int", "smallint"],
        "float": ["double"],
        "decimal": ["decimal(40, 20)", "decimal(8, 2)"],
        "text": ["varchar(400) COLLATE $exact", "varchar(40)", "varchar(40) COLLATE utf8mb4_bin", "char(4)"],
        "boolean": ["boolean"],
        "bytes": ["varbinary(40)"],
        "date": ["date"],
        "timestamp": ["datetime(6)", "timestamp(6) NULL", "datetime"],
        "uuid": ["char(36)"],
        "json": ["json"],
    },
}
"""The first declaration of each shared type holds all its values exactly."""

_COMMON_EXPRESSIONS = {
    "integer": [
        *("{integer} + {integer}", "{integer} - {integer} % 3", "{integer} % 10 * 2", "abs({integer})"),
        *("{integer} / nullif({integer}, 0)", "- {integer}", "length({text})", "{integer} & 6"),
    ],
    "float": ["{float} + {integer}", "{float} / 4", "abs({float})"],
    "decimal": ["{decimal} + {integer}", "{decimal} * 2", "round({decimal}, 1)"],
    "text": [
        *("{text} || {text}", "lower({text})", "upper({text})", "substr({text}, 2)", "trim({text})"),
        "CAST({integer} AS text)",
    ],
    "boolean": [
        *("{boolean} AND {boolean}", "{boolean} OR NOT {boolean}", "{boolean} IS NOT TRUE"),
        "{integer} NOT IN (1, 2) IS TRUE",
    ],
}
_DIALECT_EXPRESSIONS = {
    "sqlite": {
        "integer": ["CAST({text} AS INTEGER)", "max({integer}, {integer})", "instr({text}, 'a')"],
        "text": ["hex({bytes})", "typeof({decimal})", "{json} ->> '$.k'", "iif({boolean}, 'y', {text})"],
        "boolean": [
            *("{text} LIKE 'a%'", "{text} GLOB '[a-z]*'", "{text} = {integer}", "+{integer} < {text}"),
            *("{text} = {text} COLLATE NOCASE", "{integer} = {integer} IS NULL"),
        ],
        "date": ["date({timestamp})", "date({date}, '+1 month')"],
    },
    "postgres": {
        "integer": ["CAST({decimal} AS integer)", "greatest({integer}, {integer})", "{date} - {date}"],
        "text": ["encode({bytes}, 'hex')", "{json} ->> 'k'", "concat({text}, {integer})", "{uuid}::text"],
        "boolean": ["{text} COLLATE \"C\" LIKE 'a%'", "{decimal} > {integer}"],
        "date": ["{date} + 1"],
        "timestamp": ["{timestamp} + interval '90 minutes'"],
    },
    "mysql": {
        "integer": [
            "CAST({decimal} AS SIGNED)",
            "greatest({integer}, {integer})",
            "datediff({date}, {date})",
        ],
        "decimal": ["{integer} / 64"],
        "text": ["hex({bytes})", "concat({text}, {integer})", "if({boolean}, 'y', {text})"],
        "boolean": ["{text} LIKE 'a%'", "{decimal} > {integer}", "{integer} <=> {integer}"],
        "date": ["{date} + INTERVAL 1 DAY"],
        "timestamp": ["{timestamp} + INTERVAL 90 MINUTE"],
    },
}
_COMPARISONS = [
    *("{0} = {0}", "{0} = {0}", "{0} <> {0}", "{0} < {0}", "{0} >= {0}", "{0} IS NULL", "{0} IN ({0}, {0})"),
    *("{0} BETWEEN {0} AND {0}", "{0} IS DISTINCT FROM {0}"),
]
_MYSQL_FORMS = {
    "{integer} / nullif({integer}, 0)": "{integer} DIV nullif({integer}, 0)",
    "{integer} & 6": "CAST({integer} & 6 AS SIGNED)",
    "CAST({integer} AS text)": "CAST({integer} AS CHAR)",
    "{0} IS DISTINCT FROM {0}": "NOT {0} <=> {0}",
}
_MYSQL_CASTS = {"float": "DOUBLE", "decimal": "DECIMAL(10, 2)", "date": "DATE", "timestamp": "DATETIME(6)"}
MYSQL_PRELUDE = "SET sql_mode = CONCAT(@@sql_mode, ',PIPES_AS_CONCAT,NO_BACKSLASH_ESCAPES');"
_CONDITIONALS = ["coalesce({0}, {0})", "nullif({0}, {0})", "CASE WHEN {{boolean}} THEN {0} ELSE {0} END"]
_POSTGRES_PRELUDE = """
CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE DOMAIN quantity AS integer CHECK (VALUE > -1000);
CREATE FUNCTION count_children(bigint) RETURNS bigint STABLE LANGUAGE plpgsql
AS 'BEGIN RETURN (SELECT count(*) FROM t1 WHERE parent = $1); END';
"""


class Column(NamedTuple):
    name: str
    type: str
    is_unique: bool = False


class Query(NamedTuple):
    sql: str
    types: list[str]
    """The shared type of each result column."""


def list_declared_types(dialect, type_name):
    types = DECLARED_TYPES[dialect][type_name]
    if dialect != "mysql":
        return types
    from dejima.tools import mysql

    return [
        each.replace("$exact", "utf8mb4_nopad_bin" if mysql.is_mariadb() else "utf8mb4_0900_bin")
        for each in types
    ]


def convert_value(value, dialect):
    """MariaDB reads no offset in a timestamp."""
    is_timestamp = dialect == "mysql" and isinstance(value, str) and value[-6:] in ("+00:00", "+03:00")
    return value[:-6] if is_timestamp else value


def parse_timestamp(value):
    instant = datetime.fromisoformat(str(value))
    return instant.astimezone(UTC) if instant.tzinfo else instant.replace(tzinfo=UTC)


def format_literal(value, dialect):
    value = convert_value(value, dialect)
    if isinstance(value, bytes):
        return f"x'{value.hex()}'" if dialect != "postgres" else f"CAST('\\x{value.hex()}' AS bytea)"
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    return "NULL" if value is None else f"({value})" if value < 0 else str(value)


class _Operands(dict):
    """For `str.format_map`: each occurrence of `{TYPE}` is a new expression."""

    def __missing__(self, type_name):
        return self["generate"](type_name)


class SqlGenerator:
    """Each table has the key `id`, and `parent`, which references the previous table or else its own."""

    def __init__(self, random, dialect):
        self.random = random
        self.dialect = dialect
        self.parameters = None
        """If it is a dict, some values are added to it and generated as `:name`."""
        self._timestamp_format_index = random.randrange(3) if dialect == "sqlite" else 0
        """A SQLite member requires one format per column, and any column may be assigned another."""
        self.columns = {}
        statements = {"postgres": [_POSTGRES_PRELUDE], "mysql": [MYSQL_PRELUDE]}.get(dialect, [])
        statements += map(self._generate_table, TABLES)
        statements += ["CREATE TABLE audit (event text, row_id bigint, value text);"]
        statements += [
            "CREATE TABLE tally (id integer PRIMARY KEY, total bigint); INSERT INTO tally VALUES (0, 0);"
        ]
        statements += map(self._generate_trigger, range(random.choice([0, 1, 4])))
        self.schema = "\n".join(statements)

    def _generate_table(self, table):
        random = self.random
        parent = TABLES[max(TABLES.index(table) - 1, 0)]
        # A row that references its own table can be reached before or after its parent.
        actions = ["CASCADE", "SET NULL", "NO ACTION", *(["RESTRICT"] if parent != table else [])]
        reference = (
            f"REFERENCES {parent} ON DELETE {random.choice(actions)} ON UPDATE {random.choice(actions)}"
        )
        reference += random.choice(["", "", " DEFERRABLE INITIALLY DEFERRED"])
        is_mysql = self.dialect == "mysql"
        if is_mysql:  # A peer refuses a write that would cause an action.
            reference = f", FOREIGN KEY (parent) REFERENCES {parent} (id)"
        definitions = [
            f"id {'bigint' if is_mysql else random.choice(['integer', 'bigint'])} NOT NULL PRIMARY KEY",
            f"parent bigint {reference if random.random() < (0.2 if parent == table else 0.8) else ''}",
        ]
        columns = self.columns[table] = [Column("id", "integer", is_unique=True), Column("parent", "integer")]
        for index, type_name in enumerate(["integer", "text", *random.sample(list(CANONICAL_VALUES), 4)]):
            value = self.format_stored_value(random.choice(CANONICAL_VALUES[type_name]), type_name)
            default = format_literal(value, self.dialect)
            constraint = random.choice(
                [*[""] * 12, "UNIQUE", f"NOT NULL DEFAULT {default}", f"DEFAULT {default}"]
            )
            if is_mysql and type_name in ("json", "timestamp"):
                constraint = ""
            if type_name == "timestamp" and self._timestamp_format_index and "DEFAULT" not in constraint:
                constraint = f"DEFAULT {default}"  # It tells the peer the format of an incoming first value.
            columns.append(Column(f"c{index}", type_name, constraint == "UNIQUE"))
            definitions.append(
                f"c{index} {random.choice(list_declared_types(self.dialect, type_name))} {constraint}"
            )
        if random.random() < 0.3:
            definitions.append("doubled bigint GENERATED ALWAYS AS (c0 * 2) STORED")
        definitions.append("CHECK (c0 <> 13 AND length(c1) < 30)")
        suffix = " WITHOUT ROWID" if self.dialect == "sqlite" and random.random() < 0.3 else ""
        candidates = [each for each in columns[1:] if not (is_mysql and each.type == "json")]
        indexed = ", ".join(column.name for column in random.sample(candidates, random.randint(1, 2)))
        sql = f"CREATE TABLE {table} ({', '.join(definitions)}){suffix};"
        return f"{sql}\nCREATE INDEX {table}_i ON {table} ({indexed});"

    def _generate_trigger(self, number):
        random = self.random
        table, event = random.choice(TABLES), random.choice(["INSERT", "UPDATE", "UPDATE OF c0", "DELETE"])
        event = event.removesuffix(" OF c0") if self.dialect == "mysql" else event
        row = "old" if event == "DELETE" else "new"
        scope = {row: table}
        condition = f"{row}.id = {random.choice(KEYS)} AND {self.generate_expression('boolean', scope)}"
        body = random.choice(
            [
                f"INSERT INTO audit VALUES ('{event}', {row}.id, {self.generate_expression('text', scope)})",
                f"UPDATE tally SET total = total + coalesce({self.generate_expression('integer', scope)}, 1)",
                f"SELECT RAISE(ABORT, 'refused') WHERE {condition}"
                if self.dialect == "sqlite"
                else f"IF ({condition}) THEN SIGNAL SQLSTATE '45000'; END IF"
                if self.dialect == "mysql"
                else f"IF ({condition}) THEN RAISE 'refused'; END IF",
            ]
        )
        header = (
            f"CREATE TRIGGER r{number} {random.choice(['BEFORE', 'AFTER'])} {event} ON {table} FOR EACH ROW"
        )
        if self.dialect != "postgres":
            return f"{header} BEGIN {body}; END;"
        function = f"CREATE FUNCTION r{number}() RETURNS trigger LANGUAGE plpgsql"
        return f"{function} AS $$ BEGIN {body}; RETURN {row}; END $$;\n{header} EXECUTE FUNCTION r{number}();"

    def generate_value(self, type_name):
        """Return a literal or a parameter, which in PostgreSQL takes its type from its context."""
        values = [None, *CANONICAL_VALUES[type_name], *OTHER_SPELLINGS.get(type_name, ())]
        return self._format_value(self.format_stored_value(self.random.choice(values), type_name))

    def format_stored_value(self, value, type_name):
        """Return `value`, or for a timestamp at a SQLite member, its text in the format of the schema."""
        if self.dialect != "sqlite" or type_name != "timestamp" or value is None:
            return value
        instant = parse_timestamp(value)
        with_offset = instant.astimezone(timezone(timedelta(hours=3)))
        texts = [instant.isoformat(), instant.replace(tzinfo=None).isoformat(" "), with_offset.isoformat()]
        return texts[self._timestamp_format_index]

    def _format_value(self, value):
        if self.parameters is None or self.random.random() < 0.5:
            return format_literal(value, self.dialect)
        name = f"p{len(self.parameters)}"
        self.parameters[name] = convert_value(value, self.dialect)
        return f":{name}"

    def _generate_key(self):
        return self._format_value(self.random.choice(KEYS))

    def generate_expression(self, type_name, scope, depth=2):
        """`scope` maps the visible aliases to their tables."""
        random = self.random
        names = [
            f"{alias}.{each.name}"
            for alias in scope
            for each in self.columns[scope[alias]]
            if each.type == type_name
        ]
        if depth == 0 or random.random() < (0.1 if type_name == "boolean" else 0.5):
            if names and random.random() < 0.7:
                return random.choice(names)
            value = self.generate_value(type_name)
            if self.dialect == "mysql":
                return f"CAST({value} AS {_MYSQL_CASTS[type_name]})" if type_name in _MYSQL_CASTS else value
            return (
                value
                if self.dialect == "sqlite"
                else f"CAST({value} AS {DECLARED_TYPES['postgres'][type_name][0]})"
            )
        forms = [
            *_COMMON_EXPRESSIONS.get(type_name, ()),
            *_DIALECT_EXPRESSIONS[self.dialect].get(type_name, ()),
        ]
        forms += [random.choice(_CONDITIONALS).format(f"{{{type_name}}}")]
        if type_name == "boolean":
            comparisons = map(self._convert_form, _COMPARISONS * 2)
            forms += [form.format(f"{{{self._choose_type(scope)}}}") for form in comparisons]
        operands = _Operands(generate=lambda name: self.generate_expression(name, scope, depth - 1))
        return f"({self._convert_form(random.choice(forms)).format_map(operands)})"

    def _convert_form(self, form):
        return _MYSQL_FORMS.get(form, form) if self.dialect == "mysql" else form

    def _choose_type(self, scope):
        return self.random.choice([column.type for table in scope.values() for column in self.columns[table]])

    def _generate_filter(self, scope):
        random = self.random
        alias, other = random.choice(list(scope)), random.choice(TABLES)
        if other == alias and self.dialect == "mysql":  # The plain database cannot read a write's target.
            other = TABLES[TABLES.index(other) - 1]
        column = random.choice(self.columns[scope[alias]])
        inner = f"FROM {other} s WHERE {self.generate_expression('boolean', {'s': other}, 1)}"
        negation = random.choice(["", "NOT "])
        return random.choice(
            [
                *[self.generate_expression("boolean", scope)] * 4,
                *[f"{alias}.{column.name} {random.choice(['=', '<>'])} {self.generate_value(column.type)}"]
                * 2,
                f"{alias}.id BETWEEN {self._generate_key()} AND 8",
                f"{negation}EXISTS (SELECT 1 {inner} AND s.parent = {alias}.id)",
                f"{negation}EXISTS (SELECT 1 {inner} AND s.id = {alias}.parent)",
                f"({alias}.parent IN ({self._generate_key()}, 2) OR {random.choice(list(scope))}.c0 = 1)",
                f"{alias}.id {negation}IN (SELECT s.{random.choice(['id', 'parent', 'c0'])} {inner})",
            ]
        )

    def _generate_block(self, types, key="x.id"):
        random = self.random
        scope = {"x": random.choice(TABLES)}
        sources = f"{scope['x']} x"
        if random.random() < 0.4:
            scope["y"] = random.choice(TABLES)
            condition = random.choice(
                ["ON y.id = x.parent", "ON y.id = x.parent", "ON x.c0 = y.id", "USING (id)"]
            )
            sources += f" {random.choice(['JOIN', 'LEFT JOIN'])} {scope['y']} y {condition}"
            if random.random() < 0.3:
                scope["z"] = random.choice(TABLES)
                sources += f" {random.choice(['JOIN', 'LEFT JOIN'])} {scope['z']} z ON z.id = y.parent"
        types += [self._choose_type(scope) for _ in range(0 if types else random.randint(1, 3))]
        outputs = "".join(
            f", {self.generate_expression(name, scope)} AS v{index}" for index, name in enumerate(types)
        )
        condition = f" WHERE {self._generate_filter(scope)}" if random.random() < 0.8 else ""
        return f"SELECT {key} AS id{outputs} FROM {sources}{condition}"

    def generate_query(self):
        """Return a query whose first column `id` is unique, followed by `v0`, `v1` and so on."""
        random, types = self.random, []
        match random.choice(["block"] * 4 + ["union", "difference", "with", "groups"]):
            case "block":
                sql = self._generate_block(types)
            case "union":
                sql = f"{self._generate_block(types)} UNION ALL {self._generate_block(types, 'x.id + 1000')}"
            case "with":
                sql = f"WITH w AS ({self._generate_block(types)}) SELECT * FROM w WHERE id <> 2"
            case "difference":
                blocks = [
                    f"SELECT id, c0 % 2 AS v0 FROM {table} x WHERE {self._generate_filter({'x': table})}"
                    for table in random.choices(TABLES, k=2)
                ]
                sql, types = f" {random.choice(['UNION', 'EXCEPT', 'INTERSECT'])} ".join(blocks), ["integer"]
            case _:
                scope, key = {"x": random.choice(TABLES)}, random.choice(["parent", "c0", "id % 3"])
                aggregate = random.choice(["sum", "min", "max", "count"])
                total = f"{aggregate}({self.generate_expression('integer', scope)})"
                sql = f"SELECT {key} AS id, count(*) AS v0, {total} AS v1 FROM {scope['x']} x"
                sql += f" WHERE x.{key} IS NOT NULL AND {self._generate_filter(scope)} GROUP BY x.{key}"
                sql, types = sql + random.choice(["", " HAVING count(*) > 1"]), ["integer"] * 2
        return Query(sql, ["integer", *types])

    def generate_statement(self):
        random = self.random
        table = random.choice(TABLES)
        kinds = ["insert"] * 5 + ["update"] * 4 + ["delete", "query", "query", "copy"]
        kind = random.choice(kinds + (["merge", "move", "call"] if self.dialect == "postgres" else []))
        scope = {table: table}
        is_one_row = random.random() < 0.5
        condition = f"id = {self._generate_key()}" if is_one_row else self._generate_filter(scope)
        match kind:
            case "query":
                return self.generate_query()
            case "call":
                return Query(f"SELECT count_children(id) FROM {table} WHERE {condition}", ["integer"])
            case "move":
                deletion = f"DELETE FROM {table} WHERE id = {self._generate_key()} RETURNING id"
                return Query(f"WITH d AS ({deletion}) INSERT INTO audit SELECT 'moved', id, 'x' FROM d", [])
            case "merge":
                sql = (
                    f"MERGE INTO {table} USING (VALUES ({self._generate_key()})) s (k) ON id = k WHEN MATCHED"
                )
                sql += f" THEN UPDATE SET {self._generate_assignments(table, is_one_row=True)}"
                return Query(f"{sql} WHEN NOT MATCHED THEN INSERT (id) VALUES (k)", [])
            case "copy":
                sql = f"INSERT INTO audit SELECT 'copied', id / 2, count(*) FROM {table} WHERE {condition}"
                sql += " GROUP BY id / 2"
                return Query(sql.replace("id / 2", "id DIV 2") if self.dialect == "mysql" else sql, [])
            case "insert":
                sql = self._generate_insert(table)
            case "update":
                sql = f"UPDATE {table} SET {self._generate_assignments(table, is_one_row)} WHERE {condition}"
            case _:
                sql = f"DELETE FROM {table} WHERE {condition}"
        returned = random.sample(self.columns[table], random.choice([0, 0, 2]))
        if self.dialect == "mysql":  # The plain database lacks RETURNING.
            return Query(sql, [])
        sql += f" RETURNING {', '.join(column.name for column in returned)}" if returned else ""
        return Query(sql, [column.type for column in returned])

    def _generate_insert(self, table):
        random = self.random
        columns = [each for each in self.columns[table] if each.name == "id" or random.random() < 0.8]
        values = [
            self._generate_key() if each.name in ("id", "parent") else self.generate_value(each.type)
            for each in columns
        ]
        sql = f"INTO {table} ({', '.join(each.name for each in columns)}) VALUES ({', '.join(values)})"
        if self.dialect == "mysql":
            upsert = f"INSERT {sql} ON DUPLICATE KEY UPDATE c0 = VALUES(c0), c3 = VALUES(c3)"
            return random.choice([f"INSERT {sql}", f"REPLACE {sql}", upsert])
        forms = [f"INSERT {sql}", f"INSERT {sql} ON CONFLICT DO NOTHING"]
        forms.append(f"INSERT {sql} ON CONFLICT (id) DO UPDATE SET c0 = excluded.c0, c3 = excluded.c3")
        return random.choice(
            forms + ([f"REPLACE {sql}", f"INSERT OR IGNORE {sql}"] if self.dialect == "sqlite" else [])
        )

    def _generate_assignments(self, table, is_one_row):
        """Whether several rows violate a unique index on the way would depend on their order."""
        columns = [column for column in self.columns[table] if is_one_row or not column.is_unique]
        assignments = []
        for name, type_name, _ in self.random.sample(columns, self.random.randint(1, 2)):
            if name in ("id", "parent"):
                value = self._generate_key()
            elif self.random.random() < 0.5 or (assignments and self.dialect == "mysql"):
                value = self.generate_value(type_name)
            else:
                value = self.generate_expression(type_name, {table: table})
            assignments.append(f"{name} = {value}")
        return ", ".join(assignments)
