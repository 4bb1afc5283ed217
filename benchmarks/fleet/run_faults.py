"""Runs each loopback host's nodes and inbox watcher until SIGTERM, and injects seeded faults into them."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from fleet_api import Fleet, create_parser

MAXIMUM_OUTAGE_SECONDS = 4
ROLES = ("archive", "orbital", "station")


def get_snapshot_path(data_directory: Path) -> Path:
    """Not a sibling of `data_directory`: a wiped node would take it for a rename, and refuse to start."""
    return data_directory.parent / "snapshots" / data_directory.name


class LocalHost:
    def __init__(self, options: argparse.Namespace, fleet: Fleet, name: str) -> None:
        self.options = options
        self.name = name
        self.obt_path = options.old_obt or options.obt
        self.cluster_path = options.old_cluster or options.cluster
        self.data_directories = [fleet.get_data_directory(node) for node in fleet.select_nodes(host=name)]
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_script(self, script: str) -> subprocess.Popen[bytes]:
        command = [
            sys.executable,
            Path(__file__).with_name(script),
            "--obt",
            self.obt_path,
            "--host",
            self.name,
        ]
        command += ["--cluster", self.cluster_path, "--output", self.options.output]
        return subprocess.Popen(command, start_new_session=True)

    def start_processes(self) -> None:
        self.processes = [self.start_script("watch_stores.py"), self.start_script("run_host.py")]

    def send_signal(self, signal_number: int) -> None:
        for process in self.processes:
            os.killpg(process.pid, signal_number)

    def kill_processes(self) -> None:
        self.send_signal(signal.SIGKILL)
        while self.processes:
            self.processes.pop().wait()

    def replace_disk(self, is_rollback: bool) -> None:
        """A rollback restores the state at the last kill, or an empty disk if there was none."""
        for directory in self.data_directories:
            shutil.rmtree(directory, ignore_errors=True)
            if is_rollback and get_snapshot_path(directory).exists():
                get_snapshot_path(directory).rename(directory)
        self.start_script("record_disk_loss.py").wait()

    def take_snapshot(self) -> None:
        for directory in filter(Path.exists, self.data_directories):
            snapshot_path = get_snapshot_path(directory)
            shutil.rmtree(snapshot_path, ignore_errors=True)
            snapshot_path.parent.mkdir(exist_ok=True)
            subprocess.run(["cp", "--archive", directory, snapshot_path], check=True)

    def inject_fault(self, fault: str, outage_seconds: float) -> None:
        print(f"time={time.time():.3f} host={self.name} {fault=} {outage_seconds=:.1f}", flush=True)
        if fault == "pause":
            self.send_signal(signal.SIGSTOP)
            time.sleep(outage_seconds)
            self.send_signal(signal.SIGCONT)
            return
        self.kill_processes()
        time.sleep(outage_seconds)
        if fault == "upgrade":
            self.obt_path, self.cluster_path = self.options.obt, self.options.cluster
        elif fault in ("wipe", "rollback"):
            self.replace_disk(is_rollback=fault == "rollback")
        elif "rollback" in self.options.faults:
            self.take_snapshot()
        self.start_processes()


def inject_faults(options: argparse.Namespace, hosts: list[LocalHost]) -> None:
    """Also upgrades `hosts` in their order, at equal intervals."""
    generator = random.Random(options.seed)
    start_time = time.time()
    upgraded_hosts = [host for host in hosts if options.old_obt and host.name not in options.old_hosts]
    upgraded_count = 0
    while (progress := (time.time() - start_time) / options.duration) < 1:
        time.sleep(options.gap * generator.uniform(0.5, 1.5))
        host, fault = generator.choice(hosts), generator.choice(options.faults)
        if upgraded_count < int(progress * (len(upgraded_hosts) + 1)):
            host, fault = upgraded_hosts[upgraded_count], "upgrade"
            upgraded_count += 1
        host.inject_fault(fault, generator.uniform(0.5, MAXIMUM_OUTAGE_SECONDS))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--output", type=Path, required=True, help="the directory for the records")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration", type=float, required=True, help="seconds of faults")
    parser.add_argument("--gap", type=float, default=2, help="mean seconds between faults")
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=("kill", "pause", "wipe", "rollback"),
        default=["kill", "pause"],
        help="repeat a fault to draw it more often",
    )
    parser.add_argument("--old-obt", help="start with this binary, and upgrade to --obt during the run")
    parser.add_argument("--old-cluster", type=Path, help="the cluster.toml of --old-obt, if it needs its own")
    parser.add_argument("--old-hosts", nargs="+", default=[], help="the hosts that keep --old-obt")
    parser.add_argument("--upgrade-order", nargs=len(ROLES), choices=ROLES, default=ROLES)
    options = parser.parse_args()
    fleet = Fleet(options.cluster, options.obt)
    names = (fleet.get_host(node) for role in options.upgrade_order for node in fleet.select_nodes(role))
    hosts = [LocalHost(options, fleet, name) for name in dict.fromkeys(names)]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        for host in hosts:
            host.start_processes()
        inject_faults(options, hosts)
        signal.pause()
    finally:
        for host in hosts:
            host.kill_processes()


if __name__ == "__main__":
    main()
