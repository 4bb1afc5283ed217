"""A station whose clock is ahead takes an admitted deadline for a past one, and forwards other files first.

Steps: gs1 has a backhaul of 4 Mbit/s, as configured, and a clock that is 10 minutes ahead. The satellite and
the archive node have the true time. A push of 6 MB has an admitted deadline, and twelve pushes of 1 MB have
none. `control` gives the station the true time.
Expected: the deadline is met; docs/promises.md judges it by the clock of the transfer's node.
"""

from harness import IS_CONTROL, Fleet, SetupError, format_time, run_test, wait_until

PASSES = [("sat1", "gs1", 2, 60)]
DEADLINE_S = 21


def check_deadline():
    with Fleet(
        1,
        1,
        1,
        plan=PASSES,
        node_settings={"gs1": "backhaul_mbps = 4"},
        clock_offsets={"gs1": 0 if IS_CONTROL else 600},
    ) as fleet:
        fleet.set_link("gs1", "gw1", mbps=4)
        fleet.start_contacts(PASSES)
        urgent = fleet.push_file(
            "sat1",
            "urgent",
            6_000_000,
            if_infeasible="refuse",
            deadline=format_time(fleet.start_time + DEADLINE_S),
        )
        for index in range(12):
            fleet.push_file("sat1", f"logs{index % 4}", 1_000_000)
        if urgent["deadline_status"] != "on_track":
            raise SetupError(f"deadline_status={urgent['deadline_status']}")
        wait_until(lambda: fleet.is_visible("gw1", urgent["id"]), "the urgent push is visible", 60)
        if (elapsed_s := fleet.get_elapsed_time()) > DEADLINE_S:
            return f"the push that was admitted for t={DEADLINE_S} s was visible at t={elapsed_s:.0f} s"


run_test(check_deadline)
