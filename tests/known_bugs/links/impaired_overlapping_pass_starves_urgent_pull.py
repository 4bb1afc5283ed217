"""Ranges of a pull that were demanded from an impaired station are taken over only when the other station is
idle.

Steps: the passes over gs1 and gs2 overlap. The receiver of gs1 has failed; with the argument `fade`, its
uplink has faded from 10 to 0.1 Mbit/s instead. A pull of 2 MB has priority 9 and a deadline that the node
admits, and one of 50 MB has priority 0. `control` misses the pass over gs1 in both directions.
Expected: the urgent pull needs 2 s of the pass over gs2, goes first, and meets its deadline.
"""

import sys

from harness import IS_CONTROL, Fleet, format_time, poll_until, run_test, wait_until

PLAN = [("sat1", "gs1", 3, 70), ("sat1", "gs2", 5, 70)]
DEADLINE_S = 25


def check_pull():
    with Fleet(1, 2, 1, plan=PLAN) as fleet:
        impaired_pass = (*PLAN[0], *((30, 0.1) if "fade" in sys.argv else (0, 10)))
        fleet.start_contacts(PLAN[1:] if IS_CONTROL else [impaired_pass, PLAN[1]])
        fleet.put_shard("gw1", "urgent", 2_000_000)
        fleet.put_shard("gw1", "bulk", 50_000_000)
        urgent = fleet.request_pull(
            "sat1", "urgent", "urgent", priority=9, deadline=format_time(fleet.start_time + DEADLINE_S)
        )
        bulk = fleet.request_pull("sat1", "bulk", "bulk")
        wait_until(
            lambda: fleet.get_transfer("sat1", urgent["id"])["deadline_status"] == "on_track",
            "the deadline is admitted",
        )
        poll_until(lambda: fleet.is_visible("sat1", urgent["id"]), 70)
        if (elapsed_s := fleet.get_elapsed_time()) > DEADLINE_S:
            return (
                f"the pull of priority 9, admitted for t={DEADLINE_S} s, took until t={elapsed_s:.0f} s, "
                f"after {fleet.get_transfer('sat1', bulk['id'])['custody_bytes']} bytes of priority 0"
            )


run_test(check_pull)
