"""A linear checksum of a member's counters, which both its database and the checker can compute."""

from collections.abc import Iterator
from itertools import accumulate
from zlib import crc32

from dejima.verification.history.records import Commit, CounterColumn

MODULUS = 2**31 - 1
"""A prime whose square fits a 64-bit SQL integer."""


def format_checksum_query(columns: list[CounterColumn]) -> str:
    """Return one statement, and therefore one snapshot, for any database. Its result may be a decimal."""
    terms = []
    for column in columns:
        offset = (
            crc32(column.name.encode()) + 2 * MODULUS
        )  # So large a literal makes the sum a 64-bit integer.
        root = f"(({column.key_column} + {offset}) % {MODULUS})"
        value = f"(({column.value_column} - {column.initial_value}) % {MODULUS})"
        terms.append(
            f"(SELECT COALESCE(SUM({root} * {root} % {MODULUS} * {value} % {MODULUS}), 0) "
            f"FROM {column.table} "
            f"WHERE {column.key_column} >= {column.min_key} "
            f"AND {column.value_column} <> {column.initial_value})"
        )
    return f"SELECT ({' + '.join(terms)}) % {MODULUS}"


def compute_prefix_checksums(commits: list[Commit]) -> Iterator[int]:
    """Yield the result of the checksum query before `commits` and after each of them."""
    return accumulate(commits, _add_commit, initial=0)


def _add_commit(checksum: int, commit: Commit) -> int:
    for name, key, old_value, new_value in commit.changes:
        checksum += (key + crc32(name.encode())) ** 2 * (new_value - old_value)
    return checksum % MODULUS
