"""Reuses greenlets. A new one maps a stack for its frames, which costs as much as ten switches."""

import threading
from contextvars import Context
from typing import Any

from greenlet import getcurrent, greenlet

_MAX_IDLE_COUNT = 256


class _Pool(threading.local):
    def __init__(self) -> None:
        self.idle_greenlets: list[greenlet] = []


_pool = _Pool()


def acquire_greenlet(context: Context) -> greenlet:
    """Return a child greenlet. A switch to it with a call runs that call."""
    if not _pool.idle_greenlets:
        greenlet(_run_calls).switch()
    worker = _pool.idle_greenlets.pop()
    worker.parent, worker.gr_context = getcurrent(), context
    return worker


def _run_calls() -> None:
    worker: Any = getcurrent()
    while len(_pool.idle_greenlets) < _MAX_IDLE_COUNT:
        _pool.idle_greenlets.append(worker)
        worker.gr_context = None
        worker.parent.switch()()
