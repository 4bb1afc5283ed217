#!/usr/bin/env python3
"""Runs every user-facing path alternately with an older binary and a new one, and lists what became worse.

Each binary creates its own clusters. The exit status is 1 if a metric became more than 10% worse.
"""

import argparse
import collections
import statistics
import sys
import tempfile
from pathlib import Path

from node_processes import OBT, REPOSITORY
from user_paths import GROUPS, Metric, write_inputs

TOLERANCE = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("--binary", type=Path, default=OBT)
    parser.add_argument("--runs", type=int, default=3, help="of each binary")
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument(
        "--megabytes", type=int, default=1000, help="of the largest input; the others scale with it"
    )
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk")
    arguments = parser.parse_args()
    for binary in (arguments.old_binary, arguments.binary):
        if not binary.is_file():
            parser.error(f"the binary {binary} does not exist")
    if min(arguments.runs, arguments.megabytes) < 1:
        parser.error("--runs and --megabytes must be at least 1")
    return arguments


def is_worse(metric: Metric, old_value: float, new_value: float) -> bool:
    loss = old_value - new_value if metric.is_higher_better else new_value - old_value
    return loss > max(TOLERANCE * old_value, metric.resolution)


def format_comparison(metric: Metric, old_values: list[float], new_values: list[float]) -> str:
    old_text, new_text = (
        f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"
        for values in (old_values, new_values)
    )
    return f"{metric.name:40} {old_text:28} {new_text}"


def main() -> int:
    arguments = parse_arguments()
    binaries = list(enumerate([arguments.old_binary.resolve(), arguments.binary.resolve()]))
    samples: dict[Metric, tuple[list[float], list[float]]] = collections.defaultdict(lambda: ([], []))
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory.resolve()) as root:
        input_directory = Path(root) / "inputs"
        write_inputs(input_directory, arguments.megabytes)
        for run_index in range(arguments.runs):
            for group in arguments.groups:
                for binary_index, binary in reversed(binaries) if run_index % 2 else binaries:
                    print(f"run {run_index + 1}: {group} with {binary}", file=sys.stderr, flush=True)
                    with tempfile.TemporaryDirectory(dir=root) as directory:
                        for metric, value in GROUPS[group](binary, input_directory, Path(directory)):
                            samples[metric][binary_index].append(value)
    print(f"{'Median (range)':40} {'Old':28} New")
    regressions = []
    for metric, (old_values, new_values) in samples.items():
        line = format_comparison(metric, old_values, new_values)
        print(line)
        if is_worse(metric, statistics.median(old_values), statistics.median(new_values)):
            has_overlap = min(new_values) <= max(old_values) and min(old_values) <= max(new_values)
            regressions.append(line + ("; the ranges overlap" if has_overlap else ""))
    print(f"\nMore than {TOLERANCE:.0%} worse:", *regressions or ["nothing"], sep="\n")
    return int(bool(regressions))


if __name__ == "__main__":
    sys.exit(main())
