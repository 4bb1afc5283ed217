#!/usr/bin/env python3
"""Prints the seconds from the last byte of a checkpoint to its visibility, for a base and for its delta.

`obt lab link` holds the downlink's rate. It needs the target synthetic_checkpoint, minio for --store s3, 5
times --gigabytes in --data-directory, and 4 times in --sender-directory.
"""

import argparse
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from gateway_costs import LAYER_BYTES
from node_processes import OBT, REPOSITORY
from pinned_fleet import CORES, PinnedFleet

GATEWAY_CORES, OTHER_CORES = CORES[:4], CORES[4:] or CORES
LOSS_PERCENT, DELAY_MS = 5, 30


def push_weights(fleet: PinnedFleet, generator: Path, gigabytes: float, step: int) -> Any:
    layer_count = max(1, round(gigabytes * 1e9 / LAYER_BYTES["weights"]))
    generator_command = [str(generator), "weights", str(layer_count), str(step), "1"]
    push_command = fleet.build_command("orbital", "push", "-", "--name=a.safetensors", "--stream=a", "--json")
    with subprocess.Popen(generator_command, stdout=subprocess.PIPE, pipesize=1 << 20) as process:
        return json.loads(subprocess.check_output(push_command, stdin=process.stdout, env=fleet.environment))


def measure_delays(arguments: argparse.Namespace, gigabytes: float) -> None:
    parents = dict.fromkeys(["orbital", "station"], arguments.sender_directory.resolve())
    parents |= dict.fromkeys(["archive", "store"], arguments.data_directory.resolve())
    with PinnedFleet(arguments.binary.resolve(), parents, mtu=1500) as fleet:
        if arguments.store == "s3":
            fleet.start_minio(OTHER_CORES)
        fleet.start_emulator(OTHER_CORES, arguments.mbps, LOSS_PERCENT, DELAY_MS)
        fleet.write_configuration()
        for role, cores in (("archive", GATEWAY_CORES), ("station", OTHER_CORES), ("orbital", OTHER_CORES)):
            fleet.start_node(role, cores)
        transfers = []
        for step, kind in enumerate(["base", "delta"], 1):
            transfer = push_weights(fleet, arguments.generator, gigabytes, step)
            start_time = time.monotonic()
            last_byte_time, payload_bytes = fleet.wait_for_custody(transfer, 1)
            fleet.wait_until_visible(transfer)
            print(
                f"{arguments.store} {kind} gigabytes={transfer['size_bytes'] / 1e9:.1f}",
                f"ratio={transfer['size_bytes'] / payload_bytes:.2f}",
                f"link_mbps={payload_bytes * 8e-6 / (last_byte_time - start_time):.0f}",
                f"last_byte_to_visible_s={time.monotonic() - last_byte_time:.2f}",
                flush=True,
            )
            transfers.append(transfer)
        for transfer in transfers:
            fleet.run_command("archive", CORES, "verify", transfer["id"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", choices=["directory", "s3"], default="directory")
    parser.add_argument("--gigabytes", type=float, nargs="+", default=[0.5, 8], help="of each checkpoint")
    parser.add_argument("--mbps", type=int, default=1200)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--generator", type=Path, default=OBT.with_name("synthetic_checkpoint"))
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="for the archive")
    parser.add_argument("--sender-directory", type=Path, default=Path("/dev/shm"), help="for the other nodes")
    arguments = parser.parse_args()
    for gigabytes in arguments.gigabytes:
        measure_delays(arguments, gigabytes)


if __name__ == "__main__":
    main()
