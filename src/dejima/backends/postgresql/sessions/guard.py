"""Refuses SQL that could reach the peer's own objects, switch off capture, or change the server.

A session has the role of the peer, so the server's privileges cannot do this.
"""

import re
from collections.abc import Collection

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.statements import PRIVATE_NAMES
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.engine.refusals import StepError
from dejima.model.transactions import Status
from dejima.sql.functions import split_names

IDEMPOTENCY_KEY = "dejima.idempotency_key"
LAST_TRANSACTION_ID = "dejima.last_transaction_id"

SESSION_FUNCTION_PATTERN = re.compile(
    r"currval|lastval|setval|setseed|set_config|current_query|txid_status|pg_(sleep.*|(try_)?advisory_.*|notif.*"
    r"|stat_get_.*|stat_clear_snapshot|is_in_recovery|blocking_pids|lock_status|xact_.*|prepared_xact|last_.*"
    r"|current_wal_.*|export_snapshot|partition_.*"
    r"|sequence_last_value|get_sequence_data|jit_available|.*collation_actual_version)"
)
"""The volatile built-in functions that affect nothing but their own session, its locks or a sequence."""

_SIGNAL_FUNCTIONS = ("pg_cancel_backend", "pg_terminate_backend")
"""A session may use these on itself."""
_PROTECTED_SETTINGS = split_names(
    "replication role session_authorization session_replication_role track_counts transform_null_equals"
)


def build_forbidden_error(message: str) -> StepError:
    return StepError("forbidden_statement", message, status=Status.INVALID)


def build_unsupported_error(message: str) -> StepError:
    return StepError("unsupported_feature", message, status=Status.INVALID)


def is_protected_setting(name: str) -> bool:
    return name in _PROTECTED_SETTINGS or (name.startswith("dejima.") and name != IDEMPOTENCY_KEY)


def check_setting(name: str, value: str | None) -> None:
    """Raise `StepError` unless a client may set the lower-case `name`. An unknown `value` is None."""
    if name == "search_path" and (value is None or "\\" in value or "uescape" in value.lower()):
        raise build_unsupported_error("the value of search_path must be a parameter, or text without escapes")
    if name == "search_path" and OWN_SCHEMA in (value or "").lower():
        raise build_forbidden_error(f"{OWN_SCHEMA} is internal")
    if is_protected_setting(name):
        raise build_forbidden_error(f"a client of the peer cannot set {name}")


def check_plain_strings(sql: str) -> None:
    """Raise `StepError` if `sql` has another meaning without standard_conforming_strings."""
    if any(token.startswith(("'", "$")) and "\\" in token for token in POSTGRESQL_SYNTAX.split_tokens(sql)):
        raise build_unsupported_error(
            "with standard_conforming_strings=off, a backslash needs an E'...' string"
        )


def check_words(words: list[str], forbidden_functions: Collection[str]) -> None:
    """Raise `StepError` if `words` name an internal object or call one of `forbidden_functions`."""
    for index, (previous, word, following) in enumerate(
        zip(["", *words], words, [*words[1:], ""], strict=False)
    ):
        if word in _SIGNAL_FUNCTIONS and words[index + 1 : index + 6] == [
            "(",
            "pg_backend_pid",
            "(",
            ")",
            ")",
        ]:
            continue
        if word in PRIVATE_NAMES or (word == "pg_settings" and ("update" in words or "view" in words)):
            raise build_forbidden_error(f"{word} is internal")
        if word in forbidden_functions and (following == "(" or previous == "."):
            raise build_forbidden_error(f"function {word} acts on the server, outside the member's tables")
