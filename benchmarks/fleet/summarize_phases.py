"""Prints where the time of push_checkpoint.py's pushes went, from the records of record_usage.py."""

import argparse
import json
import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from fleet_records import Record, RecordsByKind, group_records, read_records


@dataclass
class Timeline:
    """The Unix times of one push. Infinity stands for an event that did not occur."""

    node: str
    start_time: float
    accept_time: float
    sent_time: float
    visible_time: float
    ideal_time: float
    windows: list[tuple[float, float, float]]
    gateways: set[str]

    def compute_contact_seconds(self, end_time: float) -> float:
        end_time = min(end_time, self.sent_time)
        return sum(
            max(0, min(end, end_time) - max(start, self.accept_time)) for start, end, _ in self.windows
        )


def list_windows(links: list[Record], node: str) -> list[tuple[float, float, float]]:
    """The start, the end and the bytes per second after loss of each pass."""
    return sorted(
        (start, end, link["options"]["downlink-mbps"] * 1e6 / 8 * (1 - link["options"]["loss-percent"] / 100))
        for link in links
        if link["name"].startswith(f"{node}+")
        for start, end in link["windows"]
    )


def compute_ideal_time(windows: list[tuple[float, float, float]], checkpoint: Record) -> float:
    """When the last byte arrives without headers, delay, encoding time or ground network."""
    remaining_bytes = checkpoint["payload_bytes"]
    for window_start, end, rate in windows:
        start = max(window_start, checkpoint["start_time"])
        if remaining_bytes <= (end - start) * rate:
            return float(start + remaining_bytes / rate)
        remaining_bytes -= max(0, end - start) * rate
    return math.inf


def build_timeline(checkpoint: Record, progress: list[Record], links: list[Record]) -> Timeline:
    windows = list_windows(links, checkpoint["node"])
    gateways = {record["node"] for record in progress if record["role"] == "archive"}
    sent_times = [record["time"] for record in progress if record["is_sent"] or record["state"] == "visible"]
    return Timeline(
        node=checkpoint["node"],
        start_time=checkpoint["start_time"],
        accept_time=checkpoint["time"],
        sent_time=min(sent_times, default=math.inf),
        visible_time=min(
            (record["time"] for record in progress if record["state"] == "visible"), default=math.inf
        ),
        ideal_time=compute_ideal_time(windows, checkpoint),
        windows=windows,
        gateways=gateways & {node for record in progress for node in record["custodians"]},
    )


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def print_row(*cells: object) -> None:
    print("| " + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells) + " |")


def print_header(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


def print_phases(timelines: list[Timeline], start_time: float) -> None:
    phases: dict[str, Callable[[Timeline], float]] = {
        "Accepted": lambda push: push.accept_time - start_time,
        "Last byte on the ground": lambda push: push.sent_time - start_time,
        "Visible": lambda push: push.visible_time - start_time,
        "Limit": lambda push: push.ideal_time - start_time,
        "Each file: last byte to visible": lambda push: push.visible_time - push.sent_time,
        "Each file: limit to visible": lambda push: push.visible_time - push.ideal_time,
    }
    print_header("Seconds", "Half", "90%", "Last")
    for name, get_seconds in phases.items():
        print_row(
            name, *(get_percentile(map(get_seconds, timelines), fraction) for fraction in (0.5, 0.9, 1))
        )


def print_push_states(timelines: list[Timeline], end_time: float) -> None:
    seconds: dict[str, list[float]] = {}
    for push in timelines:
        accept_time, sent_time, visible_time = (
            min(event_time, end_time) for event_time in (push.accept_time, push.sent_time, push.visible_time)
        )
        contact_seconds = push.compute_contact_seconds(end_time)
        for name, duration in {
            "Encoding": accept_time - push.start_time,
            "Waiting for a pass": sent_time - accept_time - contact_seconds,
            "Sending": contact_seconds,
            "Waiting for the publication": visible_time - sent_time,
        }.items():
            seconds.setdefault(name, []).append(duration)
    print_header("Mean seconds of a push, up to the 90%", *seconds)
    print_row("", *(statistics.mean(values) for values in seconds.values()))


def print_usage(records: RecordsByKind, start_time: float, end_time: float) -> None:
    print_header(
        "Hosts, up to the 90%",
        "Cores busy, %",
        "Withheld, %",
        "Disk busy, %",
        "In; out, Gbit/s",
        "CPU s/GB, by program",
    )
    file_gigabytes = sum(checkpoint["size_bytes"] for checkpoint in records["checkpoint"]) / 1e9
    for role, role_samples in group_records(records["usage"], "role").items():
        rates: dict[str, list[float]] = {}
        program_seconds: Counter[str] = Counter()
        hosts = group_records(role_samples, "host")
        for all_samples in hosts.values():
            samples = [sample for sample in all_samples if start_time - 2 <= sample["time"] <= end_time]
            first, last = samples[0], samples[-1]
            scales = {
                "busy_s": 100 / first["core_count"],
                "steal_s": 100 / first["core_count"],
                "disk_s": 100,
                "received_bytes": 8e-9,
                "sent_bytes": 8e-9,
            }
            for key, scale in scales.items():
                rates.setdefault(key, []).append(
                    scale * (last[key] - first[key]) / (last["time"] - first["time"])
                )
            for name in {name for sample in samples for name in sample["program_s"]}:
                values = [sample["program_s"].get(name, 0) for sample in samples]
                program_seconds[name] += max(values) - values[0]
        cells = [f"{statistics.mean(values):.3g} ({max(values):.3g})" for values in rates.values()]
        programs = ", ".join(
            f"{name} {seconds / file_gigabytes:.1f}" for name, seconds in program_seconds.most_common(4)
        )
        print_row(f"{len(hosts)} {role}", *cells[:3], "; ".join(cells[3:]), programs)
    print("\nMeans over the hosts, with the busiest host in parentheses.")


def print_last_pushes(timelines: list[Timeline], start_time: float) -> None:
    print_header("Furthest behind the limit", "Limit", "Last byte", "Visible", "Gateways")
    for push in sorted(timelines, key=lambda push: push.ideal_time - push.visible_time)[:8]:
        times = (
            event_time - start_time for event_time in (push.ideal_time, push.sent_time, push.visible_time)
        )
        print_row(push.node, *times, ", ".join(sorted(push.gateways)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a directory with the records of all hosts")
    parser.add_argument("--links", type=Path, required=True, help="links.json, from configure_fleet.py")
    options = parser.parse_args()
    records = read_records(options.output)
    links = json.loads(options.links.read_text())
    progress = group_records(records["progress"], "source")
    timelines = [build_timeline(record, progress[record["node"]], links) for record in records["checkpoint"]]
    start_time = min(push.start_time for push in timelines)
    end_time = min(
        get_percentile((push.visible_time for push in timelines), 0.9), records["usage"][-1]["time"]
    )
    print_phases(timelines, start_time)
    print_push_states(timelines, end_time)
    print_usage(records, start_time, end_time)
    print_last_pushes(timelines, start_time)
    print("\nProblems:", sorted({kind for record in records["problems"] for kind in record["kinds"]}))
    print("Files equal to their source:", dict(Counter(record["is_equal"] for record in records["check"])))


if __name__ == "__main__":
    main()
