"""The table in which a peer lists its absent neighbors.

Its rows are derived state: they are neither logged nor fed, and every start writes them again. Lock plans
therefore treat the table as a view without sources, and the protocol locks it with `ABSENT_MEMBER_LOCK`.
"""

from dejima.model.changes import LockKey

ABSENT_MEMBER_TABLE = "dejima_absent_member"
ABSENT_MEMBER_LOCK: LockKey = (ABSENT_MEMBER_TABLE,)
ANALYZED_QUERY = "SELECT CAST(NULL AS text) AS name, CAST(NULL AS text) AS reason WHERE 1 = 0"
"""Defines the table in a `Catalog`. No database runs it."""


def names_absent_members(sql: str) -> bool:
    return ABSENT_MEMBER_TABLE in sql.lower()
