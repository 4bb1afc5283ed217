#!/usr/bin/env python3
"""Prints what `push` costs an orbital node that shares four cores with its client, for several kinds of file.

CPU time includes sending. Each visible file is compared with its source. It needs build/synthetic_checkpoint.
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from data_path import ROLES, Cluster, read_cpu_seconds, wait_until
from node_processes import OBT, REPOSITORY

SMALL_FILE_COUNT = 500


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--layer-count", type=int, default=24, help="59 MB of full state each")
    parser.add_argument("--mbps", type=int, default=10_000)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--generator", type=Path, default=OBT.with_name("synthetic_checkpoint"))
    parser.add_argument(
        "--data-directory", type=Path, default=Path("/dev/shm"), help="for sources and the ground"
    )
    parser.add_argument("--sender-directory", type=Path, default=REPOSITORY / "build")
    parser.set_defaults(protocol="compact", emulate=False, gigabytes=0)
    return parser.parse_args()


class PushBenchmark:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.source = cluster.directory / "source"
        cores = sorted(os.sched_getaffinity(0))
        self.pinning_command = ["taskset", "--cpu-list", ",".join(map(str, cores[:4]))]
        cluster.create_files()
        for role in ROLES:
            os.sched_setaffinity(0, cores[:4] if role == "orbital" else cores[4:] or cores)
            cluster.start_node(role)
        cluster.connect_to_sender()

    def generate_file(self, path: Path, kind: str, step: int) -> None:
        arguments = self.cluster.arguments
        layer_count = arguments.layer_count * (2 if kind == "weights" and path == self.source else 1)
        with path.open("wb") as file:
            subprocess.check_call([arguments.generator, kind, str(layer_count), str(step), "1"], stdout=file)

    def run_command(self, *arguments: str) -> Any:
        command = self.cluster.get_command("orbital", *arguments, "--json")
        return json.loads(subprocess.check_output(self.pinning_command + command))

    def post_source(self, stream: str) -> Any:
        api = self.cluster.connection
        url = f"http://{api.connection.host}:{api.connection.port}/v1/pushes?stream={stream}&name=source"
        command = [
            "curl",
            "--silent",
            "--noproxy",
            "*",
            "--request",
            "POST",
            "--upload-file",
            str(self.source),
            url,
        ]
        command += ["--header", "Authorization: " + api.headers["Authorization"]]
        return json.loads(subprocess.check_output(self.pinning_command + command))

    def read_node_usage(self) -> tuple[float, int]:
        """Returns the CPU seconds and the written bytes."""
        process_id = self.cluster.process_ids["orbital"]
        return read_cpu_seconds(process_id), int(Path(f"/proc/{process_id}/io").read_text().split()[3])

    def measure_push(self, label: str, stream: str, uses_api: bool = False) -> None:
        start_cpu_seconds, start_written_bytes = self.read_node_usage()
        start_time, client_seconds = time.monotonic(), -sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        transfer = (
            self.post_source(stream)
            if uses_api
            else self.run_command("push", str(self.source), "--stream", stream)
        )
        push_seconds = time.monotonic() - start_time
        client_seconds += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        visible_path = self.run_command("wait", transfer["id"], "--timeout=900")["path"]
        cpu_seconds, written_bytes = self.read_node_usage()
        gigabytes = transfer["size_bytes"] / 1e9
        print(
            f"{label} ratio={transfer.get('compression_ratio', 1)} push_s/GB={push_seconds / gigabytes:.2f}",
            f"cpu_s/GB={(cpu_seconds - start_cpu_seconds) / gigabytes:.2f}",
            f"client_s/GB={client_seconds / gigabytes:.2f}",
            f"writes={(written_bytes - start_written_bytes) / transfer['size_bytes']:.2f}",
            flush=True,
        )
        subprocess.check_call(["diff", "--recursive", "--brief", self.source, visible_path])
        if self.source.is_dir():
            shutil.rmtree(self.source)
        for copy in self.cluster.arguments.sender_directory.glob(f"orbital-*/bases/pushes/{transfer['id']}"):
            wait_until(copy.with_suffix(".index").exists)

    def measure_full_state(self) -> None:
        for step, label in enumerate(("first", "second", "file", "api"), 1):
            self.generate_file(self.source, "full", step)
            self.measure_push(label, "full", uses_api=label == "api")
        self.source.unlink()
        self.source.mkdir()
        self.generate_file(self.source / "model.safetensors", "weights", 5)
        self.generate_file(self.source / "optimizer.safetensors", "optimizer", 5)
        self.measure_push("directory", "full")

    def measure_weights(self) -> None:
        for step in (1, 2):
            self.generate_file(self.source, "weights", step)
            self.measure_push(f"weights_{step}", "weights")
            with self.source.open("r+b") as file:
                file.write(b"an unknown container")
            self.measure_push(f"unknown_{step}", "unknown")

    def measure_random_data(self) -> None:
        with self.source.open("wb") as file:
            file.writelines([os.urandom(59_000_000)] * self.cluster.arguments.layer_count)
        self.measure_push("random", "random")

    def measure_small_files(self) -> None:
        self.cluster.connect_to_sender()
        start_time, start_cpu_seconds = time.monotonic(), self.read_node_usage()[0]
        for index in range(SMALL_FILE_COUNT):
            content = os.urandom(40_000) if index % 2 else os.urandom(20_000).hex().encode()
            self.cluster.connection.send_request("POST", "/v1/pushes?stream=small&name=file", [content])
        print(
            f"small push_ms={(time.monotonic() - start_time) * 1000 / SMALL_FILE_COUNT:.2f}",
            f"cpu_ms={(self.read_node_usage()[0] - start_cpu_seconds) * 1000 / SMALL_FILE_COUNT:.2f}",
        )


WORKLOADS = {
    "full": PushBenchmark.measure_full_state,
    "weights": PushBenchmark.measure_weights,
    "random": PushBenchmark.measure_random_data,
    "small": PushBenchmark.measure_small_files,
}


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as directory:
        with Cluster(Path(directory), arguments) as cluster:
            benchmark = PushBenchmark(cluster)
            for workload in arguments.workloads:
                WORKLOADS[workload](benchmark)


if __name__ == "__main__":
    main()
