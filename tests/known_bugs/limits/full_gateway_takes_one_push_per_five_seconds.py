"""A gateway whose storage is reserved by a partial checkpoint takes one push above 8 MiB every 5 s, oldest
first, although the store is idle.

Steps: 1. gw1 has storage_bytes=200MB. sat1 sends the start of a 195 MB checkpoint, and its pass ends. The
gateway reserves the whole file. 2. sat2 has 20 files of 10 MB, and a contact of 600 Mbit/s, which carries
them in 3 s. 3. After 6 s, sat2 pushes 10 MB with priority 5, a deadline in 20 s and if_infeasible=refuse. It
is admitted.
Expected: the admitted push is visible by its deadline, and all files within 45 s. They do not fit, so they
are spilled to the idle store.
Control: no partial checkpoint.
"""

import os
import time

from harness import (
    IS_CONTROL,
    MEGABYTE,
    Fleet,
    SetupError,
    format_time,
    log_message,
    poll_until,
    run_test,
    wait_until,
)

FILE_COUNT, DEADLINE_SECONDS, TIMEOUT_SECONDS = 20, 20, 45


def run_scenario():
    with Fleet(2, storage={"gw": "200MB"}, rates=(600, 20)) as fleet:
        fleet.open_planned_contacts()
        for name in fleet.satellites:
            fleet.wait_for_state(name, fleet.push_file(name, "first", "a", b"a"), "visible")
        fleet.set_contacts(("sat2", "gs1"))
        if not IS_CONTROL:
            checkpoint_id = fleet.push_file("sat1", "checkpoints", "model", os.urandom(195 * MEGABYTE))
            fleet.open_planned_contacts()
            wait_until(
                lambda: fleet.get_status("gw1")["storage"]["used_bytes"] > MEGABYTE,
                "gw1 has part of the checkpoint",
                interval=0.01,
            )
            fleet.set_contacts(("sat2", "gs1"))
            time.sleep(2)
            if fleet.is_visible("gw1", checkpoint_id):
                raise SetupError("the checkpoint was complete before the cutoff")
        start_time = time.time()
        for index in range(FILE_COUNT):
            fleet.push_file("sat2", "images", f"image-{index}", os.urandom(10 * MEGABYTE))
        time.sleep(6)
        deadline = time.time() + DEADLINE_SECONDS
        urgent = fleet.require_api(
            "sat2",
            "POST",
            "/v1/pushes",
            os.urandom(10 * MEGABYTE),
            stream="urgent",
            name="urgent",
            priority=5,
            deadline=format_time(deadline),
            if_infeasible="refuse",
        )
        log_message(
            "urgent push:", urgent["deadline_status"], "eta", urgent["eta"], "deadline", urgent["deadline"]
        )
        is_on_time = poll_until(lambda: fleet.is_visible("gw1", urgent["id"]), deadline - time.time())
        poll_until(
            lambda: len(fleet.list_store("objects/sat2/images")) == FILE_COUNT,
            start_time + TIMEOUT_SECONDS - time.time(),
        )
        visible_count = len(fleet.list_store("objects/sat2/images"))
        log_message(
            f"visible_count={visible_count} of {FILE_COUNT} after {time.time() - start_time:.0f} s; problems: {list(fleet.get_problems('gw1'))}"
        )
        if not is_on_time or visible_count < FILE_COUNT:
            return (
                f"{visible_count} of {FILE_COUNT} files of 10 MB are visible after {TIMEOUT_SECONDS} s, and the admitted push of priority 5 "
                f"{'met' if is_on_time else 'missed'} its deadline"
            )


run_test(run_scenario)
