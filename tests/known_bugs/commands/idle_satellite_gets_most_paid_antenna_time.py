"""With --price, `plan schedule` books almost every pass of a satellite that has no demand, and displaces the
contacts of busy ones.

Steps: use the tables of examples/planning, but give sat-03 no pushes and no pulls, as a spare has. Plan two
days with --price 1.
Expected: sat-03 gets about one contact in 12 hours, and less antenna time than any satellite that pushes 320
GB a day.
Control: sat-03 pushes 1 MB every 3 hours, which is more demand.
"""

import collections
import csv
import datetime
import io
import os
import re
import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, IS_CONTROL, run_test

EXAMPLES = Path(os.environ["OBT_SOURCE_DIRECTORY"]) / "examples/planning"


def run_planner(*arguments):
    environment = {
        name: value for name, value in os.environ.items() if name not in ("OBT_NODE", "OBT_CLUSTER")
    }
    command = [BINARY, "plan", *arguments, "--stations", EXAMPLES / "stations.csv"]
    return subprocess.run(command, env=environment, check=True, capture_output=True, text=True, timeout=150)


def test_schedule():
    with tempfile.TemporaryDirectory() as directory:
        visibility, demand = Path(directory, "visibility.csv"), Path(directory, "demand.csv")
        visibility.write_text(
            run_planner(
                "passes", EXAMPLES / "fleet.tle", "--start", "2027-01-10T00:00:00Z", "--duration", "2d"
            ).stdout
        )
        demand.write_text(
            re.sub(
                "sat-03,.*",
                "sat-03,,3h,1MB,0" if IS_CONTROL else "sat-03,,3h,0,0",
                (EXAMPLES / "demand.csv").read_text(),
            )
        )
        result = run_planner("schedule", visibility, "--demand", demand, "--price", "1")
    daily_minutes = collections.Counter()
    for row in csv.DictReader(io.StringIO(result.stdout)):
        daily_minutes[row["node"]] += (
            datetime.datetime.fromisoformat(row["end"]) - datetime.datetime.fromisoformat(row["start"])
        ).total_seconds() / 120
    print(result.stderr, {node: round(minutes) for node, minutes in sorted(daily_minutes.items())}, sep="")
    idle_minutes = daily_minutes.pop("sat-03", 0)
    if idle_minutes > min(daily_minutes.values()):
        return (
            f"the satellite without demand gets {idle_minutes:.0f} antenna-minutes a day, "
            f"and the busy ones {min(daily_minutes.values()):.0f} to {max(daily_minutes.values()):.0f}"
        )


run_test(test_schedule)
