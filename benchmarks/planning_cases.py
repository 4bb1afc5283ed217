"""Writes the orbits, stations and demand of a planning case, and runs the planner on them."""

import dataclasses
import datetime
import math
import random
import subprocess
import time
from pathlib import Path

from node_processes import OBT
from plan_scorer import DAY_S, PUSH_BYTES
from scenario_files import write_lines

ORIGIN = datetime.datetime(2027, 3, 1, tzinfo=datetime.UTC)
PERIOD_S = 30 * 3600
PUSH_INTERVAL_S = 3 * 3600
REVOLUTIONS_PER_DAY = 15.055  # 550 km.
PASSES_ARGUMENTS = (
    f"passes orbits.csv --start {ORIGIN.isoformat()} --duration {PERIOD_S} --minimum-duration 6m"
)
SCHEDULE_ARGUMENTS = "schedule visibility.csv --demand demand.csv"
SITES = {
    "svalbard": (78.2, 15.4),
    "troll": (-72.0, 2.5),
    "fairbanks": (64.8, -147.5),
    "punta-arenas": (-52.9, -70.9),
    "kiruna": (67.9, 21.1),
    "awarua": (-46.5, 168.4),
    "weilheim": (47.9, 11.1),
    "hartebeesthoek": (-25.9, 27.7),
    "dongara": (-29.0, 115.3),
    "hawaii": (19.0, -155.7),
    "wallops": (37.9, -75.5),
    "singapore": (1.4, 103.8),
}


@dataclasses.dataclass
class Geometry:
    plane_count: int
    plane_size: int
    inclination_degrees: float
    node_span_degrees: float  # The ascending nodes are spread evenly over this angle.
    random_station_count: int = 0  # 0 selects SITES.


GEOMETRIES = {
    "sun-synchronous": Geometry(4, 12, 97.6, 180),
    "dawn-dusk": Geometry(1, 48, 97.6, 180),
    "walker": Geometry(4, 12, 53, 360),
    "large": Geometry(32, 32, 97.6, 180, random_station_count=128),
}


def write_orbits(path: Path, geometry: Geometry, generator: random.Random) -> list[str]:
    """Returns the names of the satellites."""
    count = geometry.plane_count * geometry.plane_size
    names = [f"sat-{index + 1:02}" for index in range(count)]
    first_node, first_anomaly = generator.uniform(0, 360), generator.uniform(0, 360)
    lines = [
        "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,"
        "RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR"
    ]
    for index, name in enumerate(names):
        node = first_node + geometry.node_span_degrees * (index % geometry.plane_count) / geometry.plane_count
        anomaly = first_anomaly + 360 * index / count
        lines.append(
            f"{name},{ORIGIN.isoformat()},{REVOLUTIONS_PER_DAY},0,{geometry.inclination_degrees},"
            f"{node % 360},0,{anomaly % 360},0"
        )
    write_lines(path, lines)
    return names


def write_stations(path: Path, geometry: Geometry, generator: random.Random) -> None:
    sites = dict(SITES)
    while len(sites) < geometry.random_station_count:
        sites[f"gs-{len(sites)}"] = (
            math.degrees(math.asin(generator.uniform(-1, 1))),
            generator.uniform(-180, 180),
        )
    lines = ["station,latitude,longitude,antenna_count,setup_s"]
    for name, (latitude, longitude) in sites.items():
        antenna_count = 2 if geometry.random_station_count or abs(latitude) > 50 else 1
        lines.append(f"{name},{latitude},{longitude},{antenna_count},{generator.randint(30, 60)}")
    write_lines(path, lines)


def run_planner(directory: Path, output_name: str, arguments: str, binary: Path = OBT) -> float:
    """Returns the elapsed seconds."""
    start_time = time.monotonic()
    with (directory / output_name).open("w") as output, (directory / "log.txt").open("a") as log:
        subprocess.run(
            [str(binary), "plan", *arguments.split(), "--stations", "stations.csv"],
            cwd=directory,
            stdout=output,
            stderr=log,
            check=True,
        )
    return time.monotonic() - start_time


def run_scheduler(directory: Path, output_name: str, options: str) -> float:
    return run_planner(directory, output_name, f"{SCHEDULE_ARGUMENTS} {options}")


def write_case(directory: Path, geometry: Geometry, seed: int, binary: Path = OBT) -> dict[str, list[float]]:
    """Writes stations.csv, demand.csv and visibility.csv. Returns each node's push times in the first day."""
    directory.mkdir(parents=True, exist_ok=True)
    generator = random.Random(seed)
    names = write_orbits(directory / "orbits.csv", geometry, generator)
    write_stations(directory / "stations.csv", geometry, generator)
    phases = {name: generator.randrange(PUSH_INTERVAL_S) for name in names}
    lines = ["node,first_push,push_interval,push_bytes,pull_per_day"]
    for name, phase in phases.items():
        first_push = ORIGIN + datetime.timedelta(seconds=phase)
        lines.append(f"{name},{first_push.isoformat()},{PUSH_INTERVAL_S},{PUSH_BYTES},200GB")
    write_lines(directory / "demand.csv", lines)
    run_planner(directory, "visibility.csv", PASSES_ARGUMENTS, binary)
    return {name: list(map(float, range(phase, DAY_S, PUSH_INTERVAL_S))) for name, phase in phases.items()}
