"""A planned pass without an uplink carries nothing while any other contact is open, however slow that one is.

Steps: the plan has a receive-only pass of 30 Mbit/s over gs1, and at the same time a contact of 0.2 Mbit/s
each way with gs2, as for telemetry and commands. Both happen exactly as planned. A push of 10 MB needs 3 s of
the 15 s pass. `control` omits the slow contact.
Expected: the push is visible when the pass ends.
"""

from harness import IS_CONTROL, Fleet, parse_time, run_test


def check_pass():
    rows = [("sat1", "gs1", 4, 19, 30, 0)] + ([] if IS_CONTROL else [("sat1", "gs2", 1, 22, 0.2, 0.2)])
    with Fleet(1, 2, 1, plan=rows) as fleet:
        fleet.start_contacts(rows)
        push = fleet.push_file("sat1", "checkpoints", 10_000_000)
        print(f"ETA at t={parse_time(push['eta']) - fleet.start_time:.1f} s")
        fleet.sleep_until(24)
        if not fleet.is_visible("gw1", push["id"]):
            return (
                f"the pass with a capacity of 56 MB carried {fleet.get_byte_count('sat1', 'gs1')} bytes, and the push has "
                f"custody_bytes={fleet.get_transfer('sat1', push['id'])['custody_bytes']} of 10000000"
            )


run_test(check_pass)
