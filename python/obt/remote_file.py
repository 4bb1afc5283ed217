"""Reads a file of the archive, or a member of a directory, with HTTP ranges."""

import collections
import concurrent.futures
import contextlib
import http
import http.client
import io
import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from .client import ObtError
from .connection import ApiError, Connection, Endpoint

_MINIMUM_EXTENT_BYTES = 128 * 1024
_MAXIMUM_EXTENT_BYTES = 8 * 1024 * 1024
_CACHED_EXTENT_COUNT = 4
# A larger read goes straight into the caller's buffer, and a longer seek ends a sequential scan.
_SMALL_READ_BYTES = 1024 * 1024
_MINIMUM_PART_BYTES = 8 * 1024 * 1024
_MAXIMUM_PART_COUNT = 8
_MAXIMUM_FAILURE_COUNT = 3  # In a row, without any byte.


class ConnectionPool:
    """Any thread may use it, also after a fork."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._idle_connections: dict[int, list[Connection]] = collections.defaultdict(list)  # By process id.

    @contextlib.contextmanager
    def borrow_connection(self) -> Iterator[Connection]:
        idle_connections = self._idle_connections[os.getpid()]
        try:
            connection = idle_connections.pop()
        except IndexError:
            connection = Connection(self._endpoint)
        try:
            yield connection
        except BaseException as error:
            connection.close()
            if isinstance(error, ApiError) and error.status == http.HTTPStatus.NOT_FOUND:
                raise FileNotFoundError(str(error)) from None
            raise
        idle_connections.append(connection)

    def __del__(self) -> None:
        for connection in self._idle_connections[os.getpid()]:
            connection.close()


@dataclass(frozen=True)
class Location:
    """A range of content that cannot change: the node answers for no other than that with `sha256`."""

    api_path: str
    sha256: str
    offset: int
    size_bytes: int
    query: dict[str, object] = field(default_factory=dict)


class RangeReader(io.RawIOBase):
    """Small reads come from a few cached extents, which grow during a sequential scan."""

    def __init__(self, pool: ConnectionPool, location: Location, name: str) -> None:
        self.name = name
        self._pool = pool
        self._location = location
        self._position = 0
        self._extents: collections.deque[tuple[int, memoryview]] = collections.deque(
            maxlen=_CACHED_EXTENT_COUNT
        )

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        position = offset + (0, self._position, self._location.size_bytes)[whence]
        if position < 0:
            raise OSError(f"cannot seek to position {position} of {self.name}")
        self._position = position
        return position

    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer).cast("B")[: max(self._location.size_bytes - self._position, 0)]
        if not view:
            return 0
        cached = self._find_cached_bytes()
        if not cached and len(view) < _SMALL_READ_BYTES:
            self._fetch_extent(len(view))
            cached = self._find_cached_bytes()
        if cached:
            view = view[: len(cached)]
            view[:] = cached[: len(view)]
        else:
            self.read_range(self._position, view)
        self._position += len(view)
        return len(view)

    def read_range(self, offset: int, view: memoryview) -> None:
        part_count = min(len(view) // _MINIMUM_PART_BYTES, _MAXIMUM_PART_COUNT, len(os.sched_getaffinity(0)))
        if part_count < 2:
            return self._read_part(offset, view)
        part_bytes = -(-len(view) // part_count)
        with concurrent.futures.ThreadPoolExecutor(part_count) as executor:
            starts = range(0, len(view), part_bytes)
            list(
                executor.map(lambda start: self._read_part(offset + start, view[start:][:part_bytes]), starts)
            )

    def _find_cached_bytes(self) -> memoryview | None:
        for offset, extent in self._extents:
            if offset <= self._position < offset + len(extent):
                return extent[self._position - offset :]
        return None

    def _fetch_extent(self, size_bytes: int) -> None:
        # torch.load reads the end of a zip archive backwards.
        offset = self._position - self._position % (_MINIMUM_EXTENT_BYTES // 4)
        extent_bytes = _MINIMUM_EXTENT_BYTES
        if self._extents:
            last_offset, last_extent = self._extents[-1]
            if 0 <= self._position - (last_offset + len(last_extent)) < _SMALL_READ_BYTES:
                offset = last_offset + len(last_extent)
                extent_bytes = min(2 * len(last_extent), _MAXIMUM_EXTENT_BYTES)
        end = min(max(offset + extent_bytes, self._position + size_bytes), self._location.size_bytes)
        extent = memoryview(bytearray(end - offset))
        self.read_range(offset, extent)
        self._extents.append((offset, extent))

    def _read_part(self, offset: int, view: memoryview) -> None:
        """Continues at the same offset when the connection breaks."""
        location = self._location
        offset += location.offset
        failure_count = 0
        with self._pool.borrow_connection() as connection:
            while view:
                headers = {
                    "Range": f"bytes={offset}-{offset + len(view) - 1}",
                    "If-Match": f'"{location.sha256}"',
                }
                response = connection.open_response("GET", location.api_path, location.query, headers=headers)
                if response.status != http.HTTPStatus.PARTIAL_CONTENT:
                    raise ObtError(f"a proxy before {connection.endpoint.url} ignores the Range header")
                with contextlib.suppress(OSError, http.client.HTTPException):
                    while view and (size_bytes := response.readinto(view)):
                        view, offset, failure_count = view[size_bytes:], offset + size_bytes, 0
                if view or not response.isclosed():
                    connection.close()
                failure_count += 1
                if view and failure_count > _MAXIMUM_FAILURE_COUNT:
                    raise ObtError(f"the node cannot read {self.name} at offset {offset - location.offset}")


class RemoteFile(io.BufferedReader):
    def __init__(self, pool: ConnectionPool, location: Location, name: str) -> None:
        super().__init__(RangeReader(pool, location, name))
        self.size = location.size_bytes

    def read(self, size: int | None = -1) -> bytes:
        """With a size, the base class reads straight into its result."""
        remaining_bytes = max(self.size - self.tell(), 0)
        return super().read(remaining_bytes if size is None or size < 0 else min(size, remaining_bytes))
