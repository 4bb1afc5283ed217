#!/usr/bin/env python3
"""Runs random fleets with crosslinks, and prints each one's part of the ideal sender's gain.

The gain is measured from the ideal wait without crosslinks. See docs/benchmarks.md.
"""

import argparse
import concurrent.futures
import json
import random
import shutil
import statistics
import subprocess
from pathlib import Path

from node_processes import OBT
from scenario_files import CROSSLINK_HEADER, PLAN_HEADER, TRANSFER_HEADER, format_node, write_lines

PUSH_PERIOD_S = 40
RUN_PERIOD_S = 240


def write_passes(directory: Path, generator: random.Random, nodes: list[str], stations: list[str]) -> float:
    """Returns the mean rate of all passes together."""
    planned, actual, megabits = [], [], 0.0
    for node in nodes:
        period_s = generator.uniform(50, 90)
        start = generator.uniform(0, period_s)
        while start < RUN_PERIOD_S:
            length, mbps = generator.uniform(6, 12), generator.choice([10.0, 20, 40])
            pair = f"{node},{generator.choice(stations)}"
            deviation = generator.choice(["none"] * 7 + ["missed", "unplanned", "short", "slow", "fast"])
            if deviation != "unplanned":
                planned.append(f"{pair},{start:.2f},{start + length:.2f},{mbps},2")
            margin = length / 5 if deviation == "short" else 0
            mbps *= {"slow": 0.5, "fast": 1.5}.get(deviation, 1)
            if deviation != "missed":
                actual.append(
                    f"{pair},{start + margin:.2f},{start + length - margin:.2f},{mbps},2,"
                    f"{generator.uniform(1, 8):.1f},{generator.randint(5, 25)}"
                )
                megabits += mbps * (length - 2 * margin)
            start += period_s
    write_lines(directory / "plan.csv", [PLAN_HEADER, *planned])
    write_lines(directory / "contacts.csv", [f"{PLAN_HEADER},loss_percent,delay_ms", *actual])
    return megabits / RUN_PERIOD_S


def write_crosslinks(directory: Path, generator: random.Random, nodes: list[str]) -> str:
    """Returns a description."""
    topology = generator.choice(["chain", "ring", "ring", "mesh"])
    pairs = list(zip(nodes, [*nodes[1:], nodes[0]], strict=True))[: -1 if topology == "chain" else None]
    if topology == "mesh":
        pairs += list(zip(nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :], strict=False))
    mbps, loss_percent = generator.choice([8, 20, 50, 100]), generator.choice([0, 0.1, 1, 3])
    deviation = generator.choice(["none", "unplanned", "wrong_rate", "interrupted"])
    planned, actual = [], []
    for node, peer in pairs:
        is_affected = generator.random() < 0.4
        if not (is_affected and deviation == "unplanned"):
            planned.append(f"{node},{peer},0,{RUN_PERIOD_S},{mbps}")
        factor = generator.choice([0.25, 0.5, 2]) if is_affected and deviation == "wrong_rate" else 1
        start, delay_ms = 0.0, generator.randint(2, 12)
        while start < RUN_PERIOD_S:
            is_interrupted = is_affected and deviation == "interrupted"
            end = start + (generator.uniform(4, 20) if is_interrupted else RUN_PERIOD_S)
            actual.append(f"{node},{peer},{start:.2f},{end:.2f},{mbps * factor},{loss_percent},{delay_ms}")
            start = end + generator.uniform(1, 10)
    write_lines(directory / "crosslink_plan.csv", [CROSSLINK_HEADER, *planned])
    write_lines(directory / "crosslinks.csv", [f"{CROSSLINK_HEADER},loss_percent,delay_ms", *actual])
    return f"{topology} of {len(nodes)}, {mbps} Mbit/s, {loss_percent}% loss, {deviation}"


def write_scenario(directory: Path, seed: int) -> str:
    """Returns a description."""
    generator = random.Random(seed)
    nodes = [f"sat-{index + 1:02}" for index in range(generator.choice([6, 8, 12, 16]))]
    stations = [f"gs-{index + 1}" for index in range(generator.randint(2, 4))]
    directory.mkdir(parents=True)
    settings = [f'name = "stress-{seed}"', f"seed = {seed}", f"duration_s = {PUSH_PERIOD_S}"]
    settings += [f"drain_s = {RUN_PERIOD_S - PUSH_PERIOD_S}", format_node("archive-1", "archive")]
    settings += [format_node(name, "orbital") for name in nodes]
    write_lines(directory / "scenario.toml", settings + [format_node(name, "station") for name in stations])
    total_bytes = write_passes(directory, generator, nodes, stations) * PUSH_PERIOD_S / 8e-6
    sizes = [generator.lognormvariate(0, 1) for _ in range(generator.choice([8, 20, 60]))]
    scale = total_bytes * generator.uniform(0.2, 0.6) / sum(sizes)
    sources = generator.sample(nodes, len(nodes))
    transfers = sorted(
        (generator.uniform(1, PUSH_PERIOD_S), node, round(size * scale))
        for size, node in zip(
            sizes,
            generator.choices(sources, [1 / (rank + 1) for rank in range(len(nodes))], k=len(sizes)),
            strict=True,
        )
    )
    rows = [f"{time:.3f},{node},push,checkpoints,{size},," for time, node, size in transfers]
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *rows])
    events = [
        f"{generator.uniform(2, PUSH_PERIOD_S):.1f},{generator.choice(['kill', 'pause'])},{node},"
        f"{generator.uniform(1, 5):.1f},"
        for node in generator.sample(nodes, generator.choice([0, 1, 2]))
    ]
    write_lines(directory / "events.csv", ["time,action,target,duration_s,argument", *events])
    return f"{write_crosslinks(directory, generator, nodes)}, {len(sizes)} files, {len(events)} faults"


def run_case(root: Path, seed: int, command: str) -> float:
    """Prints one line, and returns the part of the ideal gain."""
    description = write_scenario(root, seed)
    output = root / "run"
    subprocess.run([OBT, "lab", command, root, "--output", output], check=False, capture_output=True)
    report = json.loads((output / "report.json").read_text())
    shutil.rmtree(output)
    wait, ideal_wait = report["mean_push_latency_s"], report["mean_ideal_push_latency_with_outages_s"]
    former_wait = report["mean_ideal_push_latency_without_crosslinks_s"]
    fraction: float = (former_wait - wait) / (former_wait - ideal_wait)
    print(
        f"seed={seed} gain={fraction:.3f} wait={wait:.2f} ideal={ideal_wait:.2f} without={former_wait:.1f} "
        f"efficiency={report['downlink_efficiency']:.3f} duplicates={report['duplicate_fraction']:.3f} "
        f"violations={len(report['violations'])} ({description})",
        flush=True,
    )
    return fraction


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=24)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--simulate", action="store_true", help="Run in virtual time")
    arguments = parser.parse_args()
    command = "simulate" if arguments.simulate else "run"
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        fractions = list(
            pool.map(
                lambda seed: run_case(arguments.output_directory / str(seed), seed, command),
                range(arguments.first_seed, arguments.first_seed + arguments.count),
            )
        )
    print(
        f"median={statistics.median(fractions):.3f} lowest={min(fractions):.3f} "
        f"below_0.9={sum(fraction < 0.9 for fraction in fractions)}/{len(fractions)}"
    )


if __name__ == "__main__":
    main()
