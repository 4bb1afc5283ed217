"""With protocol = "ltp", a planned pass without an uplink delivers almost nothing at the brief's loss rate.

Steps: one receive-only pass of 10 s at 100 Mbit/s with 5% loss, as planned, and twenty pushes of 1 MB. With
the argument `slow`, the pass has an uplink of 9.6 kbit/s. `control` uses the compact protocol.
Expected: the pushes, which need a sixth of the pass, are visible after it, as their ETAs say.
"""

import sys

from harness import IS_CONTROL, Fleet, parse_time, run_test

PASSES = [("sat1", "gs1", 3, 13, 100, 0.0096 if "slow" in sys.argv else 0)]


def check_pass():
    with Fleet(1, 1, 1, plan=PASSES, settings=f'protocol = "{"compact" if IS_CONTROL else "ltp"}"') as fleet:
        fleet.start_contacts(PASSES)
        pushes = [fleet.push_file("sat1", "checkpoints", 1_000_000) for _ in range(20)]
        print(
            "ETA of the last push:",
            pushes[-1].get("eta") and f"t={parse_time(pushes[-1]['eta']) - fleet.start_time:.1f} s",
        )
        fleet.sleep_until(20)
        statuses = [fleet.get_transfer("gw1", push["id"]) for push in pushes]
        custody_bytes = sum(status.get("custody_bytes", 0) for status in statuses)
        print(f"received_bytes={fleet.count_downlink_bytes()} custody_bytes={custody_bytes}")
        if custody_bytes < 10_000_000:
            return (
                f"the station received {fleet.count_downlink_bytes()} bytes, of which {custody_bytes} reached the archive; "
                f"{sum(status['state'] == 'visible' for status in statuses)} of 20 pushes are visible"
            )


run_test(check_pass)
