#!/usr/bin/env python3
"""Prints the mean wait of a scenario's pushes in a fluid model, under several restrictions of routing."""

import collections
import csv
import statistics
import sys
from pathlib import Path
from typing import Any

Node = str | tuple[str]  # A tuple is a station.

PAYLOAD_FRACTION = 0.963  # Of a relayed packet.
# The hop limit, whether a source may have several routes to one station, and whether it can choose among
# the routes to a station by their free capacity.
VARIANTS = {
    "any route, no hop limit": (1000, True, True),
    "any route, 24 hops": (24, True, True),
    "the widest route to each station": (24, False, True),
    "the shortest route to each station": (24, False, False),
}


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def read_edges(directory: Path) -> list[tuple[float, float, Node, Node, float]]:
    """Returns start, end, tail, head and Mbit/s."""
    edges = []
    for name in ("contacts.csv", "crosslinks.csv"):
        for row in read_rows(directory / name):
            mbps = float(row.get("mbps") or row["downlink_mbps"]) * (1 - float(row["loss_percent"]) / 100)
            ends: list[Node] = [row["node"], row.get("peer") or (row["station"],)]
            for tail, head in [ends, ends[::-1]] if "peer" in row else [ends]:
                edges.append((float(row["start"]), float(row["end"]), tail, head, mbps * PAYLOAD_FRACTION))
    return edges


def list_routes(heads: dict[Node, list[Node]], source: Node, hop_limit: int) -> list[list[Node]]:
    """The shortest route through each neighbor to each pass, the shortest first."""
    routes = []
    for first in heads[source]:
        queue, visited = [[source, first]], {source, first}
        for route in queue:
            if isinstance(route[-1], tuple):
                routes.append(route)
            elif len(route) - 1 <= hop_limit:
                for head in heads[route[-1]]:
                    if head not in visited or isinstance(head, tuple):
                        visited.add(head)
                        queue.append([*route, head])
    return sorted(routes, key=len)


def allocate_rates(
    capacities: dict[tuple[Node, Node], float],
    sources: list[str],
    hop_limit: int,
    is_multipath: bool,
    has_choice: bool,
) -> dict[str, float]:
    heads = collections.defaultdict(list)
    for tail, head in capacities:
        heads[tail].append(head)

    def get_width(route: list[Node]) -> float:
        return min(capacities[edge] for edge in zip(route, route[1:], strict=False))

    rates: dict[str, float] = {}
    for source in sources:
        routes, used_stations, rates[source] = list_routes(heads, source, hop_limit), set(), 0
        if has_choice and not is_multipath:
            routes.sort(key=lambda route: (len(route) > 2, -get_width(route)))
        for route in routes:
            width = get_width(route)
            if not is_multipath and route[-1] in used_stations:
                continue
            if width > 0 or not has_choice:
                used_stations.add(route[-1])
            rates[source] += width
            for edge in zip(route, route[1:], strict=False):
                capacities[edge] -= width
    return rates


def compute_mean_wait(directory: Path, *variant: Any) -> float:
    edges = read_edges(directory)
    pushes: list[list[Any]] = [
        [float(row["time"]), row["node"], int(row["size_bytes"]) * 8e-6]
        for row in read_rows(directory / "transfers.csv")
    ]
    change_times = sorted({time for edge in edges for time in edge[:2]} | {push[0] for push in pushes})
    waits, time = [], 0.0
    for end in change_times:
        while time < end:
            oldest: dict[str, list[Any]] = {}
            for push in pushes:
                if push[0] <= time and push[2] > 1e-9:
                    oldest.setdefault(push[1], push)
            capacities = {edge[2:4]: edge[4] for edge in edges if oldest and edge[0] <= time < edge[1]}
            rates = allocate_rates(capacities, list(oldest), *variant)
            step = min([end - time, *(oldest[node][2] / rate for node, rate in rates.items() if rate > 0)])
            time = min(end, time + step + 1e-12)
            for node, rate in rates.items():
                oldest[node][2] -= rate * step
                if oldest[node][2] <= 1e-9:
                    waits.append(time - oldest[node][0])
    return statistics.fmean(waits)


for name, variant in VARIANTS.items():
    print(f"{compute_mean_wait(Path(sys.argv[1]), *variant):6.2f} s  {name}")
