#!/usr/bin/env python3
"""Measures push rates, then the latency of queries with many transfers on record, on a lab cluster."""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from node_processes import OBT, REPOSITORY, ApiConnection, start_lab_cluster

BINARY = Path(os.environ.get("OBT_BINARY", OBT))
CONNECTION_COUNT = 8
SERIAL_PUSH_COUNT = 2000


def run_command(node: str, *arguments: str) -> bytes:
    return subprocess.run([BINARY, *arguments, "--node", node], capture_output=True, check=True).stdout


def open_connection(node: str) -> ApiConnection:
    return ApiConnection(run_command(node, "dashboard").decode())


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


def measure_small_pushes(push_count: int, connection_count: int) -> None:
    def push_files(index: int) -> None:
        target = f"/v1/pushes?stream=s{index}&name=small.bin"
        connection, content = open_connection("sat-01"), os.urandom(1000)
        for _ in range(push_count // connection_count):
            connection.send_request("POST", target, [content])

    with ThreadPoolExecutor(connection_count) as pool:
        seconds = measure_seconds(lambda: list(pool.map(push_files, range(connection_count))))
    print(f"1 kB pushes on {connection_count} connections: {push_count / seconds:.0f}/s", flush=True)


def measure_large_push(path: Path, size_bytes: int) -> None:
    path.touch()
    os.truncate(path, size_bytes)
    subprocess.run(["cat", path], stdout=subprocess.DEVNULL, check=True)  # Fills the page cache.
    start = os.times()
    seconds = measure_seconds(lambda: run_command("sat-01", "push", str(path), "--stream", "large"))
    end = os.times()
    cpu_seconds = end.children_user + end.children_system - start.children_user - start.children_system
    gigabytes = size_bytes / 1e9
    print(f"large push: {gigabytes / seconds:.2f} GB/s, client {cpu_seconds / gigabytes:.2f} CPU s/GB")


def measure_queries() -> None:
    connection = open_connection("archive-1")
    queries: dict[str, Callable[[], object]] = {}
    for command in ("status", "status --json", "ls", "ls --json"):
        queries[f"obt {command}"] = partial(run_command, "archive-1", *command.split())
    for target in ("/v1/overview", "/metrics"):
        queries[f"GET {target}"] = partial(connection.send_request, "GET", target)
    for label, query in queries.items():
        milliseconds = sorted(1000 * measure_seconds(query) for _ in range(9))
        print(f"{label}: median {milliseconds[4]:.0f} ms, maximum {milliseconds[-1]:.0f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--transfer-count", type=int, default=100_000)
    parser.add_argument("--large-bytes", type=int, default=900_000_000)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
        with start_lab_cluster(BINARY, REPOSITORY / "scenarios/interactive", Path(directory)) as cluster_file:
            os.environ["OBT_CLUSTER"] = str(cluster_file)
            measure_small_pushes(SERIAL_PUSH_COUNT, 1)
            measure_small_pushes(arguments.transfer_count, CONNECTION_COUNT)
            while b"Unfinished" in run_command("sat-01", "status"):
                time.sleep(1)
            measure_queries()
            measure_large_push(Path(directory) / "large.bin", arguments.large_bytes)


if __name__ == "__main__":
    main()
