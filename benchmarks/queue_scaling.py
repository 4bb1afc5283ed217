#!/usr/bin/env python3
"""Measures the CPU time per transfer against the number of pending transfers, on real processes.

One orbital node queues 1 kB transfers while its station is paused, and then delivers them. Meanwhile a second
node pushes one file at a time through the same station. Short queues are repeated up to 20,000 transfers.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from node_processes import OBT, REPOSITORY, ApiConnection, read_memory_mebibytes, start_lab_cluster

BINARY = Path(os.environ.get("OBT_BINARY", OBT))
ROLES = {"sat-01": "orbital", "sat-02": "orbital", "gs-01": "station", "archive-1": "archive"}
MEASURED_NODES = ["sat-01", "gs-01", "archive-1"]
WORKLOADS = ["one_stream", "many_streams", "deadlines", "pulls", "ground_pulls", "data_set"]
GROUND_WORKLOADS = ["ground_pulls", "data_set"]  # Requested at the gateway, in many streams and in one.
MINIMUM_TRANSFER_COUNT = 20_000
BATCH_SIZE = 500
CONTENT = random.Random(1).randbytes(1000)


def write_scenario(directory: Path) -> None:
    directory.mkdir()
    nodes = "".join(f'[[nodes]]\nname = "{name}"\nrole = "{role}"\n' for name, role in ROLES.items())
    (directory / "scenario.toml").write_text(
        f'name = "queue"\nseed = 1\nduration_s = 7200\ndrain_s = 1\n{nodes}'
    )
    rows = ["node,station,start,end,downlink_mbps,uplink_mbps,loss_percent,delay_ms,burst_packets"]
    rows += [f"{node},gs-01,0,7200,300,20,5,30,1" for node in ("sat-01", "sat-02")]
    (directory / "contacts.csv").write_text("\n".join(rows))
    (directory / "plan.csv").write_text("\n".join(row.rsplit(",", 3)[0] for row in rows))
    (directory / "transfers.csv").write_text("time,node,direction,stream,size_bytes,deadline,if_infeasible\n")


def create_item(workload: str, index: int) -> dict[str, str]:
    item = {"stream": "s" if workload in ("one_stream", "data_set") else f"s{index}"}
    if workload in ("pulls", *GROUND_WORKLOADS):
        return item | {"direction": "pull", "name": "shard", "node": "sat-01"}
    if workload == "deadlines":
        deadline = datetime.now(UTC) + timedelta(seconds=random.randrange(3600, 6000))
        item |= {"stream": f"s{index % 1000}", "deadline": deadline.isoformat()}
    return item | {"direction": "push", "name": "file", "content": CONTENT.hex()}


class Fleet:
    def __init__(self, cluster_file: Path, submitter: str) -> None:
        self.cluster_file = cluster_file
        self.process_ids = {
            node: int((cluster_file.parent / "run" / f"{node}.pid").read_text()) for node in ROLES
        }
        self.url = self.run_command(submitter, "dashboard").decode()

    def run_command(self, node: str, *arguments: str) -> bytes:
        command = [str(BINARY), *arguments, "--cluster", str(self.cluster_file), "--node", node]
        return subprocess.run(command, capture_output=True, check=True).stdout

    def read_cpu_seconds(self, node: str) -> float:
        fields = Path(f"/proc/{self.process_ids[node]}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def queue_transfers(self, workload: str, indexes: range) -> None:
        connection = ApiConnection(self.url)
        os.kill(self.process_ids["gs-01"], signal.SIGSTOP)
        try:
            for offset in range(0, len(indexes), BATCH_SIZE):
                items = [create_item(workload, index) for index in indexes[offset : offset + BATCH_SIZE]]
                connection.send_request("POST", "/v1/batches", [json.dumps(items).encode()])
        finally:
            os.kill(self.process_ids["gs-01"], signal.SIGCONT)

    def has_pending_transfers(self) -> bool:
        reply = ApiConnection(self.url).send_request("GET", "/v1/status?state=queued,active,failed&limit=1")
        return bool(json.loads(reply)["transfers"])

    def measure_push_latency(self, path: Path) -> float:
        start_time = time.monotonic()
        self.run_command("sat-02", "push", str(path), "--stream", "probe", "--wait")
        return time.monotonic() - start_time


def measure_queue(directory: Path, workload: str, pending_count: int) -> None:
    write_scenario(directory / "scenario")
    (directory / "file").write_bytes(CONTENT)
    with start_lab_cluster(BINARY, directory / "scenario", directory / "cluster") as cluster_file:
        fleet = Fleet(cluster_file, "archive-1" if workload in GROUND_WORKLOADS else "sat-01")
        fleet.run_command("archive-1", "put", str(directory / "file"), "shard")
        latencies = [fleet.measure_push_latency(directory / "file")]
        start_seconds = {node: fleet.read_cpu_seconds(node) for node in MEASURED_NODES}
        start_time = time.monotonic()
        offsets = range(0, max(MINIMUM_TRANSFER_COUNT, pending_count), pending_count)
        for offset in offsets:
            fleet.queue_transfers(workload, range(offset, offset + pending_count))
            while fleet.has_pending_transfers():
                latencies.append(fleet.measure_push_latency(directory / "file"))
        figures = [f"{workload} pending={pending_count} wall_s={time.monotonic() - start_time:.0f}"]
        for node in MEASURED_NODES:
            cpu_seconds = fleet.read_cpu_seconds(node) - start_seconds[node]
            mebibytes = read_memory_mebibytes(fleet.process_ids[node], "VmHWM")
            figures.append(
                f"{ROLES[node]}={1e6 * cpu_seconds / (len(offsets) * pending_count):.0f}us/{mebibytes:.0f}MiB"
            )
        print(*figures, f"other_node_maximum_s={max(latencies):.1f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--pending-counts", nargs="+", type=int, default=[1000, 500_000])
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    arguments = parser.parse_args()
    for workload in arguments.workloads:
        for pending_count in arguments.pending_counts:
            with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
                measure_queue(Path(directory), workload, pending_count)


if __name__ == "__main__":
    main()
