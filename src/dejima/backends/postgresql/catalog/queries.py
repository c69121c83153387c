"""The queries that describe a member's schema. What a partition declares counts for its root table."""

OWN_SCHEMA = "dejima_internal"
NOTIFY_SCHEMA = f"{OWN_SCHEMA}_notify"
"""Holds only the function that captures calls of `pg_notify`, so it can be first in a search path."""
NOTIFY_REMEDY = (
    "call pg_notify without a schema name, and begin a search_path that the function sets with "
    f"{NOTIFY_SCHEMA}, pg_catalog, which the peer does itself if its role owns the function"
)
VIEW_ANCHOR = f"{OWN_SCHEMA}.shared_table"
"""An empty type on which every shared table depends. Dropping it drops them in all sessions."""
CREATE_VIEW_ANCHOR = f"CREATE TYPE {VIEW_ANCHOR} AS ENUM ()"
COMMITS_TABLE, RESULTS_TABLE = f"{OWN_SCHEMA}.commits", f"{OWN_SCHEMA}.results"
RECEIPTS_TABLE = f"{OWN_SCHEMA}.receipts"
TEMPORAL_FOREIGN_KEY = "period"
"""The `contype` in `CONSTRAINTS` of a foreign key with PERIOD, which equal keys do not describe."""

_IS_MEMBER_SCHEMA = f"nspname !~ '^(pg_.*|information_schema|{OWN_SCHEMA}|{NOTIFY_SCHEMA})$'"
_WITH_RELATION = f"""
WITH relation AS (
    SELECT c.*, nspname, coalesce(pg_partition_root(c.oid)::oid, c.oid) AS root
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND {_IS_MEMBER_SCHEMA}
        AND relname <> 'dejima_absent_member' AND NOT EXISTS
        (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e'))"""


def build_enforcement_test(alias: str) -> str:
    """Return whether the `pg_constraint` row `alias` is enforced. Servers before 18 have no such column."""
    return f"({alias}.convalidated OR (to_jsonb({alias}) -> 'conenforced') IS DISTINCT FROM 'false')"


def _select_names(relation: str, numbers: str) -> str:
    """Return an array of column names, with NULL for an expression."""
    return f"""ARRAY(SELECT attname FROM unnest({numbers}) WITH ORDINALITY AS k (number, ordinal)
        LEFT JOIN pg_attribute ON attrelid = {relation} AND attnum = number ORDER BY ordinal)"""


ORDERED_COLLATIONS = """
SELECT name FROM pg_database AS d, unnest('{C,POSIX,ucs_basic,pg_c_utf8,NULL}'::text[]) AS name,
    coalesce(to_jsonb(d) ->> 'datlocprovider', 'c') AS provider
WHERE datname = current_database() AND pg_encoding_to_char(encoding) = 'UTF8'
    AND (name IS NOT NULL OR provider = 'b' OR provider = 'c' AND datcollate IN ('C', 'POSIX'))"""
"""NULL is the database's default. Before glibc 2.35, C.UTF-8 does not sort by code point."""
RELATIONS = f"""{_WITH_RELATION}
SELECT oid, root, relkind, relname, nspname, format('%I.%I', nspname, relname) AS sql_name,
    CASE nspname WHEN 'public' THEN relname::text ELSE nspname || '.' || relname END AS name,
    pg_table_is_visible(oid) AS is_visible, CASE relkind WHEN 'v' THEN pg_get_viewdef(oid) END AS view_sql,
    pg_has_role(relowner, 'USAGE') AS is_owned,
    (SELECT pg_get_expr(relpartbound, 0) FROM pg_class WHERE oid = r.oid) AS bound_sql,
    EXISTS (SELECT FROM pg_trigger WHERE tgrelid = r.oid AND tgname ~ '^dejima_') AS is_guarded,
    CASE WHEN relkind = 'f' THEN 'has a foreign partition'
        WHEN relpersistence = 'u' THEN 'is unlogged'
        WHEN EXISTS (SELECT FROM pg_rewrite WHERE ev_class = r.oid) THEN 'has a rewrite rule'
        WHEN relkind = 'r' AND NOT relispartition
            AND EXISTS (SELECT FROM pg_inherits WHERE r.oid IN (inhrelid, inhparent)) THEN 'uses inheritance'
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = r.oid AND attgenerated = 'v')
            THEN 'has a VIRTUAL generated column'
        WHEN relkind = 'r' AND relam NOT IN (
            SELECT oid FROM pg_am WHERE amhandler = 'pg_catalog.heap_tableam_handler'::regproc)
            THEN 'has another access method than heap'
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = r.oid AND attgenerated NOT IN ('', 's'))
            THEN 'has an unknown kind of generated column'
        WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = r.oid AND contype::text !~ '[cfnptux]')
            THEN 'has an unknown kind of constraint'
        WHEN row_security_active(oid) THEN 'has row security, which this role does not bypass'
        WHEN nspname || relname ~ '[.]' THEN 'has a period in its name'
        WHEN nspname = 'public' AND NOT pg_table_is_visible(oid) THEN 'is hidden by the search_path'
    END AS obstacle
FROM relation r ORDER BY nspname, relname"""

COLUMNS = f"""{_WITH_RELATION}
SELECT root, attname, atttypid, attidentity, attgenerated <> '' AS is_generated,
    attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
        WHERE conrelid = r.oid AND contype = 'n' AND conkey[1] = attnum AND NOT convalidated) AS is_required,
    coalesce(pg_get_expr(adbin, adrelid),
        (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = atttypid)) AS default_sql,
    base.oid AS type_oid, base.typtype = 'e' AS is_enum,
    base.oid = atttypid AND (attlen > 0 OR attstorage <> 'p' AND getdatabaseencoding() = 'UTF8') AS is_plain,
    format_type(base.oid, base.modifier) AS declared_type, format_type(base.oid, -1) AS cast_type,
    (SELECT collname FROM pg_collation WHERE oid = attcollation AND collname <> 'default') AS collation_name,
    sequence_name, sequence_oid
FROM relation r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
LEFT JOIN LATERAL (
    SELECT format('%s.%I', s.relnamespace::regnamespace, s.relname), s.oid FROM pg_class s
    WHERE s.relkind = 'S' AND s.oid IN (
        SELECT refobjid FROM pg_depend WHERE classid = d.tableoid AND objid = d.oid
        UNION SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass
            AND refobjid = root AND refobjsubid = attnum AND deptype = 'i')
    LIMIT 1) AS sequence (sequence_name, sequence_oid) ON true,
LATERAL (
    WITH RECURSIVE chain (oid, modifier) AS (
        SELECT atttypid, atttypmod
        UNION ALL SELECT typbasetype, typtypmod FROM chain JOIN pg_type USING (oid) WHERE typtype = 'd')
    SELECT oid, modifier, typtype FROM chain JOIN pg_type USING (oid) WHERE typtype <> 'd') AS base
WHERE r.oid = root ORDER BY attnum"""

INDEXES = f"""{_WITH_RELATION}
SELECT root, indexrelid::regclass::text AS name, indisprimary AND r.oid = root AS is_primary, indisunique,
    indisexclusion, indimmediate, indnullsnotdistinct, pg_get_indexdef(indexrelid) AS sql,
    {_select_names("indrelid", "indkey[0:indnkeyatts - 1]")} AS columns,
    coalesce(pg_get_expr(indpred, indrelid), CASE WHEN r.oid <> root OR NOT indisvalid THEN 'true' END)
        || coalesce(' AND ' || pg_get_partition_constraintdef(r.oid), '') AS where_sql,
    EXISTS (SELECT FROM pg_collation WHERE oid = ANY (indcollation) AND NOT collisdeterministic)
        AS is_nondeterministic,
    ARRAY(SELECT oprname FROM unnest(conexclop) WITH ORDINALITY AS k (oid, ordinal)
          JOIN pg_operator USING (oid) ORDER BY ordinal) AS operators,
    (SELECT json_agg(json_build_object('operators', operators, 'options', options,
            'collation', nullif(collation_oid, 0)::regcollation::text) ORDER BY ordinal)
        FROM unnest(indclass::oid[], indcollation::oid[], indoption::int2[])
            WITH ORDINALITY AS k (class_oid, collation_oid, options, ordinal),
        LATERAL (
            SELECT array_agg(format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
                ORDER BY amopstrategy) AS operators
            FROM pg_opclass c JOIN pg_am a ON a.oid = opcmethod AND amname = 'btree'
            JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
            JOIN pg_operator o ON o.oid = amopopr WHERE c.oid = class_oid) AS strategies
        WHERE indisunique AND r.oid = root) AS orders
FROM relation r JOIN pg_index ON indrelid = r.oid
LEFT JOIN pg_constraint ON conrelid = r.oid AND conindid = indexrelid AND contype IN ('p', 'u', 'x')
WHERE NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = indexrelid) ORDER BY NOT indisprimary, name"""

CONSTRAINTS = f"""{_WITH_RELATION}
SELECT root, format('%I.%I', nspname, conname) AS sql_name, condeferred, confupdtype, confdeltype,
    CASE WHEN contype = 'n' THEN 'c' WHEN NOT is_exclusion THEN contype::text
        WHEN contype = 'f' THEN '{TEMPORAL_FOREIGN_KEY}' ELSE 'x' END AS contype,
    condeferrable, coalesce(pg_partition_root(confrelid)::oid, confrelid) AS parent, convalidated,
    r.oid = root AND coalesce(pg_partition_root(confrelid) = confrelid, true) AND confmatchtype <> 'f'
        AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = conindid AND indnullsnotdistinct)
        AND contype IN ('f', 'p', 'u') AND NOT is_exclusion AS is_simple_key,
    {_select_names("conrelid", "conkey")} AS columns,
    {_select_names("confrelid", "confkey")} AS parent_columns,
    coalesce(pg_get_expr(conbin, conrelid), (SELECT format('(%I IS DISTINCT FROM NULL)', attname)
        FROM pg_attribute WHERE attrelid = conrelid AND attnum = conkey[1] AND contype = 'n')) AS check_sql
FROM relation r JOIN pg_constraint c ON conrelid = r.oid,
LATERAL (SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = conindid AND indisexclusion)) i (is_exclusion)
WHERE conparentid = 0 AND conislocal AND (contype <> 't' OR conname !~ '^dejima_[0-9a-f]{{8}}$')
    AND NOT (contype = 'n' AND convalidated) AND {build_enforcement_test("c")}
ORDER BY conname"""
"""The enforced constraints. `contype` says how each behaves, which may differ from its declaration.

A key WITHOUT OVERLAPS is an exclusion constraint, and a NOT NULL that older rows may violate is a check.
"""

PARTITION_KEYS = f"""{_WITH_RELATION}
SELECT root, {_select_names("partrelid", "partattrs")} AS columns,
    CASE WHEN r.oid = root THEN pg_get_expr(partexprs, partrelid) END AS expressions_sql
FROM relation r JOIN pg_partitioned_table ON partrelid = r.oid"""
"""One row for each level. An expression of a lower level may fail for the rows of other partitions."""

CHECKS = f"""
WITH RECURSIVE used_type (oid) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid = ANY (%(oids)s::oid[])
    UNION SELECT coalesce(atttypid, greatest(typbasetype, typelem)) FROM used_type JOIN pg_type USING (oid)
    LEFT JOIN pg_attribute ON attrelid = typrelid)
SELECT conname, pg_get_expr(conbin, conrelid) FROM pg_constraint c
WHERE contype = 'c' AND (conrelid = ANY (%(oids)s::oid[]) OR nullif(contypid, 0) IN (TABLE used_type))
    AND {build_enforcement_test("c")}"""
"""The conditions of the tables `oids`, and of the domains in their columns' types."""

CLOCK_PATTERN = (
    "[[:<:]]((now|(clock|statement|transaction)_timestamp)[(][)]|(CURRENT_|LOCAL)TIMESTAMP([(][0-9][)])?)"
)
"""Matches the current instant in SQL that the server has printed."""

TIME_ZONE_CHECKS = f"""{_WITH_RELATION}
SELECT DISTINCT root, definition ~ '{CLOCK_PATTERN}' AND (definition ~ '(TIME ZONE |timezone[(])(?!''UTC'')'
    OR definition ~ '[-+] |LOCALTIME|without time zone|date_' AND (
        SELECT count(DISTINCT extract(timezone FROM now() + month * interval '1 month')) > 1
        FROM generate_series(0, 12) AS month)) AS may_go_back
FROM relation r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0,
LATERAL (
    WITH RECURSIVE chain (oid) AS (
        SELECT atttypid UNION SELECT coalesce(field.atttypid, greatest(typbasetype, typelem))
        FROM chain JOIN pg_type USING (oid) LEFT JOIN pg_attribute field ON field.attrelid = typrelid)
    SELECT array_agg(oid) AS type_oids FROM chain) AS types,
LATERAL (
    SELECT oid FROM pg_constraint WHERE contype = 'c' AND conrelid = r.oid AND attnum = ANY (conkey)
    UNION ALL SELECT oid FROM pg_constraint WHERE contype = 'c'
        AND contypid = ANY (array_remove(type_oids, 0))) AS c,
pg_get_constraintdef(c.oid) AS definition
WHERE 'timestamptz'::regtype = ANY (type_oids) OR definition
    ~ 'with time zone|now[(]|_timestamp|CURRENT_(DATE|TIME)|LOCALTIME|age[(]'
    OR type_oids && '{{date,time,timetz,timestamp}}'::regtype[]::oid[]"""
"""The tables with a CHECK, of their own or of a domain, whose result may depend on TimeZone.

With `may_go_back`, it reads a time that the end of daylight saving time can set back.
"""

TRIGGERS = f"""{_WITH_RELATION}
SELECT root, tgname, tgenabled IN ('A', 'R') AS fires_in_replica, pg_get_triggerdef(t.oid) AS sql,
    tgtype, proname, relkind = 'r' AND NOT relispartition AS is_on_plain_table,
    CASE (SELECT lanname FROM pg_language WHERE oid = prolang) WHEN 'plpgsql' THEN prosrc END AS body
FROM relation r JOIN pg_trigger t ON tgrelid = r.oid JOIN pg_proc p ON p.oid = tgfoid
WHERE NOT tgisinternal AND tgenabled <> 'D' AND pronamespace::regnamespace::text <> '{OWN_SCHEMA}'
ORDER BY tgname"""

FUNCTIONS = f"""
SELECT proname, lanname, provolatile = 'i' AS is_immutable,
    EXISTS (SELECT FROM unnest(proconfig) AS setting WHERE setting ~ '^search_path=(?!{NOTIFY_SCHEMA})')
        AS hides_notify_schema,
    EXISTS (SELECT FROM unnest(proconfig) AS setting WHERE setting ~ '^search_path=.*, pg_temp$')
        AS searches_temporary_last,
    coalesce(pg_get_function_sqlbody(p.oid), prosrc) AS body
FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
WHERE {_IS_MEMBER_SCHEMA} AND NOT EXISTS
    (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e')"""

SYSTEM_FUNCTIONS = f"""
SELECT DISTINCT proname FROM pg_proc
WHERE pronamespace::regnamespace::text = '{OWN_SCHEMA}' OR pronamespace = 'pg_catalog'::regnamespace
    AND (provolatile = 'v' OR proname ~ '_to_xml') AND NOT 'internal'::regtype = ANY (proargtypes)
    AND proname !~ 'random|^uuidv|^nextval$|^clock_timestamp$|^timeofday$|^array_|_size$'"""
