"""A gateway without its store drops visible pushes from `status`, with no warning, once the gateway that took
over is silent.

Steps: the satellite's owner loses its path to the S3 store, and the standby publishes three pushes. The
former owner lists them as `visible`. Then the standby is killed, and the former owner is asked again.
Expected: the answer has the pushes, or a `warning` or `is_catching_up`, or the request fails.
Control: the owner keeps its path to the store.
"""

import random
import time

from harness import IS_CONTROL, Cluster, run_test, wait_until


def run_scenario():
    with Cluster(gateway_count=2, use_s3=True) as cluster:
        cluster.set_link("sat1", "gs1", True)
        cluster.wait_for_state(
            "sat1", cluster.push_file("sat1", "probe", "file", random.randbytes(500_000)), "visible"
        )
        standby, owner = sorted(cluster.gateways, key=lambda name: cluster.get_byte_count("gs1", name))
        cluster.set_link(owner, "store", IS_CONTROL)
        time.sleep(5)
        transfer_ids = {
            cluster.push_file("sat1", "checkpoints", "file", random.randbytes(1000)) for _ in range(3)
        }
        list_visible_ids = lambda reply: {
            status["id"] for status in reply.get("transfers", []) if status["state"] == "visible"
        }
        wait_until(
            lambda: transfer_ids <= list_visible_ids(cluster.call_api(owner, "GET", "/v1/status")[1]),
            "the owner lists the pushes",
            60,
        )
        cluster.kill_node(standby)
        time.sleep(15)
        code, reply = cluster.call_api(owner, "GET", "/v1/status")
        if (
            code == 200
            and not reply.get("warning")
            and not reply["is_catching_up"]
            and (omitted_ids := transfer_ids - list_visible_ids(reply))
        ):
            return f"{owner} omits {len(omitted_ids)} visible pushes without a warning; problems: {[problem['kind'] for problem in reply['problems']]}"


run_test(run_scenario)
