"""Gives the lock plan of a trial the value that the server sees for a string parameter with several uses.

A string is sent without a type. With one use it gets the type of that use, as the lock plan assumes.
Otherwise one use decides the type: `real_column = :p AND id = :p` reads id 16777216 for "16777217".
"""

from typing import Any

from dejima.backends.postgresql.statements import Query
from dejima.backends.postgresql.trials.pool import RunnerPool
from dejima.backends.postgresql.values import TEXT_OID, OpaqueText, encode_parameters
from dejima.backends.postgresql.wire_values import OPAQUE_VALUE, ValueDecoder
from dejima.errors import StorageError
from dejima.rules.locks.reads import list_elements

_MAX_SIGNATURE_COUNT = 64
_FIRST_USER_OID = 16384
_ENUM_OIDS_SQL = "SELECT DISTINCT enumtypid::bigint FROM pg_catalog.pg_enum"
_DECODER = ValueDecoder(frozenset(), "utf-8")


def resolve_repeated_parameters(pool: RunnerPool, query: Query, parameters: dict[str, Any]) -> dict[str, Any]:
    """Return `parameters` with an equivalent value for each string that `query` uses several times."""
    indexes = [index for index in query.repeated_indexes if type(parameters[query.keys[index]]) is str]
    if not indexes:
        return parameters
    declared_oids, _ = encode_parameters(query.keys, parameters)
    type_oids = query.inferred_oids.get(declared_oids) or _fetch_types(pool, query, declared_oids)
    parameters = parameters.copy()
    for index in indexes:
        text = parameters[key := query.keys[index]]
        value = _DECODER.decode_value(text.encode(), type_oids[index], False) if type_oids else OPAQUE_VALUE
        if type(value) is list:
            value = text if list(map(str, value)) == list_elements(text) else OPAQUE_VALUE
        parameters[key] = OpaqueText(text) if value is OPAQUE_VALUE else value
    return parameters


def _fetch_types(pool: RunnerPool, query: Query, declared_oids: tuple[int, ...]) -> list[int] | None:
    """An enum counts as text. Return None after an error, which the statement itself then reports."""
    try:
        with pool.use_connection() as connection:
            type_oids = connection.get_command(query.sql, declared_oids).parameter_oids or []
            if max(type_oids) >= _FIRST_USER_OID:
                enum_oids = {oid for (oid,) in connection.fetch_rows(_ENUM_OIDS_SQL)}
                type_oids = [TEXT_OID if oid in enum_oids else oid for oid in type_oids]
    except StorageError:
        return None
    if len(query.inferred_oids) >= _MAX_SIGNATURE_COUNT:
        query.inferred_oids.clear()
    query.inferred_oids[declared_oids] = type_oids
    return type_oids
