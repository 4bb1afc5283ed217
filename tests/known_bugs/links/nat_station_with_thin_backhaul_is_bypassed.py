"""A healthy station behind a NAT is bypassed while it forwards at its configured rate, so acknowledged ranges
cross the downlink twice.

Steps: both stations accept no inbound connection, as docs/ground-links.md permits. gs1 has backhaul_mbps = 2,
and forwards at that rate. It takes custody of a whole push of 24 MB. An unplanned pass over gs2 follows.
`control` gives the stations public addresses.
Expected: gs2 receives none of that push.
"""

import re

from harness import IS_CONTROL, Fleet, SetupError, poll_until, run_test

SIZE_BYTES = 24_000_000
PASSES = [("sat1", "gs1", 1, 12), ("sat1", "gs2", 14, 80)]


def check_resends():
    with Fleet(
        1,
        2,
        1,
        plan=[PASSES[0], ("sat1", "gs2", 600, 660)],
        node_settings={"gs1": "backhaul_mbps = 2"},
        nat_stations=() if IS_CONTROL else ("gs1", "gs2"),
    ) as fleet:
        fleet.set_link("gs1", "gw1", mbps=2)
        fleet.start_contacts(PASSES)
        transfer_id = fleet.push_file("sat1", "checkpoints", SIZE_BYTES)["id"]
        fleet.sleep_until(13)
        if (custody_bytes := fleet.get_transfer("sat1", transfer_id)["custody_bytes"]) < SIZE_BYTES:
            raise SetupError(f"custody_bytes={custody_bytes} after the first pass")
        poll_until(lambda: fleet.is_visible("gw1", transfer_id), 62, 0.5)
        print(
            f"gs1 forwarded {fleet.get_byte_count('gs1', 'gw1') * 8e-6 / (fleet.get_elapsed_time() - 1):.2f} Mbit/s;",
            re.findall(r"event=(?:station_bypassed|custodian_revoked)[^\"]*", fleet.read_log("sat1")),
            fleet.list_problem_kinds("gw1"),
        )
        if (resent_bytes := fleet.get_byte_count("sat1", "gs2")) > 1_000_000:
            return f"gs1 had signalled all {SIZE_BYTES} bytes, and the satellite sent {resent_bytes} bytes to gs2"


run_test(check_resends)
