"""A pass holder misses the admitted deadline of an empty `_SUCCESS` marker, because a relayed source takes
its pass.

Steps: sat-01 has a 10 Mbit/s pass from 8 s on. sat-02 reaches it over a crosslink, and has a 40 MB push
without a deadline or priority. sat-01 then pushes an 8 MB file, and after it an empty `_SUCCESS` with
`--deadline 24s --if-infeasible refuse`, which is admitted.
Expected: the marker is visible by its deadline. The pass holder's admitted deadlines go first, predecessors
inherit the deadline, and admission is kept.
Control: the marker has 4 bytes.
"""

import os
import time

from harness import IS_CONTROL, Fleet, run_test

DEADLINE_S = 24


def test_marker_deadline():
    with Fleet(
        ["sat-01", "sat-02", "gs-01", "archive-1"],
        ["sat-01,gs-01,8,3600,10,5,1,5,1"],
        ["sat-01,sat-02,0,3600,100,0,5"],
    ) as fleet:
        fleet.run_command(
            "sat-02", "push", fleet.write_file("large", os.urandom(40_000_000)), "--stream", "bulk"
        )
        fleet.run_command(
            "sat-01", "push", fleet.write_file("model", os.urandom(8_000_000)), "--stream", "results"
        )
        start_time = time.monotonic()
        path = fleet.write_file("_SUCCESS", b"done" if IS_CONTROL else b"")
        options = ("--stream", "results", "--deadline", f"{DEADLINE_S}s", "--if-infeasible", "refuse")
        marker = fleet.run_json("sat-01", "push", path, *options, check=False)
        if marker["deadline_status"] != "on_track":
            return "INCONCLUSIVE", f"the deadline was not admitted: {marker}"
        status = fleet.wait_for_state("sat-01", marker["id"], timeout_s=90)
        elapsed_s = time.monotonic() - start_time
        message = (
            f"the marker that was admitted for {DEADLINE_S} s is {status['state']} after {elapsed_s:.1f} s"
        )
        return ("BROKEN" if elapsed_s > DEADLINE_S + 1 else "KEPT"), message


run_test(test_marker_deadline)
