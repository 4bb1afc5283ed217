"""`obt priority` of a large prefix pull is acknowledged, but its shards keep the old priority.

Steps: a satellite pulls 40 MB on the stream `bulk` at priority 1, and a prefix of 1,100 small shards (1.1 MB)
at priority 0. After the prefix is listed, the operator gives `corpus/*` priority 9. Shards of 64 MB reach
this state with 65 shards.
Expected: the prefix arrives within a few seconds, long before `bulk` ends.
Control: the prefix is requested with priority 9.
"""

import random
import time

from harness import IS_CONTROL, Cluster, SetupError, run_test, wait_until


def run_scenario():
    with Cluster() as cluster:
        for index in range(1100):
            cluster.put_shard("gw1", f"corpus/shard-{index:04}", random.randbytes(1000))
        for index in range(10):
            cluster.put_shard("gw1", f"bulk/shard-{index}", random.randbytes(4_000_000))
            cluster.request_pull("sat1", "bulk", f"bulk/shard-{index}", priority=1)
        prefix_id = cluster.require_api(
            "sat1",
            "POST",
            "/v1/data_sets",
            b"",
            name="corpus/",
            stream="training",
            priority=9 if IS_CONTROL else 0,
        )["transfers"][0]["id"]
        count_files = lambda stream: len(
            cluster.require_api("sat1", "GET", "/v1/files", stream=stream)["files"]
        )
        cluster.set_link("sat1", "gs1", True)
        wait_until(
            lambda: (
                len(cluster.require_api("sat1", "GET", "/v1/status", stream="training")["transfers"]) > 1000
            ),
            "the prefix is listed",
        )
        time.sleep(1)
        if (result := cluster.run_command("sat1", "priority", prefix_id, 9)).returncode:
            raise SetupError(f"priority exited with {result.returncode}: {result.stderr}")
        earlier_count = count_files("bulk")
        wait_until(
            lambda: count_files("training") > 100 or time.sleep(0.4),
            "100 shards of the prefix are visible",
            120,
        )
        if (overtaking_count := count_files("bulk") - earlier_count) > 4:
            return f"{overtaking_count} files of 4 MB at priority 1 were sent before 100 kB at priority 9"


run_test(run_scenario)
