#!/usr/bin/env python3
"""The demand table's unknown columns are ignored without a warning, unlike those of the stations table.

1. Write a demand table whose optional columns are named `compression` and `push_interval (h)`. The control
uses the manual's names. 2. Run `obt plan forecast` and `obt plan check` with it.
Expected: the same demand as with the manual's names, a warning that names the column, or an error.
"""

import re

from harness import require_condition, run_scenario


def run_forecast(fleet, header):
    fleet.write_file("demand.csv", f"{header}\nsat-01,3h,320GB,20GB,2\n")
    return [
        fleet.run_command(None, "plan", command, "plan.csv", "--demand", "demand.csv")
        for command in ("forecast", "check")
    ]


def check_columns(fleet, has_trigger):
    fleet.write_configuration()
    documented_header = "node,push_interval,push_per_day,pull_per_day,compression_ratio"
    expected, _ = run_forecast(fleet, documented_header)
    require_condition(expected.returncode == 0, expected.stderr)
    header = (
        "node,push_interval (h),push_per_day,pull_per_day,compression" if has_trigger else documented_header
    )
    forecast, check = run_forecast(fleet, header)
    if (
        forecast.returncode == 0
        and forecast.stdout != expected.stdout
        and "compression" not in forecast.stderr
    ):
        demands = [
            re.search(r"sat-01\s+\S+\s+(\S+ \S+)", result.stdout)[1] for result in (forecast, expected)
        ]
        return f"the forecast has a push demand of {demands[0]} instead of {demands[1]}, and no warning; check says: {check.stdout}"


run_scenario(check_columns)
