"""After a promotion, an unmirrored push without any copy is `failed` only on its owner, and stays `queued` on
the other gateway.

Steps: during an outage of the mirror, a push becomes visible in the primary. The primary is lost, and the
satellite, the station and both gateways lose their payloads: the first two are wiped (not in the control),
and the gateways' `payload/` is emptied. Promote the mirror.
Expected: both gateways give the push one state.
"""

import os
import time

from harness import run_scenario, wait_until

GATEWAYS = ("archive-1", "archive-2")


def check_states(fleet, has_trigger):
    def list_states():
        return {fleet.get_status(transfer_id, name).get("state") for name in GATEWAYS}

    fleet.start_fleet(mirror="mirror", gateway_count=2)
    fleet.push_file(os.urandom(1000))
    fleet.move_directory("mirror", "mirror-offline")
    transfer_id = fleet.push_file(os.urandom(1_000_000), should_wait=False)
    for name in GATEWAYS:
        fleet.require_state(transfer_id, "visible", node=name)
    time.sleep(2)
    fleet.stop_nodes(*GATEWAYS, "gs-01", "sat-01")
    if has_trigger:
        fleet.wipe_nodes("sat-01", "gs-01")
        for name in GATEWAYS:
            for path in (fleet.get_data_directory(name) / "payload").glob("*"):
                path.unlink()
    fleet.move_directory("mirror-offline", "mirror")
    fleet.promote_mirror(loses_gateway_disks=False)
    fleet.start_nodes("gs-01", "sat-01")
    time.sleep(10)
    if wait_until(lambda: list_states() in ({"failed"}, {"visible"}), 60, 1):
        return None
    return (
        f"after 70 s the gateways list {[fleet.describe_transfer(transfer_id, name) for name in GATEWAYS]}, "
        f"with the problems {[list(fleet.list_problems(name)) for name in GATEWAYS]}"
    )


run_scenario(check_states)
