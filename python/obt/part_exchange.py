"""Copies one rank of a checkpoint to the job's other disks, over the job's network instead of the uplink."""

from collections.abc import Iterator
from pathlib import Path

from .client import ObtError
from .files import Part, list_files
from .ranks import Ranks

_CHUNK_BYTES = 16 * 2**20

# A file's name and its next bytes; the source's error; or None at the end.
_Message = tuple[str, bytes] | ObtError | None


def _read_messages(part: Part) -> Iterator[_Message]:
    try:
        for name in part.files:
            with (part.path / name).open("rb") as file:
                yield name, file.read(_CHUNK_BYTES)
                while chunk := file.read(_CHUNK_BYTES):
                    yield name, chunk
        if not part.files.items() <= list_files(part.path).items():
            raise OSError(f"{part.path} has changed")
    except OSError as error:
        yield ObtError(f"cannot restore: {error}")


def broadcast_part(ranks: Ranks, source_rank: int, part: Part | None, directory: Path | None) -> Part | None:
    """All ranks call this, and source_rank passes `part`. A rank that passes `directory` gets a copy."""
    name = ranks.broadcast_value(part and part.path.name, source_rank)
    path = directory and directory / str(name)
    messages = _read_messages(part) if part else iter(())
    write_error = None
    while message := ranks.broadcast_value(next(messages, None), source_rank):
        if isinstance(message, ObtError):
            raise message
        if path and not write_error:
            try:
                (path / message[0]).parent.mkdir(parents=True, exist_ok=True)
                with (path / message[0]).open("ab") as file:
                    file.write(message[1])
            except OSError as error:  # The other ranks continue, so this one must keep receiving.
                write_error = f"cannot restore: {error}"
    if first_error := next(filter(None, ranks.gather_values(write_error)), None):
        raise ObtError(first_error)
    return Part(path, list_files(path)) if path else None
