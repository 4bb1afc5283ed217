"""A restore of priority 9 waits until the gateway has encoded every earlier restore of priority 0.

Steps: sat1 pushes 12 checkpoints of 48 MB and one of 2 MB. The store is limited to 20 MB/s, which scales the
encoding time of large files. The large ones are requested on the ground for sat2, which is out of contact.
With the argument `abandon`, those pulls are then abandoned. The small one is restored to sat3, which is in
contact, with priority 9 and a deadline in 20 s.
Expected: it is visible by its deadline. The control requests only three large restores, which load the store
as much.
"""

import sys
import time

from harness import (
    FINAL_STATES,
    IS_CONTROL,
    MEGABYTE,
    Fleet,
    create_checkpoint,
    format_time,
    log_message,
    run_test,
)


def check_urgent_restore():
    with Fleet(3, 1, 1, use_s3=True) as fleet:
        fleet.open_planned_contacts()
        push_ids = [
            fleet.push_file("sat1", f"job{index}", "model", create_checkpoint(48 * MEGABYTE))
            for index in range(12)
        ]
        push_ids.append(fleet.push_file("sat1", "small", "model", create_checkpoint(2 * MEGABYTE)))
        for push_id in push_ids:
            fleet.wait_for_state("gw1", push_id, "visible", timeout=60)
        fleet.set_contacts(("sat3", "gs1"))
        fleet.proxy.bytes_per_second = 20 * MEGABYTE
        pull_ids = [
            fleet.request_pull("gw1", f"job{index}", f"objects/sat1/job{index}/latest", node="sat2")
            for index in range(3 if IS_CONTROL else 12)
        ]
        time.sleep(1)
        for pull_id in pull_ids if "abandon" in sys.argv else ():
            fleet.require_api("gw1", "POST", f"/v1/transfers/{pull_id}/abandon", b"")
        start_time = time.monotonic()
        pull = fleet.require_api(
            "gw1",
            "POST",
            "/v1/pulls",
            b"",
            node="sat3",
            stream="urgent",
            name="objects/sat1/small/latest",
            priority=9,
            deadline=format_time(time.time() + 20),
        )
        observations = []
        while (status := fleet.get_transfer("gw1", pull["id"]))[
            "state"
        ] not in FINAL_STATES and time.monotonic() < start_time + 90:
            if (
                observation := (status["state"], status.get("deadline_status"), status.get("reason"))
            ) not in observations:
                observations.append(observation)
                log_message(observation, status.get("eta"), list(fleet.get_problems("gw1")))
            time.sleep(0.3)
        seconds = time.monotonic() - start_time
        log_message(f"state={status['state']} after {seconds:.1f} s")
        if status["state"] != "visible" or seconds > 20:
            return f"the restore of 2 MB with priority 9 and a deadline in 20 s was {status['state']} after {seconds:.0f} s"


run_test(check_urgent_restore)
