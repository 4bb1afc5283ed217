"""`obt wait` for `PREFIX/*` exits with 0 although a shard of the prefix was refused.

Steps: a satellite with 20 MB of storage pulls `corpus/` out of contact. Its third shard has 17 MB, and is
refused in the next contact. `obt wait ID` runs with the id that `pull` printed for `corpus/*`.
Expected: a nonzero exit status, as `obt pull corpus/ --wait` gives (3), because the data set is incomplete.
Control: every shard fits.
"""

import json
import random

from harness import IS_CONTROL, Cluster, run_test


def run_scenario():
    with Cluster(storage={"sat1": "20MB"}) as cluster:
        for index in range(5):
            cluster.put_shard(
                "gw1",
                f"corpus/shard-{index}",
                random.randbytes(17_000_000 if index == 2 and not IS_CONTROL else 1000),
            )
        prefix_id = json.loads(
            cluster.run_command("sat1", "pull", "corpus/", "--stream", "training", "--json").stdout
        )["transfers"][0]["id"]
        cluster.set_link("sat1", "gs1", True)
        wait_status = cluster.run_command("sat1", "wait", prefix_id, "--timeout", 60).returncode
        file_count = len(cluster.require_api("sat1", "GET", "/v1/files")["files"])
        print(cluster.run_command("sat1", "status").stdout)
        if (wait_status == 0) != (file_count == 5):
            return f"wait exited with {wait_status}, and the inbox has {file_count} of 5 shards"


run_test(run_scenario)
