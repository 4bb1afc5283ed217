"""Without any fault, the first bytes of a pass go to a station that should be withheld, and an admitted
deadline is missed.

Steps: gs1 has backhaul_mbps = 0.2, a 150th of its downlink. Its pass begins 2 s before one over gs2, which
has a fast backhaul. Both happen as planned. A push of 2 MB has a deadline that is admitted for the pass over
gs2. `control` has no pass over gs1.
Expected: the deadline is met.
"""

from harness import IS_CONTROL, Fleet, SetupError, format_time, poll_until, run_test

PASSES = ([] if IS_CONTROL else [("sat1", "gs1", 3, 70)]) + [("sat1", "gs2", 5, 70)]
DEADLINE_S = 15


def check_deadline():
    with Fleet(1, 2, 1, plan=PASSES, node_settings={"gs1": "backhaul_mbps = 0.2"}) as fleet:
        fleet.set_link("gs1", "gw1", mbps=0.2)
        fleet.start_contacts(PASSES)
        urgent = fleet.push_file(
            "sat1",
            "urgent",
            2_000_000,
            if_infeasible="refuse",
            deadline=format_time(fleet.start_time + DEADLINE_S),
        )
        if urgent["deadline_status"] != "on_track":
            raise SetupError(f"deadline_status={urgent['deadline_status']}")
        fleet.sleep_until(DEADLINE_S - 3)
        deadline_status = fleet.get_transfer("sat1", urgent["id"])["deadline_status"]
        if not poll_until(lambda: fleet.is_visible("gw1", urgent["id"]), 3):
            poll_until(lambda: fleet.is_visible("gw1", urgent["id"]), 60)
            return (
                f"the push that was admitted for t={DEADLINE_S} s took until t={fleet.get_elapsed_time():.0f} s, because gs1 received "
                f"{fleet.get_byte_count('sat1', 'gs1')} bytes; 3 s before the deadline it was {deadline_status}"
            )


run_test(check_deadline)
