"""One small log push makes `plan forecast --node` and `plan schedule --node` expect checkpoints to compress
like that log.

Steps: the demand table gives sat-01 a checkpoint of 40 GB every 3 hours, with compression_ratio 1. The plan
carries about half of that. sat-01 pushes one training log of about 100 kB, and no checkpoint yet. Run the
forecast. Then replan from visible passes with --price, which suffice for the whole demand, and compute the
new plan's capacity without --node.
Expected: the forecast still reports the shortfall, and the new plan carries at least 90% of the demand. `obt
advise` ignores such small files, and so does the planner for the times and sizes of checkpoints.
Control: the log is not pushed.
"""

import datetime
import random
import time

from harness import GATEWAY, IS_CONTROL, Fleet, run_test


def format_passes(start_time, interval, duration):
    def format_time(seconds):
        return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")

    return "node,station,start,end,downlink_mbps,uplink_mbps\n" + "".join(
        f"sat-01,gs-01,{format_time(start)},{format_time(start + duration)},600,20\n"
        for start in range(start_time, start_time + 2 * 86400, interval)
    )


def test_planning():
    now = int(time.time())
    with Fleet(plan_text=format_passes(now - 5, 6 * 3600, 600)) as fleet:
        fleet.write_file(
            "demand.csv",
            "node,first_push,push_interval,push_bytes,pull_per_day,compression_ratio\nsat-01,,3h,40GB,0,1\n",
        )
        fleet.write_file("stations.csv", "station,antenna_count,setup_s\ngs-01,1,30\n")
        fleet.write_file("visibility.csv", format_passes(now - 5, 5400, 600))
        if not IS_CONTROL:
            generator = random.Random(1)
            lines = (
                f'{{"step": {step}, "loss": {generator.uniform(2, 3):.4f}, "learning_rate": 0.0003}}\n'
                for step in range(2000)
            )
            print(
                "ratio of the log:",
                fleet.push_path("sat-01", fleet.write_file("train.log", "".join(lines)), "logs")[
                    "compression_ratio"
                ],
            )
        forecast = fleet.require_command(GATEWAY, "plan", "forecast", "--demand", "demand.csv")["nodes"][0][
            "push"
        ]
        schedule = fleet.run_command(
            GATEWAY,
            "plan",
            "schedule",
            "visibility.csv",
            "--stations",
            "stations.csv",
            "--demand",
            "demand.csv",
            "--price",
            1,
        )
        schedule.check_returncode()
        fleet.write_file("new-plan.csv", schedule.stdout)
        actual = fleet.require_command(None, "plan", "forecast", "new-plan.csv", "--demand", "demand.csv")[
            "nodes"
        ][0]["push"]
        print(f"forecast: {forecast}\nnew plan: {actual}\n{schedule.stderr}", end="")
        if forecast["fits"] or actual["capacity_bytes_per_day"] < 0.9 * actual["demand_bytes_per_day"]:
            return (
                f"for 320 GB a day, the forecast has a demand of {forecast['demand_bytes_per_day'] / 1e9:.0f} GB and fits={forecast['fits']}; "
                f"the new plan carries {actual['capacity_bytes_per_day'] / 1e9:.0f} GB a day"
            )


run_test(test_planning)
