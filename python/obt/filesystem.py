"""The read-only fsspec file system obt://. docs/data-sets.md describes its paths."""

import errno
import functools
import http
import os
import sys
from dataclasses import dataclass, replace
from typing import Any

import fsspec  # type: ignore[import]

from .client import Client, ObtError, StrPath, Transfer
from .connection import ApiError, load_endpoint
from .range_checksums import Span
from .remote_file import ConnectionPool, Location, RemoteFile

_DCP_MODULE = "torch.distributed.checkpoint._fsspec_filesystem"


@dataclass
class Directory:
    children: dict[str, "Directory | Location"]

    def add_entry(self, path: str, entry: "Directory | Location") -> None:
        *parent_names, name = path.split("/")
        directory = self
        for parent_name in parent_names:
            parent = directory.children.setdefault(parent_name, Directory({}))
            if not isinstance(parent, Directory):  # A shard's name is the prefix of another.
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

    # fsspec's own methods take every error for absence, and a job would then start without its checkpoint.
    def exists(self, path: str, **options: Any) -> bool:
        return self._find_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._find_type(path) == "file"

    def _find_type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        names = self._split_path(path)
        entry = self._get_entry(names, is_listed=True)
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

    def _split_path(self, path: str) -> list[str]:
        return [name for name in self._strip_protocol(path).split("/") if name not in ("", ".")]

    def _request_json(self, path: str, **query: object) -> Any:
        with self._pool.borrow_connection() as connection:
            return connection.request_json("GET", path, **query)

    def _list_files(self, **query: object) -> list[Transfer]:
        try:
            files: list[Transfer] = self._request_json("/v1/files", limit=0, **query)["files"]
        except FileNotFoundError as error:
            self._request_json("/v1/files", limit=1, node=query.get("node"))  # It raises for an unknown node.
            raise ObtError(str(error)) from None  # The newest file of a stream is lost or ambiguous.
        except ApiError as error:
            if error.status != http.HTTPStatus.BAD_REQUEST:  # The path names no node, or no sequence number.
                raise
            raise FileNotFoundError(str(error)) from None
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

    def _request_step(self, group: str, number: str) -> Any:
        try:
            return self._request_json("/v1/groups", group=group, step=number, usable="true")
        except FileNotFoundError as error:
            steps = (
                self._request_json("/v1/groups", group=group, limit=0)["steps"] if number == "latest" else []
            )
            if any(step["state"] == "complete" for step in steps):  # The newest is lost or ambiguous.
                raise ObtError(str(error)) from None
            raise

    def _resolve_checkpoint(self, root: str, name: str, number: str) -> tuple[str, list[Transfer]]:
        """Returns the last component of its path without `latest`, and its pushes in rank order."""
        if (root, name, number) not in self._files:
            if root == "groups":
                page = self._request_step(name, number)
                result = page["steps"][0]["path"].split("/")[2], page["files"]
            elif len(files := self._list_files(node=root, stream=name, sequence=number)) == 1:
                result = f"{files[0]['sequence']:08}", files
            else:
                raise FileNotFoundError(f"obt://{root}/{name}/{number} selects {len(files)} visible files")
            self._files.setdefault((root, name, number), result)  # Another thread may have been first.
        return self._files[root, name, number]

    def _get_content(self, file: Any) -> Directory | Location:
        api_path = f"/v1/transfers/{file['id']}"
        if not file["is_directory"]:
            return Location(f"{api_path}/content", file["sha256"], 0, file["size_bytes"], file["sha256"])
        if file["id"] not in self._members:
            root = Directory({})
            for member in self._request_json(f"{api_path}/members")["members"]:
                location = Location(
                    f"{api_path}/content",
                    file["sha256"],
                    member["offset"],
                    member["size_bytes"],
                    _parse_span(member),
                )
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
        except FileNotFoundError:
            shards = []
        root = Directory({})
        for shard in shards or self._request_json("/v1/shards", prefix=name and f"{name}/")["shards"]:
            query = {"name": shard["object"]}
            root.add_entry(
                shard["object"],
                Location(
                    "/v1/shards/content", shard["sha256"], 0, shard["size_bytes"], shard["sha256"], query
                ),
            )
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


def _parse_span(member: Any) -> Span | None:
    if not (span := member.get("span")):
        return None
    begin, end = span["begin"] - member["offset"], span["end"] - member["offset"]
    return Span(begin, end, int(span["begin_crc64"], 16), int(span["end_crc64"], 16))


def _describe_entry(names: list[str], entry: Directory | Location) -> dict[str, Any]:
    if isinstance(entry, Directory):
        return {"name": "/".join(names), "size": 0, "type": "directory"}
    return {"name": "/".join(names), "size": entry.size_bytes, "type": "file"}


fsspec.register_implementation("obt", ObtFileSystem, clobber=True)
