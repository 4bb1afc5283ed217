#!/usr/bin/env python3
"""Times push, get and verify of a directory of many small files, beside untar with sync."""

import argparse
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

from node_processes import OBT, REPOSITORY, start_lab_cluster

BINARY = Path(os.environ.get("OBT_BINARY", OBT))
FILES_PER_DIRECTORY = 1000
MAXIMUM_FILE_BYTES = 4000


def measure_command(name: str, *command: str | Path) -> None:
    os.sync()
    start_time = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    print(f"{name}: {time.monotonic() - start_time:.2f} s", flush=True)


def write_files(directory: Path, file_count: int) -> None:
    for index in range(file_count):
        path = directory / str(index // FILES_PER_DIRECTORY) / f"{index}.bin"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(random.randbytes(random.randrange(MAXIMUM_FILE_BYTES)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    file_count = parser.parse_args().files
    with tempfile.TemporaryDirectory(dir=REPOSITORY / "build") as directory:
        os.chdir(directory)
        write_files(Path("source"), file_count)
        measure_command("tar and sha256sum", "sh", "-c", "tar c source | tee source.tar | sha256sum")
        measure_command(
            "untar and sync", "sh", "-c", "mkdir copy && tar xf source.tar -C copy && sync -f copy"
        )
        with start_lab_cluster(BINARY, REPOSITORY / "scenarios/interactive", Path("lab")) as cluster_file:
            os.environ["OBT_CLUSTER"] = str(cluster_file)
            measure_command(
                "push --wait", BINARY, "push", "source", "--stream", "s", "--wait", "--node", "sat-01"
            )
            measure_command("get", BINARY, "get", "sat-01/s/1", "--output", "output", "--node", "archive-1")
            measure_command("verify", BINARY, "verify", "--node", "archive-1")


if __name__ == "__main__":
    main()
