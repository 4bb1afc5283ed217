#!/usr/bin/python3
"""Shows that the simulator's random seeds and stored histories catch deliberate bugs.

Each bug is patched into a temporary copy of the source, which is then built and simulated.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]


@dataclass(frozen=True)
class Mutation:
    name: str
    expected_promise: str
    path: str
    original: str
    replacement: str
    history: str | None = None  # For a bug that is too rare for random seeds.


MUTATIONS = [
    Mutation(
        "signal_before_sync",
        "custody",
        "src/custody/store/payload/fragment_writer.cpp",
        "(*file)->sync_data();",
        "continue;",
    ),
    Mutation(
        "free_on_link_report",
        "custody",
        "src/custody/ledger/outbound_flow.cpp",
        "progress.unconfirmed |= unsignalled;",
        "progress.unconfirmed |= unsignalled;"
        "if (outcome == BundleOutcome::kDelivered) {"
        "  ledger_.release_ranges(*entry, unsignalled, TraceEventType::kEvicted);"
        "}",
    ),
    Mutation(
        "publish_unverified",
        "integrity",
        "src/archive/publication/staging_task.cpp",
        "verifier_.verify_part(*reader, part, [](ByteView) {});",
        "",
        "tests/programs/lab/histories/corruption_on_gateway.history",
    ),
    Mutation(
        "publish_out_of_order",
        "stream_order",
        "src/custody/order/stream_cursor.cpp",
        "if (position == entry.get_previous_index()) return {};",
        "if (entry.has_content) return {};",
    ),
    Mutation(
        "ignore_silent_stations",
        "stream_order",
        "src/roles/gateway/push/ground_survey.cpp",
        "if (decommissions_.is_out_of_service(node)) continue;",
        "if (!peers_.is_open(node)) continue;",
        "tests/programs/lab/histories/silent_station_after_wipe.history",
    ),
    Mutation(
        "resend_acknowledged_ranges",
        "bounded_resend",
        "src/roles/orbital/push/downlink_selector.cpp",
        "ranges -= progress.claim.ranges |",
        "ranges -= (peer == station ? progress.claim.ranges : IntervalSet()) |",
    ),
    Mutation(
        "evict_on_lapsed_claim",
        "custody",
        "src/custody/ledger/custody_entry.cpp",
        "own.claim.replicated.empty()) return {};",
        "own.claim.replicated.empty()) return {};\n  return own.claim.replicated;",
        "tests/programs/lab/histories/eviction_after_reported_loss.history",
    ),
]


def apply_mutation(mutation: Mutation, text: str) -> str:
    if text.count(mutation.original) != 1:
        sys.exit(f"{mutation.name}: {mutation.path} must contain {mutation.original!r} exactly once")
    return text.replace(mutation.original, mutation.replacement)


def find_failures(
    source_directory: Path, seeds: str, job_count: int, history: str | None = None
) -> dict[int, str]:
    """Builds the source and returns the first violation of each failing seed."""
    build_directory = source_directory / "build"
    build_command = ["cmake", "--build", str(build_directory), "--target", "obt", "-j", str(job_count)]
    build = subprocess.run(build_command, capture_output=True, text=True, check=False)
    if build.returncode != 0:
        sys.exit(build.stdout + build.stderr)
    command = [str(build_directory / "obt"), "lab", "simulate", "--json", "--seeds", seeds]
    if history:
        command.append(str(source_directory / history))
    sweep = subprocess.run([*command, "--jobs", str(job_count)], stdout=subprocess.PIPE, check=False)
    return {failure["seed"]: failure["message"] for failure in json.loads(sweep.stdout)["failures"]}


def check_mutation(mutation: Mutation, source_directory: Path, seeds: str, job_count: int) -> bool:
    path = source_directory / mutation.path
    original_text = path.read_text()
    path.write_text(apply_mutation(mutation, original_text))
    failures = find_failures(source_directory, seeds, job_count, mutation.history)
    path.write_text(original_text)
    catching_seeds = [
        seed for seed, message in failures.items() if message.startswith(mutation.expected_promise)
    ]
    print(f"{mutation.name}: caught by {len(catching_seeds)} of seeds {seeds}", flush=True)
    for seed in catching_seeds[:1]:
        print(f"  seed {seed}: {failures[seed]}", flush=True)
    return bool(catching_seeds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="1..2000", help="inclusive range (default: %(default)s)")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="obt-mutations-") as temporary_directory:
        source_directory = Path(temporary_directory) / "source"
        shutil.copytree(REPOSITORY, source_directory, ignore=shutil.ignore_patterns("build", "build-*", ".*"))
        os.environ["CCACHE_BASEDIR"] = str(source_directory)
        configure_command = ["cmake", "-S", ".", "-B", "build", "-G", "Ninja"]
        subprocess.run(configure_command, cwd=source_directory, stdout=subprocess.DEVNULL, check=True)
        if failures := find_failures(source_directory, arguments.seeds, arguments.jobs):
            sys.exit(f"seeds fail without any mutation: {failures}")
        results = [
            check_mutation(mutation, source_directory, arguments.seeds, arguments.jobs)
            for mutation in MUTATIONS
        ]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
