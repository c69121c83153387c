"""Finds the direct renames of enum labels that a restored database lacks. New labels are ignored."""

from collections.abc import Collection, Iterator

from dejima.backends.postgresql.connection import Session
from dejima.engine.definitions import Definitions

_PREFIX = "dejima_enum "
"""Precedes a type's name in `Definitions`. The value has its quoted labels in their sort order."""
_LABELS_SQL = """WITH RECURSIVE used_type (oid) AS (
    SELECT reltype FROM pg_class WHERE oid = ANY (%s::oid[])
    UNION SELECT inner_oid FROM used_type JOIN pg_type USING (oid), unnest(ARRAY[typelem, typbasetype]
        || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)) AS inner_oid
    WHERE inner_oid >= 16384)
SELECT format('%%s.%%I', typnamespace::regnamespace, typname),
    ARRAY(SELECT quote_literal(enumlabel) FROM pg_enum WHERE enumtypid = used_type.oid ORDER BY enumsortorder)
FROM used_type JOIN pg_type USING (oid) WHERE typtype = 'e' ORDER BY 1"""


def read_labels(session: Session, table_oids: Collection[int]) -> dict[str, list[str]]:
    """Include the enums within an array, a domain or a composite type."""
    return {_PREFIX + name: labels for name, labels in session.execute(_LABELS_SQL, (list(table_oids),))}


def list_missing_label_renames(actual: Definitions, old: Definitions, new: Definitions) -> Iterator[str]:
    """Yield an instruction for each type whose labels in `old` remain in `actual`, but not in `new`."""
    for key in sorted(actual.keys() & old.keys() & new.keys()):
        actual_labels, old_labels, new_labels = actual[key] or [], old[key] or [], new[key] or []
        if _is_subsequence(new_labels, actual_labels):
            continue  # An earlier restore may have lost a label that no row used.
        old_labels = [label for label in old_labels if label in actual_labels]  # It may lack new labels.
        if _is_subsequence(old_labels, actual_labels) and not _is_subsequence(old_labels, new_labels):
            yield f"rename labels of type {key.removeprefix(_PREFIX)} so that it has {', '.join(new_labels)}"


def _is_subsequence(labels: list[str], other_labels: list[str]) -> bool:
    remaining_labels = iter(other_labels)
    return all(label in remaining_labels for label in labels)
