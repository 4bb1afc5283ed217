#!/usr/bin/env python3
"""Runs one pass under each modem condition, and prints its efficiency.

The tbf_* conditions replace the emulator's rate limiter by the kernel's, in a new network namespace.
"""

import argparse
import json
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from node_processes import OBT, REPOSITORY
from scenario_files import PLAN_HEADER, TRANSFER_HEADER, format_node, write_lines

START_SECONDS = 8
UNLIMITED_RATE_FACTOR = 10  # Of the emulator behind tbf.


@dataclass
class Condition:
    downlink_mbps: float = 300
    uplink_mbps: float = 20
    seconds: int = 20
    loss_percent: float = 5
    has_pull: bool = False
    settings: str = ""
    columns: dict[str, float | str] = field(default_factory=dict)
    tbf_options: str = ""


LATE_UPLINK: dict[str, float | str] = {"uplink_start": START_SECONDS + 30, "uplink_queue_ms": 60_000}
CONDITIONS = {
    "queue_5ms": Condition(600, columns={"downlink_queue_ms": 5}),
    "queue_2ms_300": Condition(columns={"downlink_queue_ms": 2}),
    "queue_2ms_600": Condition(600, columns={"downlink_queue_ms": 2}),
    "policer_2ms": Condition(600, columns={"downlink_queue_ms": 2, "limiter": "policer"}),
    "uplink_queue_2ms": Condition(has_pull=True, columns={"uplink_queue_ms": 2}),
    "tbf_50ms": Condition(600, tbf_options="burst 16kb latency 50ms"),
    "tbf_5ms": Condition(600, tbf_options="burst 16kb latency 5ms"),
    "tbf_2ms": Condition(tbf_options="burst 16kb latency 2ms"),
    "no_uplink": Condition(uplink_mbps=0),
    "no_uplink_mtu_1400": Condition(uplink_mbps=0, settings="mtu = 1400"),
    "no_uplink_ipv6": Condition(uplink_mbps=0, settings="ip_version = 6"),
    "plain_ltp": Condition(settings='protocol = "plain-ltp"'),
    "plain_ltp_mtu_1400": Condition(settings='protocol = "plain-ltp"\nmtu = 1400'),
    "plain_ltp_ipv6": Condition(settings='protocol = "plain-ltp"\nip_version = 6'),
    "bit_errors_mtu_1500": Condition(seconds=60, loss_percent=0, columns={"bit_error_rate": 5e-6}),
    "bit_errors_mtu_9000": Condition(
        seconds=60, loss_percent=0, settings="mtu = 9000", columns={"bit_error_rate": 5e-6}
    ),
    "long_planned_uplink_0": Condition(20, 0, seconds=240, has_pull=True),
    "long_late_uplink_100": Condition(100, 0.0096, seconds=240, columns=LATE_UPLINK),
    "long_late_uplink_300": Condition(300, 0.0096, seconds=240, columns=LATE_UPLINK),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression that selects conditions")
    parser.add_argument("--simulate", action="store_true", help="run in virtual time, without tbf_*")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    return parser.parse_args()


def write_scenario(directory: Path, name: str, condition: Condition) -> None:
    end = START_SECONDS + condition.seconds
    nodes = [format_node(role, role) for role in ("orbital", "station", "archive")]
    settings = [f'name = "{name}"', f"duration_s = {end + 3}", condition.settings]
    write_lines(directory / "scenario.toml", settings + nodes)

    def format_window(downlink_mbps: float) -> str:
        return f"orbital,station,{START_SECONDS},{end},{downlink_mbps},{condition.uplink_mbps}"

    write_lines(directory / "plan.csv", [PLAN_HEADER, format_window(condition.downlink_mbps)])
    columns: dict[str, float | str] = {
        "loss_percent": condition.loss_percent,
        "delay_ms": 30,
        **condition.columns,
    }
    window = format_window(condition.downlink_mbps * (UNLIMITED_RATE_FACTOR if condition.tbf_options else 1))
    write_lines(
        directory / "contacts.csv",
        [",".join([PLAN_HEADER, *columns]), ",".join([window, *map(str, columns.values())])],
    )
    rates = {"push": condition.downlink_mbps}
    if condition.has_pull:
        rates["pull"] = max(condition.uplink_mbps, 2)
    transfers = [
        f"0,orbital,{direction},files,{round(mbps * condition.seconds * 1e6 / 8)}"
        for direction, mbps in rates.items()
    ]
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *transfers])


def build_namespace_command(condition: Condition) -> list[str]:
    """Returns a command prefix that passes the UDP packets from node 1 to the emulator through tbf."""
    rate_mbps = condition.downlink_mbps * 1514 / 1500  # tbf counts an Ethernet header.
    add_filter = "tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.1"
    add_filter += " match ip protocol 17 0xff match"
    script = f"""set -e
        ip link set lo up mtu 1500
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 100gbit burst 64mb cburst 64mb quantum 65536
        tc qdisc add dev lo parent 1:1 tbf rate {rate_mbps}mbit {condition.tbf_options}
        {add_filter} u8 1 0x3f at 28 flowid 1:1
        {add_filter} u16 0x1001 0xf0ff at 28 flowid 1:1
        exec "$@"
    """  # The filters match short headers and beacons.
    return ["unshare", "--net", "sh", "-c", script, "sh"]


def run_condition(name: str, arguments: argparse.Namespace) -> str:
    condition = CONDITIONS[name]
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
        write_scenario(Path(directory), name, condition)
        command = build_namespace_command(condition) if condition.tbf_options else []
        command += [str(arguments.binary), "lab", "simulate" if arguments.simulate else "run", directory]
        command += ["--json", f"--seed={arguments.seed}", f"--output={directory}/output"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        raise RuntimeError(f"condition {name} produced no report: {result.stderr}")
    report = json.loads(result.stdout)
    efficiency = report["downlink_efficiency"] * (UNLIMITED_RATE_FACTOR if condition.tbf_options else 1)
    line = f"{name} down={efficiency:.4f}"
    if condition.uplink_mbps == 0:
        offered_bits = report["emulator"]["uplink"]["offered_bytes"] * 8
        line += f" uplink_kbps={offered_bits / (condition.seconds + 4) / 1000:.1f}"
    elif condition.has_pull:
        line += f" up={report['uplink_efficiency']:.4f}"
    return f"{line} violations={len(report['violations'])}"


def main() -> None:
    arguments = parse_arguments()
    names = [name for name in CONDITIONS if re.search(arguments.pattern, name)]
    names = [name for name in names if not (arguments.simulate and CONDITIONS[name].tbf_options)]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for line in executor.map(lambda name: run_condition(name, arguments), names):
            print(line, flush=True)


if __name__ == "__main__":
    main()
