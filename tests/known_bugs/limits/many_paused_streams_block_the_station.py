"""With over 256 paused streams, a station fills completely, resends rejected data without end, and carries no
other push.

Steps: 1. The directory store has 12 MB free. sat1 has a checkpoint of 8 MB in each of 400 streams; each needs
16 MB in the store, so all pause. Their payloads have 200 MB together, and gs1 has storage_bytes=100MB. 2.
After 15 s of contact, sat2 pushes 100 kB, which fits the store.
Expected: the rest of the paused pushes waits in orbit, the station forwards none of them, and the push of
sat2 becomes visible.
Control: 200 streams with the same 200 MB.
"""

import os
import time

from harness import (
    IS_CONTROL,
    MEGABYTE,
    Fleet,
    create_checkpoint,
    fill_disk,
    log_message,
    poll_until,
    run_test,
    wait_until,
)

STREAM_COUNT, FILE_BYTES = 200 if IS_CONTROL else 400, 8 * MEGABYTE


def run_scenario():
    with Fleet(
        2, storage={"gs": "100MB", "gw": "2MB"}, disks={"ground": 400 * MEGABYTE}, rates=(300, 20)
    ) as fleet:
        fleet.publish_first_files()
        fill_disk(fleet.store.parent, free_bytes=12 * MEGABYTE)
        for index in range(STREAM_COUNT):
            fleet.push_file(
                "sat1",
                f"rank-{index}",
                "model.safetensors",
                create_checkpoint(FILE_BYTES, 200 * MEGABYTE // STREAM_COUNT),
            )
        fleet.open_planned_contacts()
        wait_until(
            lambda: "publication_blocked" in fleet.get_problems("gw1"), "gw1 lists publication_blocked"
        )
        time.sleep(15)
        start_bytes = fleet.get_metric("gs1", "link_sent_bytes_total")
        time.sleep(10)
        sent_bytes = fleet.get_metric("gs1", "link_sent_bytes_total") - start_bytes
        small_id = fleet.push_file("sat2", "telemetry", "small", os.urandom(100_000))
        is_visible = poll_until(lambda: fleet.is_visible("gw1", small_id), 30)
        log_message(
            f"gs1 sent {sent_bytes / MEGABYTE:.0f} MB in 10 s; storage={fleet.get_status('gs1')['storage']}"
        )
        if not is_visible:
            return (
                f"the push of sat2 is not visible after 30 s ({fleet.get_transfer('sat2', small_id).get('reason')}), "
                f"and gs1 resends {sent_bytes / 10 / MEGABYTE:.0f} MB/s that gw1 rejects"
            )
        if sent_bytes > 50 * MEGABYTE:
            return f"gs1 sent {sent_bytes / MEGABYTE:.0f} MB of paused pushes in 10 s"


run_test(run_scenario)
