"""`obt advise` times a checkpoint for the pass of a station that the satellite knows to be drained.

Steps: the plan has a short pass with each of two stations now, one with gs-01 in 10 minutes, and one with
gs-02 in 50. Drain gs-01 during the first pass, so that the satellite hears of it. After that pass, ask for
advice, and then push such a file.
Expected: `immediate_eta` is the ETA that the push gets, and the advice selects the pass of gs-02.
Control: no station is drained.
"""

import datetime
import os
import time

from harness import IS_CONTROL, Fleet, run_test, wait_until

FIRST_PASS_SECONDS = 15


def test_advice():
    start_time = time.time()

    def format_time(offset):
        return datetime.datetime.fromtimestamp(start_time + offset, datetime.UTC).strftime(
            "%Y-%m-%dT%H:%M:%SZ"
        )

    passes = [
        ("gs-01", -60, FIRST_PASS_SECONDS),
        ("gs-02", -60, FIRST_PASS_SECONDS),
        ("gs-01", 600, 1100),
        ("gs-02", 3000, 3500),
        ("gs-02", 9000, 9500),
    ]
    plan_text = "node,station,start,end,downlink_mbps,uplink_mbps\n" + "".join(
        f"sat-01,{station},{format_time(start)},{format_time(end)},300,20\n" for station, start, end in passes
    )
    with Fleet(plan_text=plan_text) as fleet:
        if not IS_CONTROL:
            fleet.require_command("gs-01", "drain", "--timeout", "10s")
        time.sleep(max(3, start_time + FIRST_PASS_SECONDS - time.time()))
        fleet.stop_nodes("gs-01", "gs-02")  # On loopback, only this ends the contacts.
        time.sleep(4)
        advice = fleet.require_command("sat-01", "advise", "--size", "1MB", "--within", "1h")
        push = fleet.require_command(
            "sat-01", "push", fleet.write_file("model.pt", os.urandom(1_000_000)), "--stream", "checkpoints"
        )
        time.sleep(1)
        eta = wait_until(
            lambda: fleet.require_command("sat-01", "status", push["id"])["eta"], "the push has an ETA"
        )
        print(f"advice: {advice}\nETA of the push: {eta}")
        difference = (
            datetime.datetime.fromisoformat(eta) - datetime.datetime.fromisoformat(advice["immediate_eta"])
        ).total_seconds()
        if abs(difference) > 60:
            return f"the advice is to push in {advice['delay_s']:.0f} s for a wait of {advice['wait_s']:.0f} s, but the node's own ETA is {difference:.0f} s later"


run_test(test_advice)
