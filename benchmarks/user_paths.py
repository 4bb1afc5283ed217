"""The measurements of compare_binaries.py. Each group checks its results and yields (metric, value) pairs."""

import dataclasses
import json
import random
import resource
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from checkpoint_series import hash_files
from idle_fleet import read_process_id, read_thread_cpu_seconds
from interface_times import write_small_files
from node_processes import ApiConnection, read_cpu_seconds, read_memory_mebibytes, start_lab_cluster
from planning_cases import GEOMETRIES, PASSES_ARGUMENTS, SCHEDULE_ARGUMENTS, run_planner, write_case
from queue_scaling import BATCH_SIZE, create_item
from scenario_files import TRANSFER_HEADER, format_node, read_rows, write_contacts, write_lines

sys.path.append(str(Path(__file__).parent / "fleet"))
from fleet_checkpoints import CheckpointSeries

ROLES = {"sat-1": "orbital", "sat-2": "orbital", "station": "station", "gateway": "archive"}
QUERY_REPEAT_COUNT = 7
BATCH_COUNT = 4
IDLE_SETTLING_SECONDS = 7  # Worker threads exit after 5 s.
IDLE_SECONDS = 4


@dataclasses.dataclass(frozen=True)
class Metric:
    name: str
    resolution: float  # A smaller difference is measurement noise.
    is_higher_better: bool = False


Samples = Iterator[tuple[Metric, float]]


def write_inputs(directory: Path, megabytes: int) -> None:
    write_small_files(directory / "directory", 5 * megabytes)
    generator = random.Random(1)
    (directory / "small").write_bytes(generator.randbytes(4096))
    (directory / "random").write_bytes(generator.randbytes(megabytes * 50_000))
    with (directory / "large").open("wb") as file:
        file.writelines(generator.randbytes(1_000_000) for _ in range(megabytes))
    words = [generator.randbytes(generator.randint(1, 5)).hex() for _ in range(20_000)]
    frequencies = [1 / rank for rank in range(1, len(words) + 1)]
    (directory / "text").write_text(" ".join(generator.choices(words, frequencies, k=megabytes * 4000)))
    series = CheckpointSeries(generator, min(megabytes, 1000) * 250_000)  # randbytes() ends at 256 MiB.
    for name in ("checkpoint", "delta"):
        (directory / name).write_bytes(series.draw_checkpoint())


def write_scenario(directory: Path, duration_seconds: int, windows: list[str], transfers: list[str]) -> None:
    settings = ['name = "comparison"', f"duration_s = {duration_seconds}", "drain_s = 1"]
    write_lines(directory / "scenario.toml", settings + [format_node(*node) for node in ROLES.items()])
    write_contacts(directory, windows)
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER, *transfers])


def check_copy(copy_path: Path, source_path: Path) -> None:
    if hash_files(copy_path) != hash_files(source_path):
        raise RuntimeError(f"{copy_path} differs from {source_path}")


class Cluster:
    def __init__(self, binary: Path, cluster_file: Path) -> None:
        self.command = [str(binary), f"--cluster={cluster_file}", "--json"]
        self.process_ids = {node: read_process_id(cluster_file.parent, node) for node in ROLES}
        self.last_reply: Any = None

    def run_command(self, node: str, *arguments: str | Path) -> float:
        """Sets last_reply, and returns the elapsed seconds."""
        start_time = time.monotonic()
        output = subprocess.check_output([*self.command, f"--node={node}", *map(str, arguments)])
        elapsed_seconds = time.monotonic() - start_time
        self.last_reply = json.loads(output)
        return elapsed_seconds

    def sum_cpu_seconds(self) -> float:
        """Of all nodes, and of the clients that have exited."""
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime + sum(map(read_cpu_seconds, self.process_ids.values()))

    def measure_command(self, name: str, node: str, *arguments: str | Path) -> Samples:
        start_cpu_seconds = self.sum_cpu_seconds()
        yield Metric(f"{name}, s", 0.02), self.run_command(node, *arguments)
        yield Metric(f"{name}, CPU s", 0.05), self.sum_cpu_seconds() - start_cpu_seconds

    def measure_transfer(self, name: str, source_path: Path, node: str, *arguments: str | Path) -> Samples:
        start_cpu_seconds = self.sum_cpu_seconds()
        reply_seconds = self.run_command(node, *arguments)
        wait_seconds = self.run_command(node, "wait", self.last_reply["id"], "--timeout=900")
        yield Metric(f"{name}, s to reply", 0.02), reply_seconds
        yield Metric(f"{name}, s to visible", 0.1), reply_seconds + wait_seconds  # One repair round.
        yield Metric(f"{name}, CPU s", 0.05), self.sum_cpu_seconds() - start_cpu_seconds
        yield Metric(f"{name}, payload MB", 0), self.last_reply["payload_bytes"] / 1e6
        check_copy(Path(self.last_reply["path"]), source_path)

    def measure_memory(self, name: str, field: str) -> Samples:
        for node, process_id in self.process_ids.items():
            yield Metric(f"{name}, {node} MiB", 1), read_memory_mebibytes(process_id, field)


@contextmanager
def start_cluster(binary: Path, directory: Path, contact_start_seconds: int = 0) -> Iterator[Cluster]:
    windows = [f"{node},station,{contact_start_seconds},7200,2400,600" for node in ("sat-1", "sat-2")]
    write_scenario(directory, 7200, windows, [])
    with start_lab_cluster(binary, directory, directory / "output") as cluster_file:
        yield Cluster(binary, cluster_file)


def measure_batches(cluster: Cluster) -> Samples:
    cluster.run_command("sat-1", "dashboard")
    connection = ApiConnection(cluster.last_reply["url"])
    body = json.dumps([create_item("one_stream", index) for index in range(BATCH_SIZE)]).encode()
    start_time, start_cpu_seconds = time.monotonic(), cluster.sum_cpu_seconds()
    for _ in range(BATCH_COUNT):
        reply = json.loads(connection.send_request("POST", "/v1/batches", [body]))
    cluster.run_command("sat-1", "wait", reply["transfers"][-1]["id"], "--timeout=900")
    name = f"push {BATCH_COUNT * BATCH_SIZE} small files"
    yield Metric(f"{name}, s to visible", 0.1), time.monotonic() - start_time
    yield Metric(f"{name}, CPU s", 0.05), cluster.sum_cpu_seconds() - start_cpu_seconds


def measure_transfers(binary: Path, input_directory: Path, directory: Path) -> Samples:
    with start_cluster(binary, directory) as cluster:
        for node in ("sat-1", "sat-2"):  # Waits until the contacts are open.
            cluster.run_command(node, "push", input_directory / "small", "--stream=warmup", "--timeout=60")
        for name in ("small", "random", "large", "checkpoint", "delta", "directory"):
            path = input_directory / name
            stream = "checkpoint" if name == "delta" else name
            yield from cluster.measure_transfer(
                f"push {name}", path, "sat-1", "push", path, f"--stream={stream}"
            )
        yield from measure_batches(cluster)
        for name in ("large", "directory"):
            yield from cluster.measure_command(
                f"get {name}", "gateway", "get", f"sat-1/{name}/1", "--output", directory / name
            )
            check_copy(directory / name, input_directory / name)
        yield from cluster.measure_command("verify", "gateway", "verify")
        for node, query in (("gateway", "ls"), ("gateway", "status"), ("sat-1", "status")):
            durations = [cluster.run_command(node, query) for _ in range(QUERY_REPEAT_COUNT)]
            yield Metric(f"{query} on {node}, s", 0.005), statistics.median(durations)
        for sequence, name in enumerate(("checkpoint", "delta"), start=1):
            selector = f"objects/sat-1/checkpoint/{sequence}"
            yield from cluster.measure_transfer(
                f"restore {name}", input_directory / name, "sat-2", "pull", selector, "--stream=restore"
            )
        for name in ("small", "random", "text"):
            path = input_directory / name
            yield from cluster.measure_command(f"put {name}", "gateway", "put", path, name)
            yield from cluster.measure_transfer(
                f"pull {name}", path, "sat-2", "pull", name, "--stream=shards"
            )
        yield from cluster.measure_memory("peak memory", "VmHWM")


def measure_planning(binary: Path, _input_directory: Path, directory: Path) -> Samples:
    write_case(directory, GEOMETRIES["walker"], 1, binary)
    yield Metric("plan passes, s", 0.02), run_planner(directory, "visibility.csv", PASSES_ARGUMENTS, binary)
    yield Metric("plan schedule, s", 0.02), run_planner(directory, "plan.csv", SCHEDULE_ARGUMENTS, binary)
    if not read_rows(directory / "plan.csv"):
        raise RuntimeError(f"{binary} scheduled no contact")


def measure_link(binary: Path, _input_directory: Path, directory: Path) -> Samples:
    transfers = ["0,sat-1,push,checkpoints,500000000", "0,sat-1,pull,shards,20000000"]
    write_scenario(directory, 9, ["sat-1,station,3,9,600,20"], transfers)
    command = [str(binary), "lab", "run", str(directory), "--json", "--output", str(directory / "output")]
    report = json.loads(subprocess.check_output(command))
    for direction in ("downlink", "uplink"):
        yield Metric(f"{direction} efficiency", 0, is_higher_better=True), report[f"{direction}_efficiency"]
    yield Metric("feedback share of the uplink", 0.001), report["feedback_fraction"]
    for role, cpu_seconds in report["cpu_seconds_per_gb"].items():
        yield Metric(f"pass, {role} CPU s/GB", 0.05), cpu_seconds


def measure_idle_nodes(binary: Path, _input_directory: Path, directory: Path) -> Samples:
    with start_cluster(binary, directory, contact_start_seconds=3600) as cluster:
        time.sleep(IDLE_SETTLING_SECONDS)
        start_seconds = {node: read_thread_cpu_seconds(cluster.process_ids[node]) for node in ROLES}
        time.sleep(IDLE_SECONDS)
        for node, process_id in cluster.process_ids.items():
            cpu_seconds = read_thread_cpu_seconds(process_id) - start_seconds[node]
            yield Metric(f"idle, {node} CPU %", 0.05), 100 * cpu_seconds / IDLE_SECONDS
        yield from cluster.measure_memory("idle", "VmRSS")


GROUPS: dict[str, Callable[[Path, Path, Path], Samples]] = {
    "transfers": measure_transfers,
    "planning": measure_planning,
    "link": measure_link,
    "idle": measure_idle_nodes,
}
