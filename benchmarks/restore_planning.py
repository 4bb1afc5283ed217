#!/usr/bin/env python3
"""Replans the sun-synchronous 4 x 12 fleet for a restore with a deadline, through a running gateway.

100 ground requests for one incompressible shard stand for the restore's payload. Its arrival is computed from
the plan's rows, at 5% loss and with the planner's default share of failed passes.
"""

import argparse
import csv
import datetime
import os
import random
import subprocess
import tempfile
from pathlib import Path

import planning_cases
from node_processes import OBT, REPOSITORY, wait_until
from scenario_files import write_lines

PULL_COUNT = 100
GOODPUT_FRACTION = 0.95 * 0.955 * 0.9  # After loss, headers and failed passes.
FIRST_PORT = 21000


def write_cluster_file(directory: Path, orbital_names: list[str]) -> None:
    roles = {"archive": "archive"} | dict.fromkeys(orbital_names, "orbital")
    roles |= dict.fromkeys(planning_cases.SITES, "station")
    lines = ["[archive]", 'store = "store"']
    for node_id, (name, role) in enumerate(roles.items(), 1):
        address = f'"127.0.0.1:{FIRST_PORT + node_id}"'
        lines += ["[[nodes]]", f'name = "{name}"', f"id = {node_id}", f'role = "{role}"']
        lines += [f'data_directory = "data/{name}"', f"listen = {address}", f"api = {address}"]
    # keygen adds the archive's id to the first, and release 23e9e9e rejects that setting.
    for name in ("cluster.toml", "client.toml"):
        write_lines(directory / name, lines)


def compute_arrival_hours(plan: str, node: str, payload_bytes: float) -> float:
    for row in csv.DictReader(plan.splitlines()):
        if row["node"] != node:
            continue
        start, end = (datetime.datetime.fromisoformat(row[key]).timestamp() for key in ("start", "end"))
        bytes_per_second = float(row["uplink_mbps"]) * 1e6 / 8 * GOODPUT_FRACTION
        if payload_bytes <= bytes_per_second * (end - start):
            return (start + payload_bytes / bytes_per_second - planning_cases.ORIGIN.timestamp()) / 3600
        payload_bytes -= bytes_per_second * (end - start)
    return float("inf")


def measure_case(arguments: argparse.Namespace, directory: Path) -> None:
    def run_command(text: str, binary: Path = OBT) -> str:
        return subprocess.check_output([binary, *text.split()], cwd=directory, text=True)

    planning_cases.ORIGIN = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    names = list(
        planning_cases.write_case(directory, planning_cases.GEOMETRIES["sun-synchronous"], arguments.seed)
    )
    node = random.Random(arguments.seed).choice(names)
    write_cluster_file(directory, names)
    os.environ["OBT_CLUSTER"] = str(directory / "cluster.toml")
    schedule = "plan schedule visibility.csv --stations stations.csv --demand demand.csv"
    (directory / "plan.csv").write_text(run_command(schedule))
    with (directory / "shard").open("wb") as shard:
        for _ in range(1000):
            shard.write(random.randbytes(int(arguments.payload_bytes / PULL_COUNT / 1000)))
    run_command("keygen")
    with subprocess.Popen([OBT, "serve", "--node=archive"], cwd=directory) as gateway:
        try:
            status = [str(OBT), "status", "--node=archive"]
            wait_until(
                lambda: (
                    subprocess.run(status, cwd=directory, capture_output=True, check=False).returncode == 0
                )
            )
            run_command("put shard shard --node archive")
            for _ in range(PULL_COUNT):
                run_command(
                    f"pull shard --stream job --to {node} --deadline {arguments.deadline} --node archive"
                )
            plan = run_command(
                schedule + " --cluster client.toml --node archive --changes changes.csv", arguments.binary
            )
        finally:
            gateway.terminate()
    print(f"node={node} arrival_hours={compute_arrival_hours(plan, node, arguments.payload_bytes):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payload-bytes", type=float, default=40e9 / 1.45)
    parser.add_argument("--deadline", default="12h")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=OBT, help="the planner, as an absolute path")
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=REPOSITORY / "build") as directory:
        measure_case(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
