#!/usr/bin/env python3
"""Pushes series of synthetic checkpoints, and prints what each step costs the gateway, as one JSON line.

Bytes and CPU time are relative to the size of the files. Every published file is compared by SHA-256.
It needs the target synthetic_checkpoint, and minio for --store s3.
"""

import argparse
import hashlib
import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import IO, Any

from checkpoint_series import hash_files
from node_processes import (
    OBT,
    REPOSITORY,
    ApiConnection,
    find_free_address,
    read_cpu_seconds,
    read_memory_mebibytes,
    wait_until,
)
from s3_relay import S3Relay
from scenario_files import PLAN_HEADER

LAYER_BYTES = {"full": 14 << 22, "weights": 2 << 22, "frozen": 2 << 22}
RESTART_FRACTION = 0.95


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--generator", type=Path, default=REPOSITORY / "build" / "synthetic_checkpoint")
    parser.add_argument("--store", choices=["directory", "s3"], default="directory")
    parser.add_argument("--kind", choices=list(LAYER_BYTES), default="full")
    parser.add_argument("--as-directory", action="store_true", help="push full state as two files")
    parser.add_argument("--gigabytes", type=float, default=8, help="of each checkpoint")
    parser.add_argument("--nodes", type=int, default=1, help="the number of orbital nodes")
    parser.add_argument(
        "--steps",
        nargs="+",
        choices=["direct", "restart", "backlog"],
        default=["direct"] * 3,
        help="restart: the gateway is killed when 95%% has crossed; backlog: it is down until all has",
    )
    parser.add_argument("--mbps", type=int, default=10_000, help="the planned rate, which loopback exceeds")
    parser.add_argument("--cores", type=int, default=4, help="for the gateway alone")
    parser.add_argument("--gateway-storage", help="the gateway's storage_bytes; larger payloads spill")
    parser.add_argument("--orbital-storage", help="the orbital nodes' storage_bytes; a base needs half of it")
    parser.add_argument("--s3-latency-ms", type=float, default=0)
    parser.add_argument("--s3-request-rate", type=float, default=float("inf"), help="in MB/s")
    parser.add_argument(
        "--s3-total-rate", type=float, default=float("inf"), help="in MB/s, both ways together"
    )
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    parser.add_argument("--sender-directory", type=Path, help="selects another disk for the other nodes")
    return parser.parse_args()


def hash_stream(source: IO[bytes] | None, destination: IO[bytes] | None = None) -> str:
    hasher = hashlib.sha256()
    while source and (block := source.read(1 << 20)):
        hasher.update(block)
        if destination:
            destination.write(block)
    return hasher.hexdigest()


@dataclass
class Push:
    node: str
    transfer: Any
    digests: list[str]  # Of its files.


class Fleet(ExitStack):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__()
        self.arguments = arguments
        self.directory = self.create_directory(arguments.data_directory)
        self.sender_directory = self.create_directory(arguments.sender_directory or self.directory)
        self.orbital_nodes = [f"sat-{index}" for index in range(arguments.nodes)]
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(self.directory)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.dashboard_urls: dict[str, str] = {}
        self.relay: S3Relay | None = None
        self.previous_usage: dict[str, float] = {}  # Of the gateway's earlier processes.
        cores = sorted(os.sched_getaffinity(0))
        self.gateway_cores = ",".join(map(str, cores[-arguments.cores :]))
        os.sched_setaffinity(0, cores[: -arguments.cores] or cores)

    def create_directory(self, parent: Path) -> Path:
        return Path(
            self.enter_context(tempfile.TemporaryDirectory(prefix="benchmark-", dir=parent))
        ).resolve()

    def start_process(self, name: str, command: list[str]) -> None:
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=self.environment)
        self.processes[name] = self.enter_context(process)
        self.callback(process.kill)

    def start_s3_store(self) -> str:
        """Returns its settings."""
        secret = secrets.token_hex(16)
        self.environment |= dict.fromkeys(["MINIO_ROOT_USER", "AWS_ACCESS_KEY_ID"], "benchmark")
        self.environment |= dict.fromkeys(["MINIO_ROOT_PASSWORD", "AWS_SECRET_ACCESS_KEY"], secret)
        self.environment |= dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off")
        (self.directory / "minio" / "bucket").mkdir(parents=True)
        address = find_free_address(socket.SOCK_STREAM)
        self.start_process(
            "minio", ["minio", "server", "--quiet", "--address", address, f"{self.directory}/minio"]
        )
        health_check = ["curl", "--fail", "--noproxy", "*", f"http://{address}/minio/health/cluster"]
        wait_until(lambda: subprocess.run(health_check, capture_output=True).returncode == 0)
        port = int(address.partition(":")[2])
        self.relay = S3Relay(
            port,
            self.arguments.s3_latency_ms / 1e3,
            self.arguments.s3_request_rate * 1e6,
            self.arguments.s3_total_rate * 1e6,
        )
        return f'store = "s3://bucket/fleet"\nendpoint = "http://127.0.0.1:{self.relay.server_address[1]}"\n'

    def start_fleet(self) -> None:
        text = 'plan = "plan.csv"\nkey_directory = "keys"\n[archive]\n'
        text += self.start_s3_store() if self.arguments.store == "s3" else 'store = "store"\n'
        roles = {"gateway": "archive", "station": "station"} | dict.fromkeys(self.orbital_nodes, "orbital")
        addresses: set[str] = set()
        while len(addresses) < 2 * len(roles):
            addresses.add(find_free_address(socket.SOCK_STREAM))
        for node_id, (name, role) in enumerate(roles.items(), 1):
            data_directory = (self.directory if name == "gateway" else self.sender_directory) / name
            text += f'[[nodes]]\nname = "{name}"\nid = {node_id}\nrole = "{role}"\n'
            text += f"data_directory = {json.dumps(str(data_directory))}\n"
            text += f'listen = "{addresses.pop()}"\napi = "{addresses.pop()}"\n'
            text += "backhaul_mbps = 40000\n" if name == "station" else ""
            limits = {"archive": self.arguments.gateway_storage, "orbital": self.arguments.orbital_storage}
            if limits.get(role):
                text += f"storage_bytes = {json.dumps(limits[role])}\n"
        (self.directory / "cluster.toml").write_text(text)
        start = datetime.now(UTC)
        contact = f"station,{start:%FT%TZ},{start + timedelta(days=1):%FT%TZ},{self.arguments.mbps},20"
        rows = [PLAN_HEADER, *(f"{node},{contact}" for node in self.orbital_nodes)]
        (self.directory / "plan.csv").write_text("\n".join(rows) + "\n")
        self.run_command("gateway", "keygen")
        help_text = subprocess.run([self.arguments.binary, "archive", "--help"], capture_output=True).stdout
        if self.relay and b"\n  format " in help_text:  # Older releases lack the command.
            self.run_command("gateway", "archive", "format")
        for name in roles:
            self.start_node(name)
            self.dashboard_urls[name] = self.run_command(name, "dashboard")

    def get_command(self, node: str, *arguments: str) -> list[str]:
        return [
            str(self.arguments.binary),
            *arguments,
            f"--cluster={self.directory}/cluster.toml",
            f"--node={node}",
        ]

    def run_command(self, node: str, *arguments: str) -> str:
        return subprocess.check_output(self.get_command(node, *arguments), env=self.environment, text=True)

    def start_node(self, name: str) -> None:
        prefix = ["taskset", "--cpu-list", self.gateway_cores] if name == "gateway" else []
        self.start_process(name, prefix + self.get_command(name, "serve", "--log-level=error"))
        wait_until(
            lambda: subprocess.run(self.get_command(name, "status"), capture_output=True).returncode == 0
        )

    def kill_gateway(self) -> None:
        self.previous_usage = self.read_gateway_usage()
        self.processes["gateway"].kill()
        self.processes["gateway"].wait()

    def read_gateway_usage(self) -> dict[str, float]:
        process_id = self.processes["gateway"].pid
        counters = dict(line.split(": ") for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
        usage = {
            "cpu_s_per_gb": read_cpu_seconds(process_id) * 1e9,
            "disk_writes": int(counters["wchar"]),
            "disk_reads": int(counters["rchar"]),
        }
        usage = {name: value + self.previous_usage.get(name, 0) for name, value in usage.items()}
        return usage | {
            f"s3_{name}": count for name, count in (self.relay.byte_counts if self.relay else {}).items()
        }

    def push_checkpoint(self, node: str, step: int) -> Push:
        layer_count = max(1, round(self.arguments.gigabytes * 1e9 / LAYER_BYTES[self.arguments.kind]))
        settings = [str(layer_count), str(step), str(self.orbital_nodes.index(node))]
        options = ["--stream=checkpoints", "--json"]
        if self.arguments.as_directory:
            with tempfile.TemporaryDirectory(dir=self.sender_directory) as source:
                for kind in ("weights", "optimizer"):
                    with Path(source, f"{kind.replace('weights', 'model')}.safetensors").open("wb") as file:
                        subprocess.run([self.arguments.generator, kind, *settings], stdout=file, check=True)
                digests = hash_files(Path(source))
                return Push(node, json.loads(self.run_command(node, "push", source, *options)), digests)
        pipe = subprocess.PIPE
        generator_command = [self.arguments.generator, self.arguments.kind, *settings]
        push_command = self.get_command(node, "push", "-", "--name=state.safetensors", *options)
        with (
            subprocess.Popen(generator_command, stdout=pipe, pipesize=1 << 20) as generator,
            subprocess.Popen(push_command, stdin=pipe, stdout=pipe, pipesize=1 << 20) as client,
        ):
            digests = [hash_stream(generator.stdout, client.stdin)]
            return Push(node, json.loads(client.communicate()[0]), digests)

    def get_status(self, push: Push) -> Any:
        connection = ApiConnection(self.dashboard_urls[push.node])
        return json.loads(connection.send_request("GET", f"/v1/transfers/{push.transfer['id']}"))

    def wait_for_pushes(self, pushes: list[Push], custody_fraction: float = float("inf")) -> float:
        """Returns the time at which each is visible, or has that fraction of its payload on the ground."""
        pending = list(pushes)

        def remove_arrived_pushes() -> bool:
            while pending:
                status = self.get_status(pending[-1])
                required_bytes = custody_fraction * status.get("payload_bytes", status["size_bytes"])
                if status["state"] != "visible" and status["custody_bytes"] < required_bytes:
                    return False
                pending.pop()
            return True

        wait_until(remove_arrived_pushes)
        return time.monotonic()

    def verify_push(self, push: Push) -> None:
        transfer_id = push.transfer["id"]
        if self.relay:
            with subprocess.Popen(
                self.get_command("gateway", "get", transfer_id, "-"), stdout=subprocess.PIPE
            ) as client:
                digests = [hash_stream(client.stdout)]
            expected = [push.transfer["sha256"]] if self.arguments.as_directory else push.digests
        else:
            path = Path(json.loads(self.run_command("gateway", "wait", transfer_id, "--json"))["path"])
            digests = hash_files(path)
            for step_directory in sorted(path.parents[1].iterdir())[:-1]:
                shutil.rmtree(step_directory)
            expected = push.digests
        if digests != expected:
            raise RuntimeError(f"transfer {transfer_id} has sha256={digests}; expected {expected}")

    def measure_step(self, step: int, mode: str) -> dict[str, float]:
        start_usage = self.read_gateway_usage()
        if mode == "backlog":
            self.kill_gateway()
        with ThreadPoolExecutor(8) as executor:
            pushes = list(executor.map(lambda node: self.push_checkpoint(node, step), self.orbital_nodes))
        start_time = time.monotonic()
        if mode == "restart":
            self.wait_for_pushes(pushes, RESTART_FRACTION)
            self.kill_gateway()
            self.start_node("gateway")
        crossing_time = self.wait_for_pushes(pushes, 1)
        if mode == "backlog":
            self.start_node("gateway")
            start_time = crossing_time = time.monotonic()
        end_time = self.wait_for_pushes(pushes)
        size_bytes = sum(push.transfer["size_bytes"] for push in pushes)
        payload_bytes = sum(
            push.transfer.get("payload_bytes", push.transfer["size_bytes"]) for push in pushes
        )
        process_id = self.processes["gateway"].pid
        result = {"step": step, "gigabytes": size_bytes / 1e9, "ratio": size_bytes / payload_bytes}
        result |= {
            name: (value - start_usage[name]) / size_bytes
            for name, value in self.read_gateway_usage().items()
        }
        result |= {
            "file_gbps": size_bytes * 8e-9 / (end_time - start_time),
            "last_byte_to_visible_s": end_time - crossing_time,
            "peak_mib": round(read_memory_mebibytes(process_id, "VmHWM")),
            "threads": len(os.listdir(f"/proc/{process_id}/task")),
        }
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.verify_push, pushes))
        return {name: round(value, 2) for name, value in result.items()}


def main() -> None:
    arguments = parse_arguments()
    with Fleet(arguments) as fleet:
        fleet.start_fleet()
        for step, mode in enumerate(arguments.steps, 1):
            print(json.dumps(fleet.measure_step(step, mode)), flush=True)


if __name__ == "__main__":
    main()
