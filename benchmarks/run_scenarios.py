#!/usr/bin/env python3
"""Runs scenarios on real processes, deletes their data, and prints one line of figures for each run."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from node_processes import OBT, REPOSITORY


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", help="directories, or names below scenarios/")
    parser.add_argument("--runs", type=int, default=1, help="runs of each scenario; run N uses seed N")
    parser.add_argument("--protocol", choices=["ltp", "compact"], help="default: the product's")
    parser.add_argument(
        "--binary",
        type=Path,
        action="append",
        help="repeat it to alternate between builds; default: build/obt",
    )
    parser.add_argument(
        "--data-directory", type=Path, default=REPOSITORY / "build", help="selects the disk of the nodes"
    )
    return parser.parse_args()


def run_scenario(binary: Path, scenario: str, seed: int, arguments: argparse.Namespace) -> dict[str, Any]:
    directory = Path(scenario) if Path(scenario).is_dir() else REPOSITORY / "scenarios" / scenario
    command = [str(binary), "lab", "run", str(directory), "--json", "--seed", str(seed)]
    if arguments.protocol:
        command += ["--protocol", arguments.protocol]
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=arguments.data_directory) as output_directory:
        result = subprocess.run([*command, "--output", output_directory], stdout=subprocess.PIPE, check=False)
    if not result.stdout:
        sys.exit(f"scenario {scenario} produced no report: exit status {result.returncode}")
    report: dict[str, Any] = json.loads(result.stdout)
    return report


def format_figures(report: dict[str, Any]) -> str:
    roles = ("orbital", "station", "archive")
    figures = {
        "seed": report["seed"],
        "downlink_efficiency": f"{report['downlink_efficiency']:.4f}",
        "uplink_efficiency": f"{report['uplink_efficiency']:.4f}",
        "feedback_fraction": f"{report['feedback_fraction']:.4f}",
        "duplicate_mb": f"{report['duplicate_bytes'] / 1e6:.1f}",
        "startup_p99_ms": f"{report['startup_ms']['p99']:.0f}",
        "startup_max_ms": f"{report['startup_ms']['max']:.0f}",
        "push_p99_s": f"{report['push_latency_s']['p99']:.2f}",
        "ideal_p99_s": f"{report['ideal_push_latency_with_outages_s']['p99']:.2f}",
        "cpu_s_per_gb": "/".join(f"{report['cpu_seconds_per_gb'][role]:.2f}" for role in roles),
        "control_mb_per_gb": "/".join(
            f"{size / 1e6:.1f}" for size in report.get("control_bytes_per_gb", {}).values()
        ),
        "peak_mib": "/".join(str(report["peak_rss_bytes"][role] >> 20) for role in roles),
        "push_p50_s": f"{report['push_latency_s']['p50']:.2f}",
        "ideal_p50_s": f"{report['ideal_push_latency_with_outages_s']['p50']:.2f}",
        "push_max_s": f"{report['push_latency_s']['max']:.2f}",
        "pending_pushes": report.get("pending_push_count"),
        "overruns": report["emulator_overrun_count"],
        "violations": len(report["violations"]),
    }
    return f"{report['scenario']}: " + " ".join(f"{name}={value}" for name, value in figures.items())


def main() -> int:
    arguments = parse_arguments()
    results = [
        (binary, run_scenario(binary, scenario, seed, arguments))
        for scenario in arguments.scenarios
        for seed in range(1, arguments.runs + 1)
        for binary in arguments.binary or [OBT]
    ]
    print("CPU, control bytes and memory are for orbital/station/archive.")
    for binary, report in results:
        print((f"{binary} " if arguments.binary else "") + format_figures(report))
        for violation in report["violations"]:
            print(f"  violation: {json.dumps(violation)}")
    return int(any(report["violations"] for _, report in results))


if __name__ == "__main__":
    sys.exit(main())
