"""A mirror that has fallen behind retention lists the satellite's whole publication log once for each deleted
push.

Steps: sat1/logs has the rule --keep 1. The mirror stalls while sat1 makes 400 small pushes, which retention
deletes. The mirror resumes.
Expected: catching up reads about as much from the primary as the backlog holds, here under 20 MB for 40 kB of
files. The control has no rule, so it copies all 400 files.
"""

import random
import time

from harness import IS_CONTROL, MEGABYTE, Fleet, log_message, poll_until, run_test, wait_until

PUSH_COUNT = 400


def check_catch_up():
    with Fleet(1, 1, 1, use_s3=True, use_mirror="s3") as fleet:
        fleet.open_planned_contacts()
        fleet.wait_for_mirror()
        if not IS_CONTROL:
            fleet.require_api("gw1", "POST", "/v1/retention", b"", keep=1)
        fleet.mirror_proxy.is_stalled = True
        for index in range(PUSH_COUNT):
            push_id = fleet.push_file("sat1", "logs", str(index), random.randbytes(100))
            time.sleep(0.1)
        fleet.wait_for_state("gw1", push_id, "visible")
        wait_until(
            lambda: IS_CONTROL or len(fleet.list_store("objects/")) == 1,
            "retention has deleted the older files",
        )
        record_count = len(fleet.list_store("records/"))
        start_time, start_bytes, start_count = (
            time.monotonic(),
            fleet.proxy.downloaded_bytes,
            fleet.proxy.request_count,
        )
        fleet.mirror_proxy.is_stalled = False
        is_released = poll_until(lambda: fleet.is_visible("sat1", push_id), 100, interval=0.5)
        read_bytes = fleet.proxy.downloaded_bytes - start_bytes
        summary = (
            f"is_released={is_released} after {time.monotonic() - start_time:.0f} s, with {fleet.proxy.request_count - start_count:.0f} requests "
            f"and {read_bytes / MEGABYTE:.1f} MB read from the primary, for {PUSH_COUNT} files of 100 bytes in {record_count} records"
        )
        log_message(summary)
        if read_bytes > 20 * MEGABYTE or not is_released:
            return summary


run_test(check_catch_up)
