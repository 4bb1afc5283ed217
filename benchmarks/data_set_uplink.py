#!/usr/bin/env python3
"""Prints the bytes that each of several short passes brings up, for a job that reads a data set.

`unlimited` pulls the prefix without --prefetch, and shows what a pass can carry. In the other cases a
ShardDataset reads slightly faster than the passes' mean rate. Run it with a Python that has PyTorch.
"""

import argparse
import json
import os
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

from node_processes import OBT, REPOSITORY, start_lab_cluster
from scenario_files import TRANSFER_HEADER, format_node, write_contacts, write_lines

sys.path.append(str(REPOSITORY / "python"))
import obt

PASS_COUNT = 5
PASS_S = 6
PERIOD_S = 14
START_S = 6
UPLINK_MBPS = 40
PASS_BYTES = PASS_S * UPLINK_MBPS * 125_000
READ_BYTES_PER_S = 1.05 * PASS_BYTES / PERIOD_S


def read_shard(path: Path) -> Iterator[int]:
    time.sleep(path.stat().st_size / READ_BYTES_PER_S * int(os.environ["READER_COUNT"]))
    yield 0


def write_scenario(directory: Path) -> None:
    directory.mkdir()
    nodes = [("sat", "orbital"), ("gs-0", "station"), ("gs-1", "station"), ("archive", "archive")]
    header = 'name = "uplink"\nseed = 1\nduration_s = 3600\ndrain_s = 1'
    write_lines(directory / "scenario.toml", [header, *(format_node(*node) for node in nodes)])
    starts = range(START_S, START_S + PASS_COUNT * PERIOD_S, PERIOD_S)
    windows = [
        f"sat,gs-{index % 2},{start},{start + PASS_S},200,{UPLINK_MBPS}" for index, start in enumerate(starts)
    ]
    write_contacts(directory, windows)
    write_lines(directory / "transfers.csv", [TRANSFER_HEADER])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["unlimited", "dataset"])
    parser.add_argument("--shard-bytes", type=int, default=2_000_000)
    parser.add_argument("--prefetch-passes", type=float, default=1.5, help="the limit, in volumes of a pass")
    parser.add_argument("--workers", type=int, default=0)
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory.resolve()) as root:
        corpus = Path(root, "corpus")
        corpus.mkdir()
        for index in range((PASS_COUNT + 3) * PASS_BYTES // arguments.shard_bytes):
            (corpus / str(index)).write_bytes(os.urandom(arguments.shard_bytes))
        write_scenario(Path(root, "scenario"))
        with start_lab_cluster(OBT, Path(root, "scenario"), Path(root, "output")) as cluster:
            end_time = time.monotonic() + START_S + PASS_COUNT * PERIOD_S - (PERIOD_S - PASS_S) / 2
            os.environ.update(OBT_BINARY=str(OBT), OBT_CLUSTER=str(cluster), OBT_NODE="sat")
            os.environ["READER_COUNT"] = str(arguments.workers or 1)
            obt.Client("archive").run_command("put", str(corpus), "corpus", each=True)
            if arguments.case == "unlimited":
                obt.Client().run_command("pull", "corpus/", stream="data")
            else:
                prefetch_bytes = int(arguments.prefetch_passes * PASS_BYTES)
                dataset = obt.ShardDataset("corpus/", read_shard, prefetch=prefetch_bytes, keep=0)
                threading.Thread(
                    target=list, args=[dataset.create_loader(1, arguments.workers)], daemon=True
                ).start()
            time.sleep(end_time - time.monotonic())
            pulls = obt.Client().run_command("status", limit=0)["transfers"]
            first_start = datetime.fromisoformat(
                cluster.with_name("plan.csv").read_text().splitlines()[1].split(",")[2]
            )
    pass_bytes = [0] * PASS_COUNT
    for pull in pulls:
        if pull["state"] == "visible":
            elapsed_s = (datetime.fromisoformat(pull["final_time"]) - first_start).total_seconds()
            pass_bytes[int(elapsed_s // PERIOD_S)] += pull["size_bytes"]
    total_bytes = sum(pull["custody_bytes"] for pull in pulls)
    print(
        json.dumps({"visible_bytes": pass_bytes, "efficiency": total_bytes / (PASS_COUNT * PASS_BYTES)}),
        flush=True,
    )


if __name__ == "__main__":
    main()
