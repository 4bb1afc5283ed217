#!/usr/bin/env python3
"""Adds a station to a large fleet of which one node of each role runs. Every address is loopback."""

import argparse
import contextlib
import datetime
import json
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from node_processes import OBT
from scenario_files import PLAN_HEADER

FIRST_IDS = {"archive": 1, "station": 1001, "orbital": 10001}
TIMEOUT_S = 60


def get_host(name: str) -> str:
    role, index = name.split("-")
    node_id = FIRST_IDS[role] + int(index)
    return f"127.1.{node_id // 250}.{node_id % 250 + 1}"


def format_node_table(name: str) -> str:
    role, index = name.split("-")
    return (
        f'[[nodes]]\nname = "{name}"\nid = {FIRST_IDS[role] + int(index)}\nrole = "{role}"\n'
        f'listen = "{get_host(name)}:4100"\napi = "{get_host(name)}:8100"\n'
    )


def measure_wait(condition: Callable[[], bool]) -> float:
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() > start_time + TIMEOUT_S:
            raise TimeoutError(f"the condition is still false after timeout_s={TIMEOUT_S}")
        time.sleep(0.01)
    return time.monotonic() - start_time


class Fleet(contextlib.ExitStack):
    def __init__(self, binary: Path, directory: Path) -> None:
        super().__init__()
        self.binary, self.directory = binary, directory
        self.cluster_file = directory / "cluster.toml"
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def run_command(self, *arguments: str) -> float:
        """Returns the elapsed seconds."""
        start_time = time.monotonic()
        subprocess.check_output([self.binary, *arguments, "--cluster", self.cluster_file], cwd=self.directory)
        return time.monotonic() - start_time

    def fetch_json(self, name: str, target: str) -> Any:
        token = (self.directory / "keys" / name / "api_token").read_text().strip()
        url = f"http://{get_host(name)}:8100{target}"
        return json.load(
            self.opener.open(urllib.request.Request(url, None, {"Authorization": f"Bearer {token}"}))
        )

    def is_serving(self, name: str) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.fetch_json(name, "/health"))
        return False

    def start_node(self, name: str) -> subprocess.Popen[bytes]:
        command = [str(self.binary), "serve", "--cluster", str(self.cluster_file), "--node", name]
        process = self.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.callback(process.kill)
        measure_wait(lambda: self.is_serving(name))
        return process

    def write_plan(self, file_name: str, station: str) -> None:
        start = datetime.datetime.now(datetime.UTC)
        row = f"orbital-0,{station},{start:%FT%TZ},{start + datetime.timedelta(hours=1):%FT%TZ},100,20"
        (self.directory / file_name).write_text(f"{PLAN_HEADER}\n{row}\n")

    def generate_keys(self, label: str) -> None:
        old_times = {path: path.stat().st_mtime_ns for path in self.directory.glob("keys/*/*")}
        elapsed_s = self.run_command("keygen")
        paths = [
            path for path in self.directory.glob("keys/*/*") if path.stat().st_mtime_ns != old_times.get(path)
        ]
        written_kb = sum(path.stat().st_size for path in paths) / 1e3
        print(f"{label}: keygen_s={elapsed_s:.2f} file_count={len(paths)} written_kb={written_kb:.0f}")

    def count_uplink_bytes(self) -> int:
        return sum(link["received_bytes"] for link in self.fetch_json("orbital-0", "/v1/links")["links"])

    def get_orbital_version(self) -> int:
        return int(self.fetch_json("orbital-0", "/v1/status")["fleet_version"])

    def apply_fleet(self, label: str, version: int) -> None:
        """The uplink's bytes include its idle traffic, which it measures first."""
        start_bytes = self.count_uplink_bytes()
        time.sleep(2)
        idle_bytes = self.count_uplink_bytes()
        apply_s = self.run_command("fleet", "apply", "--node", "archive-0")
        spread_s = measure_wait(lambda: self.get_orbital_version() == version)
        uplink_bytes = self.count_uplink_bytes() - idle_bytes
        print(
            f"{label}: apply_s={apply_s:.2f} spread_s={spread_s:.2f} uplink_bytes={uplink_bytes} "
            f"idle_bytes_per_s={(idle_bytes - start_bytes) / 2:.0f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--counts", type=int, nargs=3, default=[4096, 256, 32], help="orbital, station, archive"
    )
    parser.add_argument("--binary", type=Path, default=OBT)
    arguments = parser.parse_args()
    counts = dict(zip(("orbital", "station", "archive"), arguments.counts, strict=True))
    with tempfile.TemporaryDirectory() as directory, Fleet(arguments.binary, Path(directory)) as fleet:
        tables = [
            format_node_table(f"{role}-{index}") for role, count in counts.items() for index in range(count)
        ]
        fleet.cluster_file.write_text("\n".join(['[archive]\nstore = "archive"\n', *tables]))
        fleet.write_plan("plan.csv", "station-0")
        fleet.generate_keys("new fleet")
        processes = {name: fleet.start_node(name) for name in ("archive-0", "station-0", "orbital-0")}
        fleet.apply_fleet("first document", 1)

        station = f"station-{counts['station']}"
        for version, name in enumerate((f"orbital-{counts['orbital']}", station), 2):
            with fleet.cluster_file.open("a") as file:
                file.write(format_node_table(name))
            fleet.generate_keys(f"added {name}")
            fleet.apply_fleet(f"added {name}", version)
        fleet.start_node(station)
        fleet.write_plan("new.csv", station)
        fleet.run_command("plan", "load", "new.csv", "--node", "archive-0")
        processes["station-0"].kill()
        push_s = fleet.run_command(
            "push", "new.csv", "--stream", "s", "--timeout", "60", "--node", "orbital-0"
        )
        print(f"push_through_new_station_s={push_s:.1f}")
        for name in processes:
            size_kb = sum(path.stat().st_size for path in fleet.directory.glob(f"keys/{name}/*")) / 1e3
            print(f"{name}: key_directory_kb={size_kb:.0f}")


if __name__ == "__main__":
    main()
