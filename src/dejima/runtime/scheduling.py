"""Scheduler attributes for nodes that compete for cores."""

import ctypes
import os
import struct

TIME_SLICE_NANOSECONDS = 10_000_000

_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
_SCHED_ATTR = struct.Struct("IIQiIQQQ")  # size, policy, flags, nice, priority, runtime, deadline, period


def request_long_time_slices() -> None:
    """Let this thread and its future children finish an event-loop pass without being preempted.

    By default, each node that a pass wakes may take the core from it. The time slice needs Linux 6.12.
    """
    number = _SCHED_SETATTR_NUMBERS.get(os.uname().machine)
    if number is not None and os.sched_getscheduler(0) == os.SCHED_OTHER:
        fields = (_SCHED_ATTR.size, os.SCHED_BATCH, 0, os.nice(0), 0, TIME_SLICE_NANOSECONDS, 0, 0)
        ctypes.CDLL(None).syscall(ctypes.c_long(number), 0, _SCHED_ATTR.pack(*fields), 0)
