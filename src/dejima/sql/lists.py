"""Expands `IN (:name)` whose parameter is a list, which no database can bind."""

from typing import Any

from dejima.sql.errors import StatementError
from dejima.sql.syntax import Syntax
from dejima.sql.tokens import Tokens, is_parameter

MAX_ELEMENT_COUNT = 10_000
_MAX_PADDED_COUNT = 256


def get_list_name(name: str) -> str:
    """Return the list of which parameter `name` is an element, or ""."""
    return name.rpartition("_element_")[0].removeprefix("_") if name.startswith("_") else ""


def expand_list_parameters(sql: str, parameters: dict[str, Any], syntax: Syntax) -> str:
    """Return `sql` with one parameter per list element, and add these to `parameters`.

    A short list repeats its last element up to a power of two, so that few templates serve all lengths.
    """
    tokens = Tokens(sql, syntax)
    pieces: list[str] = []
    offset = element_count = 0
    for index in range(len(tokens.items) - 4):
        if (tokens[index], tokens[index + 1]) != ("in", "(") or not is_parameter(tokens[index + 2]):
            continue
        name = tokens.get_text(index + 2, index + 3)[1:]
        if type(elements := parameters.get(name)) is not list or tokens[index + 3] != ")":
            continue
        element_count += len(elements)
        if element_count > MAX_ELEMENT_COUNT:
            message = f"element_count={element_count} exceeds max_element_count={MAX_ELEMENT_COUNT}"
            raise StatementError("statement_too_large", f"parameter {name}: {message}")
        if 0 < len(elements) <= _MAX_PADDED_COUNT:
            elements = elements + elements[-1:] * ((1 << (len(elements) - 1).bit_length()) - len(elements))
        values = {f"_{name}_element_{number}": element for number, element in enumerate(elements)}
        parameters.update(values)
        start, predicate = index, f"IN ({', '.join(f':{each}' for each in values)})"
        if not elements:
            start -= tokens[index - 1] == "not"
            predicate = syntax.format_empty_list_test(is_negated=start < index)
        pieces += sql[offset : tokens.items[start].start], predicate
        offset = tokens.items[index + 3].end
    return "".join(pieces) + sql[offset:]
