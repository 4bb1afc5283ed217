"""A seekable file object for a file of the archive, or a member of a directory."""

import collections
import concurrent.futures
import io
import mmap
import os
import tempfile
from dataclasses import dataclass
from typing import Any

from .remote_content import ConnectionPool, Location, RemoteContent

_MINIMUM_EXTENT_BYTES = 128 * 1024
_MAXIMUM_EXTENT_BYTES = 4 * 1024 * 1024
_CACHED_EXTENT_COUNT = 24
_READ_AHEAD_EXTENT_COUNT = 4
# A larger read goes straight into the caller's buffer, and a longer seek ends a sequential scan.
_SMALL_READ_BYTES = 1024 * 1024
_MINIMUM_PART_BYTES = 4 * 1024 * 1024
_MAXIMUM_PART_COUNT = 8
_MAXIMUM_RETAINED_BYTES = _CACHED_EXTENT_COUNT * _MAXIMUM_EXTENT_BYTES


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
        self._content = RemoteContent(pool, location, name)
        self._location = location
        self._position = 0
        self._scan_offset = self._scan_end = 0  # The range of the reads since the last seek.
        self._extents: collections.deque[_Extent] = collections.deque(maxlen=_CACHED_EXTENT_COUNT)  # By use.
        self._executor = concurrent.futures.ThreadPoolExecutor(_MAXIMUM_PART_COUNT)
        self._process_id = os.getpid()
        if location.size_bytes == 0:  # No read would verify that it is empty.
            self._content.read_range(0)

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
            if self._location.is_seekable:  # Otherwise nothing is read ahead.
                self._extents.clear()
            self._executor = concurrent.futures.ThreadPoolExecutor(_MAXIMUM_PART_COUNT)
            self._process_id = os.getpid()
        if self._position != self._scan_end:
            self._scan_offset = self._position
        extent = self._find_extent(self._position)
        if extent is None and not (self._location.is_seekable and self._content.has_block_checksums()):
            size_bytes = self._read_whole_file(view)
        else:
            size_bytes = self._read_blocks(view, extent)
        self._scan_end = self._position = self._position + size_bytes
        return size_bytes

    def _read_whole_file(self, view: memoryview) -> int:
        """Fills `view` in one request for the whole file, and retains the rest if that saves a second one."""
        file_bytes = self._location.size_bytes
        if self._position == 0 and len(view) >= max(file_bytes - _SMALL_READ_BYTES, _SMALL_READ_BYTES):
            remainder = memoryview(bytearray(file_bytes - len(view)))
            self._content.read_range(0, view, remainder)
            self._add_extent(len(view), remainder)
        elif file_bytes <= _MAXIMUM_RETAINED_BYTES or not self._location.is_seekable:
            content = _allocate_buffer(file_bytes)
            self._content.read_range(0, content)
            self._add_extent(0, content)
            view[:] = content[self._position :][: len(view)]
        else:
            self._content.read_range(self._position, view)
        return len(view)

    def _read_blocks(self, view: memoryview, extent: _Extent | None) -> int:
        is_scanning = self._position - self._scan_offset >= _MAXIMUM_EXTENT_BYTES
        if extent is None and is_scanning and len(view) <= _READ_AHEAD_EXTENT_COUNT * _MAXIMUM_EXTENT_BYTES:
            self._read_ahead(self._position)
            extent = self._find_extent(self._position)
        if extent is None and len(view) >= _SMALL_READ_BYTES:
            self._read_parts(self._position, view)
            return len(view)
        cached = self._use_extent(extent or self._fetch_extent(len(view)))[: len(view)]
        view[: len(cached)] = cached
        return len(cached)

    def _add_extent(self, offset: int, content: memoryview, is_sequential: bool = False) -> _Extent:
        extent = _Extent(offset, offset + len(content), concurrent.futures.Future(), is_sequential)
        extent.content.set_result(content)
        self._extents.append(extent)
        return extent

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
        return self._add_extent(offset, self._read_bytes(offset, end), extent_bytes == _MAXIMUM_EXTENT_BYTES)

    def _read_bytes(self, offset: int, end: int) -> memoryview:
        view = memoryview(bytearray(end - offset))
        self._content.read_range(offset, view)
        return view

    def _read_parts(self, offset: int, view: memoryview) -> None:
        part_count = min(len(view) // _MINIMUM_PART_BYTES, _MAXIMUM_PART_COUNT)
        if part_count < 2:
            return self._content.read_range(offset, view)
        part_bytes = -(-len(view) // part_count)
        # Leaving the block waits for every part, also after an error: they write to the caller's buffer.
        with concurrent.futures.ThreadPoolExecutor(part_count) as executor:
            offsets = range(offset, offset + len(view), part_bytes)
            parts = [view[start - offset :][:part_bytes] for start in offsets]
            list(executor.map(self._content.read_range, offsets, parts))


def _allocate_buffer(size_bytes: int) -> memoryview:
    """A large buffer is a temporary file."""
    if size_bytes <= _MAXIMUM_RETAINED_BYTES:
        return memoryview(bytearray(size_bytes))
    with tempfile.TemporaryFile() as file:
        try:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
        except OSError as error:
            error.add_note(f"obt:// needs size_bytes={size_bytes} in {tempfile.gettempdir()}: set TMPDIR")
            raise
        return memoryview(mmap.mmap(file.fileno(), size_bytes))


class RemoteFile(io.BufferedReader):
    def __init__(self, pool: ConnectionPool, location: Location, name: str) -> None:
        super().__init__(RangeReader(pool, location, name))
        self.size = location.size_bytes

    def read(self, size: int | None = -1) -> bytes:
        """With a size, the base class reads straight into its result."""
        if size is None or not 0 <= size <= self.size:
            size = max(self.size - self.tell(), 0)
        return super().read(size)
