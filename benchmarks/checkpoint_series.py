#!/usr/bin/env python3
"""Pushes checkpoints in order through a running cluster, and prints what each costs.

Two stations take turns, with 5% loss and 30 ms of delay. Each checkpoint is pushed once the previous one is
visible, and its files are then compared by SHA-256.
"""

import argparse
import hashlib
import json
import os
import subprocess
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from node_processes import (
    OBT,
    REPOSITORY,
    ApiConnection,
    read_cpu_seconds,
    read_memory_mebibytes,
    start_lab_cluster,
    wait_until,
)
from scenario_files import TRANSFER_HEADER, format_node, read_rows, write_contacts, write_lines

ROLES = {"sat": "orbital", "gs-0": "station", "gs-1": "station", "archive": "archive"}
PASS_SECONDS = 8
PASS_PERIOD_SECONDS = 9
PASS_COUNT = 400


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoints", type=Path, nargs="+", help="files or directories")
    parser.add_argument("--mbps", type=float, default=1200, help="the downlink rate")
    parser.add_argument("--cores", type=int, default=4, help="for the orbital node and its client together")
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    return parser.parse_args()


def write_scenario(directory: Path, downlink_mbps: float) -> None:
    settings = [
        'name = "checkpoints"',
        "seed = 1",
        f"duration_s = {PASS_COUNT * PASS_PERIOD_SECONDS}",
        "drain_s = 0",
    ]
    write_lines(directory / "scenario.toml", settings + [format_node(*node) for node in ROLES.items()])
    starts = range(0, PASS_COUNT * PASS_PERIOD_SECONDS, PASS_PERIOD_SECONDS)
    write_contacts(
        directory,
        [
            f"sat,gs-{index % 2},{start},{start + PASS_SECONDS},{downlink_mbps},20"
            for index, start in enumerate(starts)
        ],
    )
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER])


def hash_files(path: Path) -> list[str]:
    if path.is_dir():
        return [digest for child in sorted(path.iterdir()) for digest in hash_files(child)]
    with path.open("rb") as file:
        return [hashlib.file_digest(file, "sha256").hexdigest()]


class Sender:
    def __init__(self, cluster_file: Path, arguments: argparse.Namespace) -> None:
        self.passes = read_rows(cluster_file.parent / "plan.csv")
        self.process_ids = {
            node: int((cluster_file.parent / "run" / f"{node}.pid").read_text())
            for node in ("sat", "archive")
        }
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-arguments.cores :]))
        subprocess.check_output(
            ["taskset", "--all-tasks", "--cpu-list", "--pid", cores, str(self.process_ids["sat"])]
        )
        self.command = ["taskset", "--cpu-list", cores, str(arguments.binary)]
        self.options = [f"--cluster={cluster_file}", "--node=sat", "--json"]
        self.dashboard_url = self.run_command("dashboard")["url"]

    def run_command(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output([*self.command, *arguments, *self.options]))

    def compute_contact_seconds(self, start_time: float, end_time: float) -> float:
        windows = (
            [datetime.fromisoformat(row[key]).timestamp() for key in ("start", "end")] for row in self.passes
        )
        return sum(max(0, min(end, end_time) - max(start, start_time)) for start, end in windows)

    def measure_checkpoint(self, path: Path) -> float:
        """Prints one line, and returns the contact time in seconds."""
        start_time, start_cpu_seconds = time.time(), read_cpu_seconds(self.process_ids["sat"])
        transfer = self.run_command("push", str(path), "--stream=checkpoints")
        reply_time, cpu_seconds = time.time(), read_cpu_seconds(self.process_ids["sat"]) - start_cpu_seconds
        connection = ApiConnection(self.dashboard_url)
        target = f"/v1/transfers/{transfer['id']}"
        wait_until(
            lambda: bool(
                json.loads(connection.send_request("GET", target))["custody_bytes"]
                == transfer["payload_bytes"]
            )
        )
        crossing_time = time.time()
        visible_path = Path(self.run_command("wait", transfer["id"], "--timeout=900")["path"])
        publication_seconds = time.time() - crossing_time
        if hash_files(visible_path) != hash_files(path):
            raise RuntimeError(f"{visible_path} differs from {path}")
        contact_seconds = self.compute_contact_seconds(reply_time, crossing_time)
        peaks = (
            f"{node}_peak_mib={read_memory_mebibytes(process_id, 'VmHWM'):.0f}"
            for node, process_id in self.process_ids.items()
        )
        print(
            f"size_mb={transfer['size_bytes'] / 1e6:.0f}",
            f"ratio={transfer['size_bytes'] / transfer['payload_bytes']:.3f}",
            f"push_s={reply_time - start_time:.2f} push_cpu_s={cpu_seconds:.2f}",
            f"contact_s={contact_seconds:.2f} last_byte_to_visible_s={publication_seconds:.2f}",
            *peaks,
            flush=True,
        )
        return contact_seconds


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
        write_scenario(Path(directory), arguments.mbps)
        with start_lab_cluster(arguments.binary, Path(directory), Path(directory) / "output") as cluster_file:
            sender = Sender(cluster_file, arguments)
            print(f"total_contact_s={sum(map(sender.measure_checkpoint, arguments.checkpoints)):.2f}")


if __name__ == "__main__":
    main()
