"""A satellite that starts before its clock is set counts every past pass of the plan as missed, and then
refuses feasible deadlines.

Steps: the plan has 20 past passes, and one of 30 s that starts in 15 s. The satellite starts with its clock a
day behind, and the clock is corrected a second later. No pass is missed. A push that needs 3 s of the coming
pass has a deadline after its end. `control` starts with the right time.
Expected: the push is admitted, because the clock is right and the plan has ten times the capacity.
"""

import time

from harness import IS_CONTROL, Fleet, format_time, run_test

PLAN = [("sat1", "gs1", -3600 * hour, -3600 * hour + 30) for hour in range(20, 0, -1)] + [
    ("sat1", "gs1", 15, 45)
]


def check_admission():
    with Fleet(1, 1, 1, plan=PLAN, clock_offsets={"sat1": 0 if IS_CONTROL else -86400}) as fleet:
        fleet.start_contacts(PLAN[-1:])
        time.sleep(1)
        fleet.set_clock_offset("sat1", 0)
        time.sleep(2)
        status = fleet.push_file(
            "sat1", "urgent", 10_000_000, if_infeasible="refuse", deadline=format_time(fleet.start_time + 60)
        )
        if status["deadline_status"] != "on_track":
            return f"the push is {status['state']}: {status['reason']}"


run_test(check_admission)
