"""Checks the records of run_ingest.py, prints the violations and rates, and exits with 1 on a violation."""

import argparse
import itertools
import json
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from check_records import compute_percentiles
from fleet_records import Record, RecordsByKind, group_records, read_records

RATE_INTERVAL_SECONDS = 30


def join_records(records: RecordsByKind) -> list[Record]:
    """Returns each submission, in time order, with the lists `reply`, `event` and `object`."""
    groups = {kind: group_records(records[kind], "name") for kind in ("reply", "event", "object")}
    return [
        submission | {kind: group[submission["name"]] for kind, group in groups.items()}
        for submission in records["submission"]
    ]


def check_files(pushes: list[Record]) -> Iterator[str]:
    """Each push became visible once, and the bucket had it with the submitted content."""
    for push in pushes:
        if [event["state"] for event in push["event"]] != ["visible"]:
            yield f"{push['name']} has the reply {push['reply']} and the events {push['event']}"
        elif not push["object"]:
            yield f"{push['name']} was reported as visible, but could not be read"
        for stored in push["object"]:
            digests = {stored["metadata_digest"], stored["digest"] or push["digest"]}
            if stored["size_bytes"] != push["size_bytes"] or digests != {push["digest"]}:
                yield f"{push['name']} is stored as {stored}, expected the digest {push['digest']}"


def check_order(pushes: list[Record]) -> Iterator[str]:
    """Sequence numbers, and the bucket's modification times, follow the order of acceptance."""
    for stream_pushes in group_records(pushes, "node", "stream").values():
        for first, second in itertools.pairwise(stream_pushes):
            if not second["object"] or not first["object"]:
                continue  # check_files() reports it.
            if second["event"][0]["sequence"] != first["event"][0]["sequence"] + 1:
                yield f"the sequence number of {second['name']} does not follow that of {first['name']}"
            if second["object"][0]["modified_time"] < first["object"][0]["modified_time"]:
                yield f"{second['name']} was stored before {first['name']}"


def compute_figures(pushes: list[Record], begin: float, end: float) -> Record:
    """A push counts when its orbital node reports it as visible. The window is relative to the first push."""
    start_time = pushes[0]["time"]
    visible = [(push, push["event"][0]["time"] - start_time) for push in pushes if push["object"]]
    window = [(push, time) for push, time in visible if begin < time <= end]
    interval_bytes: Counter[int] = Counter()
    for push, time in visible:
        interval_bytes[int(time // RATE_INTERVAL_SECONDS)] += push["size_bytes"]
    return {
        "push_count": len(pushes),
        "visible_bytes": sum(push["size_bytes"] for push, _ in visible),
        "payload_bytes": sum(push["reply"][0]["payload_bytes"] for push, _ in visible),
        "hashed_count": sum(push["object"][0]["digest"] is not None for push, _ in visible),
        "ingest_gbps": round(sum(push["size_bytes"] for push, _ in window) * 8e-9 / (end - begin), 2),
        "accepted_to_visible_s": compute_percentiles(
            [push["event"][0]["time"] - push["reply"][0]["time"] for push, _ in window]
        ),
        f"gbps_by_{RATE_INTERVAL_SECONDS}_s": [
            round(interval_bytes[index] * 8e-9 / RATE_INTERVAL_SECONDS, 1)
            for index in range(max(interval_bytes, default=0) + 1)
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the output directories of all hosts")
    parser.add_argument("--window", type=float, nargs=2, required=True, help="seconds after the first push")
    options = parser.parse_args()
    records = read_records(options.directory)
    pushes = join_records(records)
    if not pushes:
        parser.error(f"{options.directory} has no submission records")
    violations = [*check_files(pushes), *check_order(pushes)]
    violations += [f"{record['node']} exited with {record['status']}" for record in records["exit"]]
    print(json.dumps({"violations": violations, **compute_figures(pushes, *options.window)}, indent=1))
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
