#!/usr/bin/env python3
"""Loads a large plan, and reports the longest time for which each node's event loop did not answer."""

import argparse
import concurrent.futures
import contextlib
import datetime
import json
import math
import subprocess
import tempfile
import time
from pathlib import Path

from node_processes import OBT, ApiConnection, start_lab_cluster
from scenario_files import PLAN_HEADER, TRANSFER_HEADER, format_node, write_contacts, write_lines

NODES = {"sat-01": "orbital", "gs-01": "station", "archive-1": "archive"}


def write_plan(path: Path, row_count: int) -> None:
    start = datetime.datetime.now(datetime.UTC)
    times = [f"{start + datetime.timedelta(minutes=index):%FT%TZ}" for index in range(2 * row_count)]
    rows = [f"sat-01,gs-01,{times[index]},{times[index + 1]},200,50" for index in range(0, len(times), 2)]
    write_lines(path, [PLAN_HEADER, *rows])


def measure_stall(connection: ApiConnection) -> float:
    """Polls until a second after the node has the plan, and returns the longest response time."""
    longest_s, end_time = 0.0, math.inf
    while (start_time := time.monotonic()) < end_time:
        if json.loads(connection.send_request("GET", "/v1/status"))["plan_version"]:
            end_time = min(end_time, time.monotonic() + 1)
        longest_s = max(longest_s, time.monotonic() - start_time)
        time.sleep(0.002)
    return longest_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=1_500_000)
    parser.add_argument("--binary", type=Path, default=OBT)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        scenario = Path(directory)
        nodes = [format_node(name, role) for name, role in NODES.items()]
        write_lines(scenario / "scenario.toml", ['name = "plan_load"', "duration_s = 600", *nodes])
        write_contacts(scenario, ["sat-01,gs-01,0,600,200,50"])
        write_lines(scenario / "transfers.csv", [TRANSFER_HEADER])
        cluster_file = stack.enter_context(start_lab_cluster(arguments.binary, scenario, scenario / "output"))

        def format_command(node: str, *words: str) -> list[str]:
            return [str(arguments.binary), *words, "--cluster", str(cluster_file), "--node", node]

        write_plan(Path(directory, "large.csv"), arguments.row_count)
        urls = [subprocess.check_output(format_command(node, "dashboard"), text=True) for node in NODES]
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(NODES)))
        stalls = executor.map(measure_stall, map(ApiConnection, urls))
        start_time = time.monotonic()
        subprocess.check_output(format_command("archive-1", "plan", "load", f"{directory}/large.csv"))
        print(f"load_s={time.monotonic() - start_time:.1f}")
        for node, stall_s in zip(NODES, stalls, strict=True):
            print(f"{node} stall_ms={1000 * stall_s:.0f}")


if __name__ == "__main__":
    main()
