"""A satellite that reaches a pass only over a crosslink lists a prefix for 1.5 s of every 20 s.

Steps: sat-01 has an uninterrupted pass, and relays for sat-02. Put 3,000 shards with long names (a list of
750 kB, as for 13,000 short names). On sat-02, pull that prefix, and wait for its first file.
Expected: the first file appears after a few seconds. Any pass carries the data of any node, only "a node
without transfers" polls every 20 s (docs/crosslinks.md), and `corpus/*` is a transfer. Its reason, "waiting
for a contact with a station that reaches the archive", is untrue meanwhile.
Control: sat-02 also has one other pending pull.
"""

import time

from harness import IS_CONTROL, Fleet, run_test, wait_until


def test_relayed_listing():
    with Fleet(
        ["sat-01", "sat-02", "gs-01", "archive-1"],
        ["sat-01,gs-01,0,3600,50,20,5,20,1"],
        ["sat-01,sat-02,0,3600,100,0.5,24"],
    ) as fleet:
        for index in range(3000):
            fleet.write_file(f"corpus/{'d' * 200}/shard-{index:04}", b"%d" % index)
        fleet.run_command("archive-1", "put", fleet.root / "corpus", "corpus", "--each")
        if IS_CONTROL:
            fleet.run_command("sat-02", "pull", "missing", "--stream", "other", check=False)
        start_time = time.monotonic()
        fleet.run_command("sat-02", "pull", "corpus/", "--stream", "data", "--prefetch", 20)
        has_file = bool(wait_until(lambda: list(fleet.get_inbox("sat-02").glob("data/*/*")), timeout_s=110))
        elapsed_s = time.monotonic() - start_time
        return ("BROKEN" if elapsed_s > 25 else "KEPT"), f"has_file={has_file} after {elapsed_s:.1f} s"


run_test(test_relayed_listing)
