"""Seeded file contents, and digests that do not depend on the product's manifests or tar format."""

import hashlib
import random
import stat
import tarfile
from collections.abc import Iterable
from pathlib import Path
from typing import IO

CHUNK_BYTES = 1 << 20
SEGMENT_BYTES = 16 << 10
DIRECTORY_SUFFIX = ".dir"
BOUNDARY_SIZES = [size + offset for size in (1, SEGMENT_BYTES, 256 << 10, 8 << 20) for offset in (-1, 0, 1)]
RANDOM_POOL = memoryview(random.Random(0).randbytes(16 * CHUNK_BYTES))


def draw_size(generator: random.Random, maximum_bytes: int) -> int:
    """Draws a boundary of the formats, a small file or a large file."""
    sizes = [
        generator.choice(BOUNDARY_SIZES),
        int(CHUNK_BYTES ** generator.random()),
        int(maximum_bytes * generator.random() ** 2),
    ]
    return min(maximum_bytes, generator.choices(sizes, weights=(10, 85, 5))[0])


def draw_content(generator: random.Random, size_bytes: int) -> list[memoryview]:
    """Returns slices of RANDOM_POOL at random offsets, which cost neither memory nor a copy."""
    chunks = []
    for position in range(0, size_bytes, CHUNK_BYTES):
        offset = generator.randrange(len(RANDOM_POOL) - CHUNK_BYTES)
        chunks.append(RANDOM_POOL[offset : offset + min(CHUNK_BYTES, size_bytes - position)])
    return chunks


def write_tree(directory: Path, contents_by_name: dict[str, bytes], has_executable: bool) -> None:
    (directory / "empty").mkdir(parents=True)
    (directory / "shards").mkdir()
    (directory / ".metadata").touch()
    for name, content in contents_by_name.items():
        (directory / "shards" / name).write_bytes(content)
    if has_executable:
        (directory / "restore.sh").touch(0o755)


def hash_chunks(chunks: Iterable[bytes | memoryview]) -> str:
    digest = hashlib.sha256()
    for chunk in chunks:
        digest.update(chunk)
    return digest.hexdigest()


def hash_stream(stream: IO[bytes]) -> str:
    return hash_chunks(iter(lambda: stream.read(CHUNK_BYTES), b""))


def describe_file(digest: str, mode: int) -> str:
    return f"{digest} executable={bool(mode & stat.S_IXUSR)}"


def hash_tree_entries(descriptions_by_path: dict[str, str]) -> str:
    return hash_chunks([repr(sorted(descriptions_by_path.items())).encode()])


def hash_path(path: Path) -> str:
    """Returns a file's SHA-256, or a digest of a directory's names, contents and executable bits."""
    if path.is_dir():
        return hash_tree_entries(
            {
                str(entry.relative_to(path)): (
                    "" if entry.is_dir() else describe_file(hash_path(entry), entry.stat().st_mode)
                )
                for entry in path.rglob("*")
            }
        )
    with path.open("rb") as file:
        return hash_stream(file)


def hash_tar(stream: IO[bytes]) -> str:
    """Equals hash_path() of the unpacked archive."""
    descriptions_by_path = {}
    with tarfile.open(fileobj=stream, mode="r|") as archive:
        for member in archive:
            file = archive.extractfile(member)
            descriptions_by_path[member.name] = describe_file(hash_stream(file), member.mode) if file else ""
    return hash_tree_entries(descriptions_by_path)
