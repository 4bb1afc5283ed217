"""A station that is heard but hears nothing keeps ranges of a push in flight, although an overlapping pass is
idle.

Steps: the passes over gs1 and gs2 overlap. The receiver of gs1 has failed, so only its uplink works. With the
argument `planned`, the plan says so (downlink_mbps = 0). One push of 2 MB has an admitted deadline, and needs
0.6 s of the 30 s pass over gs2. `control` misses the pass over gs1 in both directions.
Expected: the push is visible during the pass over gs2.
"""

import sys

from harness import IS_CONTROL, Fleet, SetupError, format_time, poll_until, run_test

UPLINK_ONLY_PASS, WORKING_PASS = ("sat1", "gs1", 3, 45, 0, 10), ("sat1", "gs2", 5, 35)


def check_push():
    plan = [UPLINK_ONLY_PASS if "planned" in sys.argv else UPLINK_ONLY_PASS[:4], WORKING_PASS]
    with Fleet(1, 2, 1, plan=plan) as fleet:
        fleet.start_contacts([WORKING_PASS] if IS_CONTROL else [UPLINK_ONLY_PASS, WORKING_PASS])
        push = fleet.push_file(
            "sat1", "urgent", 2_000_000, if_infeasible="refuse", deadline=format_time(fleet.start_time + 30)
        )
        if push["deadline_status"] != "on_track":
            raise SetupError(f"deadline_status={push['deadline_status']}")
        if poll_until(lambda: fleet.is_visible("gw1", push["id"]), 28 - fleet.get_elapsed_time()):
            return None
        status = fleet.get_transfer("sat1", push["id"])
        if not poll_until(lambda: fleet.is_visible("gw1", push["id"]), 50 - fleet.get_elapsed_time()):
            return (
                f"both passes have ended, and the push is not visible. At t=28 s it had custody_bytes={status['custody_bytes']}, "
                f"deadline_status={status['deadline_status']} and the reason '{status['reason']}'; "
                f"the pass over gs2 carried {fleet.get_byte_count('sat1', 'gs2')} of 106000000 bytes"
            )
        return f"the push was visible only at t={fleet.get_elapsed_time():.0f} s"


run_test(check_push)
