#!/usr/bin/env python3
"""Prints the seconds of push, get, verify and put through each interface, for several kinds of input.

The nodes and the client share the cores of this process. Every result is compared with its input. It needs
curl and the target synthetic_checkpoint.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from node_processes import OBT, REPOSITORY, ApiConnection
from pinned_fleet import CORES, ROLES, PinnedFleet

sys.path.append(str(REPOSITORY / "python"))
from obt import Client

FILES_PER_DIRECTORY = 1000
MAXIMUM_FILE_BYTES = 4000
WEIGHT_LAYER_BYTES = 2 << 22


def write_small_files(directory: Path, file_count: int) -> None:
    for index in range(file_count):
        path = directory / str(index // FILES_PER_DIRECTORY) / f"{index}.bin"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(random.randbytes(random.randrange(MAXIMUM_FILE_BYTES)))


def write_random_file(path: Path, megabytes: int) -> None:
    with path.open("wb") as file:
        file.writelines(os.urandom(1_000_000) for _ in range(megabytes))


def write_text_file(path: Path, megabytes: int) -> None:
    words = [random.randbytes(random.randint(1, 5)).hex() for _ in range(20_000)]
    lines = [" ".join(random.choices(words, k=14)) + "\n" for _ in range(200_000)]
    with path.open("w") as file:
        file.writelines("".join(random.choices(lines, k=10_000)) for _ in range(megabytes))


def write_weight_files(directory: Path, megabytes: int) -> None:
    directory.mkdir()
    for rank in range(4):
        layer_count = max(1, megabytes * 250_000 // WEIGHT_LAYER_BYTES)
        with (directory / f"{rank}.safetensors").open("wb") as file:
            command = [OBT.with_name("synthetic_checkpoint"), "weights", str(layer_count), "1", str(rank)]
            subprocess.check_call(list(map(str, command)), stdout=file)


INPUTS: dict[str, Callable[[Path, int], object]] = {
    "small_file": lambda path, _: path.write_bytes(os.urandom(4000)),
    "random_file": write_random_file,
    "text_file": lambda path, megabytes: write_text_file(path, megabytes // 4),
    "weights_directory": write_weight_files,
    "small_files_directory": lambda path, megabytes: write_small_files(path, 20 * megabytes),
}


def time_operation(name: str, operation: Callable[[], Any]) -> Any:
    start_time = time.monotonic()
    result = operation()
    print(f" {name}={time.monotonic() - start_time:.3f}", end="", flush=True)
    return result


def run_curl(fleet: PinnedFleet, role: str, target: str, *options: str | Path) -> bytes:
    api = ApiConnection(fleet.dashboard_urls[role])
    url = f"http://{api.connection.host}:{api.connection.port}{target}"
    header = "Authorization: " + api.headers["Authorization"]
    return subprocess.check_output(["curl", "-sSf", "--noproxy", "*", "-H", header, *options, url])


def remove_equal_copy(copy_path: Path, source: Path) -> None:
    subprocess.check_call(["diff", "--recursive", "--brief", source, copy_path])
    shutil.rmtree(copy_path) if copy_path.is_dir() else copy_path.unlink()


def measure_input(fleet: PinnedFleet, source: Path) -> None:
    output = source.with_name("output")
    run_on_gateway = partial(fleet.run_command, "archive", CORES)
    fleet.write_configuration()
    fleet.start_node("orbital", CORES)
    transfer = time_operation(
        "push", lambda: fleet.run_command("orbital", CORES, "push", source, "--stream=a")
    )
    pushes = [time_operation("python_push", lambda: Client("orbital", fleet.cluster_path).push(source, "b"))]
    if source.is_file():
        upload = partial(run_curl, fleet, "orbital", "/v1/pushes?stream=c&name=c", "-X", "POST", "-T", source)
        pushes.append(json.loads(time_operation("http_push", upload)))
    for push in pushes:
        if push["sha256"] != transfer["sha256"]:
            raise RuntimeError(f"a push has sha256={push['sha256']}; expected {transfer['sha256']}")
        fleet.run_command("orbital", CORES, "abandon", push["id"])
    fleet.start_node("station", CORES)
    fleet.start_node("archive", CORES)
    fleet.wait_until_visible(transfer)
    time_operation("verify", lambda: run_on_gateway("verify", transfer["id"]))
    time_operation("get", lambda: run_on_gateway("get", transfer["id"], output))
    remove_equal_copy(output, source)
    if source.is_file():
        target = f"/v1/transfers/{transfer['id']}/content"
        time_operation("http_get", lambda: run_curl(fleet, "archive", target, "-o", output))
        remove_equal_copy(output, source)
    time_operation("put", lambda: run_on_gateway("put", source, "shard"))
    time_operation("shard_get", lambda: run_on_gateway("get", "shards/shard", output))
    remove_equal_copy(output, source)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--inputs", nargs="+", choices=INPUTS, default=list(INPUTS))
    parser.add_argument(
        "--megabytes", type=int, default=1000, help="of the largest input; others scale with it"
    )
    parser.add_argument(
        "--binaries", nargs="+", type=Path, default=[OBT], help="they run in turn on each input"
    )
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    arguments = parser.parse_args()
    for name in arguments.inputs:
        with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory.resolve()) as root:
            source = Path(root) / name
            INPUTS[name](source, arguments.megabytes)
            subprocess.check_call(["sync", "--file-system", root])
            for binary in arguments.binaries:
                os.environ["OBT_BINARY"] = str(binary.resolve())
                print(f"{name} {binary}:", end="")
                with PinnedFleet(binary.resolve(), dict.fromkeys((*ROLES, "store"), Path(root))) as fleet:
                    measure_input(fleet, source)
                print(flush=True)


if __name__ == "__main__":
    main()
