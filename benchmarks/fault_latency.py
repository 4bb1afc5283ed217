#!/usr/bin/env python3
"""Prints how much one failing station or gateway adds to the p99 from push to visible.

Six orbital nodes each reach two of three stations at a time, and fill 80% of one downlink with pushes. There
are two gateways. The fault lasts for half of the run. The exit status is 1 if one adds more than 3 s.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from node_processes import OBT
from scenario_files import TRANSFER_HEADER, format_node, write_contacts, write_lines

ORBITAL_NODES = [f"sat-{number}" for number in range(1, 7)]
STATIONS = ["gs-1", "gs-2", "gs-3"]
GATEWAYS = ["archive-1", "archive-2"]
DURATION_S, FAULT_START_S, FAULT_DURATION_S = 40, 10, 20
PASS_DURATION_S = 24
DOWNLINK_MBPS, LOAD_FRACTION = 10, 0.8
MAXIMUM_INCREASE_S = 3

# The action, and its period and duration in seconds.
FAULTS = {
    "killed": ("kill", FAULT_DURATION_S, FAULT_DURATION_S),
    "paused": ("pause", FAULT_DURATION_S, FAULT_DURATION_S),
    "stopped 90% of 0.1 s": ("pause", 0.1, 0.09),
    "stopped 90% of 1 s": ("pause", 1, 0.9),
    "stopped 90% of 5 s": ("pause", 5, 4.5),
}


def write_scenario(directory: Path, seed: int, target: str | None, fault: str | None) -> None:
    directory.mkdir()
    roles = {"orbital": ORBITAL_NODES, "station": STATIONS, "archive": GATEWAYS}
    nodes = [format_node(name, role) for role, names in roles.items() for name in names]
    settings = f'name = "fault_latency"\nseed = {seed}\nduration_s = {DURATION_S}\ndrain_s = 60'
    write_lines(directory / "scenario.toml", [settings, *nodes])
    windows = []
    transfers = []
    generator = random.Random(seed)
    for node_index, node in enumerate(ORBITAL_NODES):
        for pass_index in range(-2, 9):
            start = pass_index * PASS_DURATION_S // 2 + 2 * node_index
            if start + PASS_DURATION_S > 0:
                station = STATIONS[(node_index + pass_index) % len(STATIONS)]
                windows.append(
                    f"{node},{station},{max(start, 0)},{start + PASS_DURATION_S},{DOWNLINK_MBPS},2"
                )
        time_s = 1.0
        while time_s < DURATION_S:
            size_bytes = int(2 ** generator.uniform(10, 19))
            transfers.append((time_s, f"{node},push,stream-{int(generator.expovariate(1))},{size_bytes}"))
            time_s += size_bytes * 8e-6 / (DOWNLINK_MBPS * LOAD_FRACTION)
    write_contacts(directory, windows)
    rows = [f"{time_s:.3f},{row}" for time_s, row in sorted(transfers)]
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *rows])
    if fault:
        action, period_s, duration_s = FAULTS[fault]
        times = [FAULT_START_S + index * period_s for index in range(round(FAULT_DURATION_S / period_s))]
        events = [f"{time_s:.2f},{action},{target},{duration_s}," for time_s in times]
        write_lines(directory / "events.csv", ["time,action,target,duration_s,argument", *events])


def measure_p99(arguments: argparse.Namespace, target: str | None, fault: str | None) -> float:
    with tempfile.TemporaryDirectory() as directory:
        scenario, output = Path(directory, "scenario"), Path(directory, "output")
        write_scenario(scenario, arguments.seed, target, fault)
        command = [arguments.binary, "lab", arguments.mode, scenario, "--output", output]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        return float(json.loads((output / "report.json").read_text())["push_latency_s"]["p99"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--mode", choices=["simulate", "run"], default="simulate", help="run: real processes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    cases = [(target, fault) for target in (STATIONS[0], GATEWAYS[0]) for fault in FAULTS]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        baseline, *results = executor.map(lambda case: measure_p99(arguments, *case), [(None, None), *cases])
    print(f"{'no fault':<32}{baseline:6.2f} s")
    for (target, fault), p99 in zip(cases, results, strict=True):
        print(f"{target:<10}{fault:<22}{p99:6.2f} s {p99 - baseline:+6.2f}")
    return int(max(results) - baseline > MAXIMUM_INCREASE_S)


if __name__ == "__main__":
    sys.exit(main())
