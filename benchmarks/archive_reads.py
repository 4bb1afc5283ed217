#!/usr/bin/env python3
"""Prints the median seconds of reading checkpoints on the ground, through each interface and directly.

Run it with a Python that has PyTorch, safetensors and fsspec. It needs curl, and for --s3 also minio. Every
result is compared with its input. The direct read of S3 is curl with the member's range.
"""

import argparse
import filecmp
import importlib
import os
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

from interface_times import run_curl
from node_processes import OBT, REPOSITORY
from pinned_fleet import CORES, ROLES, PinnedFleet

sys.path.append(str(REPOSITORY / "python"))
from obt import Client, range_checksums
from obt.filesystem import ObtFileSystem

torch, dcp, safetensors = map(
    importlib.import_module, ("torch", "torch.distributed.checkpoint", "safetensors.torch")
)
REPEAT_COUNT = 3


def print_times(
    name: str, operations: dict[str, Callable[[], Any]], check_result: Callable[[Any], bool]
) -> None:
    durations: dict[str, list[float]] = {interface: [] for interface in operations}
    for _ in range(REPEAT_COUNT):
        for interface, operation in operations.items():
            range_checksums._block_crcs.clear()  # Each read is the first of its process.
            start_time = time.monotonic()
            result = operation()
            durations[interface].append(time.monotonic() - start_time)
            if not check_result(result):
                raise RuntimeError(f"{name} through {interface} differs from its input")
    cells = [
        f"{key}={statistics.median(values):.3f} (max {max(values):.3f})" for key, values in durations.items()
    ]
    print(f"{name:28}", *cells, flush=True)


def measure_member(fleet: PinnedFleet, push: Any, source: Path, name: str) -> None:
    output = source.with_name("output")
    api_path = f"/v1/transfers/{push['id']}"

    def find_range() -> str:
        [member] = fleet.call_api("archive", "GET", f"{api_path}/members?name={name}")["members"]
        return f"{member['offset']}-{member['offset'] + member['size_bytes'] - 1}"

    def check_output(_: object) -> bool:
        is_equal = filecmp.cmp(output, source / name, shallow=False)
        output.unlink()
        return is_equal

    direct_command = ["cp", "--reflink=never", f"{push['path']}/{name}", str(output)]
    if fleet.s3_endpoint:
        credentials = f"benchmark:{fleet.environment['AWS_SECRET_ACCESS_KEY']}"
        direct_command = [
            "curl",
            "-sSf",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            credentials,
        ]
        direct_command += [
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "-r",
            find_range(),
            "-o",
            str(output),
        ]
        direct_command.append(push["path"].replace("s3:/", fleet.s3_endpoint))
    operations: dict[str, Callable[[], Any]] = {
        "direct": lambda: subprocess.check_call(direct_command),
        "cli": lambda: fleet.run_command("archive", CORES, "get", push["id"], output, "--member", name),
        "http": lambda: run_curl(fleet, "archive", f"{api_path}/content", "-r", find_range(), "-o", output),
        "client": lambda: Client().get(push["id"], output, member=name),
        "fsspec": lambda: ObtFileSystem().get_file(f"orbital/{push['stream']}/latest/{name}", str(output)),
    }
    print_times(f"  copy {name}", operations, check_output)


def measure_checkpoint(fleet: PinnedFleet, source: Path, tensor_count: int, tensor_bytes: int) -> None:
    print(f"{tensor_count} tensors of {tensor_bytes} bytes:")
    tensors = {f"layer.{index}": torch.randn(tensor_bytes // 4) for index in range(tensor_count)}
    dcp.save(tensors, checkpoint_id=source)
    torch.save(tensors, source / "model.pt")
    safetensors.save_file(tensors, source / "model.safetensors")
    (source / "config.json").write_text("{}" * 500)
    push = fleet.run_command("orbital", CORES, "push", source, "--stream", source.name, "--wait")
    for name in ("config.json", "model.pt"):
        measure_member(fleet, push, source, name)

    target = {name: torch.empty_like(tensor) for name, tensor in tensors.items()}

    def load_dcp(path: object) -> Any:
        dcp.load(target, checkpoint_id=path)
        return target

    def check_tensors(result: Any) -> bool:
        is_equal = all(result[name].equal(tensor) for name, tensor in tensors.items())
        for tensor in target.values():
            tensor.zero_()
        return is_equal

    url = f"obt://orbital/{source.name}/latest"
    path = source if fleet.s3_endpoint else Path(push["path"])
    loaders: dict[str, dict[str, Callable[[], Any]]] = {
        "torch.load": {
            "local": lambda: torch.load(path / "model.pt"),
            "fsspec": lambda: torch.load(ObtFileSystem().open(f"{url}/model.pt")),
        },
        "safetensors": {
            "local": lambda: safetensors.load((path / "model.safetensors").read_bytes()),
            "fsspec": lambda: safetensors.load(ObtFileSystem().cat_file(f"{url}/model.safetensors")),
        },
        "dcp.load": {"local": lambda: load_dcp(path), "fsspec": lambda: load_dcp(url)},
    }
    for name, operations in loaders.items():
        print_times(f"  {name}", operations, check_tensors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=512, help="of each model file")
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)  # Its idle threads would spin on the nodes' cores.
    size_bytes = arguments.megabytes << 20
    for tensor_count, tensor_bytes in ((16, 4096), (8, size_bytes // 8), (2000, size_bytes // 2000)):
        with (
            tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory.resolve()) as root,
            PinnedFleet(arguments.binary.resolve(), dict.fromkeys((*ROLES, "store"), Path(root))) as fleet,
        ):
            if arguments.s3:
                fleet.start_minio(CORES)
            fleet.write_configuration()
            for role in ROLES:
                fleet.start_node(role, CORES)
            os.environ.update(
                OBT_BINARY=str(fleet.binary), OBT_CLUSTER=str(fleet.cluster_path), OBT_NODE="archive"
            )
            measure_checkpoint(fleet, Path(root, "checkpoint"), tensor_count, tensor_bytes)


if __name__ == "__main__":
    main()
