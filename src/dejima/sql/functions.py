"""What is known about the built-in functions that the databases have in common."""


def split_names(names: str) -> frozenset[str]:
    return frozenset(names.split())


AGGREGATES = split_names("avg bool_and bool_or count max min sum total")
TIME_FUNCTIONS = split_names("date datetime julianday strftime time timediff unixepoch")
CLOCK_ARGUMENTS = split_names("localtime now utc")
COMMON_FUNCTIONS = AGGREGATES | split_names(
    "+ abs acos asin atan atan2 ceil ceiling coalesce concat concat_ws cos degrees exp floor format "
    "json_array_length length ln log log10 lower ltrim mod nullif octet_length pi pow power radians replace "
    "round rtrim sign sin sqrt substr substring tan trim trunc upper"
)
