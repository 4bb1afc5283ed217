"""`obt abandon` with the id of `PREFIX/*` abandons only the last shard, once the satellite has listed the
prefix.

Steps: a satellite pulls `corpus/` (ten shards of 2 MB), and a contact of about a second lists the prefix. Out
of contact again, the operator runs `obt abandon ID` with the id that `pull` printed. Then the next contact
opens.
Expected: no further shard crosses the uplink or appears.
Control: the abandonment precedes the first contact.
"""

import json
import random
import time

from harness import FINAL_STATES, IS_CONTROL, Cluster, SetupError, run_test, wait_until


def run_scenario():
    with Cluster() as cluster:
        for index in range(10):
            cluster.put_shard("gw1", f"corpus/shard-{index}", random.randbytes(2_000_000))
        prefix_id = json.loads(
            cluster.run_command("sat1", "pull", "corpus/", "--stream", "training", "--json").stdout
        )["transfers"][0]["id"]
        list_states = lambda: [
            status["state"] for status in cluster.require_api("sat1", "GET", "/v1/status")["transfers"]
        ]
        if not IS_CONTROL:
            cluster.set_link("sat1", "gs1", True)
            wait_until(lambda: len(list_states()) > 1, "the satellite lists the prefix")
            cluster.set_link("sat1", "gs1", False)
            time.sleep(2)
        earlier_count = list_states().count("visible")
        if (result := cluster.run_command("sat1", "abandon", prefix_id)).returncode:
            raise SetupError(f"abandon exited with {result.returncode}: {result.stderr}")
        cluster.set_link("sat1", "gs1", True)
        wait_until(lambda: set(list_states()) <= set(FINAL_STATES), "every pull is final", 90)
        print(list_states())
        if later_count := list_states().count("visible") - earlier_count:
            return f"abandon exited with 0, and {later_count} of 10 shards were delivered afterwards"


run_test(run_scenario)
