#!/usr/bin/env python3
"""Measures pulls that satellites serve to one another. See docs/benchmarks.md."""

import argparse
import json
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import planned_fleet
from node_processes import OBT, start_lab_cluster
from plan_scorer import DAY_S, match_passes, read_contacts
from planning_cases import GEOMETRIES, ORIGIN, run_scheduler, write_case
from scenario_files import CROSSLINK_HEADER, TRANSFER_HEADER, format_node, write_contacts, write_lines

RING_SIZE = 12
RING_CASES = ("together", "in_turn", "shuffled", "killed_fetcher", "distinct")
PULL_HEADER = f"{TRANSFER_HEADER},ordered_by,object"


def write_ring(directory: Path, mbps: float, windows: list[str], duration_s: float, seed: int) -> list[str]:
    """Writes a scenario without transfers, and returns the names of its satellites."""
    directory.mkdir()
    names = [f"sat-{index + 1:02}" for index in range(RING_SIZE)]
    nodes = [format_node(name, "orbital") for name in names]
    nodes += [format_node(name, "station") for name in sorted({row.split(",")[1] for row in windows})]
    settings = ['name = "ring"', f"seed = {seed}", f"duration_s = {duration_s}", "drain_s = 2"]
    write_lines(directory / "scenario.toml", [*settings, *nodes, format_node("archive-1", "archive")])
    write_contacts(directory, windows)
    rows = [f"{name},{names[index - 1]},0,{duration_s},{mbps}" for index, name in enumerate(names)]
    write_lines(directory / "crosslink_plan.csv", [CROSSLINK_HEADER, *rows])
    write_lines(
        directory / "crosslinks.csv",
        [f"{CROSSLINK_HEADER},loss_percent,delay_ms", *(f"{row},0.1,12" for row in rows)],
    )
    write_lines(directory / "transfers.csv", [PULL_HEADER])
    return names


def run_lab(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    mode = "simulate" if arguments.simulate else "run"
    output_directory = directory.with_name(directory.name + "_run")
    command = [arguments.binary, "lab", mode, directory, "--output", output_directory]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    report: dict[str, Any] = json.loads((output_directory / "report.json").read_text())
    return report


def format_outcome(report: dict[str, Any]) -> str:
    return (
        f"visible={report['transfers']['visible']}/{len(report['rows'])} "
        f"uplink_efficiency={report['uplink_efficiency']:.3f} "
        f"overruns={report['emulator_overrun_count']} violations={len(report['violations'])}"
    )


def run_ring_case(arguments: argparse.Namespace, root: Path, case: str) -> str:
    """Passes of 8 s start every 5 s on random satellites. Shard sizes are log-normal."""
    generator = random.Random(arguments.seed)
    holders = generator.sample(range(1, RING_SIZE + 1), RING_SIZE)
    windows = [
        f"sat-{holder:02},gs-{index % 2 + 1},{1 + 5 * index},{9 + 5 * index},100,20"
        for index, holder in enumerate(holders)
    ]
    names = write_ring(root / case, arguments.ring_mbps, windows, 65, arguments.seed)
    weights = [generator.lognormvariate(0, 1) for _ in range(arguments.shard_count)]
    sizes = [round(arguments.data_set_mb * 1e6 * weight / sum(weights)) for weight in weights]
    rows = []
    for node_index, name in enumerate(generator.sample(names, RING_SIZE)):
        indexes = list(range(len(sizes)))
        if case == "shuffled":
            generator.shuffle(indexes)
        if case == "distinct":
            indexes = indexes[node_index::RING_SIZE]
        start_s = 3 * node_index if case == "in_turn" else 0
        rows += [f"{start_s},{name},pull,shards,{sizes[index]},,shard-{index}" for index in indexes]
    write_lines(root / case / "transfers.csv", [PULL_HEADER, *rows])
    if case == "killed_fetcher":
        write_lines(root / case / "events.csv", ["time,action,target,duration_s", "8,kill,sat-01,10"])
    report = run_lab(arguments, root / case)
    return (
        f"{case}: crossings={report['uplink']['sent_bytes'] / sum(sizes):.3f} "
        f"last_visible_s={max(row['visible_s'] or 0 for row in report['rows']):.1f} {format_outcome(report)}"
    )


def run_ring(arguments: argparse.Namespace, root: Path) -> None:
    with ThreadPoolExecutor(len(arguments.cases) if arguments.simulate else 1) as pool:
        for line in pool.map(lambda case: run_ring_case(arguments, root, case), arguments.cases):
            print(line, flush=True)


def run_fleet(arguments: argparse.Namespace, root: Path) -> None:
    """The planned fleet, with its pushes, pulls more of one data set than its uplinks can carry."""
    scale = planned_fleet.Scale(arguments.time_scale, arguments.bandwidth_scale, arguments.hours * 3600, 0)
    geometry = GEOMETRIES[arguments.geometry]
    push_times = write_case(root / "plan", geometry, arguments.seed)
    if arguments.plane is not None:
        push_times = dict(sorted(push_times.items())[arguments.plane :: geometry.plane_count])
    pushes = sorted((t, node) for node, times in push_times.items() for t in times if t < scale.push_period_s)
    run_scheduler(root / "plan", "plan.csv", "")
    plan = read_contacts(root / "plan" / "plan.csv", ORIGIN)
    match_passes(plan, read_contacts(root / "plan" / "visibility.csv", ORIGIN))
    plan = [contact for contact in plan if contact.node in push_times]
    directory = root / "fleet"
    planned_fleet.write_scenario(scale, directory, plan, pushes, arguments.seed)
    planned_fleet.write_rings(scale, directory, geometry, arguments.ring_mbps)
    for path in (directory / "crosslink_plan.csv", directory / "crosslinks.csv"):
        header, *rows = path.read_text().splitlines()
        write_lines(path, [header, *(row for row in rows if row.split(",")[0] in push_times)])
    size_bytes = round(arguments.shard_gb * 1e9 * scale.bandwidth / scale.time)
    shard_count = round(arguments.offered_gb_per_day / arguments.shard_gb * scale.push_period_s / DAY_S)
    rows = (directory / "transfers.csv").read_text().splitlines()[1:]
    rows += [
        f"0,{node},pull,shards,{size_bytes},,shard-{index}"
        for node in push_times
        for index in range(shard_count)
    ]
    write_lines(directory / "transfers.csv", [PULL_HEADER, *rows])
    report = run_lab(arguments, directory)
    is_visible = [row["state"] == "visible" for row in report["rows"][len(pushes) :]]
    volumes = [
        sum(is_visible[begin : begin + shard_count]) * arguments.shard_gb * DAY_S / scale.push_period_s
        for begin in range(0, len(is_visible), shard_count)
    ]
    ring_count = len(push_times) / geometry.plane_size
    factor = scale.time / scale.bandwidth * DAY_S / scale.push_period_s / ring_count / 1e9
    mean_volume = sum(volumes) / len(volumes)
    print(
        f"gb_per_node_day={mean_volume:.0f} lowest={min(volumes):.0f} highest={max(volumes):.0f} "
        f"bound={report['uplink']['capacity_bytes'] * factor:.0f} "
        f"feedback={report['feedback_fraction']:.3f} "
        f"mean_push_wait_min={report['mean_push_latency_s'] * scale.time / 60:.1f} {format_outcome(report)}"
    )


def run_restore(arguments: argparse.Namespace, root: Path) -> None:
    """sat-01 pushes a checkpoint, and other satellites restore it. The uplink would need hours."""
    write_ring(root / "ring", arguments.ring_mbps, ["sat-01,gs-1,0,3600,2000,2"], 3600, arguments.seed)
    with start_lab_cluster(arguments.binary, root / "ring", root / "run") as cluster_file:

        def run_command(node: str, *words: str | Path) -> Any:
            command = [arguments.binary, *words, "--cluster", cluster_file, "--node", node, "--json"]
            return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

        def restore_checkpoint(node: str) -> str:
            start_time = time.monotonic()
            pull = run_command(node, "pull", "objects/sat-01/model/latest", "--stream", "restore")
            while pull["size_bytes"] is None:
                time.sleep(0.05)
                pull = run_command(node, "status", pull["id"])
            reply_time = time.monotonic()
            pull = run_command(node, "wait", pull["id"], "--timeout", "900")
            assert pull["sha256"] == push["sha256"]
            copy_s = time.monotonic() - reply_time
            return (
                f"{node}: size_gb={pull['size_bytes'] / 1e9:.2f} reply_s={reply_time - start_time:.1f} "
                f"copy_s={copy_s:.1f} mbps={pull['size_bytes'] * 8e-6 / copy_s:.0f} "
                f"neighbor_bytes={pull.get('neighbor_bytes')}"
            )

        push = run_command("sat-01", "push", arguments.checkpoint, "--stream", "model", "--wait")
        with ThreadPoolExecutor(len(arguments.nodes)) as pool:
            print("\n".join(pool.map(restore_checkpoint, arguments.nodes)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--data-directory", type=Path, help="Selects the disk of the nodes")
    parser.add_argument("--keep", action="store_true", help="Use --data-directory itself, and keep its files")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--simulate", action="store_true", help="Run in virtual time")
    parser.add_argument("--ring-mbps", type=float, default=1000)
    commands = parser.add_subparsers(required=True)
    ring = commands.add_parser("ring", help="How often a data set crosses the uplinks of a ring of 12")
    ring.add_argument("--cases", nargs="+", choices=RING_CASES, default=RING_CASES)
    ring.add_argument("--data-set-mb", type=float, default=80)
    ring.add_argument("--shard-count", type=int, default=36)
    ring.set_defaults(run=run_ring)
    fleet = commands.add_parser("fleet", help="The GB a day that each of 48 satellites gets")
    fleet.add_argument("--geometry", choices=GEOMETRIES, default="sun-synchronous")
    fleet.add_argument("--plane", type=int, help="Run only the ring with this index")
    fleet.add_argument("--time-scale", type=float, default=100, help="The factor of time compression")
    fleet.add_argument("--bandwidth-scale", type=float, default=0.2)
    fleet.add_argument("--hours", type=float, default=4)
    fleet.add_argument("--shard-gb", type=float, default=2)
    fleet.add_argument("--offered-gb-per-day", type=float, default=720)
    fleet.set_defaults(run=run_fleet)
    restore = commands.add_parser("restore", help="The time of a restore from its source")
    restore.add_argument("checkpoint", type=Path)
    restore.add_argument("--nodes", nargs="+", default=["sat-07"])
    restore.set_defaults(run=run_restore)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
        arguments.run(arguments, arguments.data_directory if arguments.keep else Path(directory))


if __name__ == "__main__":
    main()
