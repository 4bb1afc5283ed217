"""A push with --keep-latest 1 and --if-infeasible refuse is refused because of the push that it would
supersede.

Steps: the next pass carries 37 MB. A checkpoint of 25 MB is queued. Push another with keep_latest=1 and a
deadline after that pass.
Expected: it is accepted and on track, as the same push is with if_infeasible=queue.
Control: if_infeasible=queue.
"""

import random
import time

from harness import IS_CONTROL, Cluster, format_time, run_test


def run_scenario():
    now = time.time()
    with Cluster(
        contacts=[("sat1", "gs1", now + 300, now + 310), ("sat1", "gs1", now + 4000, now + 4100)]
    ) as cluster:
        cluster.push_file("sat1", "checkpoints", "step-1", random.randbytes(25_000_000))
        _, reply = cluster.call_api(
            "sat1",
            "POST",
            "/v1/pushes",
            random.randbytes(25_000_000),
            stream="checkpoints",
            name="step-2",
            keep_latest=1,
            deadline=format_time(now + 400),
            if_infeasible="queue" if IS_CONTROL else "refuse",
        )
        if reply["deadline_status"] != "on_track":
            return f"step-2 is {reply['state']}: {reply['reason']}"


run_test(run_scenario)
