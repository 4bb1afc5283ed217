#!/usr/bin/env python3
"""Prints each role's CPU time for a push and a pull, without and with a payload key, in alternating runs.

It needs the target synthetic_checkpoint, and 5 times --gigabytes in --data-directory.
"""

import argparse
import collections
import itertools
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from checkpoint_series import hash_files
from end_rates import LAYER_BYTES
from node_processes import OBT, REPOSITORY, read_cpu_seconds
from pinned_fleet import CORES, ROLES, PinnedFleet

LINK_MBPS = 4000


def remove_payload_key(key_directory: Path) -> None:
    """Leaves the key files as release 0.4.0 writes them."""
    for path in list(key_directory.rglob("payload_keys")):
        path.unlink()
    for path in key_directory.glob("*/public_keys"):
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in lines if not line.startswith("0 ")))


def measure_transfer(binary: Path, source: Path, direction: str, is_encrypted: bool) -> dict[str, float]:
    """Returns the seconds for each GB of the file, by role and as "elapsed"."""
    gigabytes = source.stat().st_size / 1e9
    with PinnedFleet(binary, dict.fromkeys((*ROLES, "store"), source.parent)) as fleet:
        fleet.downlink_mbps = fleet.uplink_mbps = LINK_MBPS
        fleet.write_configuration()
        if not is_encrypted:
            remove_payload_key(fleet.cluster_path.with_name("keys"))
        for role in ROLES:
            fleet.start_node(role, CORES)
        if direction == "pull":
            fleet.run_command("archive", CORES, "put", source, "shard")

        def read_seconds() -> dict[str, float]:
            seconds = {role: read_cpu_seconds(fleet.processes[role].pid) for role in ROLES}
            return seconds | {"elapsed": time.monotonic()}

        start_seconds = read_seconds()
        name = "shard" if direction == "pull" else str(source)
        transfer = fleet.run_command("orbital", CORES, direction, name, "--stream", direction, "--wait")
        costs = {
            label: (seconds - start_seconds[label]) / gigabytes for label, seconds in read_seconds().items()
        }
        if hash_files(Path(transfer["path"])) != hash_files(source):
            raise RuntimeError(f"{transfer['path']} differs from {source}")
    return costs


def write_sources(arguments: argparse.Namespace, directory: Path) -> Iterator[Path]:
    layer_count = max(1, round(arguments.gigabytes * 1e9 / LAYER_BYTES))
    with (directory / "checkpoint").open("wb") as file:
        subprocess.check_call([arguments.generator, "full", str(layer_count), "1", "1"], stdout=file)
    yield directory / "checkpoint"
    with (directory / "random").open("wb") as file:
        file.writelines(os.urandom(LAYER_BYTES) for _ in range(layer_count))
    yield directory / "random"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--generator", type=Path, default=OBT.with_name("synthetic_checkpoint"))
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    arguments = parser.parse_args()
    print("s/GB: median (lowest to highest), without and with encryption")
    with tempfile.TemporaryDirectory(
        prefix="benchmark-", dir=arguments.data_directory.resolve()
    ) as directory:
        for source in write_sources(arguments, Path(directory)):
            results: dict[tuple[str, str], dict[bool, list[float]]] = collections.defaultdict(
                lambda: {False: [], True: []}
            )
            for direction, is_encrypted in itertools.product(
                ("push", "pull"), (False, True) * arguments.repeats
            ):
                for label, cost in measure_transfer(
                    arguments.binary.resolve(), source, direction, is_encrypted
                ).items():
                    results[direction, label][is_encrypted].append(cost)
            for (direction, label), costs in results.items():
                cells = (
                    f"{statistics.median(runs):.2f} ({min(runs):.2f} to {max(runs):.2f})"
                    for runs in costs.values()
                )
                print(f"{source.name:<11}{direction} {label:<8}", *cells, flush=True)


if __name__ == "__main__":
    main()
