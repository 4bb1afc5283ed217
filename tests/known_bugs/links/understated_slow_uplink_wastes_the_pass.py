"""A link whose planned rate is below 50 kbit/s raises its rate by 4% for each measurement, so a faster link
stays unused for minutes.

Steps: a stale plan gives the pass an uplink of 9.6 kbit/s, the documented minimum for reports. The real
uplink has 10 Mbit/s. A pull of 5 MB needs 5 s of the 90 s pass. `control` plans 64 kbit/s, which is also
wrong by a factor of 150.
Expected: the pull is visible during the pass.
"""

from harness import IS_CONTROL, Fleet, poll_until, run_test


def check_rate():
    with Fleet(1, 1, 1, plan=[("sat1", "gs1", 2, 92, 30, 0.064 if IS_CONTROL else 0.0096)]) as fleet:
        fleet.start_contacts([("sat1", "gs1", 2, 92)])
        fleet.put_shard("gw1", "shard", 5_000_000)
        transfer_id = fleet.request_pull("sat1", "training", "shard")["id"]
        if not poll_until(lambda: fleet.is_visible("sat1", transfer_id), 94 - fleet.get_elapsed_time(), 0.5):
            return f"the uplink carried {fleet.count_uplink_bytes()} of 106000000 bytes, and the pull is not visible"


run_test(check_rate)
