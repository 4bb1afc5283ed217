#!/usr/bin/env python3
"""Prints the CPU and memory use of each role's nodes in a fleet that has no pass and no pending transfer."""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from node_processes import OBT, read_memory_mebibytes, start_lab_cluster
from scenario_files import TRANSFER_HEADER, format_node, write_contacts, write_lines

SETTLING_SECONDS = 10
TRAFFIC_SECONDS = 30
SMALL_FILE_BYTES = 4096
LARGE_FILE_BYTES = 20_000_000
MEASUREMENT_SECONDS = 16  # Two keep-alive periods of a dormant contact.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orbital-count", type=int, default=1024)
    parser.add_argument("--station-count", type=int, default=128)
    parser.add_argument("--archive-count", type=int, default=8)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--s3", nargs=2, metavar=("STORE", "ENDPOINT"), help="default: a directory store")
    parser.add_argument(
        "--push-count", type=int, default=0, help="files that each orbital node pushes before it is idle"
    )
    return parser.parse_args()


def write_scenario(
    directory: Path, names_by_role: dict[str, list[str]], arguments: argparse.Namespace
) -> None:
    """Plans eight passes for each orbital node after the measurement, and one before it for any pushes."""
    nodes = [format_node(name, role) for role, names in names_by_role.items() for name in names]
    archive = '[archive]\nstore = "{}"\nendpoint = "{}"'.format(*arguments.s3) if arguments.s3 else ""
    write_lines(directory / "scenario.toml", ['name = "idle"', "duration_s = 2000", archive, *nodes])
    stations = names_by_role["station"]
    windows = [
        f"{name},{stations[(index + start) % len(stations)]},{start},{start + 50},600,20"
        for index, name in enumerate(names_by_role["orbital"])
        for start in range(1000, 1800, 100)
    ]
    if arguments.push_count:
        windows += [
            f"{name},{stations[index % len(stations)]},0,{TRAFFIC_SECONDS},40,2"
            for index, name in enumerate(names_by_role["orbital"])
        ]
    write_contacts(directory, windows)
    pushes = [
        f"0,{name},push,results,{SMALL_FILE_BYTES if index else LARGE_FILE_BYTES}"
        for name in names_by_role["orbital"]
        for index in range(arguments.push_count)
    ]
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *pushes])


def wait_for_pushes(output_directory: Path, arguments: argparse.Namespace) -> None:
    time.sleep(TRAFFIC_SECONDS)
    options = ["--cluster", str(output_directory / "cluster.toml"), "--node", "archive-1", "--json"]
    listing = json.loads(subprocess.check_output([arguments.binary, "ls", "--limit", "0", *options]))
    visible_count = len(listing["files"])
    expected_count = arguments.push_count * arguments.orbital_count
    if visible_count != expected_count:
        raise RuntimeError(
            f"{visible_count} of {expected_count} pushes are visible after {TRAFFIC_SECONDS} s"
        )


def read_process_id(output_directory: Path, node_name: str) -> int:
    return int((output_directory / "run" / f"{node_name}.pid").read_text())


def read_thread_cpu_seconds(process_id: int) -> float:
    """Counts only live threads, but in nanoseconds rather than clock ticks."""
    paths = Path(f"/proc/{process_id}").glob("task/*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_processes(ids_by_role: dict[str, list[int]]) -> None:
    initial = {pid: read_thread_cpu_seconds(pid) for ids in ids_by_role.values() for pid in ids}
    time.sleep(MEASUREMENT_SECONDS)
    for role, ids in ids_by_role.items():
        cpu = [100 * (read_thread_cpu_seconds(pid) - initial[pid]) / MEASUREMENT_SECONDS for pid in ids]
        memory = [read_memory_mebibytes(pid, "VmRSS") for pid in ids]
        anonymous_memory = [read_memory_mebibytes(pid, "RssAnon") for pid in ids]
        print(
            f"idle {role}: CPU median {statistics.median(cpu):.3f}% maximum {max(cpu):.3f}%, "
            f"MiB median {statistics.median(memory):.1f} maximum {max(memory):.1f}, "
            f"anonymous MiB median {statistics.median(anonymous_memory):.1f}"
        )


def main() -> None:
    arguments = parse_arguments()
    names_by_role = {
        role: [f"{role}-{index + 1}" for index in range(getattr(arguments, f"{role}_count"))]
        for role in ("orbital", "station", "archive")
    }
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=OBT.parent) as directory:
        write_scenario(Path(directory), names_by_role, arguments)
        output_directory = Path(directory) / "output"
        with start_lab_cluster(arguments.binary, Path(directory), output_directory):
            if arguments.push_count:
                wait_for_pushes(output_directory, arguments)
            time.sleep(SETTLING_SECONDS)
            measure_processes(
                {
                    role: [read_process_id(output_directory, name) for name in names]
                    for role, names in names_by_role.items()
                }
            )


if __name__ == "__main__":
    main()
