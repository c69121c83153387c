"""The triggers that capture the peer's writes to managed tables, and refuse all other writes.

Capture uses a deferred constraint trigger. Its WHEN condition runs as each row changes, and sends the images
as a provisional notice. The server discards the queued event if a subtransaction undoes the change, and
cannot commit while an event is pending. `CONFIRMATION_SQL` fires the events, and each names its row in a
second notice. journal/postgresql-capture.md compares the alternatives.
"""

import json
import secrets
import zlib
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from typing import NamedTuple

import psycopg

from dejima.backends.postgresql.catalog.queries import CLOCK_PATTERN, OWN_SCHEMA, build_enforcement_test
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Session
from dejima.backends.postgresql.schema.stored_keys import (
    KEY_FUNCTION_NAME,
    build_key_function,
    list_generated_keys,
)
from dejima.errors import DejimaError
from dejima.sql.text import quote_name, quote_text

ROW_NOTICE, VIEW_NOTICE, CONFIRMATION_NOTICE = NOTICE_CODES = b"DJ001", b"DJ002", b"DJ003"
PLANNING_NOTICE = b"DJ004"
CAPTURE_SETTINGS = {"dejima.is_trial": "on"}
"""Without them, a write fails at once. With them, it fails at COMMIT unless it was confirmed."""
VIEW_TARGET_SETTING, ANY_VIEW = "dejima.view_target", "*"
"""Names the shared table whose notices the peer takes from the running statement. Any other write fails."""
VIEW_TARGET_MESSAGE = "only a statement's own INSERT, UPDATE or DELETE can write a shared table"
REPLAY_FLAG = "dejima.is_replay"
REPLAY_SETTINGS = {"session_replication_role": "replica", REPLAY_FLAG: "on"}
"""With them, a write fires no trigger and is not captured."""
CONFIRMATION_SQL = f"SELECT {OWN_SCHEMA}.dejima_confirm_rows($1, $2)"
"""Its parameters are `CONFIRMATION_SECRET` and a list of qualified trigger names."""
EXECUTE_FUNCTION = f"{OWN_SCHEMA}.dejima_execute"
"""Plans its first argument and runs it, with the second as `$1`."""
CONFIRMATION_SECRET = secrets.token_hex(16).encode()

_MAX_DEFERRAL_COUNT = 32
"""SET CONSTRAINTS fires a deferred event once, while COMMIT fires it for as long as it defers itself."""
_IMAGE_SETTINGS = (
    *("bytea_output", "DateStyle", "extra_float_digits", "IntervalStyle"),
    *("lc_monetary", "search_path", "TimeZone"),
)
_TOP_LEVEL_PATTERN = "^($|COPY |(unnamed )?portal )"
"""Matches the context of a trigger that a client's statement fires. A function could roll its write back."""
_IS_CAPTURING = "current_setting('dejima.is_trial', true) = 'on'"
_IS_NOT_REPLAY = f"current_setting('{REPLAY_FLAG}', true) IS DISTINCT FROM 'on'"
_REFUSE_FUNCTION, _GUARD_FUNCTION = f"{OWN_SCHEMA}.dejima_refuse_write()", f"{OWN_SCHEMA}.dejima_guard_row()"
_TRIGGER_FUNCTIONS = [_REFUSE_FUNCTION, _GUARD_FUNCTION, f"{KEY_FUNCTION_NAME}()"]
_LAST_VALUE_SQL = (
    "CASE WHEN current_user = session_user AND to_regclass({0}) IS NOT NULL "
    "THEN pg_sequence_last_value(to_regclass({0})) "
    f"ELSE {OWN_SCHEMA}.dejima_get_last_value({{0}}::text) END"
)
"""A client's own role needs no privilege on the sequence of an identity column.

A regclass constant would make the trigger depend on the sequence, and so prevent DDL that drops it.
"""
_REFUSAL = f"WHEN ({_IS_NOT_REPLAY}) EXECUTE FUNCTION {_REFUSE_FUNCTION}"
DEFERRALS_TABLE = f"{OWN_SCHEMA}.deferrals"
_DEFERRALS_SQL = f"""DROP TABLE IF EXISTS {DEFERRALS_TABLE};
CREATE UNLOGGED TABLE {DEFERRALS_TABLE} (name text, row_id text, statement_time timestamptz, count int);
CREATE CONSTRAINT TRIGGER deferrals AFTER INSERT ON {DEFERRALS_TABLE} INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION {_GUARD_FUNCTION};
ALTER TABLE {DEFERRALS_TABLE} ENABLE ALWAYS TRIGGER deferrals"""
_OUTSIDE_LITERALS = "(?=([^']*'[^']*')*[^']*$)"
_CHECK_ROW_BODY = f"""DECLARE item record; later_condition text;
    is_satisfied boolean; stays_satisfied boolean;
BEGIN
    IF session_time_zone = current_setting('TimeZone') THEN
        RETURN true;
    END IF;
    EXECUTE format('SELECT $1::%s', pg_typeof(image)) USING image::text; -- Evaluates the domains' checks.
    FOR item IN WITH RECURSIVE part (type_oid, query) AS (
            SELECT pg_typeof(image)::oid, 'SELECT $1 AS value' COLLATE "C"
            UNION ALL SELECT coalesce(atttypid, greatest(typbasetype, typelem)), format(
                'SELECT %s AS value FROM (%s) AS part WHERE num_nonnulls(value) = 1',
                CASE WHEN typbasetype <> 0 THEN 'value'
                WHEN typrelid = 0 THEN 'unnest(value)' ELSE '(value).' || quote_ident(attname) END, query)
            FROM part JOIN pg_catalog.pg_type AS t ON t.oid = type_oid
            LEFT JOIN pg_catalog.pg_attribute ON attrelid = typrelid AND attnum > 0)
        SELECT conname, relname, pg_get_expr(conbin, conrelid) AS condition, query
        FROM pg_catalog.pg_class AS c, (
            SELECT conname, conbin, conrelid, 'SELECT ($1).*, $2 AS tableoid' AS query
            FROM pg_catalog.pg_constraint AS k WHERE conrelid = relation AND contype = 'c'
                AND 0 <> ALL (conkey) AND {build_enforcement_test("k")}
            UNION ALL SELECT conname, conbin, conrelid, query
            FROM part JOIN pg_catalog.pg_constraint ON contypid = nullif(type_oid, 0) AND contype = 'c'
        ) AS checks WHERE c.oid = relation
    LOOP
        later_condition := regexp_replace(
            regexp_replace(item.condition, {quote_text("LOCALTIMESTAMP([(][0-9][)])?" + _OUTSIDE_LITERALS)},
                '(dejima_time::timestamp)', 'g'),
            {quote_text(CLOCK_PATTERN + _OUTSIDE_LITERALS)}, 'dejima_time', 'g');
        EXECUTE format('SELECT bool_and(%s), bool_and((SELECT bool_and(%s) FROM generate_series('
            '$3, $3 + ''1 h'', ''1 min'') AS dejima_time)) FROM (%s) AS %I',
            -- Without a use of dejima_time, the inner aggregate would belong to the outer query.
            item.condition, later_condition || ' OR dejima_time IS NULL', item.query, item.relname)
            INTO is_satisfied, stays_satisfied USING image, relation,
            date_bin('1 min', clock_timestamp() + '1 min', timestamptz 'epoch');
        IF NOT is_satisfied THEN
            RAISE check_violation USING TABLE = item.relname, CONSTRAINT = item.conname,
                MESSAGE = format('new row for relation "%s" violates check constraint "%s" under TimeZone=%s',
                    item.relname, item.conname, current_setting('TimeZone')),
                HINT = 'The peer applies commits under that TimeZone. Use it in this session too.';
        ELSIF NOT stays_satisfied THEN
            RAISE check_violation USING TABLE = item.relname, CONSTRAINT = item.conname,
                MESSAGE = format('new row for relation "%s" would violate check constraint "%s" later',
                    item.relname, item.conname),
                HINT = 'Daylight saving time sets its limit back. Compare with now(), plus or minus hours.';
        END IF;
    END LOOP;
    RETURN true;
END"""
"""Runs under the peer's settings, and so refuses a row whose CHECK would fail once its commit is decided.

A local time goes back by an hour at a full minute, so it also tries each minute of the next hour.
"""


class TriggerDefinition(NamedTuple):
    relation_oid: int
    relation_name: str
    sql: str
    """The text of CREATE TRIGGER that follows the name."""
    firing_mode: str = ""
    """REPLICA or ALWAYS. Only the table's owner can set it."""

    def get_name(self) -> str:
        return f"dejima_{zlib.crc32(self.sql.encode()):08x}"

    def list_statements(self) -> list[str]:
        kind = "CONSTRAINT" if self.sql.endswith(_GUARD_FUNCTION) else "OR REPLACE"
        statements = [f"CREATE {kind} TRIGGER {self.get_name()} {self.sql}"]
        if self.firing_mode:
            statements.append(
                f"ALTER TABLE {self.relation_name} ENABLE {self.firing_mode} TRIGGER {self.get_name()}"
            )
        return statements


def define_truncate_trigger(oid: int, sql_name: str, *, is_owned: bool) -> TriggerDefinition:
    """Each partition needs its own."""
    return TriggerDefinition(
        oid, sql_name, f"BEFORE TRUNCATE ON {sql_name} {_REFUSAL}", "ALWAYS" if is_owned else ""
    )


def define_capture_trigger(table: StoredTable, event: str) -> TriggerDefinition:
    """`event` is INSERT, UPDATE or DELETE. A row that is routed to a partition has no `xmin` here."""
    last_values = ", ".join(_LAST_VALUE_SQL.format(quote_text(name)) for name in table.sequences)
    sequence_image = f"ROW({last_values})" if last_values else "NULL"
    arguments = {
        "INSERT": f"NEW.tableoid, NEW.ctid, NULL, NEW.*, {sequence_image}::text",
        "UPDATE": "NEW.tableoid, NEW.ctid, NEW.xmin, OLD.*, NEW.*",
        "DELETE": "OLD.tableoid, OLD.ctid, OLD.xmax, OLD.*, NULL::text",
    }[event]
    call = f"{OWN_SCHEMA}.dejima_capture_row({quote_text(table.name)}, '{event[0]}', {arguments})"
    if event != "DELETE" and table.has_time_zone_check:
        time_zone = "NULL" if table.has_local_time_check else "current_setting('TimeZone')"
        check = f"{OWN_SCHEMA}.dejima_check_row(NEW.tableoid, NEW.*, {time_zone})"
        call = f"CASE WHEN {check} THEN {call} END"
    if event == "UPDATE" and table.is_partitioned:
        # A row that changes partition is deleted and inserted, and then also updated in the root.
        is_partition = f"OLD.tableoid NOT IN (0, {quote_text(table.sql_name)}::regclass::oid)"
        move_arguments = f"{quote_text(table.name)}, 'M', 0, NULL, NULL, OLD.*, NULL::text"
        move = f"{OWN_SCHEMA}.dejima_capture_row({move_arguments})"
        call = f"CASE WHEN OLD.tableoid = NEW.tableoid AND {is_partition} THEN {call} ELSE NOT {move} END"
    return TriggerDefinition(
        table.oid,
        table.sql_name,
        f"AFTER {event} ON {table.sql_name} INITIALLY DEFERRED "
        f"FOR EACH ROW WHEN ({call}) EXECUTE FUNCTION {_GUARD_FUNCTION}",
    )


def _list_definitions(schema: MemberSchema) -> Iterator[TriggerDefinition]:
    foreign_roots = {relation.root for relation in schema.guarded_relations if not relation.is_owned}
    for table in schema.tables.values():
        for event in ("INSERT", "UPDATE", "DELETE"):
            yield define_capture_trigger(table, event)
        if table.oid not in foreign_roots:
            sql = f"AFTER INSERT OR UPDATE OR DELETE ON {table.sql_name} FOR EACH ROW {_REFUSAL}"
            yield TriggerDefinition(table.oid, table.sql_name, sql, "REPLICA")
    keyed_tables = {
        table.oid: name for name, table in schema.tables.items() if any(list_generated_keys(table))
    }
    for relation in schema.guarded_relations:
        if name := keyed_tables.get(relation.root):
            action = f"EXECUTE FUNCTION {KEY_FUNCTION_NAME}({quote_text(name)})"
            for level in ("STATEMENT", "ROW") if relation.oid == relation.root else ("STATEMENT",):
                sql = f"BEFORE INSERT ON {relation.sql_name} FOR EACH {level} {action}"
                yield TriggerDefinition(relation.oid, relation.sql_name, sql)
        yield define_truncate_trigger(relation.oid, relation.sql_name, is_owned=relation.is_owned)


def install_triggers(session: Session, schema: MemberSchema, peer: str) -> None:
    """Guard exactly the managed tables, after `create_functions`. No table is locked if they already are."""
    expected = {
        (each.relation_oid, each.get_name(), each.firing_mode[:1] or "O"): each
        for each in _list_definitions(schema)
    }
    installed = set(
        session.execute(
            "SELECT tgrelid, tgname, tgenabled::text FROM pg_trigger AS own "
            "WHERE tgfoid = ANY (%s::regprocedure[]) AND tgname <> 'deferrals' AND NOT EXISTS "
            "(SELECT FROM pg_trigger WHERE oid = own.tgparentid AND tgenabled = own.tgenabled)",
            (_TRIGGER_FUNCTIONS,),
        )
    )
    if not installed or not installed <= expected.keys():
        # Unlike DROP TRIGGER, this does not require ownership of the tables.
        old_functions = (
            f"{OWN_SCHEMA}.dejima_capture_row(text, text), {OWN_SCHEMA}.dejima_get_last_value(regclass)"
        )
        session.execute(f"DROP FUNCTION IF EXISTS {', '.join(_TRIGGER_FUNCTIONS)}, {old_functions} CASCADE")
        create_functions(session, schema, peer)
        session.execute(_DEFERRALS_SQL)
        if not installed:
            _check_encoding(session, schema)
        installed.clear()
    for trigger in (trigger for key, trigger in expected.items() if key not in installed):
        session.execute(";".join(trigger.list_statements()))


def _converts_text(session: Session) -> bool:
    return session.info.parameter_status("server_encoding") != "UTF8"


def build_lossy_text_test(text_sql: str) -> str:
    """Return a condition that holds, or raises, unless the server restores `text_sql` from UTF-8."""
    restored = f"pg_catalog.convert_from(pg_catalog.convert_to({text_sql}, 'UTF8'), 'UTF8')"
    return f'{restored} <> {text_sql} COLLATE "C"'


def _check_encoding(session: Session, schema: MemberSchema) -> None:
    """Raise `DejimaError` for a row that could not be captured."""
    for table in schema.tables.values() if _converts_text(session) else ():
        sql = f"SELECT 1 FROM {table.sql_name} AS t WHERE {build_lossy_text_test('ROW(t.*)::text')} LIMIT 1"
        with suppress(psycopg.errors.CharacterNotInRepertoire, psycopg.errors.UntranslatableCharacter):
            if not session.execute(sql).fetchall():
                continue
        raise DejimaError(
            f"table {table.name} has text that is not valid UTF-8, or changes in it: convert it"
        )


def _build_hiding_check(schema: MemberSchema) -> str:
    """Return PL/pgSQL that refuses a write to table `name` while its triggers would use a temporary table.

    It first tests for a temporary schema, because each failed lookup sends the client a debug message.
    """
    cases = [
        f"WHEN {quote_text(table)} THEN coalesce("
        + ", ".join(f"to_regclass({quote_text('pg_temp.' + quote_name(each))})" for each in names)
        + ")"
        for table, names in schema.hideable_names.items()
        if names
    ]
    hiding_relation = f"(CASE name {' '.join(cases)} END)"
    check = f""" IF pg_my_temp_schema() <> 0 THEN IF {hiding_relation} IS NOT NULL THEN
        RAISE 'the temporary relation % hides a table from a trigger of table %', {hiding_relation}, name
        USING ERRCODE = 'insufficient_privilege', HINT = 'Give it another name. Or name the schema in the '
            'function, or end its search_path with pg_temp.'; END IF; END IF;"""
    return check if cases else ""


def create_functions(session: Session, schema: MemberSchema, peer: str) -> None:
    message = quote_text(
        f"table % is managed by the dejima peer {peer}: "
        "send writes to that peer's HTTP API (POST /v1/transactions) or its PostgreSQL port"
    )
    refuse = f"RAISE {message}, name USING ERRCODE = 'insufficient_privilege'"
    image_settings = " ".join(f"SET {name} FROM CURRENT" for name in _IMAGE_SETTINGS)
    utf8_settings = f"{image_settings} SET client_encoding = 'UTF8'"  # Other encodings lose characters.
    encoding_check = f""" IF {build_lossy_text_test("concat(first_image, second_image)")} THEN
        RAISE 'a row of table % has text that changes in UTF-8', name USING ERRCODE = '22P05'; END IF;"""
    row_checks = (encoding_check if _converts_text(session) else "") + _build_hiding_check(schema)
    is_confirming = (
        "sha256(current_setting('dejima.secret', true)::bytea) "
        f"= decode('{sha256(CONFIRMATION_SECRET).hexdigest()}', 'hex')"
    )
    columns = (column for table in schema.tables.values() for column in table.columns.values())
    sequence_oids = {column.sequence_name: column.sequence_oid for column in columns if column.sequence_name}
    key_header, key_body = build_key_function(
        table for name, table in schema.tables.items() if name in schema.shared_names
    )
    bodies = {
        key_header: key_body,
        f"{_REFUSE_FUNCTION} RETURNS trigger": f"DECLARE name text := TG_TABLE_NAME; BEGIN {refuse}; END",
        f"""{OWN_SCHEMA}.dejima_capture_row(name text, event text, relation oid, location tid, writer xid,
            first_image anyelement, second_image anycompatible) RETURNS boolean {utf8_settings}""": f"""BEGIN
            IF {_IS_CAPTURING} THEN{row_checks}
                RAISE INFO SQLSTATE '{ROW_NOTICE.decode()}' USING TABLE = name,
                    MESSAGE = concat(event, first_image, second_image),
                    DETAIL = concat(event, relation, location, writer);
                RETURN true;
            END IF;
            {refuse};
        END""",
        f"{OWN_SCHEMA}.dejima_check_row(relation oid, image anyelement, session_time_zone text) "
        f"RETURNS boolean {image_settings}": _CHECK_ROW_BODY,
        f"{_GUARD_FUNCTION} RETURNS trigger SECURITY DEFINER SET search_path = pg_catalog, pg_temp": f"""
        DECLARE name text := TG_TABLE_NAME; row_id text; deferral_count int := 0;
        BEGIN
            IF TG_NAME = 'deferrals' THEN
                DELETE FROM {DEFERRALS_TABLE} WHERE ctid = NEW.ctid;
                name := NEW.name;
                row_id := NEW.row_id;
                deferral_count := (NEW.count + 1) * (NEW.statement_time = statement_timestamp())::int;
            ELSIF TG_OP = 'DELETE' THEN
                row_id := concat('D', TG_RELID, OLD.ctid, OLD.xmax);
            ELSIF TG_OP = 'UPDATE' THEN
                row_id := concat('U', TG_RELID, NEW.ctid, NEW.xmin);
            ELSE
                row_id := concat('I', TG_RELID, NEW.ctid);
            END IF;
            IF {is_confirming} THEN
                RAISE INFO USING ERRCODE = '{CONFIRMATION_NOTICE.decode()}', DETAIL = row_id;
            ELSIF deferral_count < {_MAX_DEFERRAL_COUNT} THEN
                SET CONSTRAINTS {DEFERRALS_TABLE} DEFERRED;
                INSERT INTO {DEFERRALS_TABLE} VALUES (name, row_id, statement_timestamp(), deferral_count);
            ELSE
                {refuse};
            END IF;
            RETURN NULL;
        END""",
        f"{OWN_SCHEMA}.dejima_confirm_rows(secret text, names text) RETURNS void "
        "SET search_path = pg_catalog, pg_temp": f"""BEGIN
            names := concat_ws(', ', nullif(names, ''), '{DEFERRALS_TABLE}');
            secret := set_config('dejima.secret', secret, true);
            EXECUTE format('SET CONSTRAINTS %s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', names);
            secret := set_config('dejima.secret', '', true);
        END""",
        f"{OWN_SCHEMA}.dejima_get_last_value(name text) RETURNS bigint "
        "SECURITY DEFINER SET search_path = pg_catalog, pg_temp": f"""BEGIN
            RETURN (SELECT pg_sequence_last_value(seqrelid) FROM pg_sequence
                WHERE pg_has_role(session_user, current_user, 'MEMBER') AND seqrelid = coalesce(
                    to_regclass(name)::oid, ({quote_text(json.dumps(sequence_oids))}::jsonb ->> name)::oid));
        END""",
        f"{EXECUTE_FUNCTION}(sql text, argument jsonb) RETURNS void": "BEGIN EXECUTE sql USING argument; END",
        f"{OWN_SCHEMA}.dejima_report_planning() RETURNS boolean IMMUTABLE": f"""BEGIN
            IF {_IS_NOT_REPLAY} THEN
                RAISE INFO USING ERRCODE = '{PLANNING_NOTICE.decode()}';
            END IF;
            RETURN true;
        END""",
        f"{OWN_SCHEMA}.dejima_capture_view_write() RETURNS trigger {utf8_settings}": f"""
        DECLARE call_stack text;
        BEGIN
            GET DIAGNOSTICS call_stack = PG_CONTEXT;
            IF current_setting('transaction_read_only') = 'on' OR ({_IS_CAPTURING}) IS NOT TRUE THEN
                RAISE 'cannot execute % in a read-only transaction', TG_OP USING ERRCODE = '25006';
            ELSIF current_setting('{VIEW_TARGET_SETTING}', true) IN ('{ANY_VIEW}', TG_TABLE_NAME::text)
                AND split_part(call_stack, chr(10), 2) ~ {quote_text(_TOP_LEVEL_PATTERN)} THEN
                RAISE INFO USING ERRCODE = '{VIEW_NOTICE.decode()}', TABLE = TG_TABLE_NAME,
                    MESSAGE = concat(left(TG_OP, 1), OLD, NEW);
                RETURN coalesce(NEW, OLD);
            END IF;
            RAISE feature_not_supported USING MESSAGE = {quote_text(VIEW_TARGET_MESSAGE)};
        END""",
    }
    for header, body in bodies.items():
        session.execute(f"CREATE OR REPLACE FUNCTION {header} LANGUAGE plpgsql AS {quote_text(body)}")
