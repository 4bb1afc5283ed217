"""Checks the records of a run, prints violations and figures as JSON, and exits with 1 on a violation."""

import argparse
import json
import math
import sys
from collections import Counter
from pathlib import Path

from fleet_checks import CHECKS, compute_downlink_limit, sum_downlink_bytes, sum_pushed_bytes
from fleet_history import History
from fleet_records import Record, read_records


def compute_percentiles(values: list[float]) -> dict[str, float]:
    values = sorted(values)
    return {
        f"p{rank}": round(values[math.ceil(len(values) * rank / 100) - 1], 3)
        for rank in (50, 99, 100)
        if values
    }


def compute_push_figures(history: History, window_seconds: list[float] | None) -> Record:
    """A push counts from the first time that a node reported it as visible."""
    start_time = min(transfer["time"] for transfer in history.transfers.values())
    deliveries = [
        (transfer, visible_time)
        for transfer in history.accepted_transfers
        if transfer["direction"] == "push"
        and math.isfinite(visible_time := history.find_report_time(transfer, "visible"))
    ]
    begin, end = window_seconds or (0, max((time - start_time for _, time in deliveries), default=1))
    window_bytes = sum(
        transfer["size_bytes"] for transfer, time in deliveries if begin < time - start_time <= end
    )
    return {
        "push_latency_s": compute_percentiles([time - transfer["time"] for transfer, time in deliveries]),
        "window_s": [begin, round(end, 1)],
        "ingest_gbps": round(window_bytes * 8 / 1e9 / (end - begin), 3),
    }


def compute_figures(history: History) -> Record:
    return {
        "submission_count": len(history.transfers),
        "accepted": Counter(
            f"{transfer['direction']} {history.get_last_state(transfer)}"
            for transfer in history.accepted_transfers
        ),
        "visible_delta_counts": Counter(
            transfer["direction"]
            for transfer in history.accepted_transfers
            if transfer["name"] in history.appearances_by_name
            and any(status.get("base_sequence") is not None for status in history.statuses[transfer["id"]])
        ),
        "digest_count": len(history.records["digest"]),
        "start_counts": Counter(start["role"] for start in history.records["start"]),
        "disk_loss_counts": Counter(loss["role"] for loss in history.records["disk_loss"]),
        "pushed_bytes": sum_pushed_bytes(history),
        "downlink_bytes": sum_downlink_bytes(history),
        "downlink_limit_bytes": round(compute_downlink_limit(history)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the output directories of all hosts")
    parser.add_argument("--window", type=float, nargs=2, help="the seconds between which ingest is measured")
    options = parser.parse_args()
    history = History(read_records(options.directory))
    if not history.transfers:
        parser.error(f"{options.directory} has no submission records")
    violations = {check.__name__: messages for check in CHECKS if (messages := list(check(history)))}
    figures = compute_figures(history) | compute_push_figures(history, options.window)
    print(json.dumps({"violations": violations, **figures}, indent=1))
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
