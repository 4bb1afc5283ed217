"""The read-only fsspec file system obt://. docs/data-sets.md describes its paths."""

import contextlib
import errno
import functools
import http
import os
import shutil
import sys
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any, BinaryIO

import fsspec  # type: ignore[import]

from .client import Client, ObtError, StrPath, Transfer
from .connection import ApiError, load_endpoint
from .range_checksums import Span
from .remote_content import ConnectionPool, Location, RemoteContent
from .remote_file import RemoteFile

_DCP_MODULE = "torch.distributed.checkpoint._fsspec_filesystem"
_INVALID_PATH_STATUSES = (http.HTTPStatus.BAD_REQUEST, http.HTTPStatus.NOT_FOUND)


@dataclass
class Directory:
    children: dict[str, "Directory | Location"]
    hidden_path: str | None = None  # Of a shard whose name continues that of a file in `children`.

    def add_entry(self, path: str, entry: "Directory | Location") -> None:
        *parent_names, name = path.split("/")
        directory = self
        for parent_name in parent_names:
            parent = directory.children.setdefault(parent_name, Directory({}))
            if not isinstance(parent, Directory):
                directory.hidden_path = path
                return
            directory = parent
        directory.children.setdefault(name, entry)

    def find_entry(self, names: list[str]) -> "Directory | Location | None":
        entry: Directory | Location | None = self
        for name in names:
            entry = entry.children.get(name) if isinstance(entry, Directory) else None
        return entry


def _create_directory(names: Any) -> Directory:
    """Only its listing is valid. Its children are looked up again."""
    return Directory({name: Directory({}) for name in names})


class ObtFileSystem(fsspec.AbstractFileSystem):  # type: ignore[misc]
    """The files of the archive node `node`, by default OBT_NODE.

    An instance resolves each `latest` once, so the files that it opens below that path are of one checkpoint.
    """

    protocol = "obt"
    cachable = False  # Otherwise `latest` would stay fixed for the whole process.

    def __init__(self, node: str | None = None, cluster: StrPath | None = None, **options: Any) -> None:
        super().__init__(**options)
        self._pool = ConnectionPool(load_endpoint(Client(node, cluster)))
        self._files: dict[tuple[str, ...], tuple[str, list[Transfer]]] = {}  # See _resolve_checkpoint().
        self._members: dict[str, Directory] = {}  # By transfer id.

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy in another process reads the same checkpoints."""
        return *super().__reduce__(), {"_files": dict(self._files)}

    def invalidate_cache(self, path: str | None = None) -> None:
        """Resolves `latest` again. Open files keep their content."""
        self._files.clear()
        self._members.clear()

    def resolve_url(self, path: str) -> str:
        """Replaces `latest` with what it names now, so that several processes read the same checkpoint."""
        names = self._split_path(path)
        if len(names) >= 3 and names[0] != "shards":
            names[2] = self._resolve_checkpoint(*names[:3])[0]
        return "obt://" + "/".join(names)

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        names = self._split_path(path)
        return _describe_entry(names, self._get_entry(names, is_listed=False))

    # The base class takes every error for absence.
    def exists(self, path: str, **options: Any) -> bool:
        return self._find_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._find_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._find_type(path) == "directory"

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        """A pattern may omit NAME, and then RANK. It matches each file once, so the full paths come first."""
        directory_matches = None
        for omitted_count in range(1 if self._split_path(path)[:1] == ["shards"] else 3):
            matches = super().glob(path, maxdepth, **options | {"detail": True}, omitted_count=omitted_count)
            if any(entry["type"] == "file" for entry in matches.values()) or (
                matches and path.rstrip("/").endswith("/*")
            ):
                break
            directory_matches = directory_matches or matches
        else:
            matches = directory_matches
        return matches if options.get("detail") else list(matches)

    def get(self, rpath: Any, lpath: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        """A push of one file is that file, or with `recursive` a directory that has it, as `ls()` shows."""
        if (
            recursive
            and isinstance(rpath, str)
            and not rpath.endswith("/")
            and not fsspec.core.has_magic(rpath)
        ):
            recursive = not self.isfile(rpath)
        is_expanded = not (isinstance(rpath, list) and isinstance(lpath, list))
        super().get(rpath, lpath, recursive, *arguments, is_listed=recursive and is_expanded, **options)

    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Any = fsspec.callbacks.NoOpCallback(),  # noqa: B008
        outfile: Any = None,
        is_listed: bool = False,
        **options: Any,
    ) -> None:
        """Reads the file once. `lpath` changes only after all of it is verified."""
        entry = self._get_entry(self._split_path(rpath), is_listed)
        if outfile is None and isinstance(entry, Directory):
            if entry.hidden_path:
                raise ObtError(f"the shard {entry.hidden_path} is below another shard: get it separately")
            os.makedirs(lpath, exist_ok=True)
        elif outfile is None and isinstance(entry, Location) and _is_replaceable(lpath):
            callback.set_size(entry.size_bytes)
            with _replace_file(lpath) as file:
                content = RemoteContent(self._pool, entry, rpath)
                content.copy_content(lambda chunk: callback.relative_update(file.write(chunk)))
        else:
            super().get_file(rpath, lpath, callback, outfile, **options)

    def ls(self, path: str, detail: bool = True, omitted_count: int = 0, **options: Any) -> list[Any]:
        """An omitted_count of 1 lists the paths without NAME, and 2 those without RANK too."""
        names = self._split_path(path)
        entry = self._list_short_paths(names, omitted_count) or self._get_entry(names, is_listed=True)
        if isinstance(entry, Location):
            entries = [_describe_entry(names, entry)]
        else:
            entries = [_describe_entry([*names, name], child) for name, child in entry.children.items()]
        return entries if detail else [entry["name"] for entry in entries]

    def _open(self, path: str, mode: str = "rb", **options: Any) -> RemoteFile:
        if mode != "rb":
            self._refuse_change(path)
        entry = self._get_entry(self._split_path(path), is_listed=False)
        if isinstance(entry, Directory):
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
        if path.endswith(".metadata") and (module := sys.modules.get(_DCP_MODULE)):
            _add_rank_comparison(module.FsspecReader)
        return RemoteFile(self._pool, entry, path)

    def _refuse_change(self, path: str, *arguments: Any, **options: Any) -> None:
        raise OSError(errno.EROFS, "obt:// is read-only: use `obt push`, `obt put` or `obt rm`", path)

    mkdir = makedirs = rmdir = rm = _rm = rm_file = mv = cp_file = _refuse_change

    def _find_type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def _list_short_paths(self, names: list[str], omitted_count: int) -> Directory | None:
        """Returns None unless the children of `names` are among the omitted components."""
        if not omitted_count or len(names) not in (3, 4) or names[0] == "shards":
            return None
        files = self._resolve_checkpoint(*names[:3])[1]
        if len(names) == 4:
            files = [
                file for rank, file in enumerate(files) if names[0] == "groups" and names[3] == str(rank)
            ]
        elif names[0] == "groups" and omitted_count == 1:
            return None
        children: dict[str, Directory | Location] = {}
        for file in files:
            content = self._get_content(file)
            children |= content.children if isinstance(content, Directory) else {file["name"]: content}
        return Directory(children) if files else None

    def _split_path(self, path: str) -> list[str]:
        return [name for name in self._strip_protocol(path).split("/") if name not in ("", ".")]

    def _request_json(self, path: str, **query: object) -> Any:
        with self._pool.borrow_connection() as connection:
            return connection.request_json("GET", path, **query)

    def _list_files(self, **query: object) -> list[Transfer]:
        try:
            page = self._request_json("/v1/files", limit=0, **query)
        except ApiError as error:
            if error.status not in _INVALID_PATH_STATUSES:
                raise
            if error.status == http.HTTPStatus.NOT_FOUND and query.get("sequence") == "latest":
                # If the node exists, its newest file is lost or ambiguous.
                self._list_files(**query | {"sequence": 1})
                raise
            raise FileNotFoundError(str(error)) from None
        files: list[Transfer] = page["files"]
        if "warning" in page and not (files and "sequence" in query):
            raise ObtError(f"files may be missing, because {page['warning']}")
        if any(file["direction"] != "push" for file in files):
            raise ObtError("obt:// needs an archive node: set OBT_NODE, or pass node=NAME")
        return files

    def _get_entry(self, names: list[str], is_listed: bool) -> Directory | Location:
        entry: Directory | Location | None
        if not names:
            nodes = (
                sorted({file["node"] for file in self._list_files(sequence="latest")}) if is_listed else []
            )
            return _create_directory([*nodes, "groups", "shards"])
        if names[0] == "shards":
            entry = self._find_shard(names[1:])
        elif len(names) < 3:
            entry = self._find_checkpoints(*names)
        else:
            files = self._resolve_checkpoint(*names[:3])[1]
            find_entry = self._find_in_step if names[0] == "groups" else self._find_in_push
            entry = find_entry(files, names[3:], is_listed)
        if entry is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), "obt://" + "/".join(names))
        return entry

    def _find_checkpoints(self, root: str, name: str | None = None) -> Directory | None:
        if root == "groups":
            steps = self._request_json("/v1/groups", group=name, limit=0)["steps"]
            children = [
                step["path"].split("/")[2 if name else 1]
                for step in steps
                if not name or step["state"] == "complete"
            ]
        elif name:
            children = [f"{file['sequence']:08}" for file in self._list_files(node=root, stream=name)]
        else:
            children = [file["stream"] for file in self._list_files(node=root, sequence="latest")]
        return _create_directory(children) if children or (root, name) == ("groups", None) else None

    def _resolve_checkpoint(self, root: str, name: str, number: str) -> tuple[str, list[Transfer]]:
        """Returns the last component of its path without `latest`, and its pushes in rank order."""
        if (root, name, number) not in self._files:
            if root == "groups":
                page = self._request_step(name, number)
                result = page["steps"][0]["path"].split("/")[2], page["files"]
            elif len(files := self._list_files(node=root, stream=name, sequence=number)) == 1:
                result = f"{files[0]['sequence']:08}", files
            else:
                error_type = ObtError if files else FileNotFoundError
                raise error_type(f"obt://{root}/{name}/{number} selects {len(files)} visible files")
            self._files.setdefault((root, name, number), result)  # Another thread may have been first.
        return self._files[root, name, number]

    def _request_step(self, group: str, step: str) -> Any:
        try:
            return self._request_json("/v1/groups", group=group, step=step, usable="true")
        except ApiError as error:
            if error.status not in _INVALID_PATH_STATUSES:
                raise
            if error.status == http.HTTPStatus.NOT_FOUND:  # The step may also be lost or ambiguous.
                steps = self._request_json("/v1/groups", group=group, step=step)["steps"]
                if any(other["state"] != "incomplete" for other in steps):
                    raise
            raise FileNotFoundError(str(error)) from None

    def _get_content(self, file: Any) -> Directory | Location:
        api_path = f"/v1/transfers/{file['id']}"
        if not file["is_directory"]:
            return Location(f"{api_path}/content", 0, file["size_bytes"], _parse_span(file))
        if file["id"] not in self._members:
            root = Directory({})
            for member in self._request_json(f"{api_path}/members")["members"]:
                span = _parse_span(file, member.get("span"))
                location = Location(f"{api_path}/content", member["offset"], member["size_bytes"], span)
                root.add_entry(member["name"], Directory({}) if member["is_directory"] else location)
            self._members[file["id"]] = root
        return self._members[file["id"]]

    def _find_in_push(
        self, files: list[Transfer], names: list[str], is_listed: bool
    ) -> Directory | Location | None:
        """NAME may be omitted, because the caller does not know that of `latest`."""
        [file] = files
        content = self._get_content(file)
        parent = Directory({file["name"]: content})
        if not names:
            return parent if is_listed or isinstance(content, Directory) else content
        return parent.find_entry(names) or (
            content.find_entry(names) if isinstance(content, Directory) else None
        )

    def _find_in_step(
        self, files: list[Transfer], names: list[str], is_listed: bool
    ) -> Directory | Location | None:
        """RANK may be omitted too, so the ranks' directories also appear as one, which DCP needs."""
        ranks = [str(rank) for rank in range(len(files))]
        if not names:
            return _create_directory(ranks)
        if names[0] in ranks:
            return self._find_in_push([files[int(names[0])]], names[1:], is_listed)
        entries = [entry for file in files if (entry := self._find_in_push([file], names, is_listed))]
        directories = [entry for entry in entries if isinstance(entry, Directory)]
        if entries and len(directories) == len(entries):
            return Directory({name: child for entry in directories for name, child in entry.children.items()})
        if len(entries) > 1 and names != [".metadata"]:
            raise ObtError(f"{len(entries)} ranks of the step have {'/'.join(names)}: put RANK/ before it")
        return entries[0] if entries else None

    def _find_shard(self, names: list[str]) -> Directory | Location | None:
        name = "/".join(names)
        try:
            shards = self._request_json("/v1/shards", name=name)["shards"] if name else []
        except ApiError as error:
            if error.status not in _INVALID_PATH_STATUSES:
                raise
            shards = []
        root = Directory({})
        for shard in shards or self._request_json("/v1/shards", prefix=name and f"{name}/")["shards"]:
            query, span = {"name": shard["object"]}, _parse_span(shard)
            location = Location("/v1/shards/content", 0, shard["size_bytes"], span, query, is_seekable=False)
            root.add_entry(shard["object"], location)
        return root.find_entry(names)


@functools.cache
def _add_rank_comparison(reader_class: Any) -> None:
    """Makes dcp.load fail, and not mix two checkpoints, if `latest` has moved between two ranks' lookups."""
    prepare_local_plan, prepare_global_plan = (
        reader_class.prepare_local_plan,
        reader_class.prepare_global_plan,
    )

    def add_url(reader: Any, plan: Any) -> Any:
        plan = prepare_local_plan(reader, plan)
        files = reader.fs.fs
        if not isinstance(files, ObtFileSystem):
            return plan
        return replace(plan, storage_data={"obt": (reader.path, files.resolve_url(reader.path))})

    def compare_urls(reader: Any, plans: list[Any]) -> Any:
        urls: dict[str, str] = {}
        for plan in plans if isinstance(reader.fs.fs, ObtFileSystem) else []:
            path, url = (plan.storage_data or {}).get("obt", (None, None))
            if urls.setdefault(path, url) != url:
                raise ObtError(f"{path} was {urls[path]} for one rank and {url} for another: load it again")
        return prepare_global_plan(reader, plans)

    reader_class.prepare_local_plan, reader_class.prepare_global_plan = add_url, compare_urls


def _parse_span(file: Any, span: Any = None) -> Span:
    if span is None:
        return Span(file["sha256"], 0, file["size_bytes"])
    return Span(
        file["sha256"], span["begin"], span["end"], int(span["begin_crc64"], 16), int(span["end_crc64"], 16)
    )


def _is_replaceable(path: Any) -> bool:
    """A file object, a device or a pipe is not."""
    return isinstance(path, str | os.PathLike) and (os.path.isfile(path) or not os.path.exists(path))


@contextlib.contextmanager
def _replace_file(path: StrPath) -> Iterator[BinaryIO]:
    """Yields a new file, which becomes `path` unless the block raises."""
    path = os.path.realpath(path)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    staged_path = os.path.join(os.path.dirname(path), f".obt-get-{uuid.uuid4().hex}")
    try:
        with open(staged_path, "xb") as file:
            with contextlib.suppress(FileNotFoundError):
                shutil.copymode(path, staged_path)
            yield file
        os.replace(staged_path, path)
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(staged_path)


def _describe_entry(names: list[str], entry: Directory | Location) -> dict[str, Any]:
    if isinstance(entry, Directory):
        return {"name": "/".join(names), "size": 0, "type": "directory"}
    # ukey() and checksum(), and so fsspec's caches, hash this dictionary.
    content_id = f"{entry.span.sha256}+{entry.offset}"
    return {"name": "/".join(names), "size": entry.size_bytes, "type": "file", "content_id": content_id}


fsspec.register_implementation("obt", ObtFileSystem, clobber=True)
