"""On a shared uplink, a pull with priority 9 waits for another satellite's pull with priority 0.

Steps: sat-01 has a pass with a 10 Mbit/s uplink, and relays for sat-02. sat-02 pulls 50 MB with the default
priority. sat-01 then pulls a 6 MB shard with the default priority, and a small one on the same stream with
`--priority 9`.
Expected: the predecessor inherits priority 9, and the pass goes to the source with the higher priority, so
both are visible after about 6 s.
Control: the 6 MB shard is requested with `--priority 9` itself.
"""

import os
import time

from harness import IS_CONTROL, Fleet, run_test, wait_until


def test_inherited_priority():
    with Fleet(
        ["sat-01", "sat-02", "gs-01", "archive-1"],
        ["sat-01,gs-01,0,3600,200,10,1,5,1"],
        ["sat-01,sat-02,0,3600,100,0,5"],
    ) as fleet:
        for name, size_bytes in (("bulk", 50_000_000), ("first", 6_000_000), ("second", 100_000)):
            fleet.run_command("archive-1", "put", fleet.write_file(name, os.urandom(size_bytes)), name)
        bulk = fleet.run_json("sat-02", "pull", "bulk", "--stream", "bulk")
        if not wait_until(lambda: fleet.get_status("sat-02", bulk["id"])["custody_bytes"] > 1_000_000):
            return "INCONCLUSIVE", "the relayed pull did not start"
        start_time = time.monotonic()
        fleet.run_command(
            "sat-01", "pull", "first", "--stream", "urgent", "--priority", 9 if IS_CONTROL else 0
        )
        second = fleet.run_json("sat-01", "pull", "second", "--stream", "urgent", "--priority", 9)
        status = fleet.wait_for_state("sat-01", second["id"], timeout_s=90)
        elapsed_s = time.monotonic() - start_time
        bulk_bytes = fleet.get_status("sat-02", bulk["id"])["custody_bytes"]
        message = (
            f"the pull with priority=9 is {status['state']} after {elapsed_s:.1f} s, when the one with priority=0 has "
            f"{bulk_bytes} of 50000000 bytes"
        )
        return ("BROKEN" if bulk_bytes > 20_000_000 else "KEPT"), message


run_test(test_inherited_priority)
