"""Finds which files a save has written, and protects committed files from the next save."""

import contextlib
import filecmp
import functools
import glob
import hashlib
import itertools
import os
import shutil
import stat
import uuid
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from .client import ObtError, StrPath


class FileVersion(NamedTuple):
    size_bytes: int
    modification_time_ns: int
    inode: int


# The keys are relative paths. A checkpoint that is one file has the key ".".
Listing = dict[str, FileVersion]


class Part(NamedTuple):
    """The files of one rank of a group, or of a whole checkpoint."""

    path: Path
    files: Listing

    def list_paths(self) -> list[Path]:
        return [self.path / name for name in self.files]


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


def _read_versions(root: Path, paths: Iterable[Path]) -> Listing:
    listing = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            status = path.stat()
            listing[str(path.relative_to(root))] = FileVersion(
                status.st_size, status.st_mtime_ns, status.st_ino
            )
    return listing


def list_files(path: Path, follows_links: bool = True, child_names: Collection[str] = ()) -> Listing:
    """Returns an empty listing if `path` does not exist. `obt commit` follows links to directories too."""
    listing: Listing = {}
    for root in [path / name for name in child_names] or [path]:
        listing |= _read_versions(path, _walk_files(root, follows_links) if root.is_dir() else [root])
    return listing


def list_children(directory: Path) -> Listing:
    return _read_versions(directory, directory.glob("*"))


def get_top_name(name: str) -> str:
    """Returns the first component of a listing's key."""
    return name.partition("/")[0]


def _list_prefixes(name: str) -> list[str]:
    """Returns ["a", "a/b"] for "a/b"."""
    return list(itertools.accumulate(name.split("/"), "{}/{}".format))


def select_covering_paths(names: Collection[str], omitted_names: set[str]) -> list[str]:
    """Returns the fewest paths that cover all of `names` except omitted_names."""
    split_paths = {prefix for name in omitted_names for prefix in _list_prefixes(name)}
    return sorted(
        {
            next(prefix for prefix in _list_prefixes(name) if prefix not in split_paths)
            for name in names
            if name not in omitted_names
        }
    )


def find_written_files(before: Listing, after: Listing) -> Listing:
    """Ignores inodes, which detach_files() changes while other ranks take the listing `before`."""
    return {
        name: version
        for name, version in after.items()
        if name not in before or before[name][:2] != version[:2]
    }


def list_open_output_files() -> set[Path]:
    """Returns the resolved paths that this user's processes on this host have open for writing."""
    paths = set()
    for link in glob.iglob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):  # The descriptor has been closed.
            if os.lstat(link).st_mode & stat.S_IWUSR:
                paths.add(Path(os.readlink(link)))
    return paths


@functools.cache
def hash_file(path: Path, version: FileVersion) -> str:
    """`version` is only the key of the cache."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def detach_files(path: Path, names: Iterable[str]) -> None:
    """Replaces each file that has several hard links by a copy, so an overwrite cannot reach the outbox."""
    path = path.resolve()
    for name in names:
        file_path = (path / name).resolve()  # The outbox has a link to the target of a symbolic link.
        if file_path.stat().st_nlink > 1:
            # A killed job must leave no copy in the checkpoint. A target may be on another file system.
            directory = path.parent if file_path.is_relative_to(path) else file_path.parent
            copy_path = directory / f".obt-copy-{uuid.uuid4().hex}"
            try:
                os.replace(shutil.copy2(file_path, copy_path), file_path)
            finally:
                copy_path.unlink(missing_ok=True)


def link_parts(parts: Mapping[int, Part], own_rank: int | None, path: Path) -> Path:
    """Joins the files of each rank by symbolic links below `path`, whose parent it empties first.

    Where ranks have different files under one name, it takes that of own_rank.
    """
    # With Trainer's save_on_each_node, each rank has the whole state, and its own process index and times.
    are_replicas = all("trainer_state.json" in part.files for part in parts.values())
    sources: dict[str, dict[int, Path]] = {}
    for rank, (root, files) in sorted(parts.items()):
        for name in files:
            sources.setdefault(name, {})[rank] = root / name
    shutil.rmtree(path.parent, ignore_errors=True)
    for name, paths in sources.items():
        source, *other_sources = paths.values()
        if own_rank in paths:
            source = paths[own_rank]
        elif not are_replicas and not all(
            filecmp.cmp(source, other, shallow=False) for other in other_sources
        ):
            if own_rank is not None:
                continue
            raise ObtError(
                f"cannot restore: ranks {sorted(paths)} of the group have different files {source.name}, so "
                f"the job needs {len(parts)} disks again, and a process group before obt.restore()"
            )
        (path / name).parent.mkdir(parents=True, exist_ok=True)
        (path / name).symlink_to(source)
    return path
