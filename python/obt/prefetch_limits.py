"""The sizes of a data set's parameters, and its default share of a node's storage."""

import contextlib
import os
import re

_SIZE_PATTERN = re.compile(r"([0-9.]+(?:e[0-9]+)?) *(?:([kmgt])(i?))?b?")
_share_indices: dict[
    str, int
] = {}  # By stream prefix, in the order in which the process created the data sets.


def parse_size(name: str, size: int | str | None) -> int | None:
    if size is None or (isinstance(size, int) and size >= 0):
        return size
    if match := _SIZE_PATTERN.fullmatch(str(size).strip().lower()):
        with contextlib.suppress(ValueError):
            return int(float(match[1]) * (1024 if match[3] else 1000) ** " kmgt".index(match[2] or " "))
    raise ValueError(f"{name}={size!r} is no size, such as 4096, '40GB' or '64 KiB'")


def allocate_share_index(stream_prefix: str) -> int:
    return _share_indices.setdefault(stream_prefix, len(_share_indices))


def compute_default_prefetch(capacity_bytes: int, share_index: int) -> int:
    """The shares 1/4, 1/12, 1/24 and so on add up to less than half, however many data sets follow."""
    divisor = 2 * (share_index + 1) * (share_index + 2) * int(os.environ.get("LOCAL_WORLD_SIZE", 1))
    size_bytes = capacity_bytes // divisor
    # The capacity follows the free disk space, and another limit would need new pulls.
    return size_bytes - size_bytes % (1 << max(size_bytes.bit_length() - 4, 0))
