#!/usr/bin/env python3
"""Measures what a mirror adds between two MinIO servers: requests, the delay of a release, and a failover."""

import argparse
import collections
import functools
import importlib
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/system"))
# The system tests have no type annotations.
pytest, s3_support, test_mirror = map(importlib.import_module, ("pytest", "s3_support", "test_mirror"))

IDLE_SECONDS = 10
SMALL_PUSH_COUNT = 20
LARGE_FILE_BYTES = 256 << 20
COPIED_FILE_BYTES = 1 << 30


def count_requests(store: Any, counts: collections.Counter[str], label: str) -> None:
    """Puts a proxy in front of `store`, which counts its requests in counts[label]."""
    proxy = s3_support.FaultyProxy(store.minio.port, [None])
    proxy.intercept_request = lambda request, body: counts.update([label])
    store.settings = store.settings.replace(str(store.minio.port), str(proxy.server_address[1]))


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def measure_requests(cluster: Any, counts: collections.Counter[str]) -> None:
    time.sleep(6)
    counts.clear()
    time.sleep(IDLE_SECONDS)
    idle_rates = {label: count / IDLE_SECONDS for label, count in counts.items()}
    print(
        "  idle requests a second and gateway:",
        {k: v / len(test_mirror.GATEWAYS) for k, v in idle_rates.items()},
    )
    counts.clear()
    seconds = measure_seconds(lambda: [cluster.publish_file(f"f{i}") for i in range(SMALL_PUSH_COUNT)])
    extra = {k: round((v - idle_rates.get(k, 0) * seconds) / SMALL_PUSH_COUNT, 1) for k, v in counts.items()}
    print("  requests for each lone small push:", extra)


def measure_delays(cluster: Any, has_mirror: bool) -> None:
    path = cluster.directory / "file"

    def push_file() -> None:
        cluster.run_command("sat-01", "push", path, "--stream", "t", "--wait")

    path.write_bytes(os.urandom(1000))
    print(f"  push --wait of 1 kB: {statistics.median(measure_seconds(push_file) for _ in range(21)):.3f} s")
    content = os.urandom(1 << 20)
    seconds = statistics.median(
        measure_seconds(functools.partial(cluster.put_shard, f"s{i}", content + bytes([i])))
        for i in range(11)
    )
    print(f"  put of 1 MiB: {seconds:.3f} s")
    for _ in range(3):
        path.write_bytes(os.urandom(LARGE_FILE_BYTES))
        print(f"  push --wait of {LARGE_FILE_BYTES >> 20} MiB: {measure_seconds(push_file):.2f} s")
    if has_mirror:
        cluster.primary.stop_serving()
        seconds = measure_seconds(
            lambda: (cluster.promote_store(cluster.mirror), cluster.publish_file("next"))
        )
        print(f"  promote, start empty gateways, and publish a push: {seconds:.2f} s")


def run_case(directory: Path, has_mirror: bool, counts_requests: bool) -> None:
    servers = [s3_support.MinioServer(directory / name, pytest.MonkeyPatch()) for name in "ab"]
    cluster = test_mirror.MirroredCluster(directory, servers)
    try:
        counts: collections.Counter[str] = collections.Counter()
        if counts_requests:
            count_requests(cluster.primary, counts, "primary")
            count_requests(cluster.mirror, counts, "mirror")
        cluster.attach_mirror(cluster.primary, cluster.mirror if has_mirror else None)
        cluster.start_nodes(*cluster.nodes)
        cluster.publish_file("first")
        measure_requests(cluster, counts) if counts_requests else measure_delays(cluster, has_mirror)
    finally:
        cluster.kill_nodes(*cluster.processes)
        for server in servers:
            server.kill_process()


def measure_copy_rate(directory: Path, uses_s3: bool) -> None:
    """The rate is that of one push, from its publication until its release."""
    servers: list[Any] = [
        s3_support.MinioServer(directory / name, pytest.MonkeyPatch()) if uses_s3 else None for name in "ab"
    ]
    cluster = test_mirror.MirroredCluster(directory, servers)
    try:
        test_mirror.start_with_mirror(cluster)
        (directory / "file").write_bytes(os.urandom(COPIED_FILE_BYTES))
        transfer_id = cluster.run_json("sat-01", "push", directory / "file", "--stream", "s")["id"]
        test_mirror.wait_until(lambda: cluster.get_status({"id": transfer_id}).get("state") == "visible")
        seconds = measure_seconds(lambda: cluster.run_command("sat-01", "wait", transfer_id))
        print(f"{'MinIO' if uses_s3 else 'Directories'}: {COPIED_FILE_BYTES / seconds / 1e6:.0f} MB/s")
    finally:
        cluster.kill_nodes(*cluster.processes)
        for server in servers if uses_s3 else []:
            server.kill_process()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--copy-rate", action="store_true", help="measure only the copy of one large push")
    if parser.parse_args().copy_rate:
        for uses_s3 in (False, True):
            with tempfile.TemporaryDirectory() as directory:
                measure_copy_rate(Path(directory), uses_s3)
        return
    for has_mirror in (False, True):
        print("With a mirror:" if has_mirror else "Without a mirror:", flush=True)
        for counts_requests in (True, False):
            with tempfile.TemporaryDirectory() as directory:
                run_case(Path(directory), has_mirror, counts_requests)


if __name__ == "__main__":
    main()
