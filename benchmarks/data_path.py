#!/usr/bin/env python3
"""Moves one file through a sender, a station and an archive node, and prints the cost of each stage.

Each node starts when the previous one holds the file, so that a stage's figures are its own.
"""

import argparse
import hashlib
import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from node_processes import OBT, REPOSITORY, ApiConnection, read_memory_mebibytes
from scenario_files import PLAN_HEADER

ROLES = ("orbital", "station", "archive")  # Also the node names.
BLOCK_BYTES = 10_000_000
STAGE_TIMEOUT_SECONDS = 900


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=2.5)
    parser.add_argument("--mbps", type=int, default=12_000, help="the plan's downlink rate")
    parser.add_argument(
        "--emulate", action="store_true", help="limit the link to --mbps, with 5%% loss and 30 ms"
    )
    parser.add_argument("--forward", action="store_true", help="start the archive node before the downlink")
    parser.add_argument("--protocol", choices=["ltp", "compact"], default="compact")
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    parser.add_argument("--sender-directory", type=Path, help="selects another disk for the sender")
    return parser.parse_args()


def find_free_address(socket_type: socket.SocketKind) -> str:
    with socket.socket(type=socket_type) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + STAGE_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a stage took more than {STAGE_TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Cluster(ExitStack):
    def __init__(self, directory: Path, arguments: argparse.Namespace) -> None:
        super().__init__()
        self.directory = directory
        self.arguments = arguments
        self.size_bytes: int = round(arguments.gigabytes * 1e9 / BLOCK_BYTES) * BLOCK_BYTES
        self.addresses = {role: find_free_address(socket.SOCK_DGRAM) for role in ROLES}
        self.process_ids: dict[str, int] = {}

    def create_files(self) -> None:
        text = f'protocol = "{self.arguments.protocol}"\n'
        text += 'plan = "plan.csv"\nkey_directory = "keys"\n[archive]\nstore = "store"\n'
        for node_id, role in enumerate(ROLES, 1):
            text += f'[[nodes]]\nname = "{role}"\nid = {node_id}\nrole = "{role}"\n'
            text += f"data_directory = {json.dumps(self.create_data_directory(role))}\n"
            text += f'listen = "{self.addresses[role]}"\napi = "{find_free_address(socket.SOCK_STREAM)}"\n'
            text += "backhaul_mbps = 10000\n" if role == "station" else ""
        text += self.start_emulator() if self.arguments.emulate else ""
        (self.directory / "cluster.toml").write_text(text)
        start = datetime.now(UTC)
        (self.directory / "plan.csv").write_text(
            f"{PLAN_HEADER}\n"
            f"orbital,station,{start:%FT%TZ},{start + timedelta(hours=1):%FT%TZ},{self.arguments.mbps},20\n"
        )
        subprocess.check_output(self.get_command("orbital", "keygen"))

    def create_data_directory(self, role: str) -> str:
        parent = (self.arguments.sender_directory if role == "orbital" else None) or self.directory
        return os.path.abspath(self.enter_context(tempfile.TemporaryDirectory(prefix=f"{role}-", dir=parent)))

    def start_emulator(self) -> str:
        """Returns the [[links]] tables that route the space link through it."""
        command = [str(self.arguments.binary), "lab", "link", "--loss-percent=5", "--delay-ms=30"]
        command += [f"--downlink-mbps={self.arguments.mbps}", "--uplink-mbps=20"]
        text = ""
        for direction, source, target in (
            ("downlink", "orbital", "station"),
            ("uplink", "station", "orbital"),
        ):
            address = find_free_address(socket.SOCK_DGRAM)
            command += [f"--{direction}-listen={address}", f"--{direction}-target={self.addresses[target]}"]
            text += f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "{address}"\n'
        self.start_process(command)
        return text

    def get_command(self, role: str, *arguments: str) -> list[str]:
        return [
            str(self.arguments.binary),
            *arguments,
            f"--cluster={self.directory}/cluster.toml",
            f"--node={role}",
        ]

    def start_process(self, command: list[str]) -> int:
        process = self.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        self.callback(process.terminate)
        return process.pid

    def start_node(self, role: str) -> None:
        self.process_ids[role] = self.start_process(self.get_command(role, "serve", "--log-level=error"))
        wait_until(
            lambda: subprocess.run(self.get_command(role, "status"), capture_output=True).returncode == 0
        )

    def connect_to_sender(self) -> None:
        self.connection = ApiConnection(
            subprocess.check_output(self.get_command("orbital", "dashboard"), text=True)
        )

    def push_file(self) -> Any:
        blocks = [os.urandom(BLOCK_BYTES)] * (self.size_bytes // BLOCK_BYTES)
        return json.loads(self.connection.send_request("POST", "/v1/pushes?stream=stream&name=file", blocks))

    def get_custody_bytes(self, transfer_id: str) -> int:
        transfer = json.loads(self.connection.send_request("GET", f"/v1/transfers/{transfer_id}"))
        return int(transfer["custody_bytes"])

    def wait_for_custody(self, transfer_id: str) -> None:
        """Queries rarely until the end is near, because each query costs the sender CPU time."""
        deadline = time.monotonic() + STAGE_TIMEOUT_SECONDS
        while remaining_bytes := self.size_bytes - self.get_custody_bytes(transfer_id):
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"{remaining_bytes} bytes were not in custody after {STAGE_TIMEOUT_SECONDS} s"
                )
            time.sleep(min(0.01 + remaining_bytes * 8 / (self.arguments.mbps * 1e6) / 2, 30))

    @contextmanager
    def measure_stage(self, name: str) -> Iterator[None]:
        start_cpu_seconds = {
            role: read_cpu_seconds(process_id) for role, process_id in self.process_ids.items()
        }
        start_time = time.monotonic()
        yield
        seconds = time.monotonic() - start_time
        line = f"{name:<9}{seconds:6.2f} s {self.size_bytes * 8 / seconds / 1e9:6.2f} Gbit/s"
        for role, process_id in self.process_ids.items():
            cost = (read_cpu_seconds(process_id) - start_cpu_seconds.get(role, 0)) / self.size_bytes * 1e9
            peak_mebibytes = int(read_memory_mebibytes(process_id, "VmHWM"))
            line += f" | {role} {cost:.2f} CPU s/GB, peak {peak_mebibytes} MiB"
        print(line, flush=True)


def run_stages(cluster: Cluster) -> None:
    cluster.create_files()
    cluster.start_node("orbital")
    cluster.connect_to_sender()
    with cluster.measure_stage("ingest"):
        transfer = cluster.push_file()
    if cluster.arguments.forward:
        cluster.start_node("archive")
    with cluster.measure_stage("downlink"):
        cluster.start_node("station")
        cluster.wait_for_custody(transfer["id"])
    path = cluster.directory / "store/objects/orbital/stream/00000001/file"
    with cluster.measure_stage("visible"):
        if not cluster.arguments.forward:
            cluster.start_node("archive")
        wait_until(path.exists)
    with path.open("rb") as file:
        if hashlib.file_digest(file, "sha256").hexdigest() != transfer["sha256"]:
            raise RuntimeError(f"{path} does not have sha256={transfer['sha256']}")


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
        with Cluster(Path(directory), arguments) as cluster:
            run_stages(cluster)


if __name__ == "__main__":
    main()
