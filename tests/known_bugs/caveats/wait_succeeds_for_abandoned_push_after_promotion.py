"""After a promotion, `obt wait` on the satellite exits with 0 for a push that was abandoned, and that the
archive lacks.

Steps: during an outage of the mirror, a push becomes visible in the primary. The satellite's pass ends, the
primary is lost, and the mirror is promoted. Abandon that push on the gateway (not in the control). `obt wait`
runs on the satellite, whose next contact begins 15 s later, or 1 s later with the argument `immediate`.
Expected: `wait` exits with 0 only if the archive has the file.
"""

import os
import sys
import time

from harness import run_scenario, wait_until


def check_wait(fleet, has_trigger):
    content = os.urandom(1000)
    fleet.start_fleet(mirror="mirror")
    fleet.push_file(os.urandom(1000))
    fleet.move_directory("mirror", "mirror-offline")
    transfer_id = fleet.push_file(content, should_wait=False)
    fleet.require_state(transfer_id, "visible")
    time.sleep(1)
    fleet.run_checked("inhibit", "--node", "sat-01")
    fleet.stop_nodes("archive-1")
    fleet.move_directory("mirror-offline", "mirror")
    fleet.promote_mirror(loses_gateway_disks=False)
    fleet.require_state(transfer_id, "queued")
    if has_trigger:
        fleet.run_logged("abandon", transfer_id, "--node", "archive-1")
    print("before the contact, sat-01 lists it as", fleet.describe_transfer(transfer_id, "sat-01"))
    client = fleet.start_process(
        "wait", [fleet.binary, "wait", transfer_id, "--timeout", 60, "--node", "sat-01"]
    )
    time.sleep(1 if "immediate" in sys.argv[1:] else 15)
    fleet.run_checked("inhibit", "--cancel", "--node", "sat-01")
    exit_status = client.wait()
    if exit_status != 0 or wait_until(lambda: fleet.fetch_content(transfer_id) == content, 10):
        return None
    time.sleep(80)
    fleet.run_logged("events", "--node", "archive-1")
    statuses = {
        name: {key: fleet.get_status(transfer_id, name).get(key) for key in ("state", "is_deleted")}
        for name in ("archive-1", "sat-01")
    }
    return f"wait exited with 0 for the abandoned push, which the archive lacks; 90 s later the statuses are {statuses}"


run_scenario(check_wait)
