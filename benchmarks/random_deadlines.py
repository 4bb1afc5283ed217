#!/usr/bin/env python3
"""Simulates random accurate plans with too many deadlines, and counts the accepted ones that are missed."""

import argparse
import concurrent.futures
import json
import random
import subprocess
from pathlib import Path

from node_processes import OBT
from scenario_files import PLAN_HEADER, format_node, read_rows, write_lines

STATIONS = ("gs-01", "gs-02", "gs-03")
BYTES_PER_MEGABIT = 125_000
DEADLINES_PER_PLAN = 60


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives one scenario and report for each seed")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--plan-count", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--binary", type=Path, default=OBT)
    return parser.parse_args()


def write_passes(directory: Path, generator: random.Random, rates_mbps: dict[str, float]) -> None:
    plan, contacts = [PLAN_HEADER], [f"{PLAN_HEADER},loss_percent,delay_ms,burst_packets"]
    start = generator.uniform(0, 3)
    while start < 45:
        end = start + generator.uniform(3, 10)
        station = generator.choice(STATIONS)
        plan.append(f"sat-01,{station},{start:.2f},{end:.2f},{rates_mbps['push']},{rates_mbps['pull']}")
        channel = [str(generator.choice(choices)) for choices in ([3, 5, 8, 8], [20, 40], [1, 1, 5])]
        contacts.append(",".join([plan[-1], *channel]))
        start = end + generator.uniform(1, 8)
    write_lines(directory / "plan.csv", plan)
    write_lines(directory / "contacts.csv", contacts)


def write_transfers(directory: Path, generator: random.Random, rates_mbps: dict[str, float]) -> None:
    lines = ["time,node,direction,stream,size_bytes,deadline,if_infeasible"]
    for direction, rate_mbps in rates_mbps.items():
        lines += 4 * [f"0,sat-01,{direction},bulk,{int(rate_mbps * 1e6)},,"]
    for index in range(DEADLINES_PER_PLAN):
        time = round(generator.uniform(0, 40), 2)
        direction = "push" if index % 3 else "pull"
        size_bytes = int(rates_mbps[direction] * BYTES_PER_MEGABIT * generator.uniform(0.02, 3))
        deadline = time + generator.uniform(1, 20)
        lines.append(f"{time},sat-01,{direction},s{index % 7},{size_bytes},{deadline:.2f},refuse")
    write_lines(directory / "transfers.csv", lines)


def write_scenario(directory: Path, seed: int) -> None:
    directory.mkdir(parents=True)
    roles = {"sat-01": "orbital", **dict.fromkeys(STATIONS, "station"), "archive-1": "archive"}
    settings = ['name = "deadlines"', f"seed = {seed}", "duration_s = 62", "drain_s = 2"]
    write_lines(directory / "scenario.toml", [*settings, *(format_node(*node) for node in roles.items())])
    generator = random.Random(seed)
    rates_mbps = {"push": generator.choice([3.0, 5, 8]), "pull": generator.choice([0.2, 1, 4])}
    write_passes(directory, generator, rates_mbps)
    write_transfers(directory, generator, rates_mbps)


def measure_margins(arguments: argparse.Namespace, seed: int) -> list[tuple[float, str]]:
    """Returns the seconds between visibility and the deadline, and a description, of each accepted row."""
    directory = arguments.output_directory / str(seed)
    write_scenario(directory, seed)
    command = [arguments.binary, "lab", "simulate", directory, "--output", directory / "output"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    outcomes = json.loads((directory / "output/report.json").read_text())["rows"]
    return [
        (
            float(row["deadline"]) - (outcome["visible_s"] or float("inf")),
            f"seed {seed} row {outcome['row']} ({row['direction']})",
        )
        for row, outcome in zip(read_rows(directory / "transfers.csv"), outcomes, strict=True)
        if row["deadline"] and outcome["state"] != "refused"
    ]


def main() -> None:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.plan_count)
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda seed: measure_margins(arguments, seed), seeds)
        margins = sorted(margin for result in results for margin in result)
    missed_count = sum(seconds < 0 for seconds, _ in margins)
    print(f"submitted {DEADLINES_PER_PLAN * len(seeds)}, accepted {len(margins)}, missed {missed_count}")
    for seconds, description in margins[: missed_count + 3]:
        print(f"margin {seconds:.3f} s: {description}")


if __name__ == "__main__":
    main()
