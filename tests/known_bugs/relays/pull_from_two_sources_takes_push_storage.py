"""A pull that reads from a neighbor and from the ground stores the file twice, so that pushes are refused.

Steps: sat-01 has storage_bytes=60 MB and a 20 Mbit/s uplink. Its neighbor sat-02, over an 18 Mbit/s
crosslink, has a 42 MB shard. sat-01 pulls that shard with a deadline, and meanwhile pushes 5 MB files, each
after the last is visible.
Expected: pulls use at most three quarters of the storage, so 15 MB remain for pushes, and none is refused.
Control: sat-02 does not have the shard.
"""

import os
import time

from harness import IS_CONTROL, Fleet, run_test

STORAGE_BYTES = 60_000_000


def test_push_storage():
    with Fleet(
        ["sat-01", "sat-02", "gs-01", "gs-02", "archive-1"],
        ["sat-01,gs-01,0,3600,200,20,1,5,1", "sat-02,gs-02,0,10,200,200,1,5,1"],
        ["sat-01,sat-02,0,3600,18,0,5"],
        node_settings={"sat-01": f"storage_bytes = {STORAGE_BYTES}"},
    ) as fleet:
        fleet.run_command("archive-1", "put", fleet.write_file("model", os.urandom(42_000_000)), "model")
        if not IS_CONTROL:
            fleet.run_command("sat-02", "pull", "model", "--stream", "restore", "--timeout", 30)
        fleet.sleep_until(12)
        pull = fleet.run_json("sat-01", "pull", "model", "--stream", "restore", "--deadline", "2min")
        peak_bytes = 0
        refusals = []
        while fleet.get_status("sat-01", pull["id"])["state"] != "visible" and fleet.get_elapsed_time() < 100:
            peak_bytes = max(peak_bytes, fleet.run_json("sat-01", "status")["storage"]["used_bytes"])
            path = fleet.write_file("result", os.urandom(5_000_000))
            push = fleet.run_json("sat-01", "push", path, "--stream", "results", "--timeout", 30, check=False)
            if push["state"] == "refused":
                refusals.append(push["reason"])
            time.sleep(1)
        message = f"used_bytes reached {peak_bytes} of {STORAGE_BYTES}; {len(refusals)} pushes were refused: {refusals[:1]}"
        return ("BROKEN" if refusals else "KEPT"), message


run_test(test_push_storage)
