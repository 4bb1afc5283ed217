#!/usr/bin/env python3
"""Times `obt plan schedule` and scores its plans. See docs/benchmarks.md."""

import argparse
import tempfile
from pathlib import Path

from plan_scorer import Score, book_first_come, match_passes, parse_offset, read_contacts, score_plan
from planning_cases import GEOMETRIES, ORIGIN, PERIOD_S, run_scheduler, write_case
from scenario_files import read_rows

SAMPLED_WAIT_COUNT = 80_000
VARIANTS = {"default": "", "advice": "--advice advice.csv", "price": "--price {price}"}
PRICES = {"sun-synchronous": 0.42, "dawn-dusk": 0.47, "walker": 0.45, "large": 0.5}


def read_advice(path: Path, push_times: dict[str, list[float]]) -> dict[str, list[float]]:
    """The advised times of the same pushes."""
    advice: dict[str, list[float]] = {node: [] for node in push_times}
    for row in read_rows(path):
        advice[row["node"]].append(parse_offset(row["time"], ORIGIN))
    for node, times in push_times.items():
        del advice[node][len(times) :]
        assert all(abs(advised - time) <= 3600 for advised, time in zip(advice[node], times, strict=True))
    return advice


def print_score(label: str, score: Score, bound: Score, elapsed_s: float = 0) -> None:
    print(
        f"{label:30} wait={score.mean_minutes:5.1f} over_bound={score.mean_minutes / bound.mean_minutes:.3f} "
        f"p99={score.p99_minutes:3.0f} safe_age={score.safe_age_minutes:3.0f} "
        f"antenna_minutes={score.daily_antenna_minutes:5.0f} uplink_gb={score.daily_uplink_gb:.1f} "
        f"lowest={score.lowest_uplink_fraction:.2f} elapsed_s={elapsed_s:.1f}",
        flush=True,
    )


def run_case(directory: Path, geometry: str, seed: int, variants: list[str], options: str) -> None:
    push_times = write_case(directory, GEOMETRIES[geometry], seed)
    trial_count = SAMPLED_WAIT_COUNT // sum(map(len, push_times.values()))
    passes = read_contacts(directory / "visibility.csv", ORIGIN)
    stations = read_rows(directory / "stations.csv")
    bound = score_plan(passes, push_times, PERIOD_S, trial_count)
    print_score(f"{geometry} {seed} bound", bound, bound)
    first_come = score_plan(book_first_come(passes, stations), push_times, PERIOD_S, trial_count)
    print_score(f"{geometry} {seed} first-come", first_come, bound)
    for variant in variants:
        elapsed_s = run_scheduler(
            directory, "plan.csv", f"{VARIANTS[variant].format(price=PRICES[geometry])} {options}"
        )
        plan = read_contacts(directory / "plan.csv", ORIGIN)
        match_passes(plan, passes)
        assert book_first_come(plan, stations) == plan, "the plan exceeds a limit"
        times = read_advice(directory / "advice.csv", push_times) if variant == "advice" else push_times
        print_score(
            f"{geometry} {seed} {variant}", score_plan(plan, times, PERIOD_S, trial_count), bound, elapsed_s
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--geometries", nargs="+", choices=GEOMETRIES, default=list(GEOMETRIES)[:3])
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[201, 202, 203])
    parser.add_argument("--options", default="", help="further options of `obt plan schedule`")
    arguments = parser.parse_args()
    for geometry in arguments.geometries:
        for seed in arguments.seeds:
            with tempfile.TemporaryDirectory() as directory:
                run_case(Path(directory), geometry, seed, arguments.variants, arguments.options)


if __name__ == "__main__":
    main()
