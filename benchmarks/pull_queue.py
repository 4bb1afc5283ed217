"""Measures each node's CPU time for one pull while other pulls are pending, on real processes."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from node_processes import OBT, ApiConnection, read_memory_mebibytes, start_lab_cluster

NODES = {"sat": "orbital", "gs": "station", "archive": "archive"}
BATCH_SIZE = 1000


def write_scenario(directory: Path) -> Path:
    """The node has room for one large shard, so the other pulls of that shard stay pending."""
    directory.mkdir()
    text = 'name = "pull_queue"\nseed = 1\nduration_s = 7200\ndrain_s = 1\n'
    for name, role in NODES.items():
        text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\n'
        text += "storage_bytes = 40000000\n" if role == "orbital" else ""
    (directory / "scenario.toml").write_text(text)
    header, row = "node,station,start,end,downlink_mbps,uplink_mbps", "sat,gs,0,7200,300,20"
    (directory / "plan.csv").write_text(f"{header}\n{row}\n")
    (directory / "contacts.csv").write_text(f"{header},loss_percent,delay_ms,burst_packets\n{row},3,20,1\n")
    (directory / "transfers.csv").write_text("time,node,direction,stream,size_bytes,deadline,if_infeasible\n")
    return directory


class Fleet:
    def __init__(self, binary: Path, cluster_file: Path, submitter: str) -> None:
        self.command = [str(binary), "--cluster", str(cluster_file)]
        self.directory = cluster_file.parent
        self.process_ids = {name: int((self.directory / f"run/{name}.pid").read_text()) for name in NODES}
        self.submitter = submitter

    def run_command(self, node: str, *arguments: str, content: bytes | None = None) -> str:
        return subprocess.check_output([*self.command, "--node", node, *arguments], input=content).decode()

    def submit_pulls(self, name: str, count: int, stream_count: int, priority: int) -> str:
        """Returns the id of the last pull."""
        api = ApiConnection(self.run_command(self.submitter, "dashboard"))
        item = {"direction": "pull", "name": name, "node": "sat", "priority": str(priority)}
        for start in range(0, count, BATCH_SIZE):
            indexes = range(start, min(start + BATCH_SIZE, count))
            body = json.dumps([item | {"stream": f"{name}-{index % stream_count}"} for index in indexes])
            reply = api.send_request("POST", "/v1/batches", [body.encode()])
        return str(json.loads(reply)["transfers"][-1]["id"])

    def read_cpu_seconds(self) -> list[float]:
        stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in self.process_ids.values()]
        return [(int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK") for stat in stats]

    def wait_until_sized(self, transfer_id: str) -> None:
        command = [*self.command, "--node", "sat", "status", transfer_id, "--json"]
        while not json.loads(subprocess.run(command, capture_output=True).stdout or "{}").get("size_bytes"):
            time.sleep(0.5)

    def wait_until_visible(self, name: str, count: int) -> None:
        while len(list(self.directory.glob(f"data/sat/inbox/{name}-*/*"))) < count:
            time.sleep(0.2)


def measure_queue(arguments: argparse.Namespace, directory: Path, pending_count: int) -> None:
    scenario = write_scenario(directory / "scenario")
    with start_lab_cluster(arguments.binary, scenario, directory / "output") as cluster_file:
        fleet = Fleet(arguments.binary, cluster_file, arguments.submitter)
        for name, size_bytes, count in (
            ("large", 16_000_000, pending_count),
            ("small", 1000, arguments.count),
        ):
            fleet.run_command("archive", "put", "-", name, content=os.urandom(size_bytes))
            start_time, start_cpu = time.monotonic(), fleet.read_cpu_seconds()
            last_id = fleet.submit_pulls(
                name, count, arguments.streams or count, priority=int(name == "small")
            )
            if name == "large":
                fleet.wait_until_sized(last_id)
            else:
                fleet.wait_until_visible(name, count)
            costs = zip(NODES, start_cpu, fleet.read_cpu_seconds(), strict=True)
            print(
                f"pending={pending_count} phase={'queue' if name == 'large' else 'deliver'}",
                f"wall_s={time.monotonic() - start_time:.1f}",
                *(f"{node}_us_per_pull={(end - start) / count * 1e6:.0f}" for node, start, end in costs),
                f"sat_mib={read_memory_mebibytes(fleet.process_ids['sat'], 'VmRSS'):.0f}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pending_counts", type=int, nargs="+")
    parser.add_argument("--count", type=int, default=2000, help="pulls to deliver past the pending ones")
    parser.add_argument("--streams", type=int, default=0, help="0: one for each pull")
    parser.add_argument("--submitter", choices=["sat", "archive"], default="sat")
    parser.add_argument("--binary", type=Path, default=OBT)
    arguments = parser.parse_args()
    for pending_count in arguments.pending_counts:
        with tempfile.TemporaryDirectory() as directory:
            measure_queue(arguments, Path(directory), pending_count)


if __name__ == "__main__":
    main()
