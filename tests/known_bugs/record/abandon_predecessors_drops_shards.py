"""`abandon ID --predecessors` for a prefix pull silently drops every shard except the last.

Steps: out of contact, a satellite pulls a mistyped shard name and then `corpus/` (five shards) on one stream.
The operator runs `obt abandon ID --predecessors` with the id of `corpus/*`, to remove the mistyped pull. Then
a contact opens.
Expected: all five shards appear, or each missing one is listed as abandoned and `obt wait ID` fails.
Control: the operator abandons the mistyped pull by its own id.
"""

import json
import random
import time

from harness import IS_CONTROL, Cluster, SetupError, run_test

SHARD_NAMES = [f"corpus/shard-{index}" for index in range(5)]


def run_scenario():
    with Cluster() as cluster:
        for name in SHARD_NAMES:
            cluster.put_shard("gw1", name, random.randbytes(1000))
        mistyped_id = cluster.request_pull("sat1", "training", "corpsu")
        prefix_id = json.loads(
            cluster.run_command("sat1", "pull", "corpus/", "--stream", "training", "--json").stdout
        )["transfers"][0]["id"]
        result = cluster.run_command(
            "sat1", "abandon", *([mistyped_id] if IS_CONTROL else [prefix_id, "--predecessors"])
        )
        if result.returncode:
            raise SetupError(f"abandon exited with {result.returncode}: {result.stderr}")
        cluster.set_link("sat1", "gs1", True)
        wait_status = cluster.run_command("sat1", "wait", prefix_id, "--timeout", 60).returncode
        time.sleep(3)
        states = {
            status["name"]: status["state"]
            for status in cluster.require_api("sat1", "GET", "/v1/status")["transfers"]
        }
        print(f"wait exited with {wait_status}; transfers: {states}")
        missing_names = [name for name in SHARD_NAMES if states.get(name) != "visible"]
        unlisted_names = [name for name in missing_names if name not in states]
        if unlisted_names or (missing_names and wait_status == 0):
            return f"{len(missing_names)} of 5 shards never arrive, {len(unlisted_names)} are not listed, and wait exited with {wait_status}"


run_test(run_scenario)
