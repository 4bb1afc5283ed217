#!/usr/bin/env python3
"""Compares how long the Python hook and `obt push` hold a job, for the same two-rank checkpoint.

It needs the packages of packaging/frameworks.txt, and five times the checkpoint's size on disk.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from node_processes import OBT, REPOSITORY

# The writer, the paths that it saves to without an interval, and whether the node runs. The last save counts.
CASES = {
    "dcp_new_name": ("dcp", ["step-1", "step-2"], True),
    "dcp_reused_name": ("dcp", ["last", "last"], True),
    "dcp_node_down": ("dcp", ["last", "last"], False),
    "lightning_node_down": ("lightning", ["last", "last"], False),
    "torch_save_node_down": ("torch", ["last", "last"], False),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-bytes", type=int, default=4_000_000_000)
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--python", type=Path, default=REPOSITORY / ".cache/tools/frameworks/bin/python")
    return parser.parse_args()


def measure_case(arguments: argparse.Namespace, case: str, directory: str) -> tuple[float, float]:
    """Returns the seconds in the hook, and of `obt push` to a node without a contact."""
    writer, paths, is_node_running = CASES[case]
    environment = os.environ | {
        "OBT_BINARY": str(OBT),
        "OBT_CLUSTER": f"{directory}/fleet/cluster.toml",
        "OBT_NODE": "sat-01",
        "PYTHONPATH": str(REPOSITORY / "python"),
        "GLOO_SOCKET_IFNAME": "lo",
    }

    def run_command(*command: object) -> subprocess.CompletedProcess[str]:
        words = [str(word) for word in command]
        return subprocess.run(words, cwd=directory, env=environment, capture_output=True, text=True)

    def start_node() -> subprocess.Popen[bytes]:
        shutil.rmtree(f"{directory}/fleet", ignore_errors=True)
        run_command(OBT, "init", "fleet").check_returncode()
        run_command(OBT, "keygen").check_returncode()
        node = subprocess.Popen([OBT, "serve"], env=environment, stderr=subprocess.DEVNULL)
        while run_command(OBT, "status").returncode != 0:
            if node.poll() is not None:
                raise RuntimeError(f"obt serve exited with status {node.returncode}")
        return node

    with start_node() as node:
        try:
            if not is_node_running:
                node.kill()
            torchrun = [arguments.python, "-m", "torch.distributed.run", "--nproc-per-node=2"]
            launcher = ["--master-addr=127.0.0.1", "-m", "obt", "--stream=hook", "--timeout=0"]
            script = Path(__file__).resolve().with_name("hook_cost_job.py")
            job = run_command(*torchrun, *launcher, script, arguments.size_bytes, writer, *paths)
        finally:
            node.kill()
    match = re.search(r"hook_s=(\S+)", job.stdout)
    if not match or (is_node_running and job.returncode != 0):
        raise RuntimeError(f"the job exited with status {job.returncode}:\n{job.stderr}")

    shutil.rmtree(f"{directory}/.obt")
    with start_node() as node:
        try:
            start_time = time.monotonic()
            run_command(OBT, "push", paths[-1], "--stream=push").check_returncode()
            return float(match[1]), time.monotonic() - start_time
        finally:
            node.kill()


def main() -> None:
    arguments = parse_arguments()
    for _ in range(arguments.runs):
        for case in arguments.case or CASES:
            with tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
                hook_s, push_s = measure_case(arguments, case, directory)
            print(
                f"{case:24} hook {hook_s:6.3f} s   push {push_s:6.2f} s   {hook_s / push_s:6.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
