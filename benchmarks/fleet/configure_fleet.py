"""Writes cluster.toml, plan.csv, the keys, and links.json with the actual contacts, for the given hosts."""

import argparse
import datetime
import itertools
import json
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from fleet_api import create_parser
from fleet_records import Record

UPLINK_MBPS = 20
PASS_SECONDS = (6, 10)
DRIFT_PROBABILITY = 0.3
SLOT_GAP_SECONDS = 2
BUSY_NODE_INTERVAL = 8
BUSY_NODE_WEIGHT = 4


class Contact(NamedTuple):
    node: str
    station: str
    start_time: float
    end_time: float


def format_table(header: str, values: Record) -> str:
    return f"{header}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items() if value)


def format_time(unix_time: float) -> str:
    return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).isoformat(timespec="milliseconds")


class FleetLayout:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.generator = random.Random(options.seed)
        self.ports: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(options.first_port))
        self.nodes: dict[str, Record] = {}
        orbital_nodes = self.add_nodes("orbital", "sat")
        stations = self.add_nodes("station", "gs")
        self.add_nodes("archive", "archive")
        self.start_time = time.time() + options.start_delay
        if options.slot:
            self.contacts = list(self.assign_slots(orbital_nodes, stations))
        else:
            self.contacts = [
                contact
                for index, node in enumerate(orbital_nodes)
                for contact in self.draw_contacts(
                    node, stations, stations[index * len(stations) // len(orbital_nodes)]
                )
            ]
        # A pair without contacts needs a link too, or its nodes would reach each other directly.
        self.links = {pair: self.draw_link(*pair) for pair in itertools.product(orbital_nodes, stations)}

    def allocate_address(self, host: str) -> str:
        return f"{host}:{next(self.ports[host])}"

    def add_nodes(self, role: str, name_prefix: str) -> list[str]:
        settings = vars(self.options)
        hosts = settings[f"{role}_hosts"]
        names = [f"{name_prefix}-{index + 1:02}" for index in range(settings[f"{role}_count"] or len(hosts))]
        for index, name in enumerate(names):
            host = hosts[index * len(hosts) // len(names)]
            self.nodes[name] = {
                "name": name,
                "id": len(self.nodes) + 1,
                "role": role,
                "listen": self.allocate_address(host),
                "api": self.allocate_address(host),
                "data_directory": f"{self.options.data_directory}/{name}",
                "storage_bytes": settings[f"{role}_storage"],
            }
            if role == "orbital" and self.options.traffic_weights and index % BUSY_NODE_INTERVAL == 0:
                self.nodes[name]["traffic_weight"] = BUSY_NODE_WEIGHT
        return names

    def draw_contacts(self, node: str, stations: list[str], station: str) -> Iterator[Contact]:
        """Starts at `station`. Later passes prefer the stations with a low index."""
        start_time = self.start_time
        plan_end_time = start_time + self.options.duration
        if not self.options.gap:
            yield Contact(node, station, start_time, plan_end_time)
            return
        weights = [(index + 1) ** -0.5 for index in range(len(stations))]
        while start_time < plan_end_time:
            end_time = start_time + self.generator.uniform(*PASS_SECONDS)
            yield Contact(node, station, start_time, end_time)
            start_time = end_time + self.options.gap * self.generator.uniform(0.1, 1.9)
            station = self.generator.choices(stations, weights)[0]

    def assign_slots(self, orbital_nodes: list[str], stations: list[str]) -> Iterator[Contact]:
        """Keeps every station busy. Each node gets two consecutive slots, at different stations."""
        groups = [
            orbital_nodes[index:][: len(stations)] for index in range(0, len(orbital_nodes), len(stations))
        ]
        for slot_index in range(int(self.options.duration / self.options.slot)):
            start_time = self.start_time + slot_index * self.options.slot
            for index, node in enumerate(groups[slot_index // 2 % len(groups)]):
                station = stations[(index + slot_index) % len(stations)]
                yield Contact(node, station, start_time, start_time + self.options.slot - SLOT_GAP_SECONDS)

    def draw_drift(self) -> float:
        has_drift = self.options.gap and self.generator.random() < DRIFT_PROBABILITY
        return self.generator.uniform(0, 2) if has_drift else 0

    def draw_link(self, node: str, station: str) -> Record:
        host = self.options.emulator_host or self.nodes[node]["listen"].rpartition(":")[0]
        return {
            "name": f"{node}+{station}",
            "host": host,
            "windows": [
                (contact.start_time + self.draw_drift(), contact.end_time - self.draw_drift())
                for contact in self.contacts
                if (contact.node, contact.station) == (node, station)
            ],
            "options": {
                "downlink-listen": self.allocate_address(host),
                "downlink-target": self.nodes[station]["listen"],
                "uplink-listen": self.allocate_address(host),
                "uplink-target": self.nodes[node]["listen"],
                "downlink-mbps": self.generator.choice(self.options.downlink_mbps),
                "uplink-mbps": UPLINK_MBPS,
                "loss-percent": self.generator.uniform(3, 8),
                "burst-packets": self.generator.choice((1, 1, 4)),
                "delay-ms": self.generator.uniform(20, 40),
                "mtu": self.options.mtu,
                "seed": self.generator.getrandbits(31),
            },
        }

    def format_cluster(self) -> str:
        tables = [format_table("[archive]", {"store": self.options.store, "endpoint": self.options.endpoint})]
        tables += [format_table("[[nodes]]", node) for node in self.nodes.values()]
        for (node, station), link in self.get_emulated_links().items():
            for source, target, direction in ((node, station, "downlink"), (station, node, "uplink")):
                address = link["options"][f"{direction}-listen"]
                tables.append(format_table("[[links]]", {"from": source, "to": target, "address": address}))
        return "\n".join(tables)

    def format_plan(self) -> str:
        return "node,station,start,end,downlink_mbps,uplink_mbps\n" + "".join(
            f"{node},{station},{format_time(start_time)},{format_time(end_time)},"
            f"{self.links[node, station]['options']['downlink-mbps']},{UPLINK_MBPS}\n"
            for node, station, start_time, end_time in self.contacts
        )

    def get_emulated_links(self) -> dict[tuple[str, str], Record]:
        return {
            pair: link
            for pair, link in self.links.items()
            if not (self.options.no_emulator and link["windows"])
        }


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    for role in ("orbital", "station", "archive"):
        parser.add_argument(f"--{role}-hosts", nargs="+", default=["127.0.0.1"])
        parser.add_argument(f"--{role}-count", type=int, help="default: one node on each host")
        parser.add_argument(f"--{role}-storage", help="storage_bytes, such as 300MB")
    parser.add_argument("--emulator-host", help="default: the host of each link's orbital node")
    parser.add_argument("--no-emulator", action="store_true", help="connect pairs with contacts directly")
    parser.add_argument("--traffic-weights", action="store_true", help="declare every eighth node as busy")
    parser.add_argument("--first-port", type=int, required=True, help="each host uses consecutive ports")
    parser.add_argument("--data-directory", default="data", help="the parent of the nodes' data directories")
    parser.add_argument("--store", default="archive", help="archive.store")
    parser.add_argument("--endpoint", help="archive.endpoint")
    parser.add_argument("--downlink-mbps", type=float, nargs="+", default=[300, 600, 1200])
    parser.add_argument(
        "--gap", type=float, default=0, help="mean seconds between passes; 0: one long contact"
    )
    parser.add_argument(
        "--slot", type=float, help="the seconds of a pass, if the nodes take turns at the stations"
    )
    parser.add_argument("--start-delay", type=float, default=0, help="the seconds until the plan starts")
    parser.add_argument("--duration", type=float, default=1800, help="the plan's length in seconds")
    parser.add_argument("--mtu", type=int, default=1500, help="of the emulated links")
    parser.add_argument(
        "--no-format", action="store_true", help="leave `obt archive format` to the archive hosts"
    )
    parser.add_argument("--seed", type=int, required=True)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    layout = FleetLayout(options)
    options.cluster.parent.mkdir(parents=True, exist_ok=True)
    options.cluster.write_text(layout.format_cluster())
    options.cluster.with_name("plan.csv").write_text(layout.format_plan())
    options.cluster.with_name("links.json").write_text(json.dumps(list(layout.get_emulated_links().values())))
    for command in [["keygen"]] + ([] if options.no_format else [["archive", "format"]]):
        subprocess.run(
            [options.obt, *command, "--cluster", options.cluster], check=True, stdout=subprocess.DEVNULL
        )


if __name__ == "__main__":
    main()
