"""Ranges that were sent blind in a missed pass of a station behind a NAT wait until every other push has been
sent.

Steps: gs1 accepts no inbound connection, as docs/ground-links.md permits, and has a working link to the
archive node. Its planned pass does not happen. A push of 1 MB with priority 9 and an admitted deadline, and
100 MB with priority 0, wait for it. The next pass, over gs2, happens as planned, and begins 15 s before the
deadline. `control` gives gs1 a public address.
Expected: the urgent push goes first in that pass, and meets its deadline.
"""

from harness import IS_CONTROL, Fleet, SetupError, format_time, run_test, wait_until

PLAN = [("sat1", "gs1", 4, 8), ("sat1", "gs2", 10, 60)]
DEADLINE_S = 25


def check_deadline():
    with Fleet(1, 2, 1, plan=PLAN, nat_stations=() if IS_CONTROL else ("gs1",)) as fleet:
        fleet.start_contacts(PLAN[1:])
        urgent = fleet.push_file(
            "sat1",
            "urgent",
            1_000_000,
            priority=9,
            if_infeasible="refuse",
            deadline=format_time(fleet.start_time + DEADLINE_S),
        )
        fleet.push_file("sat1", "checkpoints", 100_000_000)
        if urgent["deadline_status"] != "on_track" or fleet.get_elapsed_time() > 4:
            raise SetupError(
                f"deadline_status={urgent['deadline_status']} at t={fleet.get_elapsed_time():.1f} s"
            )
        fleet.sleep_until(DEADLINE_S - 2)
        status = fleet.get_transfer("sat1", urgent["id"])
        print(
            {key: status.get(key) for key in ("state", "reason", "deadline_status", "custody_bytes")},
            fleet.list_problem_kinds("gw1"),
        )
        wait_until(lambda: fleet.is_visible("gw1", urgent["id"]), "the urgent push is visible", 60)
        if (elapsed_s := fleet.get_elapsed_time()) > DEADLINE_S:
            return (
                f"the push of priority 9, admitted for t={DEADLINE_S} s, was visible at t={elapsed_s:.0f} s, "
                f"after {fleet.get_byte_count('sat1', 'gs2') / 1e6:.0f} MB of a pass that began at t=10 s"
            )


run_test(check_deadline)
