"""Keeps a captured DCP checkpoint out of the archive until the job has finished writing it.

`obt commit --hold` reads the decision from a FIFO that its rank has open for writing, also if DCP's writer
process has started it. After a kill it reads nothing, and follows its option --if-unconfirmed.
"""

import contextlib
import fcntl
import os
import time
from pathlib import Path
from typing import Literal

from .ranks import get_global_rank
from .settings import get_settings

CANCELED_STATUS = "5"  # Of `obt commit --hold`, also if it has committed outside the group.
_RELEASE_TIMEOUT_S = 5

_fifo_descriptor: int | None = None
# Each rank of a disk shares this lock while it may add files to the held checkpoint.
_lock_descriptor: int | None = None
_hold_count = 0


def _get_path() -> Path:
    return get_settings().get_state_path(f"hold-{get_global_rank()}.fifo")


def get_hold_id() -> int | None:
    """None unless this process has yet to decide on a hold."""
    return None if _fifo_descriptor is None else _hold_count


def open_reader() -> int:
    descriptor = os.open(_get_path(), os.O_RDONLY | os.O_NONBLOCK)
    os.set_blocking(descriptor, True)
    return descriptor


def begin_hold() -> None:
    global _fifo_descriptor, _lock_descriptor, _hold_count
    release_hold(None)
    _get_path().unlink(missing_ok=True)  # The previous commit may not have read its decision yet.
    os.mkfifo(_get_path())
    _hold_count += 1
    _fifo_descriptor = os.open(_get_path(), os.O_RDWR)
    _lock_descriptor = os.open(get_settings().get_state_path("hold.lock"), os.O_RDWR | os.O_CREAT, 0o666)
    fcntl.lockf(_lock_descriptor, fcntl.LOCK_SH)


def release_hold(decision: Literal[b"y", b"n"] | None) -> None:
    """`y` confirms the commit, `n` cancels it, and None has the effect of a kill."""
    global _fifo_descriptor, _lock_descriptor
    fifo_descriptor, lock_descriptor = _fifo_descriptor, _lock_descriptor
    _fifo_descriptor = _lock_descriptor = None
    if fifo_descriptor is not None:
        if decision:
            os.write(fifo_descriptor, decision)
        os.close(fifo_descriptor)
    if lock_descriptor is not None:
        os.close(lock_descriptor)


def wait_for_other_ranks() -> None:
    """It has a timeout, because they may be waiting for this rank in a collective."""
    end_time = time.monotonic() + _RELEASE_TIMEOUT_S
    while _lock_descriptor is not None and time.monotonic() < end_time:
        with contextlib.suppress(OSError):
            fcntl.lockf(_lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        time.sleep(0.01)


os.register_at_fork(after_in_child=lambda: release_hold(None))
