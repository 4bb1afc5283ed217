"""One node of each role. A benchmark starts them one by one, each on its own cores and file system."""

import json
import os
import resource
import secrets
import socket
import subprocess
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from node_processes import ApiConnection, find_free_address, read_cpu_seconds, wait_until
from scenario_files import PLAN_HEADER, write_lines

ROLES = ("orbital", "station", "archive")  # Also the node names.
CORES = sorted(os.sched_getaffinity(0))
UNLIMITED_MBPS = 40_000

Cores = Sequence[int]


def pin_command(cores: Cores, command: Sequence[str | Path]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


class PinnedFleet(ExitStack):
    """`parents` maps each role, and "store", to the directory that receives its data."""

    def __init__(self, binary: Path, parents: dict[str, Path], mtu: int = 9000) -> None:
        super().__init__()
        self.binary = binary
        self.mtu = mtu
        self.directories = {
            name: Path(self.enter_context(tempfile.TemporaryDirectory(prefix=f"{name}-", dir=parent)))
            for name, parent in parents.items()
        }
        self.cluster_path = self.directories["store"] / "cluster.toml"
        self.environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directories["store"]),
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        self.addresses = {role: find_free_address(socket.SOCK_STREAM) for role in ROLES}
        self.downlink_mbps = self.uplink_mbps = UNLIMITED_MBPS
        self.link_tables = ""
        self.s3_endpoint = ""
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.dashboard_urls: dict[str, str] = {}

    def start_process(self, name: str, cores: Cores, command: Sequence[str | Path]) -> None:
        process = subprocess.Popen(
            pin_command(cores, command), stdout=subprocess.DEVNULL, env=self.environment
        )
        self.processes[name] = self.enter_context(process)
        self.callback(process.kill)

    def start_emulator(self, cores: Cores, downlink_mbps: int, loss_percent: float, delay_ms: float) -> None:
        self.downlink_mbps, self.uplink_mbps = downlink_mbps, 200
        command = [
            str(self.binary),
            "lab",
            "link",
            f"--loss-percent={loss_percent}",
            f"--delay-ms={delay_ms}",
        ]
        command += [
            f"--downlink-mbps={downlink_mbps}",
            f"--uplink-mbps={self.uplink_mbps}",
            f"--mtu={self.mtu}",
        ]
        for direction, source, target in (
            ("downlink", "orbital", "station"),
            ("uplink", "station", "orbital"),
        ):
            address = find_free_address(socket.SOCK_DGRAM)
            command += [f"--{direction}-listen={address}", f"--{direction}-target={self.addresses[target]}"]
            self.link_tables += f'[[links]]\nfrom = "{source}"\nto = "{target}"\naddress = "{address}"\n'
        self.start_process("emulator", cores, command)

    def start_minio(self, cores: Cores) -> None:
        self.environment |= dict.fromkeys(["MINIO_ROOT_USER", "AWS_ACCESS_KEY_ID"], "benchmark")
        self.environment |= dict.fromkeys(
            ["MINIO_ROOT_PASSWORD", "AWS_SECRET_ACCESS_KEY"], secrets.token_hex(16)
        )
        self.environment |= dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off")
        directory, address = self.directories["store"] / "minio", find_free_address(socket.SOCK_STREAM)
        (directory / "bucket").mkdir(parents=True)
        self.start_process("minio", cores, ["minio", "server", "--quiet", "--address", address, directory])
        self.s3_endpoint = f"http://{address}"
        health_check = ["curl", "--fail", "--noproxy", "*", f"{self.s3_endpoint}/minio/health/cluster"]
        wait_until(lambda: subprocess.run(health_check, capture_output=True).returncode == 0)

    def run_rclone(self, cores: Cores, *arguments: str | Path) -> None:
        command = ["rclone", "--quiet", "--s3-provider=Minio", f"--s3-endpoint={self.s3_endpoint}"]
        command += ["--s3-access-key-id=benchmark", "--s3-no-check-bucket"]
        secret = {"RCLONE_S3_SECRET_ACCESS_KEY": self.environment["AWS_SECRET_ACCESS_KEY"]}
        subprocess.check_call(pin_command(cores, [*command, *arguments]), env=self.environment | secret)

    def write_configuration(self, orbital_settings: str = "") -> None:
        """Call it after start_emulator() and start_minio()."""
        text = f'space_mtu = {self.mtu}\nplan = "plan.csv"\nkey_directory = "keys"\n[archive]\n'
        s3_settings = f'store = "s3://bucket/fleet"\nendpoint = "{self.s3_endpoint}"\n'
        text += s3_settings if self.s3_endpoint else 'store = "store"\n'
        for node_id, role in enumerate(ROLES, 1):
            text += f'[[nodes]]\nname = "{role}"\nid = {node_id}\nrole = "{role}"\n'
            text += f"data_directory = {json.dumps(str(self.directories[role] / 'data'))}\n"
            text += f'listen = "{self.addresses[role]}"\napi = "{find_free_address(socket.SOCK_STREAM)}"\n'
            text += {"orbital": orbital_settings, "station": "backhaul_mbps = 100000\n"}.get(role, "")
        self.cluster_path.write_text(text + self.link_tables)
        start = datetime.now(UTC)
        window = f"{start:%FT%TZ},{start + timedelta(hours=1):%FT%TZ}"
        contact = f"orbital,station,{window},{self.downlink_mbps},{self.uplink_mbps}"
        write_lines(self.cluster_path.with_name("plan.csv"), [PLAN_HEADER, contact])
        subprocess.check_output(self.build_command("archive", "keygen"), env=self.environment)
        if self.s3_endpoint:
            subprocess.check_output(self.build_command("archive", "archive", "format"), env=self.environment)

    def build_command(self, role: str, *arguments: str | Path) -> list[str]:
        return [str(self.binary), *map(str, arguments), f"--cluster={self.cluster_path}", f"--node={role}"]

    def run_command(self, role: str, cores: Cores, *arguments: str | Path) -> Any:
        command = pin_command(cores, self.build_command(role, *arguments, "--json"))
        return json.loads(subprocess.check_output(command, env=self.environment))

    def start_node(self, role: str, cores: Cores) -> None:
        self.start_process(role, cores, self.build_command(role, "serve", "--log-level=error"))
        status_command = self.build_command(role, "status")
        wait_until(lambda: subprocess.run(status_command, capture_output=True).returncode == 0, 0.01)
        self.dashboard_urls[role] = self.run_command(role, CORES, "dashboard")["url"]

    def stop_node(self, role: str) -> None:
        self.processes[role].terminate()
        self.processes.pop(role).wait()

    def call_api(self, role: str, method: str, target: str, body: bytes = b"") -> Any:
        return json.loads(ApiConnection(self.dashboard_urls[role]).send_request(method, target, [body]))

    def get_status(self, transfer: Any) -> Any:
        """As the orbital node reports it."""
        return self.call_api("orbital", "GET", f"/v1/transfers/{transfer['id']}")

    def wait_for_custody(self, transfer: Any, fraction: float) -> tuple[float, int]:
        """Returns the time and the bytes at which the station has at least `fraction` of the payload."""

        def read_custody_bytes() -> int:
            status = self.get_status(transfer)
            return int(status["payload_bytes" if status["state"] == "visible" else "custody_bytes"])

        wait_until(lambda: read_custody_bytes() >= fraction * int(transfer["payload_bytes"]), 0.02)
        return time.monotonic(), read_custody_bytes()

    def wait_until_visible(self, transfer: Any) -> None:
        wait_until(lambda: str(self.get_status(transfer)["state"]) == "visible", 0.02)

    def read_cpu_seconds(self, role: str) -> float:
        """Of the node, and of all clients that have exited."""
        return read_cpu_seconds(self.processes[role].pid) + sum(
            resource.getrusage(resource.RUSAGE_CHILDREN)[:2]
        )
