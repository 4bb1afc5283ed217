#!/usr/bin/python3
"""Measures a station's backhaul through the kernel's tbf and nftables, for each ground protocol. Needs root.

    benchmarks/ground_links.py [--jobs N] [--runs N] [PATTERN]

PATTERN selects runs by "CASE TRANSPORT".

Each run has three network namespaces: station, router and archive. The station receives a file before the
gateway starts, so only the backhaul is measured.
"""

import argparse
import collections
import contextlib
import dataclasses
import datetime
import fcntl
import itertools
import json
import os
import re
import select
import shlex
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OBT = os.environ.get("OBT_BINARY", str(Path(__file__).resolve().parents[1] / "build/obt"))
# After the slash is the hosts' congestion control, for obt and the competing flow. With "lock", the kernel
# refuses any other.
TRANSPORTS = ("compact/cubic", "tcp/cubic", "tcp/lock cubic", "compact/bbr", "tcp/bbr")
# The limits of the TCP buffers: packaging/50-obt.conf, and Debian 12 without it.
PACKAGE_BUFFER_BYTES = {"tcp_rmem": 32 << 20, "tcp_wmem": 32 << 20}
DEFAULT_BUFFER_BYTES = {"tcp_rmem": 6 << 20, "tcp_wmem": 4 << 20}
ADDRESSES = {"station": "198.18.1.2", "archive": "198.18.2.2"}
NODES = {
    "sat-01": ("orbital", "station"),
    "gs-01": ("station", "station"),
    "archive-1": ("archive", "archive"),
}
NAT_LIFETIME_S = 4
TUNSETIFF = 0x400454CA
TUN_FLAGS = 0x1001  # IFF_TUN | IFF_NO_PI


@dataclasses.dataclass(frozen=True)
class Case:
    rate_mbps: int = 100
    queue_ms: int = 50
    round_trip_ms: int = 20
    loss_per_thousand: int = 0
    has_competitor: bool = False
    has_nat: bool = False
    has_offload: bool = False
    has_package_buffers: bool = True
    warm_up_s: int = 4
    measurement_s: int = 16


LOSSY_150MS = Case(50, 150, 150, 1, warm_up_s=20, measurement_s=40)
LOSSY_600MS = Case(50, 600, 600, 10, warm_up_s=20, measurement_s=40)
CASES = {
    "alone": Case(),
    **{f"shared_{queue_ms}ms": Case(queue_ms=queue_ms, has_competitor=True) for queue_ms in (10, 30, 100)},
    "loss_0.1%": Case(loss_per_thousand=1),
    "loss_1%": Case(loss_per_thousand=10),
    "shared_loss_0.1%": Case(queue_ms=30, loss_per_thousand=1, has_competitor=True),
    **{
        f"distant_shared_{queue_ms}ms": Case(
            50, queue_ms, 150, has_competitor=True, warm_up_s=20, measurement_s=40
        )
        for queue_ms in (10, 100)
    },
    "lossy_150ms": LOSSY_150MS,
    "lossy_600ms": LOSSY_600MS,
    "lossy_600ms_small_buffers": dataclasses.replace(LOSSY_600MS, has_package_buffers=False),
    "delay_200ms": Case(round_trip_ms=200),
    "nat": Case(has_nat=True),
    "cpu_offload": Case(rate_mbps=1000, round_trip_ms=0, has_offload=True),
    "cpu_no_offload": Case(rate_mbps=1000, round_trip_ms=0),
}


def run_delay_line(delay_s: float) -> None:
    """Creates the TUN devices `outer` and `wan`, and delays packets between them. Some kernels lack netem."""
    devices = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
    for device, name in zip(devices, (b"outer", b"wan"), strict=True):
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name, TUN_FLAGS))
    print(flush=True)
    packets: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while True:
        timeout_s = max(packets[0][0] - time.monotonic(), 0) if packets else None
        for device in select.select(devices, [], [], timeout_s)[0]:
            with contextlib.suppress(OSError):
                while True:
                    packets.append((time.monotonic() + delay_s, sum(devices) - device, os.read(device, 2048)))
        while packets and packets[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(*packets.popleft()[1:])


def wait_until(condition: Callable[[], bool]) -> None:
    end_time = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < end_time, "the condition is still false after 120 s"
        time.sleep(0.2)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


class Run(contextlib.ExitStack):
    def __init__(self, case: Case, transport: str) -> None:
        super().__init__()
        self.case = case
        self.protocol, self.congestion_control = transport.split("/")
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="obt-", dir="/dev/shm")))

    def get_namespace(self, host: str) -> str:
        return f"{self.directory.name}-{host}"

    def start_process(self, host: str, command: str) -> subprocess.Popen[str]:
        arguments = ["ip", "netns", "exec", self.get_namespace(host), *shlex.split(command)]
        process = subprocess.Popen(
            arguments, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def run_commands(self, host: str, *commands: str) -> None:
        for command in commands:
            assert self.start_process(host, command).wait() == 0, f"`{command}` failed on host {host}"

    def create_devices(self) -> None:
        for host in ("station", "router", "archive"):
            subprocess.run(["ip", "netns", "add", self.get_namespace(host)], check=True)
            self.callback(subprocess.check_call, ["ip", "netns", "delete", self.get_namespace(host)])
        self.run_commands(
            "router", f"ip link add inner type veth peer wan netns {self.get_namespace('station')}"
        )
        if self.case.round_trip_ms == 0:
            self.run_commands(
                "router", f"ip link add outer type veth peer wan netns {self.get_namespace('archive')}"
            )
            return
        delay_line = self.start_process(
            "router", f"{sys.executable} {__file__} --delay-line {self.case.round_trip_ms / 2000}"
        )
        assert delay_line.stdout and delay_line.stdout.readline()
        self.run_commands(
            "router",
            "ip link set outer txqueuelen 20000",
            f"ip link set wan netns {self.get_namespace('archive')}",
        )

    def configure_network(self) -> None:
        case = self.case
        for (host, address), device in zip(ADDRESSES.items(), ("inner", "outer"), strict=True):
            router = address[:-1] + "1"
            self.run_commands(
                "router", f"ip address add {router}/24 dev {device}", f"ip link set {device} up"
            )
            self.run_commands(
                host,
                "ip link set lo up",
                "ip link set wan up" + ("" if case.has_offload else " gso_max_segs 1"),
                f"ip address add {address}/24 dev wan noprefixroute",
                f"ip route add 198.18.0.0/16 via {router} dev wan onlink congctl {self.congestion_control}",
            )
            for name, size in (
                PACKAGE_BUFFER_BYTES if case.has_package_buffers else DEFAULT_BUFFER_BYTES
            ).items():
                self.run_commands(host, f"sysctl 'net.ipv4.{name}=4096 131072 {size}'")
        self.run_commands(
            "router",
            "sysctl net.ipv4.ip_forward=1",
            f"tc qdisc add dev outer root tbf rate {case.rate_mbps}mbit burst {case.rate_mbps * 125} "
            f"latency {case.queue_ms}ms",
            "nft add table ip router",
            "nft add chain ip router loss { type filter hook forward priority 0 ; }",
            "nft add chain ip router translation { type nat hook postrouting priority 100 ; }",
        )
        if case.loss_per_thousand:
            self.run_commands(
                "router",
                f"nft add rule ip router loss numgen random mod 1000 < {case.loss_per_thousand} drop",
            )
        if case.has_nat:
            self.run_commands(
                "router",
                "nft add rule ip router translation oif outer masquerade fully-random",
                "nft add rule ip router loss iif outer ct state new drop",
            )

    def write_cluster(self) -> None:
        text = f'ground_protocol = "{self.protocol}"\n[archive]\nstore = "archive"\n'
        for index, (name, (role, host)) in enumerate(NODES.items(), 1):
            text += f'[[nodes]]\nname = "{name}"\nid = {index}\nrole = "{role}"\n'
            text += f'listen = "{ADDRESSES[host]}:{4100 + index}"\napi = "127.0.0.1:{8100 + index}"\n'
        (self.directory / "cluster.toml").write_text(text)
        start = datetime.datetime.now(datetime.UTC)
        (self.directory / "plan.csv").write_text(
            "node,station,start,end,downlink_mbps,uplink_mbps\n"
            f"sat-01,gs-01,{start.isoformat()},{(start + datetime.timedelta(hours=1)).isoformat()},2000,50\n"
        )
        self.run_commands("station", f"{OBT} keygen --cluster cluster.toml")

    def start_obt(self, node: str, command: str) -> subprocess.Popen[str]:
        without_capabilities = "setpriv --bounding-set=-all"  # As in the systemd unit.
        return self.start_process(
            NODES[node][1], f"{without_capabilities} {OBT} {command} --cluster cluster.toml --node {node}"
        )

    def read_stored_bytes(self, node: str) -> float:
        """Returns -1 if the node does not answer."""
        token = (self.directory / "keys" / node / "api_token").read_text().strip()
        url = f"http://127.0.0.1:{8101 + list(NODES).index(node)}/metrics"
        text = self.start_process(
            NODES[node][1], f"curl --noproxy * --oauth2-bearer {token} {url}"
        ).communicate()[0]
        match = re.search(r"^obt_stored_bytes_total\S* (\S+)", text, re.MULTILINE)
        return float(match[1]) if match else -1

    def start_nodes(self) -> list[int]:
        """Returns the process ids of the station and the gateway."""
        size_bytes = self.case.rate_mbps * 125_000 * (self.case.warm_up_s + self.case.measurement_s + 3)
        self.run_commands("station", f"dd if=/dev/urandom of=file bs=125000 count={size_bytes // 125_000}")
        orbital_node, station = (self.start_obt(node, "serve") for node in ("sat-01", "gs-01"))
        wait_until(lambda: self.read_stored_bytes("sat-01") >= 0)
        assert self.start_obt("sat-01", "push file --stream benchmark").wait() == 0
        wait_until(lambda: self.read_stored_bytes("gs-01") >= size_bytes)
        orbital_node.kill()
        self.run_commands("station", "rm -rf file data/sat-01/payload")
        return [station.pid, self.start_obt("archive-1", "serve").pid]

    def measure_backhaul(self) -> str:
        self.create_devices()
        self.configure_network()
        self.write_cluster()
        self.start_process("archive", "iperf3 --server --json")
        process_ids = self.start_nodes()
        competitor = None
        if self.case.has_competitor:
            options = f"--json --omit {self.case.warm_up_s} --time {self.case.measurement_s}"
            competitor = self.start_process("station", f"iperf3 --client {ADDRESSES['archive']} {options}")

        def take_sample() -> list[float]:
            return [
                self.read_stored_bytes("archive-1"),
                time.monotonic(),
                *map(read_cpu_seconds, process_ids),
            ]

        time.sleep(self.case.warm_up_s)
        first_sample = take_sample()
        for _ in range(self.case.measurement_s // NAT_LIFETIME_S):
            if self.case.has_nat:
                self.run_commands("router", "conntrack --flush")
            time.sleep(NAT_LIFETIME_S)
        size_bytes, duration_s, *cpu_seconds = (
            last - first for first, last in zip(first_sample, take_sample(), strict=True)
        )
        text = f"obt_mbps={size_bytes * 8e-6 / duration_s:.1f}"
        text += f" warm_up_mbps={first_sample[0] * 8e-6 / self.case.warm_up_s:.1f}"
        if "backhaul_limited" in self.start_obt("gs-01", "status --json").communicate()[0]:
            text += " problem=backhaul_limited"
        if competitor:
            result = json.loads(competitor.communicate()[0])
            text += f" competitor_mbps={result['end']['sum_received']['bits_per_second'] / 1e6:.1f}"
        if self.case.round_trip_ms == 0:
            text += " station_s_per_gb={:.2f} gateway_s_per_gb={:.2f}".format(
                *(1e9 * seconds / size_bytes for seconds in cpu_seconds)
            )
        return text


def measure_case(name: str, transport: str) -> str:
    with Run(CASES[name], transport) as run:
        result = run.measure_backhaul()
    return f"{name} {transport} {result}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--delay-line", type=float, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.delay_line:
        run_delay_line(options.delay_line)
    runs = [
        (name, transport)
        for name, _, transport in itertools.product(CASES, range(options.runs), TRANSPORTS)
        if re.search(options.pattern, f"{name} {transport}")
        and (CASES[name].has_competitor or transport != "compact/bbr")
    ]
    with ThreadPoolExecutor(options.jobs) as executor:
        for line in executor.map(lambda run: measure_case(*run), runs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
