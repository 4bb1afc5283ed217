"""Measures a gateway's start-up, memory and query times for each number of files in its catalog.

cmake --build build --target obt catalog_benchmark
python3 benchmarks/catalog_queries.py 200000 10000000
"""

import argparse
import json
import re
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"
OBT = BUILD_DIRECTORY / "obt"
QUERIES = (
    "status?limit=100",
    "status?limit=10000",
    "status?state=refused",
    "status?node=sat-48&limit=1000",
    "status?stream=stream-100&limit=1000",
    "status?name=step-7.safetensors&limit=1000",
    f"status?limit=1000&before={5000:016x}{0:016x}",
    "events?limit=1000",
    "files?limit=1000",
    "files?node=sat-01&stream=stream-1&sequence=1",
    "files?node=sat-01&stream=stream-1&sequence=latest",
)


def run_client(directory: Path, *arguments: str) -> subprocess.CompletedProcess[bytes]:
    options = ["--json", "--cluster", str(directory / "cluster.toml"), "--node", "archive-1"]
    return subprocess.run([OBT, *arguments, *options], capture_output=True, check=False)


def find_free_address(_: re.Match[str]) -> str:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f'"127.0.0.1:{probe.getsockname()[1]}"'


def print_times(label: str, operation: Callable[[], object]) -> None:
    times_ms = []
    for _ in range(5):
        start_time = time.monotonic()
        operation()
        times_ms.append(1000 * (time.monotonic() - start_time))
    print(f"  {label[:52]:52} {sorted(times_ms)[2]:4.0f} ms, worst {max(times_ms):4.0f}")


def measure_queries(directory: Path) -> None:
    url, token = json.loads(run_client(directory, "dashboard").stdout)["url"].split("#token=")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {token}")]

    def send_query(query: str) -> bytes:
        return bytes(opener.open(f"{url}v1/{query}").read())

    # A listing checks that its files exist.
    for file in (
        json.loads(send_query("status?limit=2000"))["transfers"] + json.loads(send_query("events"))["events"]
    ):
        Path(file["path"]).parent.mkdir(parents=True)
        Path(file["path"]).touch()
    for query in QUERIES:
        print_times(query, partial(send_query, query))
    print_times(
        "obt ls --limit 1000", lambda: run_client(directory, "ls", "--limit", "1000").check_returncode()
    )


def measure_gateway(directory: Path, file_count: int) -> None:
    cluster_file = directory / "cluster.toml"
    subprocess.run([OBT, "init", directory], capture_output=True, check=True)
    cluster_file.write_text(re.sub(r'"[\d.]+:\d+"', find_free_address, cluster_file.read_text()))
    run_client(directory, "keygen").check_returncode()
    (directory / "archive/records/sat-01").mkdir(parents=True)
    data_directory = directory / "data/archive-1"
    data_directory.mkdir(parents=True)
    start_time = time.monotonic()
    subprocess.run([BUILD_DIRECTORY / "catalog_benchmark", str(file_count), data_directory], check=True)
    size_mb = (data_directory / "catalog.sqlite").stat().st_size / 1e6
    print(f"{file_count} files: filled in {time.monotonic() - start_time:.0f} s, {size_mb:.0f} MB")
    start_time = time.monotonic()
    command = [str(OBT), "serve", "--cluster", str(cluster_file), "--node", "archive-1"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as gateway:
        try:
            while run_client(directory, "status", "--limit", "1").returncode != 0:
                assert gateway.poll() is None, f"the gateway exited with {gateway.returncode}"
            print(f"  start-up {time.monotonic() - start_time:.2f} s")
            measure_queries(directory)
            print(" ", *re.findall(r"Vm(?:HWM|RSS).*", Path(f"/proc/{gateway.pid}/status").read_text()))
        finally:
            gateway.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file_counts", nargs="+", type=int)
    for count in parser.parse_args().file_counts:
        with tempfile.TemporaryDirectory() as temporary_directory:
            measure_gateway(Path(temporary_directory), count)
