"""Blocks in which the statements of a migration run on a copy with old unmanaged tables, or none."""

from dejima.backends.postgresql.scans import FIRST_APPLY_FLAG, quote_executable_text
from dejima.backends.postgresql.schema.triggers import REPLAY_FLAG
from dejima.engine.migrations.steps import Requirement
from dejima.sql.text import quote_text

_SKIP_FLAG = "dejima.has_skipped"
_OPTIONAL_BLOCK = f"""BEGIN IF {{condition}} THEN
    SET LOCAL {REPLAY_FLAG} = off; EXECUTE {{sql}}; SET LOCAL {REPLAY_FLAG} = on;
END IF;
EXCEPTION WHEN cardinality_violation OR data_exception OR dependent_privilege_descriptors_still_exist
    OR feature_not_supported OR integrity_constraint_violation OR invalid_schema_name
    OR object_not_in_prerequisite_state OR plpgsql_error OR syntax_error_or_access_rule_violation THEN
IF current_setting('{FIRST_APPLY_FLAG}', true) = 'on' THEN RAISE; END IF;
RAISE WARNING 'the replay of a migration skips a statement: SQLSTATE %', SQLSTATE; {{on_skip}} END"""
"""Without the replay flag, the guards refuse any write to a managed table."""
_FOREIGN_KEY_BLOCK = f"""DECLARE schema_name text; table_name text; child regclass; columns text;
    children oid[] = ARRAY[]::oid[];
BEGIN
    LOOP BEGIN
        EXECUTE {{sql}}; EXIT;
    EXCEPTION WHEN foreign_key_violation THEN
        GET STACKED DIAGNOSTICS schema_name = SCHEMA_NAME, table_name = TABLE_NAME;
        child = format('%I.%I', schema_name, table_name);
        IF current_setting('{FIRST_APPLY_FLAG}', true) = 'on' OR child = ANY (children) THEN RAISE; END IF;
        children = children || child::oid;
        EXECUTE format(
            'CREATE TEMP TABLE dejima_%s AS TABLE ONLY %s; DELETE FROM ONLY %2$s', child::oid, child);
    END; END LOOP;
    FOREACH child IN ARRAY children LOOP
        SELECT string_agg(quote_ident(attname), ', ') INTO columns
        FROM pg_attribute AS stored JOIN pg_attribute AS saved USING (attname)
        WHERE stored.attrelid = child AND stored.attnum > 0 AND stored.attgenerated = ''
            AND saved.attrelid = concat('pg_temp.dejima_', child::oid)::regclass;
        EXECUTE format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM pg_temp.dejima_%s;
            DROP TABLE pg_temp.dejima_%3$s', child, columns, child::oid);
    END LOOP;
END"""


def wrap_foreign_key(sql: str) -> str:
    """`sql` adds a key to an unmanaged table, whose rows follow the migration in the log.

    If a replay lacks a parent row, it adds the key to an empty table and then restores the child rows.
    """
    return f"DO {quote_text(_FOREIGN_KEY_BLOCK.format(sql=quote_executable_text(sql)))}"


def wrap_statement(sql: str, requirement: Requirement) -> str:
    if requirement is Requirement.REQUIRED:
        return sql
    is_unmanaged = requirement is Requirement.UNMANAGED
    block = _OPTIONAL_BLOCK.format(
        sql=quote_executable_text(sql),
        condition=f"current_setting('{_SKIP_FLAG}', true) IS DISTINCT FROM 'on'" if is_unmanaged else "true",
        on_skip=f"SET LOCAL {_SKIP_FLAG} = on;" if is_unmanaged else "",
    )
    return f"DO {quote_text(block)}"
