"""Measures the limits of this machine, by which end_rates.py divides. Rates are in GB/s unless stated."""

import hashlib
import mmap
import multiprocessing
import os
import socket
import struct
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MEBIBYTE = 1 << 20
DISK_BLOCK_BYTES = 8 * MEBIBYTE
DISK_BLOCK_COUNT = 128
DISK_THREAD_COUNT = 4
RENAME_COUNT = 500
UDP_SEGMENT, UDP_GRO = 103, 104  # Linux socket options that Python does not name.
UDP_PAYLOAD_BYTES = 1472
UDP_SECONDS = 2


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


def read_steal_seconds(cores: Sequence[int]) -> float:
    """Returns the time for which the hypervisor has withheld `cores`."""
    names = {f"cpu{core}" for core in cores}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[8]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


def measure_sha256_rate() -> float:
    """Of one stream."""
    content = os.urandom(MEBIBYTE) * 512
    return len(content) / 1e9 / min(measure_seconds(lambda: hashlib.sha256(content)) for _ in range(3))


def measure_disk_rates(directory: Path) -> dict[str, float]:
    """Returns "write", which includes a final sync, and "read". Both bypass the page cache."""
    block = mmap.mmap(-1, DISK_BLOCK_BYTES)
    block.write(os.urandom(DISK_BLOCK_BYTES))
    offsets = range(0, DISK_BLOCK_COUNT * DISK_BLOCK_BYTES, DISK_BLOCK_BYTES)
    descriptor = os.open(directory, os.O_RDWR | os.O_TMPFILE | os.O_DIRECT)
    os.posix_fallocate(descriptor, 0, offsets.stop)

    def measure_rate(transfer_block: Callable[[int, list[mmap.mmap], int], int]) -> float:
        start_time = time.monotonic()
        with ThreadPoolExecutor(DISK_THREAD_COUNT) as executor:
            size_bytes = sum(
                executor.map(lambda offset: transfer_block(descriptor, [block], offset), offsets)
            )
        os.fdatasync(descriptor)
        return size_bytes / 1e9 / (time.monotonic() - start_time)

    rates = {"write": measure_rate(os.pwritev), "read": measure_rate(os.preadv)}
    os.close(descriptor)
    return rates


def measure_rename_rate(directory: Path) -> float:
    """Returns durable renames a second. Ordered publication needs one for each file."""
    (directory / "0").touch()
    descriptor = os.open(directory, os.O_RDONLY)
    start_time = time.monotonic()
    for index in range(RENAME_COUNT):
        os.rename(directory / str(index), directory / str(index + 1))
        os.fsync(descriptor)
    os.close(descriptor)
    return RENAME_COUNT / (time.monotonic() - start_time)


def send_datagrams(address: tuple[str, int]) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, UDP_PAYLOAD_BYTES)
        sender.connect(address)
        batch, end_time = bytes(44 * UDP_PAYLOAD_BYTES), time.monotonic() + UDP_SECONDS
        while time.monotonic() < end_time:
            sender.send(batch)


def measure_udp_rate() -> float:
    """Of one GSO sender and one GRO receiver on the loopback interface, at an MTU of 1,500."""
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * MEBIBYTE)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 500_000))
        receiver.bind(("127.0.0.1", 0))
        sender = multiprocessing.Process(target=send_datagrams, args=(receiver.getsockname(),))
        sender.start()
        buffer, received_bytes = bytearray(65536), 0
        try:
            while True:
                received_bytes += receiver.recv_into(buffer)
        except BlockingIOError:
            sender.join()
    return received_bytes / 1e9 / UDP_SECONDS
