"""Keeps work on the text of a bulk statement from blocking the event loop."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from dejima.sql.templates import BULK_SQL_LENGTH

T = TypeVar("T")


async def analyze_text(analyze: Callable[..., T], sql: str, *arguments: object) -> T:
    """Return `analyze(sql, *arguments)`, which may run in another thread."""
    if len(sql) < BULK_SQL_LENGTH:
        return analyze(sql, *arguments)
    return await asyncio.to_thread(analyze, sql, *arguments)
