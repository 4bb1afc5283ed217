#!/usr/bin/env python3
"""Runs one fleet and workload on a first-come plan and on a scheduled plan. See docs/benchmarks.md.

With --ring-mbps, it compares the scheduled plan without and with crosslinks instead.
"""

import argparse
import dataclasses
import datetime
import json
import math
import random
import statistics
import subprocess
from pathlib import Path

from node_processes import OBT
from plan_scorer import (
    DAY_S,
    FAILURE_PROBABILITY,
    PUSH_BYTES,
    PUSH_JITTER_S,
    UPLINK_MBPS,
    Contact,
    book_first_come,
    compute_safe_age,
    match_passes,
    read_contacts,
)
from planning_cases import GEOMETRIES, ORIGIN, PERIOD_S, Geometry, run_scheduler, write_case
from scenario_files import CROSSLINK_HEADER, PLAN_HEADER, TRANSFER_HEADER, format_node, read_rows, write_lines

DRAIN_PERIOD_S = 5 * 3600
DRIFT_PROBABILITY = 0.3
DELAY_MS = 5
RING_DELAY_MS = 24  # Once around an orbit, scaled as DELAY_MS is.
RING_LOSS_PERCENT = 0.1
RESTORE_INTERVAL_S = 4 * 3600
GATEWAY_COUNT = 3
SHARD_BYTES = 32 << 20
PULL_LEAD_TIME_S = 6 * 3600  # Every shard is put and requested this long before the first pass.
OFFERED_BYTES_PER_DAY = 260e9  # For each node. It exceeds what the uplink carries.


@dataclasses.dataclass
class Scale:
    time: float  # The run is this many times shorter than the period that it stands for.
    bandwidth: float
    push_period_s: float
    drain_period_s: float = DRAIN_PERIOD_S

    @property
    def run_period_s(self) -> float:
        return self.push_period_s + self.drain_period_s


def format_rows(scale: Scale, contact: Contact, start: float, end: float) -> list[str]:
    """The scaled rows of the part of `contact` from `start` to `end`."""
    rows = [(max(row[0], start), min(row[1], end, scale.run_period_s), row[2]) for row in contact.rows]
    return [
        f"{contact.node},{contact.station},{row_start / scale.time:.6f},{row_end / scale.time:.6f},"
        f"{mbps * scale.bandwidth},{UPLINK_MBPS * scale.bandwidth}"
        for row_start, row_end, mbps in rows
        if row_end - row_start >= 0.001
    ]


def format_actual_rows(scale: Scale, contact: Contact, seed: int) -> list[str]:
    """A pass fails, or its contact starts late and ends early, in the same way under both plans."""
    generator = random.Random(f"{seed} {contact.pass_index}")
    if generator.random() < FAILURE_PROBABILITY:
        return []
    drift_s = (contact.end - contact.start) * (generator.random() < DRIFT_PROBABILITY)
    start = contact.start + generator.uniform(0, 0.2) * drift_s
    end = contact.end - generator.uniform(0, 0.3) * drift_s
    loss_percent = generator.uniform(3, 8)
    return [f"{row},{loss_percent:.1f},{DELAY_MS}" for row in format_rows(scale, contact, start, end)]


def delay_rows(scale: Scale, rows: list[str], columns: list[int], delay_s: float) -> list[str]:
    """Adds the true-scale delay_s to the times in `columns` of each CSV row."""
    return [
        ",".join(
            f"{float(field) + delay_s / scale.time:.6f}" if column in columns else field
            for column, field in enumerate(row.split(","))
        )
        for row in rows
    ]


def write_shards(scale: Scale, directory: Path, corpus: bytes, nodes: list[str], seed: int) -> list[str]:
    """Writes a different excerpt of `corpus` for each pull, and returns the pulls' rows."""
    node_bytes = OFFERED_BYTES_PER_DAY * scale.push_period_s / DAY_S * scale.bandwidth / scale.time
    shard_count = round(node_bytes / SHARD_BYTES) * len(nodes)
    rows = []
    for index, offset in enumerate(random.Random(seed).sample(range(len(corpus) - SHARD_BYTES), shard_count)):
        (directory / f"shard-{index}").write_bytes(corpus[offset : offset + SHARD_BYTES])
        node_index = index % len(nodes)
        rows.append(
            f"0,{nodes[node_index]},pull,shards,,archive-{node_index % GATEWAY_COUNT + 1},shard-{index}"
        )
    return rows


def write_scenario(
    scale: Scale,
    directory: Path,
    plan: list[Contact],
    pushes: list[tuple[float, str]],
    seed: int,
    corpus: bytes = b"",
) -> None:
    directory.mkdir()
    nodes = [format_node(name, "orbital") for name in sorted({contact.node for contact in plan})]
    nodes += [format_node(name, "station") for name in sorted({contact.station for contact in plan})]
    nodes += [format_node(f"archive-{index + 1}", "archive") for index in range(GATEWAY_COUNT)]
    delay_s, drain_s = (PULL_LEAD_TIME_S, 0.0) if corpus else (0, scale.drain_period_s)
    period_s = delay_s + max(scale.push_period_s, pushes[-1][0] + 1)
    settings = [f'name = "{directory.name}"', f"seed = {seed}", f"duration_s = {period_s / scale.time}"]
    write_lines(directory / "scenario.toml", [*settings, f"drain_s = {2 + drain_s / scale.time}", *nodes])
    planned_rows = [
        row for contact in plan for row in format_rows(scale, contact, contact.start, contact.end)
    ]
    write_lines(directory / "plan.csv", [PLAN_HEADER, *delay_rows(scale, planned_rows, [2, 3], delay_s)])
    actual_rows = [row for contact in plan for row in format_actual_rows(scale, contact, seed)]
    write_lines(
        directory / "contacts.csv",
        [f"{PLAN_HEADER},loss_percent,delay_ms", *delay_rows(scale, actual_rows, [2, 3], delay_s)],
    )
    size_bytes = round(PUSH_BYTES * scale.bandwidth / scale.time)
    transfers = [f"{time / scale.time:.3f},{node},push,checkpoints,{size_bytes},," for time, node in pushes]
    transfers = delay_rows(scale, transfers, [0], delay_s)
    if corpus:
        transfers += write_shards(scale, directory, corpus, sorted({contact.node for contact in plan}), seed)
    write_lines(directory / "transfers.csv", [f"{TRANSFER_HEADER},ordered_by,file", *transfers])


def list_ring_pairs(geometry: Geometry) -> list[str]:
    """Joins each satellite to the next one of its plane."""
    count = geometry.plane_count * geometry.plane_size
    return [
        f"sat-{index + 1:02},sat-{(index + geometry.plane_count) % count + 1:02}" for index in range(count)
    ]


def schedule_with_rings(root: Path, geometry: Geometry, mbps: float, price: float) -> list[Contact]:
    period = f"{ORIGIN.isoformat()},{(ORIGIN + datetime.timedelta(seconds=PERIOD_S)).isoformat()}"
    write_lines(
        root / "rings.csv",
        [CROSSLINK_HEADER, *(f"{pair},{period},{mbps}" for pair in list_ring_pairs(geometry))],
    )
    run_scheduler(root, "ring_plan.csv", f"--crosslinks rings.csv --price {price}")
    return read_contacts(root / "ring_plan.csv", ORIGIN)


def write_rings(scale: Scale, directory: Path, geometry: Geometry, mbps: float) -> None:
    rows = [
        f"{pair},0,{scale.run_period_s / scale.time},{mbps * scale.bandwidth}"
        for pair in list_ring_pairs(geometry)
    ]
    write_lines(directory / "crosslink_plan.csv", [CROSSLINK_HEADER, *rows])
    actual_rows = [f"{row},{RING_LOSS_PERCENT},{RING_DELAY_MS / geometry.plane_size}" for row in rows]
    write_lines(directory / "crosslinks.csv", [f"{CROSSLINK_HEADER},loss_percent,delay_ms", *actual_rows])


def add_restores(scale: Scale, directory: Path, nodes: list[str]) -> None:
    """Each of `nodes` pulls one checkpoint, one after another."""
    size_bytes = round(PUSH_BYTES * scale.bandwidth / scale.time)
    with (directory / "transfers.csv").open("a") as transfers:
        for index, node in enumerate(nodes):
            transfers.write(f"{index * RESTORE_INTERVAL_S / scale.time},{node},pull,restore,{size_bytes},,\n")


def summarize_restores(scale: Scale, output_directory: Path, push_count: int) -> None:
    rows = json.loads((output_directory / "report.json").read_text())["rows"][push_count:]
    hours = [
        f"{(row['visible_s'] * scale.time - index * RESTORE_INTERVAL_S) / 3600:.2f}"
        if row["state"] == "visible"
        else "unfinished"
        for index, row in enumerate(rows)
    ]
    print(f"restore_hours={','.join(hours)}")


def summarize_run(scale: Scale, output_directory: Path, pushes: list[tuple[float, str]]) -> float:
    """Prints true-scale minutes and returns the mean wait. An unfinished push counts until the run ends."""
    report = json.loads((output_directory / "report.json").read_text())
    histories: dict[str, list[tuple[float, float]]] = {}
    for (time, node), row in zip(pushes, report["rows"][: len(pushes)], strict=True):
        visible_time = row["visible_s"] * scale.time if row["state"] == "visible" else scale.run_period_s
        histories.setdefault(node, []).append((time, visible_time))
    waits = [(visible - time) / 60 for history in histories.values() for time, visible in history]
    print(
        f"{output_directory.name}: wait={statistics.fmean(waits):.1f} "
        f"ideal_wait={report['mean_ideal_push_latency_s'] * scale.time / 60:.1f} "
        f"p99={statistics.quantiles(waits, n=100)[-1]:.0f} "
        f"safe_age={compute_safe_age(list(histories.values())) / 60:.0f} "
        f"visible={report['transfers']['visible']}/{len(pushes)} "
        f"efficiency={report['downlink_efficiency']:.3f} overruns={report['emulator_overrun_count']} "
        f"violations={len(report['violations'])}"
    )
    return statistics.fmean(waits)


def summarize_pulls(scale: Scale, output_directory: Path, push_count: int, node_count: int) -> None:
    """Prints true-scale GB for each node and day. `received` includes the shards that are under way."""
    report = json.loads((output_directory / "report.json").read_text())
    uplink = report["uplink"]
    factor = scale.time / scale.bandwidth * DAY_S / scale.push_period_s / node_count / 1e9
    is_visible = [row["state"] == "visible" for row in report["rows"]]
    print(
        f"received={uplink['new_bytes'] * uplink['compression_ratio'] * factor:.0f} "
        f"visible={sum(is_visible[push_count:]) * SHARD_BYTES * factor:.0f} "
        f"capacity={uplink['capacity_bytes'] * factor:.1f} efficiency={uplink['efficiency']:.3f} "
        f"ratio={uplink['compression_ratio']:.2f} "
        f"visible_pushes={sum(is_visible[:push_count])}/{push_count} "
        f"overruns={report['emulator_overrun_count']} violations={len(report['violations'])}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument(
        "--prose", type=Path, help="Run only the scheduled plan, and pull excerpts of this text"
    )
    parser.add_argument("--geometry", choices=GEOMETRIES, default="sun-synchronous")
    parser.add_argument("--ring-mbps", type=float, help="Run the scheduled plan without and with rings")
    parser.add_argument("--simulate", action="store_true", help="Run in virtual time")
    parser.add_argument("--time-scale", type=float, default=100, help="The factor of time compression")
    parser.add_argument("--bandwidth-scale", type=float, default=0.05)
    parser.add_argument("--push-hours", type=float, default=12)
    parser.add_argument("--ring-price", type=float, help="Schedule the rings' passes anew, with this --price")
    parser.add_argument(
        "--restores", action="store_true", help="With rings, also pull a checkpoint every 4 h"
    )
    parser.add_argument("--write-only", action="store_true", help="Write the scenarios, and run none")
    arguments = parser.parse_args()
    scale = Scale(arguments.time_scale, arguments.bandwidth_scale, arguments.push_hours * 3600)
    root, seed = arguments.output_directory, arguments.seed
    generator = random.Random(seed)
    pushes = sorted(
        (max(0, generator.gauss(time, PUSH_JITTER_S)), node)
        for node, times in write_case(root, GEOMETRIES[arguments.geometry], seed).items()
        for time in times
        if time < scale.push_period_s
    )
    run_scheduler(root, "plan.csv", "")
    passes = read_contacts(root / "visibility.csv", ORIGIN)
    plans = {
        "first_come": book_first_come(passes, read_rows(root / "stations.csv")),
        "scheduled": read_contacts(root / "plan.csv", ORIGIN),
    }
    if arguments.ring_mbps:
        plans = {"scheduled": plans["scheduled"], "rings": plans["scheduled"]}
    if arguments.ring_price is not None:
        plans["rings"] = schedule_with_rings(
            root, GEOMETRIES[arguments.geometry], arguments.ring_mbps, arguments.ring_price
        )
        seconds = [sum(contact.end - contact.start for contact in plan) for plan in plans.values()]
        print(f"antenna_time_ratio={seconds[1] / seconds[0]:.2f}")
    corpus = arguments.prose.read_bytes() if arguments.prose else b""
    if corpus:
        plans = {"scheduled": plans["scheduled"]}
        pushes = [push for push in pushes if push[0] < scale.push_period_s]
    for name, plan in plans.items():
        match_passes(plan, passes)
        write_scenario(scale, root / name, plan, pushes, seed, corpus)
        if name == "rings":
            write_rings(scale, root / name, GEOMETRIES[arguments.geometry], arguments.ring_mbps)
        if name == "rings" and arguments.restores:
            restore_count = math.ceil(scale.push_period_s / RESTORE_INTERVAL_S)
            add_restores(
                scale, root / name, generator.sample(sorted({node for _, node in pushes}), restore_count)
            )
    if arguments.write_only:
        return
    processes = []
    for name in plans:
        command = [
            OBT,
            "lab",
            "simulate" if arguments.simulate else "run",
            root / name,
            "--output",
            root / f"{name}_run",
        ]
        processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    exit_statuses = [process.wait() for process in processes]
    if corpus:
        summarize_pulls(scale, root / "scheduled_run", len(pushes), len({node for _, node in pushes}))
        raise SystemExit(any(exit_statuses))
    baseline_wait, wait = (summarize_run(scale, root / f"{name}_run", pushes) for name in plans)
    if arguments.restores:
        summarize_restores(scale, root / "rings_run", len(pushes))
    print(f"seed={seed} ratio={wait / baseline_wait:.3f}")
    raise SystemExit(any(exit_statuses))


if __name__ == "__main__":
    main()
