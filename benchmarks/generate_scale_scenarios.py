#!/usr/bin/env python3
"""Writes the fleet-scale scenarios, which are too large to keep in scenarios/. See docs/lab.md."""

import argparse
import collections
import random
import re
import subprocess
from pathlib import Path

from node_processes import OBT
from scenario_files import TRANSFER_HEADER, format_node, read_rows, write_contacts, write_lines, write_rows

COMMON_OPTIONS = "--file-size-scale 0.5"
# Submissions end at 72 s. The passes after that let every push finish.
FLEET_OPTIONS = "--duration 240s --submission-fraction 0.3 --bandwidth-scale 0.1"
SCALING_OPTIONS = "--duration 30s --submission-fraction 0.6 --bandwidth-scale 0.02"
SUBMISSION_SECONDS = 30
REAL_PASS_OPTIONS = "--duration 600s --time-scale 1 --bandwidth-scale 0.01"
LARGEST_OPTIONS = f"{SCALING_OPTIONS} --orbital-count 1024 --station-count 128 --archive-count 8"
# The simulator has one thread, so its largest fleet runs for 16 s, with short passes and a light load.
SIMULATED_OPTIONS = (
    "--file-size-scale 0.2 --duration 12s --submission-fraction 0.4 --time-scale 400 --bandwidth-scale 0.02"
    " --push-load 0.3 --pull-load 0.1"
)


def generate_fleet(directory: Path, options: str) -> Path:
    subprocess.run(
        [str(OBT), "lab", "generate", str(directory), *f"{COMMON_OPTIONS} {options}".split()], check=True
    )
    settings = (directory / "scenario.toml").read_text().splitlines()
    write_lines(directory / "scenario.toml", [f'name = "{directory.name}"', *settings[1:]])
    rows = read_rows(directory / "transfers.csv")
    for row in rows:
        if row["direction"] == "push":
            row["content"] = "checkpoint"
    write_rows(directory / "transfers.csv", rows)
    return directory


def saturate_passes(directory: Path) -> None:
    """Replaces the workload with incompressible files that exceed each node's passes in both directions.

    The passes start after those have been submitted, and the backhauls become uneven.
    """
    for path in (directory / "plan.csv", directory / "contacts.csv"):
        rows = [row for row in read_rows(path) if float(row["end"]) > SUBMISSION_SECONDS]
        write_rows(path, [row | {"start": str(max(float(row["start"]), SUBMISSION_SECONDS))} for row in rows])
    generator = random.Random(1)
    settings = directory / "scenario.toml"
    settings.write_text(
        re.sub(
            r"(?<=backhaul_mbps = ).*", lambda _: str(generator.choice([10, 20, 50])), settings.read_text()
        )
    )
    capacities: dict[tuple[str, str], float] = collections.defaultdict(float)
    for row in read_rows(directory / "contacts.csv"):
        for direction, column in (("push", "downlink_mbps"), ("pull", "uplink_mbps")):
            megabits = (float(row["end"]) - float(row["start"])) * float(row[column])
            capacities[row["node"], direction] += megabits * 1e6 / 8
    transfers = [
        f"0,{node},{direction},{direction},{round(size_bytes / 4)}"
        for (node, direction), size_bytes in capacities.items()
    ]
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *transfers * 4])


def isolate_links(directory: Path) -> None:
    """Moves each orbital node's passes to a station of its own, which has no backhaul limit or delay."""
    stations = set()
    for path in (directory / "plan.csv", directory / "contacts.csv"):
        rows = sorted(read_rows(path), key=lambda row: float(row["start"]))
        lines = [",".join(rows[0])]
        end_times: dict[str, float] = {}
        for row in rows:
            start = max(float(row["start"]), end_times.get(row["node"], 0))
            if start < float(row["end"]):
                row.update(station=f"gs-{row['node']}", start=str(start))
                lines.append(",".join(row.values()))
                end_times[row["node"]] = float(row["end"])
                stations.add(row["station"])
        write_lines(path, lines)
    settings = directory / "scenario.toml"
    write_lines(
        settings, [settings.read_text(), *(format_node(name, "station") for name in sorted(stations))]
    )


def destroy_machines(directory: Path) -> None:
    """Destroys the station with the most downlink capacity, and an archive node."""
    capacities: dict[str, float] = collections.defaultdict(float)
    for row in read_rows(directory / "contacts.csv"):
        capacities[row["station"]] += (float(row["end"]) - float(row["start"])) * float(row["downlink_mbps"])
    station = max(capacities, key=lambda name: capacities[name])
    write_lines(directory / "events.csv", ["time,action,target", f"40,wipe,{station}", "40,wipe,archive-1"])


def add_ground_faults(directory: Path, ground_protocol: str) -> None:
    """Sets delays of 10 to 130 ms, kills a quarter of the ground nodes, and partitions 16 stations."""
    generator = random.Random(1)
    settings = directory / "scenario.toml"
    text = re.sub(r"backhaul_delay_ms = .*\n", "", settings.read_text())
    text = re.sub(
        'role = "station"',
        lambda match: f"{match[0]}\nbackhaul_delay_ms = {generator.randint(10, 130)}",
        text,
    )
    write_lines(settings, [f'ground_protocol = "{ground_protocol}"', text])
    stations, gateways = (
        re.findall(f'name = "(.*)"\nrole = "{role}"', text) for role in ("station", "archive")
    )
    generator.shuffle(stations)
    events = [(10.0, f"partition,{name},12") for name in stations[-16:]]
    for names in (stations, gateways):
        events += [(generator.uniform(3, 26), f"kill,{name},2") for name in names[: len(names) // 4]]
    rows = [f"{time:.1f},{event}" for time, event in sorted(events)]
    write_lines(directory / "events.csv", ["time,action,target,duration_s", *rows])


def write_busy_station(directory: Path, contact_count: int) -> None:
    directory.mkdir(parents=True)
    names = [f"sat-{index + 1:03}" for index in range(contact_count)]
    nodes = [format_node(name, "orbital") for name in names] + [
        format_node("gs-01", "station"),
        format_node("archive-1", "archive"),
    ]
    write_lines(
        directory / "scenario.toml", [f'name = "{directory.name}"', "duration_s = 25", "drain_s = 2", *nodes]
    )
    write_contacts(directory, [f"{name},gs-01,5,25,12,0.4" for name in names])
    pushes = [f"0,{name},push,checkpoints,10000000" for name in names]
    pulls = [f"0,{name},pull,shards,400000" for name in names]
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *(pushes + pulls) * 3])


def write_takeover(directory: Path) -> None:
    """Nodes push five files a second while one gateway pauses and another is destroyed.

    The longest push latency is then the takeover time.
    """
    directory.mkdir(parents=True)
    stations = {f"sat-{index + 1}": f"gs-{index % 3 + 1}" for index in range(12)}
    nodes = [format_node(name, "orbital") for name in stations]
    nodes += [format_node(name, "station") for name in sorted(set(stations.values()))]
    nodes += [format_node(f"archive-{index + 1}", "archive") for index in range(3)]
    write_lines(directory / "scenario.toml", [f'name = "{directory.name}"', "duration_s = 25", *nodes])
    write_contacts(directory, [f"{name},{station},0,25,60,2" for name, station in stations.items()])
    pushes = [f"{step / 5},{name},push,checkpoints,200000" for step in range(5, 100) for name in stations]
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *pushes])
    events = ["time,action,target,duration_s", "5,pause,archive-2,5", "14,wipe,archive-1,"]
    write_lines(directory / "events.csv", events)


def write_simulated_fleet(directory: Path, options: str, events: list[str]) -> None:
    subprocess.run([OBT, "lab", "generate", directory, *f"{SIMULATED_OPTIONS} {options}".split()], check=True)
    settings = directory / "scenario.toml"
    settings.write_text(re.sub(r"(?<=drain_s = ).*", "4", settings.read_text()))
    write_lines(directory / "events.csv", ["time,action,target,duration_s", *events])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    root = parser.parse_args().output_directory
    generate_fleet(root / "fleet", FLEET_OPTIONS)
    isolate_links(generate_fleet(root / "fleet_isolated_links", FLEET_OPTIONS))
    destroy_machines(generate_fleet(root / "fleet_destroyed", f"{FLEET_OPTIONS} --push-load 2"))
    saturate_passes(generate_fleet(root / "fleet_real_passes", REAL_PASS_OPTIONS))
    generate_fleet(root / "scaling_48", SCALING_OPTIONS)
    generate_fleet(root / "scaling_1024", LARGEST_OPTIONS)
    for protocol in ("tcp", "compact"):
        add_ground_faults(generate_fleet(root / f"faults_1024_{protocol}", LARGEST_OPTIONS), protocol)
    write_simulated_fleet(root / "simulated_48", "", [])
    gateway_faults = ["4,wipe,archive-3,3", "5,pause,archive-7,4", "6,kill,archive-15,3"]
    other_faults = ["3,kill,mcmurdo-8,2", "5,kill,sat-3155,0.55", "7,partition,hartebeesthoek-1,3"]
    write_simulated_fleet(
        root / "simulated_4096",
        "--orbital-count 4096 --station-count 256 --archive-count 32",
        sorted(gateway_faults + other_faults),
    )
    write_takeover(root / "gateway_takeover")
    write_busy_station(root / "station_100_contacts", 100)
    write_busy_station(root / "station_400_contacts", 400)


if __name__ == "__main__":
    main()
