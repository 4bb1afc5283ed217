#!/usr/bin/env python3
"""Measures puts, recompression, decoding in orbit and backhaul bytes of shards. See docs/benchmarks.md."""

import argparse
import filecmp
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from node_processes import OBT, ApiConnection, read_cpu_seconds, read_memory_mebibytes, start_lab_cluster
from scenario_files import TRANSFER_HEADER, format_node, write_contacts, write_lines

BINARY = Path(os.environ.get("OBT_BINARY", OBT))
GATEWAY = "archive-1"
SHARD_BYTES = 32 << 20


def run_json(node: str, *arguments: str) -> Any:
    return json.loads(subprocess.check_output([BINARY, *arguments, "--node", node, "--json"]))


def call_gateway(url: str, method: str, target: str, body: bytes = b"") -> Any:
    return json.loads(ApiConnection(url).send_request(method, target, [body]))


@contextmanager
def start_cluster(satellites: list[str], uplink_mbps: int) -> Iterator[str]:
    """Yields the gateway's dashboard URL."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        nodes = [format_node(satellite, "orbital") for satellite in satellites]
        nodes += [format_node("gs-01", "station"), format_node(GATEWAY, "archive")]
        write_lines(directory / "scenario.toml", ['name = "shards"', "seed = 1", "duration_s = 3600", *nodes])
        write_lines(directory / "transfers.csv", [TRANSFER_HEADER])
        write_contacts(directory, [f"{satellite},gs-01,0,3600,300,{uplink_mbps}" for satellite in satellites])
        with start_lab_cluster(BINARY, directory, directory / "run") as cluster_path:
            os.environ["OBT_CLUSTER"] = str(cluster_path)
            time.sleep(3)
            yield run_json(GATEWAY, "dashboard")["url"]


def measure_puts(url: str, shards: list[bytes]) -> list[int]:
    """Returns the payload sizes."""

    def put_shard(index: int) -> int:
        return int(call_gateway(url, "POST", f"/v1/shards?name=text/{index}", shards[index])["payload_bytes"])

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(shards)) as pool:
        results = pool.map(put_shard, range(len(shards)))
        time.sleep(0.5)
        small_start_time = time.monotonic()
        call_gateway(url, "POST", "/v1/shards?name=small", shards[0][:20_000])
        small_put_s = time.monotonic() - small_start_time
        payload_sizes = list(results)
    rate = len(shards) * SHARD_BYTES / (time.monotonic() - start_time) / 1e6
    print(f"put: {rate:.0f} MB/s, payload_bytes={sum(payload_sizes)}, 20 kB beside it: {small_put_s:.3f} s")
    return payload_sizes


def measure_recompression(payload_sizes: list[int]) -> None:
    """The time includes up to 10 s until the gateway lists the jobs."""
    start_time = time.monotonic()
    sizes = payload_sizes
    while any(size == put_size for size, put_size in zip(sizes, payload_sizes, strict=True)):
        time.sleep(0.2)
        sizes = [shard["payload_bytes"] for shard in run_json(GATEWAY, "shards", "text/")["shards"]]
    size_bytes = len(sizes) * SHARD_BYTES
    rate = size_bytes / (time.monotonic() - start_time) / 1e6
    print(f"recompression: {rate:.1f} MB/s, ratio {size_bytes / sum(sizes):.2f}")


def pull_shards(satellite: str, names: list[str]) -> None:
    for transfer in [run_json(satellite, "pull", name, "--stream", "shards") for name in names]:
        run_json(satellite, "wait", transfer["id"])


def measure_text(corpus: bytes, is_put_only: bool) -> None:
    shard_count = 2 * len(os.sched_getaffinity(0))
    with start_cluster(["sat-01"], uplink_mbps=400) as url:
        shards = [corpus[index << 16 :][:SHARD_BYTES] for index in range(shard_count)]
        payload_sizes = measure_puts(url, shards)
        if is_put_only:
            return
        measure_recompression(payload_sizes)
        start_time = time.monotonic()
        pull_shards("sat-01", [f"text/{index}" for index in range(shard_count)])
        print(f"pull: {shard_count * SHARD_BYTES / (time.monotonic() - start_time) / 1e6:.1f} MB/s")


def measure_backhaul() -> None:
    satellites = [f"sat-{index + 1:02}" for index in range(24)]
    names, size_bytes = [f"random/{index}" for index in range(4)], 4_000_000
    with start_cluster(satellites, uplink_mbps=20) as url, ThreadPoolExecutor(len(satellites)) as pool:
        for name in names:
            call_gateway(url, "POST", f"/v1/shards?name={name}", os.urandom(size_bytes))
        list(pool.map(lambda satellite: pull_shards(satellite, names), satellites))
        sent_bytes = sum(link["sent_bytes"] for link in call_gateway(url, "GET", "/v1/links")["links"])
    print(f"backhaul bytes for each distinct byte: {sent_bytes / len(names) / size_bytes:.2f}")


def find_node_process(node: str) -> int:
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if {"serve", node, os.environ["OBT_CLUSTER"]} <= set(
                path.read_text(errors="replace").split("\0")
            ):
                return int(path.parent.name)
    raise LookupError(f"no process serves {node}")


def measure_format(path: Path) -> None:
    """The shard's name is the file's extensions, so `new.jsonl.gz` replaces an earlier `old.jsonl.gz`."""
    gateway, satellite = find_node_process(GATEWAY), find_node_process("sat-01")
    name, size_bytes = "shard" + "".join(path.suffixes), path.stat().st_size
    gateway_start_s = read_cpu_seconds(gateway)
    put_bytes = run_json(GATEWAY, "put", str(path), name)["payload_bytes"]
    while list(Path(os.environ["OBT_CLUSTER"]).parent.glob("archive/shards/jobs/*")):
        time.sleep(0.2)
    gateway_s = read_cpu_seconds(gateway) - gateway_start_s
    start_time, satellite_start_s = time.monotonic(), read_cpu_seconds(satellite)
    transfer = run_json("sat-01", "pull", name, "--stream", "shards", "--wait")
    pull_s, satellite_s = time.monotonic() - start_time, read_cpu_seconds(satellite) - satellite_start_s
    if not filecmp.cmp(path, transfer["path"], shallow=False):
        raise RuntimeError(f"{transfer['path']} differs from {path}")
    payload_bytes = transfer["payload_bytes"]
    print(
        f"{path.name}: ratio {size_bytes / put_bytes:.2f} after put,",
        f"{size_bytes / payload_bytes:.3f} pulled;",
        f"gateway {size_bytes / gateway_s / 1e6:.2f} MB/s a core;",
        f"orbit {8e-6 * payload_bytes / satellite_s:.1f} Mbit/s a core; pull {pull_s:.1f} s;",
        "peak MiB {:.0f} and {:.0f}".format(
            *(read_memory_mebibytes(node, "VmHWM") for node in (gateway, satellite))
        ),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["put", "pull", "backhaul", "formats"])
    parser.add_argument("files", nargs="*", type=Path, help="The shards, for formats")
    parser.add_argument("--prose", type=Path, help="At least 40 MB of text, for put and pull")
    arguments = parser.parse_args()
    if arguments.case == "backhaul":
        measure_backhaul()
    elif arguments.case == "formats":
        with start_cluster(["sat-01"], uplink_mbps=400):
            for path in arguments.files:
                measure_format(path)
    elif arguments.prose:
        measure_text(arguments.prose.read_bytes(), is_put_only=arguments.case == "put")
    else:
        parser.error(f"{arguments.case} needs --prose")


if __name__ == "__main__":
    main()
