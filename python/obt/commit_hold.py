"""Keeps a captured DCP checkpoint out of the archive until every rank of its disk has checked it.

`obt commit --hold` reads a FIFO that each rank has open for writing. It commits once all have closed it,
unless one has written `n`. After a kill no rank has written anything, so it looks for added files itself.
"""

import contextlib
import os
import select
from pathlib import Path

from .settings import get_settings

CANCELED_STATUS = "5"  # Of `obt commit --hold`.
_RELEASE_TIMEOUT_MS = 5000

_read_descriptor: int | None = None
_write_descriptor: int | None = None  # None once this process has released the hold.


def _get_path() -> Path:
    return get_settings().get_state_path("hold.fifo")


def unlink_fifo() -> None:
    """A barrier must follow. The previous commit could miss the end of a FIFO that is opened again."""
    _get_path().unlink(missing_ok=True)


def open_reader() -> int:
    descriptor = os.open(_get_path(), os.O_RDONLY | os.O_NONBLOCK)
    os.set_blocking(descriptor, True)
    return descriptor


def begin_hold() -> None:
    global _read_descriptor, _write_descriptor
    _close_descriptors()
    with contextlib.suppress(FileExistsError):
        os.mkfifo(_get_path())
    _read_descriptor = open_reader()
    _write_descriptor = os.open(_get_path(), os.O_WRONLY)


def release_hold(cancels_commit: bool = False) -> None:
    global _write_descriptor
    descriptor, _write_descriptor = _write_descriptor, None
    if descriptor is not None:
        os.write(descriptor, b"n" if cancels_commit else b"c")
        os.close(descriptor)


def wait_for_release() -> None:
    """Overrides the other ranks after a timeout, because they may be waiting for this one in a collective."""
    if _read_descriptor is None or _write_descriptor is not None:
        return
    poller = select.poll()
    poller.register(_read_descriptor, select.POLLHUP)
    if not poller.poll(_RELEASE_TIMEOUT_MS):
        Path(f"/proc/self/fd/{_read_descriptor}").write_bytes(b"y")
    _close_descriptors()


def _close_descriptors() -> None:
    global _read_descriptor, _write_descriptor
    descriptors = _read_descriptor, _write_descriptor
    _read_descriptor = _write_descriptor = None
    for descriptor in descriptors:
        if descriptor is not None:
            os.close(descriptor)


os.register_at_fork(after_in_child=_close_descriptors)
