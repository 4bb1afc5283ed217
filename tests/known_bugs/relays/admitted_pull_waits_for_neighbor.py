"""An admitted pull deadline is missed, because its predecessor waits for a slower neighbor while the uplink
is idle.

Steps: sat-01 has an uninterrupted pass with a 10 Mbit/s uplink, and a 5 Mbit/s crosslink to sat-02, which has
the 20 MB shard `first` in its inbox. sat-01 pulls `first` without a deadline, and then the 100 kB shard
`second` on the same stream with `--deadline 25s --if-infeasible refuse`. The uplink needs about 17 s for
both, so it is admitted.
Expected: `second` is visible by its deadline. Predecessors inherit the deadline, and a pull with an admitted
deadline never waits for a neighbor.
Control: sat-02 does not have the shard.
"""

import os
import time

from harness import IS_CONTROL, Fleet, run_test, wait_until

DEADLINE_S = 25


def test_admitted_deadline():
    with Fleet(
        ["sat-01", "sat-02", "gs-01", "gs-02", "archive-1"],
        ["sat-01,gs-01,0,3600,200,10,1,5,1", "sat-02,gs-02,0,10,200,100,1,5,1"],
        ["sat-01,sat-02,0,3600,5,0,5"],
    ) as fleet:
        fleet.run_command("archive-1", "put", fleet.write_file("first", os.urandom(20_000_000)), "first")
        fleet.run_command("archive-1", "put", fleet.write_file("second", os.urandom(100_000)), "second")
        if not IS_CONTROL:
            fleet.run_command("sat-02", "pull", "first", "--stream", "data", "--timeout", 30)
        fleet.sleep_until(12)
        first = fleet.run_json("sat-01", "pull", "first", "--stream", "data")
        start_time = time.monotonic()
        options = ("--deadline", f"{DEADLINE_S}s", "--if-infeasible", "refuse")
        second = fleet.run_json("sat-01", "pull", "second", "--stream", "data", *options, check=False)
        if not wait_until(
            lambda: fleet.get_status("sat-01", second["id"])["deadline_status"] == "on_track", 3
        ):
            return (
                "INCONCLUSIVE",
                f"the deadline was not admitted: {fleet.get_status('sat-01', second['id'])}",
            )
        status = fleet.wait_for_state("sat-01", second["id"], timeout_s=90)
        elapsed_s = time.monotonic() - start_time
        neighbor_bytes = fleet.get_status("sat-01", first["id"]).get("neighbor_bytes")
        message = (
            f"the pull that was admitted for {DEADLINE_S} s is {status['state']} after {elapsed_s:.1f} s; "
            f"its predecessor has neighbor_bytes={neighbor_bytes}"
        )
        return ("BROKEN" if elapsed_s > DEADLINE_S + 1 else "KEPT"), message


run_test(test_admitted_deadline)
