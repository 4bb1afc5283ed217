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
from .range_checksums import RangeChecksums, Span

_MINIMUM_EXTENT_BYTES = 128 * 1024
_MAXIMUM_EXTENT_BYTES = 4 * 1024 * 1024
_CACHED_EXTENT_COUNT = 24
_READ_AHEAD_EXTENT_COUNT = 4
# A larger read goes straight into the caller's buffer, and a longer seek ends a sequential scan.
_SMALL_READ_BYTES = 1024 * 1024
_MINIMUM_PART_BYTES = 4 * 1024 * 1024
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
    checksum: Span | str | None  # A member of a directory of release 0.4.0 has none.
    query: dict[str, object] = field(default_factory=dict)


@dataclass(eq=False)
class _Extent:
    offset: int
    end: int
    content: concurrent.futures.Future[memoryview]
    is_sequential: bool  # Its first use starts the reading of its successors.


class RangeReader(io.RawIOBase):
    """Small reads come from cached extents. Those of a sequential scan grow, and are then read ahead.

    DCP scans several regions at once, because it stores tensors by size and loads them by name.
    """

    def __init__(self, pool: ConnectionPool, location: Location, name: str) -> None:
        self.name = name
        self._pool = pool
        self._location = location
        self._position = 0
        self._scan_offset = self._scan_end = 0  # The range of the reads since the last seek.
        self._extents: collections.deque[_Extent] = collections.deque(maxlen=_CACHED_EXTENT_COUNT)  # By use.
        self._executor = concurrent.futures.ThreadPoolExecutor(_MAXIMUM_PART_COUNT)
        self._process_id = os.getpid()
        self._checksums = self._create_checksums()  # None once the file is verified.

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        self._extents.clear()
        super().close()

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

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
        if self._process_id != os.getpid():  # A fork has copied the futures, but not their threads.
            self._extents.clear()
            self._executor = concurrent.futures.ThreadPoolExecutor(_MAXIMUM_PART_COUNT)
            self._process_id = os.getpid()
            self._checksums = self._checksums and self._create_checksums()
        if self._position != self._scan_end:
            self._scan_offset = self._position
        extent = self._find_extent(self._position)
        is_scanning = self._position - self._scan_offset >= _MAXIMUM_EXTENT_BYTES
        if extent is None and is_scanning and len(view) <= _READ_AHEAD_EXTENT_COUNT * _MAXIMUM_EXTENT_BYTES:
            self._read_ahead(self._position)
            extent = self._find_extent(self._position)
        if extent is None and len(view) >= _SMALL_READ_BYTES:
            self._read_parts(self._position, view)
            if self._checksums:
                self._checksums.add_used_range(self._position, view)
        else:
            cached = self._use_extent(extent or self._fetch_extent(len(view)))
            view = view[: len(cached)]
            view[:] = cached[: len(view)]
        if self._checksums and self._checksums.is_nearly_complete():
            if not self._checksums.verify_file(self._read_unrecorded_bytes):
                raise ObtError(f"{self.name} is corrupt in the archive: its checksum differs")
            self._checksums = None
        self._scan_end = self._position = self._position + len(view)
        return len(view)

    def _create_checksums(self) -> RangeChecksums | None:
        location = self._location
        return RangeChecksums(location.size_bytes, location.checksum) if location.checksum else None

    def _find_extent(self, offset: int) -> _Extent | None:
        for extent in reversed(self._extents):
            if extent.offset <= offset < extent.end:
                return extent
        return None

    def _use_extent(self, extent: _Extent) -> memoryview:
        """Returns its bytes from the position."""
        self._extents.remove(extent)  # If its read has failed, the next call repeats it.
        if extent.is_sequential:
            extent.is_sequential = False
            self._read_ahead(extent.end)
        content = extent.content.result()
        self._extents.append(extent)
        if self._checksums:
            self._checksums.add_used_range(extent.offset, content)
        return content[self._position - extent.offset :]

    def _read_ahead(self, offset: int) -> None:
        for _ in range(_READ_AHEAD_EXTENT_COUNT):
            if offset == self._location.size_bytes:
                return
            if (extent := self._find_extent(offset)) is None:
                end = min(offset + _MAXIMUM_EXTENT_BYTES, self._location.size_bytes)
                extent = _Extent(offset, end, self._executor.submit(self._read_bytes, offset, end), True)
                self._extents.append(extent)
            offset = extent.end

    def _fetch_extent(self, size_bytes: int) -> _Extent:
        # torch.load reads the end of a zip archive backwards.
        offset = self._position - self._position % (_MINIMUM_EXTENT_BYTES // 4)
        extent_bytes = _MINIMUM_EXTENT_BYTES
        predecessors = [
            extent for extent in self._extents if 0 <= self._position - extent.end < _SMALL_READ_BYTES
        ]
        if predecessors:
            predecessor = max(predecessors, key=lambda extent: extent.end)
            offset = predecessor.end
            extent_bytes = min(2 * (predecessor.end - predecessor.offset), _MAXIMUM_EXTENT_BYTES)
        end = min(max(offset + extent_bytes, self._position + size_bytes), self._location.size_bytes)
        extent = _Extent(offset, end, concurrent.futures.Future(), extent_bytes == _MAXIMUM_EXTENT_BYTES)
        extent.content.set_result(self._read_bytes(offset, end))
        self._extents.append(extent)
        return extent

    def _read_bytes(self, offset: int, end: int) -> memoryview:
        view = memoryview(bytearray(end - offset))
        self._read_part(offset, view)
        return view

    def _read_parts(self, offset: int, view: memoryview) -> None:
        part_count = min(len(view) // _MINIMUM_PART_BYTES, _MAXIMUM_PART_COUNT)
        if part_count < 2:
            return self._read_part(offset, view)
        part_bytes = -(-len(view) // part_count)
        # Leaving the block waits for every part, also after an error: they write to the caller's buffer.
        with concurrent.futures.ThreadPoolExecutor(part_count) as executor:
            starts = range(0, len(view), part_bytes)
            list(
                executor.map(lambda start: self._read_part(offset + start, view[start:][:part_bytes]), starts)
            )

    def _read_part(self, offset: int, view: memoryview) -> None:
        self._receive_range(offset, view)
        if checksums := self._checksums:
            checksums.add_fetched_range(offset, view)

    def _read_unrecorded_bytes(self, offset: int, end: int) -> memoryview:
        """The range may extend beyond the file, to its tar headers."""
        extent = self._find_extent(offset)
        if extent and end <= extent.end:
            return extent.content.result()[offset - extent.offset : end - extent.offset]
        view = memoryview(bytearray(end - offset))
        self._receive_range(offset, view)
        return view

    def _receive_range(self, offset: int, view: memoryview) -> None:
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
        if size is None or not 0 <= size <= self.size:
            size = max(self.size - self.tell(), 0)
        return super().read(size)
