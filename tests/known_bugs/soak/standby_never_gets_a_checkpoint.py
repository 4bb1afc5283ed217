"""A standby never receives a checkpoint if encoding a restore takes longer than the interval between
checkpoints.

Steps: sat2 is the standby of sat1/job, and both are in contact. sat1 pushes a checkpoint of 32 MB every 5 s,
for 90 s. Each connection to the store is limited to 2 MB/s, which scales the encoding time of large files;
the store has spare capacity, and the pushes are published in time.
Expected: the standby skips checkpoints, but receives some. The control pushes every 45 s.
"""

import collections
import time

from harness import IS_CONTROL, MEGABYTE, Fleet, SetupError, create_checkpoint, log_message, run_test


def check_standby():
    with Fleet(2, 1, 1, use_s3=True) as fleet:
        fleet.open_planned_contacts()
        fleet.proxy.connection_bytes_per_second = 2 * MEGABYTE
        fleet.require_api(
            "gw1",
            "POST",
            "/v1/standbys",
            b"",
            node="sat2",
            stream="standby",
            source_node="sat1",
            source_stream="job",
        )
        start_time, interval = time.monotonic(), 45 if IS_CONTROL else 5
        for step in range(90 // interval):
            fleet.push_file("sat1", "job", f"step-{step}", create_checkpoint(32 * MEGABYTE))
            time.sleep(max(0, start_time + (step + 1) * interval - time.monotonic()))
        push_counts, pull_counts = (
            collections.Counter(
                transfer["state"]
                for transfer in fleet.get_status("gw1", direction=direction, limit=0)["transfers"]
            )
            for direction in ("push", "pull")
        )
        log_message(
            "pushes",
            push_counts,
            "restores",
            pull_counts,
            "encodings",
            fleet.read_log("gw1").count("restore_encoded"),
            list(fleet.get_problems("gw1")),
        )
        if push_counts["visible"] < sum(push_counts.values()) - 4:
            raise SetupError("the pushes were not published in time")
        if not pull_counts["visible"]:
            return f"after {push_counts['visible']} published checkpoints the standby has none; its restores are {dict(pull_counts)}"


run_test(check_standby)
