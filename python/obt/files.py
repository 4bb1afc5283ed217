"""Finds which files a save has written, and protects committed files from the next save."""

import contextlib
import glob
import os
import shutil
import stat
from collections.abc import Iterable, Iterator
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
    local_path = Path(text).absolute()
    # After a symbolic link, ".." is the parent of its target.
    return local_path.resolve() if ".." in local_path.parts else local_path


def _walk_files(path: Path, follows_links: bool) -> Iterator[Path]:
    for directory, child_names, file_names in os.walk(path, followlinks=follows_links):
        ancestors = {ancestor.resolve() for ancestor in Path(directory).parents}
        if Path(directory).resolve() in ancestors:  # A cycle of links.
            child_names.clear()
        else:
            yield from (Path(directory, name) for name in file_names)


def list_files(path: Path, follows_links: bool = True) -> Listing:
    """Returns an empty listing if `path` does not exist. `obt commit` follows links to directories too."""
    listing = {}
    for file_path in _walk_files(path, follows_links) if path.is_dir() else [path]:
        with contextlib.suppress(FileNotFoundError):
            status = file_path.stat()
            version = FileVersion(status.st_size, status.st_mtime_ns, status.st_ino)
            listing[str(file_path.relative_to(path))] = version
    return listing


def find_written_files(before: Listing, after: Listing) -> set[str]:
    """Ignores inodes, which detach_files() changes while other ranks take the listing `before`."""
    return {name for name, version in after.items() if name not in before or before[name][:2] != version[:2]}


def list_open_output_files() -> set[Path]:
    """Returns the resolved paths that this user's processes on this host have open for writing."""
    paths = set()
    for link in glob.iglob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):  # The descriptor has been closed.
            if os.lstat(link).st_mode & stat.S_IWUSR:
                paths.add(Path(os.readlink(link)))
    return paths


def detach_files(path: Path, names: Iterable[str]) -> None:
    """Replaces each file that has several hard links by a copy, so an overwrite cannot reach the outbox."""
    path = path.resolve()
    for name in names:
        file_path = (path / name).resolve()  # The outbox has a link to the target of a symbolic link.
        if file_path.stat().st_nlink > 1:
            # A killed job must leave no copy in the checkpoint. A target may be on another file system.
            directory = path.parent if file_path.is_relative_to(path) else file_path.parent
            copy_path = directory / f".obt-copy-{os.getpid()}"
            try:
                os.replace(shutil.copy2(file_path, copy_path), file_path)
            finally:
                copy_path.unlink(missing_ok=True)
