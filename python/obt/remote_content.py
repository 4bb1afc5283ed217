"""Fetches verified ranges of a file of the archive, or of a member of a directory."""

import collections
import contextlib
import http
import http.client
import itertools
import os
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from .client import ObtError
from .connection import ApiError, Connection, Endpoint
from .range_checksums import Span, SpanChecksums

_CHUNK_BYTES = 1024 * 1024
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
        except BaseException:
            connection.close()
            raise
        idle_connections.append(connection)

    def __del__(self) -> None:
        for connection in self._idle_connections[os.getpid()]:
            connection.close()


@dataclass(frozen=True)
class Location:
    """A range of content that cannot change: the node answers for no other than that with `span.sha256`."""

    api_path: str
    offset: int
    size_bytes: int
    span: Span  # It contains the range.
    query: dict[str, object] = field(default_factory=dict)
    is_seekable: bool = True  # Otherwise the node may decode the content from its start for each request.


class RemoteContent:
    """Any thread may use it. What a method has delivered is verified only once that method returns."""

    def __init__(self, pool: ConnectionPool, location: Location, name: str) -> None:
        self._pool = pool
        self._location = location
        self._name = name
        self._checksums = SpanChecksums(location.span)

    def has_block_checksums(self) -> bool:
        """Until then, each read fetches the whole span."""
        return self._checksums.block_crcs is not None

    def read_range(self, offset: int, *views: memoryview) -> None:
        """Fills `views` with consecutive bytes."""
        chunks = (
            view[start:][:_CHUNK_BYTES] for view in views for start in range(0, len(view), _CHUNK_BYTES)
        )
        self._read_chunks(offset, sum(map(len, views)), chunks)

    def copy_content(self, write_chunk: Callable[[memoryview], object]) -> None:
        def generate_chunks() -> Iterator[memoryview]:
            for chunk in _reuse_buffer(self._location.size_bytes):
                yield chunk
                write_chunk(chunk)

        self._read_chunks(0, self._location.size_bytes, generate_chunks())

    def _read_chunks(self, offset: int, size_bytes: int, chunks: Iterable[memoryview]) -> None:
        begin = self._location.offset + offset
        end = begin + size_bytes
        verifier = self._checksums.create_verifier(begin, end)
        chunks = itertools.chain(
            _reuse_buffer(begin - verifier.begin), chunks, _reuse_buffer(verifier.end - end)
        )
        self._receive_range(verifier.begin, verifier.end, chunks, verifier.append_bytes)
        if not verifier.verify_range():
            raise ObtError(f"{self._name} is corrupt in the archive: its checksum differs")

    def _receive_range(
        self, offset: int, end: int, chunks: Iterable[memoryview], handle_chunk: Callable[[memoryview], None]
    ) -> None:
        """Continues at the same offset when the connection breaks."""
        response, failure_count = None, 0
        with self._pool.borrow_connection() as connection:
            for chunk in chunks:
                view = chunk
                while view:
                    response = response or self._request_range(connection, offset, end)
                    with contextlib.suppress(OSError, http.client.HTTPException):
                        while view and (size_bytes := response.readinto(view)):
                            view, offset, failure_count = view[size_bytes:], offset + size_bytes, 0
                    if view:
                        connection.close()
                        response, failure_count = None, failure_count + 1
                    if failure_count > _MAXIMUM_FAILURE_COUNT:
                        raise ObtError(f"the node cannot read {self._name} at offset {offset} of its object")
                handle_chunk(chunk)
            if response and not response.isclosed():
                connection.close()

    def _request_range(self, connection: Connection, offset: int, end: int) -> http.client.HTTPResponse:
        location = self._location
        headers = {"Range": f"bytes={offset}-{end - 1}", "If-Match": f'"{location.span.sha256}"'}
        try:
            response = connection.open_response("GET", location.api_path, location.query, headers=headers)
        except ApiError as error:
            if error.status != http.HTTPStatus.NOT_FOUND:
                raise
            raise FileNotFoundError(str(error)) from None
        if response.status != http.HTTPStatus.PARTIAL_CONTENT:
            raise ObtError(f"a proxy before {connection.endpoint.url} ignores the Range header")
        return response


def _reuse_buffer(size_bytes: int) -> Iterator[memoryview]:
    """Yields views of one buffer, with size_bytes in total."""
    view = memoryview(bytearray(min(size_bytes, _CHUNK_BYTES)))
    for offset in range(0, size_bytes, _CHUNK_BYTES):
        yield view[: size_bytes - offset]
