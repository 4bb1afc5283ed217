#!/usr/bin/env python3
"""Times `prune`, retention and backups of an S3 archive whose requests have latency. It needs minio.

Each step prints one JSON line. The steps of retention and `--scrub` are omitted for a binary that lacks them.
"""

import argparse
import json
import os
import secrets
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any

from node_processes import OBT, ApiConnection, find_free_address, wait_until
from s3_relay import S3Relay
from scenario_files import PLAN_HEADER


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--satellites", type=int, default=4)
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument(
        "--streams", type=int, default=32, help="of the first satellite; the Nth has 1/N of them"
    )
    parser.add_argument("--file-bytes", type=int, default=2_000_000)
    parser.add_argument("--latency-ms", type=float, default=20)
    return parser.parse_args()


class MaintainedFleet:
    def __init__(self, arguments: argparse.Namespace, stack: ExitStack) -> None:
        self.arguments = arguments
        self.stack = stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.relay = S3Relay(self.start_minio(), 0, float("inf"))
        self.satellites = [f"sat-{number}" for number in range(1, arguments.satellites + 1)]
        roles = dict.fromkeys(self.satellites, "orbital")
        roles |= {f"gs-{name}": "station" for name in self.satellites}
        roles |= {f"archive-{number}": "archive" for number in range(1, arguments.gateways + 1)}
        self.write_configuration(roles)
        self.run_tool("keygen")
        self.run_tool("archive", "format")
        for name in roles:
            self.start_process([arguments.binary, "serve", "--node", name, "--cluster", "cluster.toml"])
        for name in roles:
            wait_until(partial(self.is_serving, name))

    def start_process(self, command: list[Any]) -> None:
        process = subprocess.Popen(
            command, cwd=self.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)

    def start_minio(self) -> int:
        secret = secrets.token_hex(16)
        os.environ.update(
            MINIO_ROOT_USER="benchmark", MINIO_ROOT_PASSWORD=secret, MINIO_UPDATE="off", MINIO_BROWSER="off",
            MINIO_CALLHOME_ENABLE="off", AWS_ACCESS_KEY_ID="benchmark", AWS_SECRET_ACCESS_KEY=secret,
            AWS_EC2_METADATA_DISABLED="true", no_proxy="127.0.0.1",
        )  # fmt: skip
        (self.directory / "minio/bucket").mkdir(parents=True)
        address, console_address = (find_free_address(socket.SOCK_STREAM) for _ in range(2))
        options = ["--certs-dir", "certs", "--address", address, "--console-address", console_address]
        self.start_process(["minio", "server", *options, "minio"])
        command = ["curl", "--silent", "--fail", f"http://{address}/minio/health/cluster"]
        wait_until(lambda: subprocess.run(command, check=False).returncode == 0)
        return int(address.split(":")[1])

    def write_configuration(self, roles: dict[str, str]) -> None:
        text = f'[archive]\nstore = "s3://bucket/fleet"\nendpoint = "http://127.0.0.1:{self.relay.server_address[1]}"\n'
        for number, (name, role) in enumerate(roles.items(), start=1):
            text += (
                f'[[nodes]]\nname = "{name}"\nid = {number}\nrole = "{role}"\n'
                f'data_directory = "data/{name}"\nlisten = "{find_free_address(socket.SOCK_DGRAM)}"\n'
                f'api = "{find_free_address(socket.SOCK_STREAM)}"\n'
            )
        (self.directory / "cluster.toml").write_text(text)
        start = datetime.now(UTC)
        window = f"{start.isoformat()},{(start + timedelta(hours=2)).isoformat()}"
        rows = [f"{name},gs-{name},{window},1200,20" for name in self.satellites]
        (self.directory / "plan.csv").write_text("\n".join([PLAN_HEADER.strip(), *rows, ""]))

    def run_tool(self, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [self.arguments.binary, *arguments, "--cluster", "cluster.toml"]
        return subprocess.run(command, cwd=self.directory, capture_output=True, text=True, check=check)

    def run_command(self, *arguments: str) -> Any:
        return json.loads(self.run_tool(*arguments, "--node", "archive-1", "--json").stdout)

    def is_serving(self, name: str) -> bool:
        return self.run_tool("status", "--node", name, check=False).returncode == 0

    def push_files(self, count: int) -> None:
        """Pushes `count` files to each stream, and waits until they are visible."""
        last_ids = []
        for number, name in enumerate(self.satellites, start=1):
            connection = ApiConnection(self.run_tool("dashboard", "--node", name).stdout)
            for index in range(max(1, self.arguments.streams // number)):
                for _ in range(count):
                    body = [os.urandom(self.arguments.file_bytes)]
                    reply = connection.send_request("POST", f"/v1/pushes?stream=s{index}&name=file", body)
                last_ids.append(json.loads(reply)["id"])
        for transfer_id in last_ids:
            self.run_command("wait", transfer_id)

    def count_files(self) -> int:
        """Unlike Path.glob(), os.walk() tolerates concurrent deletions."""
        return sum("file" in names for _, names, _ in os.walk(self.directory / "minio/bucket/fleet/objects"))

    def measure_step(self, name: str, operation: Callable[[], object]) -> None:
        self.relay.latency_seconds = self.arguments.latency_ms / 1000
        start_time, start_bytes = time.monotonic(), self.relay.byte_counts["down"]
        operation()
        seconds, read_bytes = time.monotonic() - start_time, self.relay.byte_counts["down"] - start_bytes
        self.relay.latency_seconds = 0
        result = {
            "seconds": round(seconds, 2),
            "read_mb": round(read_bytes / 1e6, 1),
            "file_count": self.count_files(),
        }
        print(json.dumps({"step": name} | result), flush=True)


def main() -> None:
    with ExitStack() as stack:
        fleet = MaintainedFleet(parse_arguments(), stack)
        has_retention = (
            fleet.run_tool("retention", "list", "--node", "archive-1", check=False).returncode == 0
        )
        copy = ("archive", "copy", "s3://bucket/backup")
        fleet.push_files(4)
        for name, kept_count in [("prune to 2", "2"), ("prune to 1", "1"), ("prune of nothing", "1")]:
            fleet.measure_step(name, partial(fleet.run_command, "prune", "--keep", kept_count))
        stream_count = fleet.count_files()
        for name in ("first backup", "backup without changes"):
            fleet.measure_step(name, partial(fleet.run_tool, *copy))
        if not has_retention:
            return
        fleet.measure_step("scrub", partial(fleet.run_tool, *copy, "--scrub"))
        fleet.push_files(3)

        def apply_retention() -> None:
            fleet.run_command("retention", "set", "--keep", "2")
            wait_until(lambda: fleet.count_files() == 2 * stream_count)

        fleet.measure_step("retention to 2", apply_retention)
        fleet.run_command("verify")


if __name__ == "__main__":
    main()
