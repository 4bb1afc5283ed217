#!/usr/bin/env python3
"""Restores three consecutive checkpoints through a running cluster, and prints each transfer's ratio.

sat-01 pushes the first two. sat-02 restores them, and sat-03 does so by ground requests. sat-01 then rolls
back to the first, and sat-02 pushes the third. Every file is compared by SHA-256.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from checkpoint_series import hash_files
from node_processes import OBT, REPOSITORY, read_memory_mebibytes, start_lab_cluster
from scenario_files import TRANSFER_HEADER, format_node, write_contacts, write_lines

ORBITAL_NODES = ("sat-01", "sat-02", "sat-03")
DURATION_S = 3600


def write_scenario(directory: Path) -> None:
    roles = dict.fromkeys(ORBITAL_NODES, "orbital") | {"gs": "station", "archive": "archive"}
    settings = ['name = "restores"', "seed = 1", f"duration_s = {DURATION_S}", "drain_s = 0"]
    write_lines(directory / "scenario.toml", settings + [format_node(*node) for node in roles.items()])
    write_contacts(directory, [f"{node},gs,0,{DURATION_S},1200,1200" for node in ORBITAL_NODES])
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER])


def measure_transfers(arguments: argparse.Namespace, cluster_file: Path) -> None:
    def run_command(node: str, *words: str) -> Any:
        options = [f"--cluster={cluster_file}", f"--node={node}", "--json"]
        return json.loads(subprocess.check_output([arguments.binary, *words, *options]))

    def measure_transfer(label: str, path: Path, node: str, *words: str) -> None:
        start_time = time.monotonic()
        transfer = run_command(node, *words, "--stream=job")
        (transfer,) = transfer.get("transfers", [transfer])
        while transfer["payload_bytes"] is None or transfer["reason_code"] == "waiting_for_reply":
            time.sleep(0.02)
            transfer = run_command(node, "status", transfer["id"])
        encoding_seconds = time.monotonic() - start_time
        transfer = run_command(node, "wait", transfer["id"], "--timeout=900")
        if hash_files(Path(transfer["path"])) != hash_files(path):
            raise RuntimeError(f"{transfer['path']} differs from {path}")
        print(
            f"{label}: ratio={transfer['compression_ratio']} payload_ready_s={encoding_seconds:.2f}",
            flush=True,
        )
        time.sleep(arguments.pause)

    first, second, third = arguments.checkpoints
    measure_transfer("push", first, "sat-01", "push", str(first))
    measure_transfer("second push", second, "sat-01", "push", str(second))
    for label, node, options in (("restore", "sat-02", ()), ("ground request", "archive", ("--to=sat-03",))):
        measure_transfer(label, first, node, "pull", "objects/sat-01/job/1", *options)
        measure_transfer(f"second {label}", second, node, "pull", "objects/sat-01/job/latest", *options)
    measure_transfer("rollback", first, "sat-01", "pull", "objects/sat-01/job/1")
    measure_transfer("push after the restore", third, "sat-02", "push", str(third))
    gateway_id = int((cluster_file.parent / "run" / "archive.pid").read_text())
    print(f"gateway_peak_mib={read_memory_mebibytes(gateway_id, 'VmHWM'):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoints", type=Path, nargs=3, help="files or directories")
    parser.add_argument("--pause", type=float, default=2, help="the seconds between two transfers")
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
        write_scenario(Path(directory))
        with start_lab_cluster(arguments.binary, Path(directory), Path(directory) / "output") as cluster_file:
            measure_transfers(arguments, cluster_file)


if __name__ == "__main__":
    main()
