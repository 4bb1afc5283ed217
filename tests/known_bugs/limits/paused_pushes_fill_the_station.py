"""Paused pushes of many streams fill a station beyond storage_bytes and to the end of its disk, and it then
carries no other push.

Steps: 1. The directory store has 12 MB free. sat1 has a checkpoint of 8 MB in each of 200 streams; each needs
16 MB in the store, so all pause. Their payloads have 200 MB together. gs1 has storage_bytes=100MB, on a disk
of 170 MB. 2. After 20 s of contact, sat2 pushes 100 kB, which fits the store.
Expected: the paused pushes leave room on the station, the rest waits in orbit, and the push of sat2 becomes
visible.
Control: the same files in one stream.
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

FILE_COUNT, STORAGE_BYTES = 200, 100 * MEGABYTE


def run_scenario():
    with Fleet(
        2,
        storage={"gs": "100MB", "gw": "2MB"},
        disks={"ground": 400 * MEGABYTE, "data/gs1": 170 * MEGABYTE},
        rates=(300, 20),
    ) as fleet:
        fleet.publish_first_files()
        fill_disk(fleet.store.parent, free_bytes=12 * MEGABYTE)
        for index in range(FILE_COUNT):
            fleet.push_file(
                "sat1",
                f"rank-{0 if IS_CONTROL else index}",
                "model.safetensors",
                create_checkpoint(8 * MEGABYTE, MEGABYTE),
            )
        fleet.open_planned_contacts()
        wait_until(
            lambda: "publication_blocked" in fleet.get_problems("gw1"), "gw1 lists publication_blocked"
        )
        time.sleep(20)
        storage = fleet.get_status("gs1")["storage"]
        small_id = fleet.push_file("sat2", "telemetry", "small", os.urandom(100_000))
        is_visible = poll_until(lambda: fleet.is_visible("gw1", small_id), 30)
        log_message(f"storage={storage} is_visible={is_visible}")
        if storage["used_bytes"] > STORAGE_BYTES or not is_visible:
            return (
                f"gs1 has storage_bytes={STORAGE_BYTES}, and holds used_bytes={storage['used_bytes']} of paused pushes; the push of sat2 is "
                + (
                    "visible"
                    if is_visible
                    else f"not visible after 30 s ({fleet.get_transfer('sat2', small_id).get('reason')})"
                )
            )


run_test(run_scenario)
