"""Keeps the analysis of a bulk statement, which can take seconds, from blocking the event loop."""

from collections.abc import Callable

from dejima.engine.waiting import Result, run_in_thread
from dejima.sql.templates import BULK_SQL_LENGTH


def run_analysis(analyze: Callable[[str], Result], sql: str) -> Result:
    """Return `analyze(sql)`. It may run in another thread, so it must change no state of other lanes."""
    return analyze(sql) if len(sql) < BULK_SQL_LENGTH else run_in_thread(lambda: analyze(sql))
