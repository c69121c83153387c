"""Concurrent syncs and direct writes through Linux asynchronous I/O, which needs no interpreter thread.

The system calls are made here because `caio` cannot write from aligned memory (journal/log-syncs.md).
"""

import ctypes
import errno
import mmap
import os
import struct
from collections.abc import Sequence
from typing import NamedTuple

from dejima.errors import StorageError
from dejima.storage.tail import MAX_DIRECT_BYTES, DirectWrite


class _CallNumbers(NamedTuple):
    io_setup: int
    io_destroy: int
    io_submit: int
    io_getevents: int


_CALL_NUMBERS = {
    "x86_64": _CallNumbers(206, 207, 209, 208),
    "aarch64": _CallNumbers(0, 1, 2, 4),
    "riscv64": _CallNumbers(0, 1, 2, 4),
    "ppc64le": _CallNumbers(227, 228, 230, 229),
    "s390x": _CallNumbers(243, 244, 246, 245),
}
_IOCB = struct.Struct("=Q8xH2xIQQq8xII")  # data, opcode, descriptor, buffer, length, offset, flags, eventfd
_IO_EVENT = struct.Struct("=Q8xq8x")  # data, result
_IOCB_CMD_PWRITE = 1
_IOCB_CMD_FDSYNC = 3
_IOCB_FLAG_RESFD = 1
_ZERO_TIMEOUT = (ctypes.c_long * 2)()

_syscall = ctypes.CFUNCTYPE(ctypes.c_long, *[ctypes.c_long] * 6, use_errno=True)(
    ("syscall", ctypes.CDLL(None))
)


def _call_kernel(*arguments: int) -> int:
    result: int = _syscall(*arguments)
    if result < 0:
        raise _create_error(ctypes.get_errno())
    return result


def _create_error(error_number: int) -> OSError:
    return OSError(error_number, os.strerror(error_number))


class SyncQueue:
    """Runs one batch of operations at a time. Its methods raise `OSError` if an operation fails."""

    def __init__(self, max_operation_count: int) -> None:
        machine = os.uname().machine
        if machine not in _CALL_NUMBERS or ctypes.sizeof(ctypes.c_long) != 8:
            raise StorageError(f"a node needs a 64-bit Python on {', '.join(_CALL_NUMBERS)}; got {machine=}")
        self._numbers = _CALL_NUMBERS[machine]
        context = ctypes.c_long()
        _call_kernel(self._numbers.io_setup, max_operation_count, ctypes.addressof(context), 0, 0, 0)
        self._context = context.value
        self.event_descriptor = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        """Readable from the end of an operation until it is read."""
        self._iocbs = [ctypes.create_string_buffer(_IOCB.size) for _ in range(max_operation_count)]
        self._iocb_addresses = (ctypes.c_long * max_operation_count)(*map(ctypes.addressof, self._iocbs))
        self._events = ctypes.create_string_buffer(max_operation_count * _IO_EVENT.size)
        self._aligned_memory = mmap.mmap(-1, max_operation_count * MAX_DIRECT_BYTES, mmap.MAP_PRIVATE)
        self._aligned_address = ctypes.addressof(ctypes.c_char.from_buffer(self._aligned_memory))
        self._operations: Sequence[int | DirectWrite] = ()
        self._pending_count = 0

    def submit_operations(self, operations: Sequence[int | DirectWrite]) -> None:
        """Start each write, and an `fdatasync` of each descriptor."""
        for index, operation in enumerate(operations):
            if isinstance(operation, int):
                fields = (index, _IOCB_CMD_FDSYNC, operation, 0, 0, 0)
            else:
                start, length = index * MAX_DIRECT_BYTES, len(operation.data)
                self._aligned_memory[start : start + length] = operation.data
                address = self._aligned_address + start
                fields = (index, _IOCB_CMD_PWRITE, operation.descriptor, address, length, operation.offset)
            _IOCB.pack_into(self._iocbs[index], 0, *fields, _IOCB_FLAG_RESFD, self.event_descriptor)
        count, address = len(operations), ctypes.addressof(self._iocb_addresses)
        self._operations, self._pending_count = operations, count
        if _call_kernel(self._numbers.io_submit, self._context, count, address, 0, 0) != count:
            raise OSError(errno.EIO, "the kernel did not accept every operation")

    def collect_results(self) -> bool:
        """Return whether the batch is durable."""
        addresses = ctypes.addressof(self._events), ctypes.addressof(_ZERO_TIMEOUT)
        count = _call_kernel(self._numbers.io_getevents, self._context, 0, self._pending_count, *addresses)
        for event_index in range(count):
            index, result = _IO_EVENT.unpack_from(self._events, event_index * _IO_EVENT.size)
            operation = self._operations[index]
            if not isinstance(operation, int) and (
                result == -errno.EINVAL or 0 <= result < len(operation.data)
            ):
                operation.repeat_buffered()
            elif result < 0:
                raise _create_error(-result)
        self._pending_count -= count
        return not self._pending_count

    def close(self) -> None:
        """Wait for the operations in flight."""
        _call_kernel(self._numbers.io_destroy, self._context, 0, 0, 0, 0)
        os.close(self.event_descriptor)
