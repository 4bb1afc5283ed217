"""Finds which files a save has written, and protects committed files from the next save."""

import contextlib
import os
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from .client import ObtError, StrPath


class FileVersion(NamedTuple):
    size_bytes: int
    modification_time_ns: int
    inode: int


# The keys are relative paths. A checkpoint that is one file has the key ".".
Listing = dict[str, FileVersion]


def to_local_path(path: StrPath) -> Path:
    text = os.fspath(path).removeprefix("file://")
    if "://" in text:
        raise ObtError(f"cannot commit path={text!r}, which is a URL: save checkpoints to a local directory")
    return Path(os.path.abspath(text))


def list_files(path: Path) -> Listing:
    """Returns an empty listing if `path` does not exist."""
    file_paths = [Path(directory, name) for directory, _, names in os.walk(path) for name in names]
    listing = {}
    for file_path in file_paths if path.is_dir() else [path]:
        with contextlib.suppress(FileNotFoundError):
            status = file_path.stat()
            version = FileVersion(status.st_size, status.st_mtime_ns, status.st_ino)
            listing[str(file_path.relative_to(path))] = version
    return listing


def find_written_files(before: Listing, after: Listing) -> set[str]:
    """Ignores inodes, which detach_files() changes while other ranks take the listing `before`."""
    return {name for name, version in after.items() if name not in before or before[name][:2] != version[:2]}


def detach_files(path: Path, names: Iterable[str]) -> None:
    """Replaces each file that has several hard links by a copy, so an overwrite cannot reach the outbox."""
    path = path.resolve()
    copy_path = path.parent / f".obt-copy-{os.getpid()}"
    for name in names:
        file_path = path / name
        if file_path.lstat().st_nlink > 1:
            try:
                os.replace(shutil.copy2(file_path, copy_path), file_path)
            finally:
                copy_path.unlink(missing_ok=True)
