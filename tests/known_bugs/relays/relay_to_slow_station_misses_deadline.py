"""An admitted push misses its deadline, because a relay delivers all of it to a station with a slow backhaul.

Steps: gs-02 has `backhaul_mbps = 4`, and a pass from 0 to 10 s. sat-02 has a 50 Mbit/s pass over gs-01 from
12 s on. At 1 s, sat-02 pushes 30 MB with `--deadline 24s --if-infeasible refuse`, which its pass over gs-01
can meet. The pass over gs-02 belongs to sat-01, which sat-02 reaches over a planned crosslink. Everything
happens as planned.
Expected: the push is visible by its deadline, because "a station with a slow backhaul gets no more data once
waiting for another station lowers the total latency" (docs/routing.md), and crosslinks change no
promise. If it cannot be, it is marked `infeasible`.
Control: the pass over gs-02 is sat-02's own.
"""

import os
import time

from harness import IS_CONTROL, Fleet, run_test

DEADLINE_S = 24


def test_slow_station():
    pass_holder = "sat-02" if IS_CONTROL else "sat-01"
    with Fleet(
        ["sat-01", "sat-02", "gs-01", "gs-02", "archive-1"],
        [f"{pass_holder},gs-02,0,10,50,5,1,5,1", "sat-02,gs-01,12,3600,50,5,1,5,1"],
        ["sat-01,sat-02,0,3600,50,1,5"],
        node_settings={"gs-02": "backhaul_mbps = 4"},
    ) as fleet:
        path = fleet.write_file("model", os.urandom(30_000_000))
        fleet.sleep_until(1)
        start_time = time.monotonic()
        options = ("--stream", "urgent", "--deadline", f"{DEADLINE_S}s", "--if-infeasible", "refuse")
        push = fleet.run_json("sat-02", "push", path, *options, check=False)
        if push["deadline_status"] != "on_track":
            return "INCONCLUSIVE", f"the deadline was not admitted: {push}"
        time.sleep(max(0, start_time + DEADLINE_S - 3 - time.monotonic()))
        deadline_status = fleet.get_status("sat-02", push["id"])["deadline_status"]
        status = fleet.wait_for_state("archive-1", push["id"], timeout_s=100)
        elapsed_s = time.monotonic() - start_time
        message = (
            f"the push that was admitted for {DEADLINE_S} s is {status['state']} by {elapsed_s:.1f} s; 3 s before the "
            f"deadline it was {deadline_status}"
        )
        return ("BROKEN" if elapsed_s > DEADLINE_S + 1 else "KEPT"), message


run_test(test_slow_station)
