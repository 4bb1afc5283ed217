"""If one connection to the store carries less than 64 Mbit/s, light traffic keeps a push that must spill
paused for good.

Steps: 1. MinIO is behind a proxy that carries 40 Mbit/s on each connection, like a distant region, and has no
total limit. gw1 has storage_bytes=60MB. 2. sat2 pushes 7 MB every 3 s. Each is visible within about 2 s, so
the store keeps up, on one connection. 3. sat1 pushes 80 MB with priority 5, which exceeds the gateway's
storage and so is spilled.
Expected: that push becomes visible within 100 s.
Control: sat2 pushes nothing.
"""

import os
import threading
import time

from harness import IS_CONTROL, MEGABYTE, Fleet, log_message, poll_until, run_test

TIMEOUT_SECONDS = 100


def run_scenario():
    with Fleet(2, use_s3=True, storage={"gw": "60MB"}, rates=(300, 20)) as fleet:
        fleet.publish_first_files()
        fleet.open_planned_contacts()
        fleet.proxy.connection_bytes_per_second = 5 * MEGABYTE
        stop_event, small_ids = threading.Event(), []

        def push_small_files():
            for index in range(0 if IS_CONTROL else 45):
                small_ids.append(
                    fleet.push_file("sat2", "images", f"image-{index}", os.urandom(7 * MEGABYTE))
                )
                if stop_event.wait(3):
                    return

        (thread := threading.Thread(target=push_small_files, daemon=True)).start()
        time.sleep(5)
        start_time = time.monotonic()
        large_id = fleet.push_file("sat1", "checkpoints", "model", os.urandom(80 * MEGABYTE), priority=5)
        is_visible = poll_until(lambda: fleet.is_visible("gw1", large_id), TIMEOUT_SECONDS, 0.5)
        transfer, problems = fleet.get_transfer("gw1", large_id), list(fleet.get_problems("gw1"))
        small_count = sum(fleet.is_visible("gw1", small_id) for small_id in small_ids)
        log_message(
            f"after {time.monotonic() - start_time:.0f} s: state={transfer['state']} reason={transfer.get('reason')!r} problems={problems}; "
            f"{small_count} of {len(small_ids)} small files are visible"
        )
        stop_event.set()
        thread.join()
        if not is_visible:
            held_bytes = sum(
                custodian["bytes"] for custodian in transfer["custodians"] if custodian["node"] == "gw1"
            )
            return (
                f"gw1 has {held_bytes} bytes of a push of priority 5 after {TIMEOUT_SECONDS} s, while {small_count} of {len(small_ids)} "
                f"pushes of priority 0 became visible"
            )


run_test(run_scenario)
