"""Keeps a job that overwrites a committed file outside any save from changing the outbox's link to it.

It sees Python's own calls and torch.save(). Only the next save protects a file from other native code.
"""

import functools
import os
import sys
from pathlib import Path
from typing import Any

from .files import Listing, detach_files

_MAXIMUM_INODE_COUNT = 100_000

_committed_inodes: dict[int, None] = {}  # The oldest comes first.


def protect_files(files: Listing) -> None:
    _install_audit_hook()
    _committed_inodes.update(dict.fromkeys(version.inode for version in files.values()))
    for inode in list(_committed_inodes)[:-_MAXIMUM_INODE_COUNT]:
        del _committed_inodes[inode]


@functools.cache
def _install_audit_hook() -> None:
    sys.addaudithook(_handle_audit_event)


def _handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR):
        detach_committed_file(arguments[0])


def detach_committed_file(path: object) -> None:
    if not isinstance(path, str | bytes | os.PathLike):
        return
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return  # The job's own call creates the file, or reports the error.
    if status.st_nlink > 1 and status.st_ino in _committed_inodes:
        detach_files(Path(os.fsdecode(path)), ["."])
