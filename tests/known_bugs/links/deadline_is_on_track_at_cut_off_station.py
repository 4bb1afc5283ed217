"""A push that only a cut-off station holds returns from `infeasible` to `on_track`, and then misses its
deadline beside a healthy pass.

Steps: gs1 has lost its backhaul, and says so in its pass, but takes a push of 2 MB with priority 9. A pass
over the healthy gs2 begins 15 s before the deadline, and carries a backlog of priority 0. `control` leaves
the backhaul intact.
Expected: the deadline is met, or is `infeasible` 3 s before it, because the push waits for something of
unknown duration.
"""

from harness import IS_CONTROL, Fleet, format_time, poll_until, run_test

PASSES = [("sat1", "gs1", 3, 70), ("sat1", "gs2", 5, 70)]
DEADLINE_S = 20


def check_deadline():
    with Fleet(1, 2, 1, plan=PASSES) as fleet:
        for peer in () if IS_CONTROL else ("gw1", "gs2"):
            fleet.set_link("gs1", peer, is_open=0)
        fleet.start_contacts(PASSES)
        urgent = fleet.push_file(
            "sat1", "urgent", 2_000_000, priority=9, deadline=format_time(fleet.start_time + DEADLINE_S)
        )
        fleet.push_file("sat1", "bulk", 120_000_000)
        fleet.sleep_until(DEADLINE_S - 3)
        status = fleet.get_transfer("sat1", urgent["id"])
        if status["deadline_status"] == "on_track" and not poll_until(
            lambda: fleet.is_visible("gw1", urgent["id"]), 3
        ):
            return (
                f"the deadline was missed; 3 s earlier it was on_track with the reason '{status['reason']}'"
            )


run_test(check_deadline)
