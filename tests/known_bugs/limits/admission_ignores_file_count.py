"""Admission and the ETA count only bytes, so a deadline behind many small files is admitted and then missed
without any fault.

Steps: 1. The store is MinIO with a round trip of 20 ms. The contact is open and as planned. 2. sat1 pushes
2,000 files of 100 bytes to one stream, and then one more with a deadline in 15 s and if_infeasible=refuse.
Expected: that push is refused, or visible by its deadline. docs/s3.md says that a stream publishes one file
for each round trip, so the delay is predictable.
Control: 20 files.
"""

import datetime
import os
import time

from harness import IS_CONTROL, Fleet, SetupError, format_time, run_test, wait_until

FILE_COUNT, DEADLINE_SECONDS = 20 if IS_CONTROL else 2000, 15


def run_scenario():
    with Fleet(use_s3=True, rates=(300, 20)) as fleet:
        fleet.open_planned_contacts()
        fleet.wait_for_state("sat1", fleet.push_file("sat1", "first", "a", b"a"), "visible")
        fleet.proxy.delay_seconds = 0.02
        fleet.submit_batch(
            "sat1",
            [
                dict(
                    direction="push",
                    stream="telemetry",
                    name=f"sample-{index}",
                    content=os.urandom(100).hex(),
                )
                for index in range(FILE_COUNT)
            ],
        )
        start_time = time.time()
        code, transfer = fleet.call_api(
            "sat1",
            "POST",
            "/v1/pushes",
            b"report",
            stream="telemetry",
            name="report",
            deadline=format_time(start_time + DEADLINE_SECONDS),
            if_infeasible="refuse",
        )
        if code == 422 and not IS_CONTROL:
            return None
        if code != 200:
            raise SetupError(f"the push returned HTTP {code}: {transfer}")
        eta_seconds = datetime.datetime.fromisoformat(transfer["eta"]).timestamp() - start_time
        wait_until(lambda: fleet.is_visible("gw1", transfer["id"]), "the push is visible", 150, 0.5)
        if (elapsed_seconds := time.time() - start_time) > DEADLINE_SECONDS + 1:
            return (
                f"a push that was {transfer['deadline_status']} with an eta in {eta_seconds:.1f} s and a deadline in {DEADLINE_SECONDS} s "
                f"was visible after {elapsed_seconds:.0f} s"
            )


run_test(run_scenario)
