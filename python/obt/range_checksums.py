"""Verifies ranges of the archive's files. See journal/member-reads.md.

The archive has one checksum for a whole file or tar entry. The first read of it therefore covers all of it,
and records the running CRC-64 at every block. Later reads cover only whole blocks.
"""

import array
import collections
import ctypes
import functools
import hashlib
from collections.abc import Callable
from typing import NamedTuple

_BLOCK_BYTES = 64 * 1024
_CACHED_SPAN_COUNT = 1024


class Span(NamedTuple):
    """A range of the content with `sha256`, and that content's running CRC-64 at both of its ends.

    Without end_crc, the range is the whole content, and `sha256` verifies it.
    """

    sha256: str
    begin: int
    end: int
    begin_crc: int = 0
    end_crc: int | None = None


# The CRC at the begin and at the end of each block, for the spans that this process has verified last.
_block_crcs: collections.OrderedDict[Span, "array.array[int]"] = collections.OrderedDict()


@functools.cache
def _load_crc64() -> Callable[[object, int, int], int]:
    function = ctypes.CDLL("liblzma.so.5").lzma_crc64
    function.argtypes, function.restype = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
    return function


def _compute_crc64(view: memoryview, crc: int) -> int:
    return _load_crc64()(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view), crc)


class SpanChecksums:
    """Any thread may use it."""

    def __init__(self, span: Span) -> None:
        self.span = span
        self.block_crcs = _block_crcs.get(span)

    def create_verifier(self, begin: int, end: int) -> "BlockVerifier | SpanVerifier":
        """Append the verifier's range to it, which contains [begin, end), and then call verify_range()."""
        if self.block_crcs is None:
            return SpanVerifier(self)
        return BlockVerifier(self.span, self.block_crcs, begin, end)

    def store_block_crcs(self, block_crcs: "array.array[int]") -> None:
        self.block_crcs = _block_crcs[self.span] = block_crcs
        if len(_block_crcs) > _CACHED_SPAN_COUNT:
            _block_crcs.popitem(last=False)


class SpanVerifier:
    def __init__(self, checksums: SpanChecksums) -> None:
        self._checksums = checksums
        self._span = span = checksums.span
        self.begin, self.end = span.begin, span.end
        self._size_bytes = 0
        self._block_crcs = array.array("Q", [span.begin_crc])
        self._sha256 = hashlib.sha256()

    def append_bytes(self, view: memoryview) -> None:
        if self._span.end_crc is None:
            self._sha256.update(view)
        while view:
            if self._size_bytes % _BLOCK_BYTES == 0:
                self._block_crcs.append(self._block_crcs[-1])
            part = view[: _BLOCK_BYTES - self._size_bytes % _BLOCK_BYTES]
            self._block_crcs[-1] = _compute_crc64(part, self._block_crcs[-1])
            self._size_bytes += len(part)
            view = view[len(part) :]

    def verify_range(self) -> bool:
        if self._span.end_crc is None:
            is_intact = self._sha256.hexdigest() == self._span.sha256
        else:
            is_intact = self._block_crcs[-1] == self._span.end_crc
        if is_intact:
            self._checksums.store_block_crcs(self._block_crcs)
        return is_intact


class BlockVerifier:
    def __init__(self, span: Span, block_crcs: "array.array[int]", begin: int, end: int) -> None:
        begin_index, end_index = (begin - span.begin) // _BLOCK_BYTES, -((span.begin - end) // _BLOCK_BYTES)
        self.begin = span.begin + begin_index * _BLOCK_BYTES
        self.end = min(span.begin + end_index * _BLOCK_BYTES, span.end)
        self._crc, self._expected_crc = block_crcs[begin_index], block_crcs[end_index]

    def append_bytes(self, view: memoryview) -> None:
        self._crc = _compute_crc64(view, self._crc)

    def verify_range(self) -> bool:
        return self._crc == self._expected_crc
