#!/usr/bin/env python3
"""Prints the rate of each stage of a transfer, as a ratio to a hardware limit that the same run measures.

It needs 12 cores, the target synthetic_checkpoint, and 5 times --gigabytes in both directories. The case `s3`
needs minio and rclone, and `fast_link` and `link_10_cores` need 22 cores.
Each figure is of one run. The exit status is 1 if a target is missed.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import hardware_limits
from checkpoint_series import hash_files
from hardware_limits import measure_seconds
from node_processes import OBT, REPOSITORY, wait_until
from pinned_fleet import CORES, ROLES, PinnedFleet

LAYER_BYTES = 14 << 22  # Of synthetic_checkpoint's full state.
MINIMUM_CORE_COUNT = 12
FOUR_CORES, OTHER_CORES = CORES[:4], CORES[4:]
BATCH_COUNT, BATCH_SIZE = 4, 500

Limit = tuple[str, float]  # Its name and value.


@dataclass(frozen=True)
class LinkCase:
    target: float
    mbps: int = 0  # 0: no emulator.
    loss_percent: float = 0
    delay_ms: float = 30
    orbital_core_count: int = 5
    station_core_count: int = 6
    emulator_core_count: int = 1
    reference_mbps: int = 0  # Without an emulator, it replaces the rate of one UDP flow.


class EndBenchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.source = directory / "checkpoint.safetensors"
        layer_count = max(1, round(arguments.gigabytes * 1e9 / LAYER_BYTES))
        with self.source.open("wb") as file:
            subprocess.check_call([arguments.generator, "full", str(layer_count), "1", "1"], stdout=file)
            os.fdatasync(file)
        self.gigabytes = self.source.stat().st_size / 1e9
        self.digests = hash_files(self.source)
        self.sha256_limit = ("one SHA-256 stream", hardware_limits.measure_sha256_rate())
        self.missed_count = 0

    @cached_property
    def disk_limits(self) -> dict[str, Limit]:
        rates = hardware_limits.measure_disk_rates(self.directory)
        return {operation: (f"disk {operation}", rate) for operation, rate in rates.items()}

    def print_ratio(self, name: str, value: float, limit: Limit, target: float, unit: str = "GB/s") -> None:
        ratio = value / limit[1]
        is_missed = ratio > target if unit == "s/GB" else ratio < target
        self.missed_count += is_missed
        print(
            f"{name:<35}{value:8.2f} {unit:<8}/ {limit[0]:<21}{limit[1]:8.2f} = {ratio:4.2f}",
            f" target {target:.2f}{', missed' if is_missed else ''}",
            flush=True,
        )

    def create_fleet(self, *disk_users: str, mtu: int = 9000) -> PinnedFleet:
        parents = dict.fromkeys((*ROLES, "store"), self.arguments.memory_directory.resolve())
        return PinnedFleet(
            self.arguments.binary.resolve(), parents | dict.fromkeys(disk_users, self.directory), mtu
        )

    def push_source(self, fleet: PinnedFleet, cores: list[int] = CORES) -> Any:
        return fleet.run_command("orbital", cores, "push", self.source, "--stream=checkpoints")

    def measure_archive_command(self, fleet: PinnedFleet, *arguments: str | Path) -> float:
        """Returns GB/s."""
        return self.gigabytes / measure_seconds(lambda: fleet.run_command("archive", FOUR_CORES, *arguments))

    def measure_get(self, fleet: PinnedFleet, transfer: Any, output_path: Path) -> float:
        rate = self.measure_archive_command(fleet, "get", transfer["id"], output_path)
        self.check_copy(output_path)
        output_path.unlink()
        return rate

    def check_copy(self, path: Path) -> None:
        if hash_files(path) != self.digests:
            raise RuntimeError(f"{path} differs from {self.source}")

    def measure_push(self, core_count: int) -> None:
        with self.create_fleet("orbital") as fleet:
            fleet.write_configuration()
            fleet.start_node("orbital", CORES[:core_count])
            start_time, start_cpu_seconds = time.monotonic(), fleet.read_cpu_seconds("orbital")
            transfer = self.push_source(fleet, CORES[:core_count])
            rate = self.gigabytes / (time.monotonic() - start_time)
            cost = (fleet.read_cpu_seconds("orbital") - start_cpu_seconds) / self.gigabytes
        if [transfer["sha256"]] != self.digests:
            raise RuntimeError(f"the push has sha256={transfer['sha256']}; expected {self.digests[0]}")
        self.print_ratio(f"push, {core_count} cores", rate, self.sha256_limit, 0.95)
        pass_limit = ("one SHA-256 pass", 1 / self.sha256_limit[1])
        self.print_ratio("  CPU time, with the client", cost, pass_limit, 4.0, "s/GB")

    def measure_link(self, case: LinkCase) -> None:
        is_on_disk = self.arguments.station_on_disk
        with self.create_fleet(*(["station"] if is_on_disk else []), mtu=1500) as fleet:
            station_end = case.orbital_core_count + case.station_core_count
            if station_end >= len(CORES):
                sys.exit(f"core_count={len(CORES)}; the case needs more than {station_end}")
            if case.mbps:
                emulator_cores = CORES[station_end : station_end + case.emulator_core_count]
                fleet.start_emulator(emulator_cores, case.mbps, case.loss_percent, case.delay_ms)
                limit = ("the link's capacity", case.mbps * (100 - case.loss_percent) / 8e5)
            elif case.reference_mbps:
                limit = (f"{case.reference_mbps} Mbit/s", case.reference_mbps / 8e3)
            else:
                limit = ("one UDP GSO/GRO flow", hardware_limits.measure_udp_rate())
            fleet.write_configuration("compression = false\n")
            fleet.start_node("orbital", CORES[: case.orbital_core_count])
            transfer = self.push_source(fleet)
            fleet.start_node("station", CORES[case.orbital_core_count : station_end])
            start_time, start_bytes = fleet.wait_for_custody(transfer, 0.15)
            start_cpu_seconds = {role: fleet.read_cpu_seconds(role) for role in ("orbital", "station")}
            end_time, end_bytes = fleet.wait_for_custody(transfer, 0.9)
            gigabytes = (end_bytes - start_bytes) / 1e9
            name = f"link, {case.mbps or 'unlimited'} Mbit/s, {case.loss_percent}% loss"
            self.print_ratio(name, gigabytes / (end_time - start_time), limit, case.target)
            for role, seconds in start_cpu_seconds.items():
                print(
                    f"  CPU time, {role:<23}{(fleet.read_cpu_seconds(role) - seconds) / gigabytes:8.2f} s/GB"
                )

    def publish_backlog(self, fleet: PinnedFleet, orbital_settings: str = "") -> tuple[Any, float]:
        """Starts the gateway once the station holds the payload. Returns the visible transfer and GB/s."""
        fleet.write_configuration(orbital_settings)
        fleet.start_node("orbital", OTHER_CORES)
        fleet.start_node("station", OTHER_CORES)
        transfer = self.push_source(fleet)
        fleet.wait_for_custody(transfer, 1)
        start_time = time.monotonic()
        fleet.start_node("archive", FOUR_CORES)
        fleet.wait_until_visible(transfer)
        rate = self.gigabytes / (time.monotonic() - start_time)
        return fleet.run_command("archive", CORES, "wait", transfer["id"]), rate

    def measure_base_publication(self) -> None:
        limit = self.disk_limits["write"]
        with self.create_fleet("archive", "store") as fleet:
            transfer, rate = self.publish_backlog(fleet)
            self.check_copy(Path(transfer["path"]))
        self.print_ratio("gateway, directory, kept as a base", rate, limit, 0.35)

    def measure_restore_encoding(self, fleet: PinnedFleet) -> float:
        start_time = time.monotonic()
        pull = fleet.run_command(
            "orbital", CORES, "pull", "objects/orbital/checkpoints/1", "--stream=restore"
        )
        wait_until(lambda: bool(fleet.get_status(pull)["payload_bytes"]), 0.02)
        rate = self.gigabytes / (time.monotonic() - start_time)
        if (payload_bytes := fleet.get_status(pull)["payload_bytes"]) >= self.source.stat().st_size:
            raise RuntimeError(f"the restore has payload_bytes={payload_bytes}; expected an encoded payload")
        return rate

    def measure_directory_store(self) -> None:
        limits = self.disk_limits
        # It leaves no room for a base, so the push is published as full state is in pretraining.
        storage_setting = f"storage_bytes = {int(1.5e9 * self.gigabytes)}\n"
        with self.create_fleet("archive", "store") as fleet:
            transfer, rate = self.publish_backlog(fleet, storage_setting)
            self.print_ratio("gateway, directory", rate, limits["write"], 0.56)
            rate = self.measure_archive_command(fleet, "verify", transfer["id"])
            self.print_ratio("verify", rate, limits["read"], 0.9)
            rate = self.measure_get(fleet, transfer, self.directory / "output")
            self.print_ratio("get", rate, limits["write"], 0.7)
            fleet.stop_node("orbital")  # The restore needs more storage.
            fleet.cluster_path.write_text(fleet.cluster_path.read_text().replace(storage_setting, ""))
            fleet.start_node("orbital", OTHER_CORES)
            self.print_ratio(
                "a restore's encoding", self.measure_restore_encoding(fleet), self.sha256_limit, 0.85
            )
            for role in ("orbital", "station"):
                fleet.stop_node(role)
            # It is last, because the restore would reuse its payload.
            rate = self.measure_archive_command(fleet, "put", self.source, "shard")
            self.print_ratio("put", rate, self.sha256_limit, 0.85)

    def measure_s3_store(self) -> None:
        with self.create_fleet() as fleet:
            fleet.start_minio(OTHER_CORES)

            def measure_rclone(*arguments: str | Path) -> float:
                return self.gigabytes / measure_seconds(
                    lambda: fleet.run_rclone(FOUR_CORES, "copyto", *arguments)
                )

            options = ["--s3-disable-checksum", "--ignore-checksum", "--s3-upload-concurrency=16"]
            upload_limit = ("rclone upload", measure_rclone(self.source, ":s3:bucket/reference", *options))
            transfer, rate = self.publish_backlog(fleet)
            self.print_ratio("gateway, S3, kept as a base", rate, upload_limit, 2.5)
            output_path = fleet.directories["store"] / "output"
            download_limit = ("rclone download", measure_rclone(":s3:bucket/reference", output_path))
            output_path.unlink()
            self.print_ratio("get, S3", self.measure_get(fleet, transfer, output_path), download_limit, 0.9)

    def measure_small_pushes(self) -> None:
        item = {"stream": "small", "direction": "push", "name": "file"}
        body = json.dumps([item | {"content": os.urandom(1000).hex()} for _ in range(BATCH_SIZE)]).encode()
        with self.create_fleet(*ROLES, "store") as fleet:
            fleet.write_configuration()
            for role in ROLES:
                fleet.start_node(role, CORES)
            fleet.wait_until_visible(fleet.call_api("orbital", "POST", "/v1/pushes?stream=a&name=a", b"a"))
            start_time = time.monotonic()
            for _ in range(BATCH_COUNT):
                transfers = fleet.call_api("orbital", "POST", "/v1/batches", body)["transfers"]
            fleet.wait_until_visible(transfers[-1])
            rate = BATCH_COUNT * BATCH_SIZE / (time.monotonic() - start_time)
            limit = ("synced renames", hardware_limits.measure_rename_rate(fleet.directories["store"]))
        self.print_ratio("pushes of 1 kB, to visible", rate, limit, 0.85, "files/s")


CASES = {
    "push": partial(EndBenchmark.measure_push, core_count=4),
    "push_12_cores": partial(EndBenchmark.measure_push, core_count=12),
    "link": partial(EndBenchmark.measure_link, case=LinkCase(0.55)),
    "link_10_cores": partial(
        EndBenchmark.measure_link,
        case=LinkCase(1, orbital_core_count=10, station_core_count=10, reference_mbps=25_000),
    ),
    "slow_link": partial(EndBenchmark.measure_link, case=LinkCase(0.96, mbps=1200, loss_percent=5)),
    "lossy_link": partial(EndBenchmark.measure_link, case=LinkCase(0.94, mbps=10_000, loss_percent=5)),
    "fast_link": partial(
        EndBenchmark.measure_link,
        case=LinkCase(
            0.93,
            mbps=25_000,
            loss_percent=0.1,
            delay_ms=50,
            orbital_core_count=10,
            station_core_count=10,
            emulator_core_count=2,
        ),
    ),
    "base": partial(EndBenchmark.measure_base_publication),
    "directory": partial(EndBenchmark.measure_directory_store),
    "small_pushes": partial(EndBenchmark.measure_small_pushes),
    "s3": partial(EndBenchmark.measure_s3_store),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--cases",
        nargs="+",
        choices=CASES,
        default=[name for name in CASES if name not in ("fast_link", "link_10_cores")],
    )
    parser.add_argument("--gigabytes", type=float, default=2, help="of the checkpoint")
    parser.add_argument("--station-on-disk", action="store_true", help="in the link cases, instead of tmpfs")
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--generator", type=Path, default=OBT.with_name("synthetic_checkpoint"))
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    parser.add_argument("--memory-directory", type=Path, default=Path("/dev/shm"), help="on tmpfs")
    arguments = parser.parse_args()
    if len(CORES) < MINIMUM_CORE_COUNT:
        parser.error(f"core_count={len(CORES)}; expected at least {MINIMUM_CORE_COUNT}")
    if "s3" in arguments.cases and not all(map(shutil.which, ("minio", "rclone"))):
        parser.error("the case s3 needs minio and rclone on PATH")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    start_time, start_steal_seconds = time.monotonic(), hardware_limits.read_steal_seconds(CORES)
    with tempfile.TemporaryDirectory(
        prefix="benchmark-", dir=arguments.data_directory.resolve()
    ) as directory:
        benchmark = EndBenchmark(arguments, Path(directory))
        for case in arguments.cases:
            CASES[case](benchmark)
    steal_seconds = hardware_limits.read_steal_seconds(CORES) - start_steal_seconds
    print(f"stolen_core_count={steal_seconds / (time.monotonic() - start_time):.2f}")
    return int(benchmark.missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
