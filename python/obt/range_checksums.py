"""Verifies a file from the ranges that its reader fetches anyway, once they cover nearly all of it."""

import bisect
import ctypes
import functools
import hashlib
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

_VERIFIED_COVERAGE = 0.9
_CHUNK_BYTES = 4 * 1024 * 1024
_CRC64_POLYNOMIAL = 0xC96C5795D7870F42  # Of CRC-64/XZ, reflected: bit 63 is the coefficient of x^0.

# Receives a range's offset and end, relative to the file.
RangeFetcher = Callable[[int, int], memoryview]


class Span(NamedTuple):
    """The tar entries around a member, relative to its first byte, and the archive's CRC-64 at both ends."""

    begin: int
    end: int
    begin_crc: int
    end_crc: int


@functools.cache
def _load_crc64() -> Callable[[object, int, int], int]:
    function = ctypes.CDLL("liblzma.so.5").lzma_crc64
    function.argtypes, function.restype = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
    return function


def _compute_crc64(view: memoryview, crc: int = 0) -> int:
    return _load_crc64()(ctypes.byref(ctypes.c_char.from_buffer(view)), len(view), crc)


def _multiply_polynomials(first: int, second: int) -> int:
    product = 0
    for bit in range(63, -1, -1):
        product ^= second * (first >> bit & 1)
        second = second >> 1 ^ _CRC64_POLYNOMIAL * (second & 1)
    return product


@functools.lru_cache(maxsize=1024)
def _compute_shift(size_bytes: int) -> int:
    """Returns x^(8 * size_bytes). crc(A + B) is crc(A) times that of B's size, plus crc(B)."""
    if size_bytes == 1:
        return 1 << 55
    lowest_bit = size_bytes & -size_bytes
    part_bytes = size_bytes // 2 if lowest_bit == size_bytes else lowest_bit
    return _multiply_polynomials(_compute_shift(part_bytes), _compute_shift(size_bytes - part_bytes))


def _fetch_chunks(fetch_range: RangeFetcher, offset: int, end: int) -> Iterator[memoryview]:
    return (fetch_range(start, min(start + _CHUNK_BYTES, end)) for start in range(offset, end, _CHUNK_BYTES))


class RangeChecksums:
    """With a `span`, ranges count in any order. Otherwise those that are out of order are fetched again."""

    def __init__(self, size_bytes: int, checksum: Span | str) -> None:
        """`checksum` is the file's span, or its SHA-256."""
        self._size_bytes = size_bytes
        self._checksum = checksum
        self._lock = threading.Lock()
        self._ranges: list[tuple[int, int, int]] = []  # Offset, end and CRC-64. Sorted and disjoint.
        self._covered_bytes = 0
        self._sha256 = hashlib.sha256()
        self._hashed_bytes = 0

    def add_fetched_range(self, offset: int, view: memoryview) -> None:
        """Any thread may call this."""
        with self._lock:
            index = max(bisect.bisect(self._ranges, (offset,)) - 1, 0)
            begin, end = offset, offset + len(view)
            while begin < end:
                next_begin, next_end, _ = self._ranges[index] if index < len(self._ranges) else (end, end, 0)
                if begin < next_begin:
                    next_end = min(next_begin, end)
                    part = view[begin - offset : next_end - offset]
                    crc = _compute_crc64(part) if isinstance(self._checksum, Span) else 0
                    self._ranges.insert(index, (begin, next_end, crc))
                    self._covered_bytes += len(part)
                begin, index = max(begin, next_end), index + 1

    def add_used_range(self, offset: int, view: memoryview) -> None:
        """The reader calls this in the order of its reads."""
        if isinstance(self._checksum, str) and offset <= self._hashed_bytes < offset + len(view):
            self._sha256.update(view[self._hashed_bytes - offset :])
            self._hashed_bytes = offset + len(view)

    def is_nearly_complete(self) -> bool:
        return self._covered_bytes >= _VERIFIED_COVERAGE * self._size_bytes

    def verify_file(self, fetch_range: RangeFetcher) -> bool:
        """Fetches what is missing, and returns whether the file is intact."""
        if isinstance(self._checksum, str):
            for chunk in _fetch_chunks(fetch_range, self._hashed_bytes, self._size_bytes):
                self.add_used_range(self._hashed_bytes, chunk)
            return self._sha256.hexdigest() == self._checksum
        offset, span_end, crc, expected_crc = self._checksum
        with self._lock:
            ranges = [*self._ranges, (span_end, span_end, 0)]
        for begin, end, range_crc in ranges:
            for chunk in _fetch_chunks(fetch_range, offset, begin):
                crc = _compute_crc64(chunk, crc)
            if end > begin:
                crc = _multiply_polynomials(crc, _compute_shift(end - begin)) ^ range_crc
            offset = end
        return crc == expected_crc
