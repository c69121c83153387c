"""What is known about the built-in functions of each database."""

from dejima.sql.tree import exp


def split_names(names: str) -> frozenset[str]:
    return frozenset(names.split())


AGGREGATES = split_names("avg bool_and bool_or count max min sum total")
SQLITE_TIME_FUNCTIONS = split_names("date datetime julianday strftime time timediff unixepoch")
SQLITE_CLOCK_ARGUMENTS = split_names("localtime now utc")
_COMMON_FUNCTIONS = split_names(
    "+ abs acos asin atan atan2 ceil ceiling coalesce concat concat_ws cos degrees exp floor format "
    "json_array_length length ln log log10 lower ltrim mod nullif octet_length pi pow power radians replace "
    "round rtrim sign sin sqrt substr substring tan trim trunc upper"
)
_SQLITE_FUNCTIONS = split_names(
    "cast char glob hex if ifnull iif instr json json_array json_extract json_insert json_object json_patch "
    "json_quote json_remove json_replace json_set json_type json_valid like log2 printf quote typeof unhex "
    "unicode"
)
_POSTGRES_FUNCTIONS = split_names(
    "ascii btrim char_length chr convert_from convert_to date_part date_trunc decode div encode greatest "
    "initcap json_build_array json_build_object jsonb_array_length jsonb_build_array jsonb_build_object "
    "jsonb_extract_path jsonb_extract_path_text jsonb_set jsonb_typeof least left lpad make_date md5 repeat "
    "reverse right rpad split_part strpos timezone to_json to_jsonb to_timestamp translate"
)
DETERMINISTIC_FUNCTIONS = {
    "sqlite": AGGREGATES | _COMMON_FUNCTIONS | _SQLITE_FUNCTIONS | SQLITE_TIME_FUNCTIONS,
    "postgres": AGGREGATES | _COMMON_FUNCTIONS | _POSTGRES_FUNCTIONS,
}

_VOLATILE_FUNCTIONS = split_names("clock_timestamp gen_random_uuid now random")


def may_be_aggregate(node: exp.Expr, dialect: str) -> bool:
    """Return whether `node` is a call of a function that is not known to be scalar."""
    if not isinstance(node, exp.Anonymous):
        return isinstance(node, exp.AggFunc)
    name = node.name.lower()
    if name in AGGREGATES:
        return len(node.expressions) <= 1
    return name not in DETERMINISTIC_FUNCTIONS[dialect] and name not in _VOLATILE_FUNCTIONS
