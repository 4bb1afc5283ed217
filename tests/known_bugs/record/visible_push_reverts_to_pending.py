"""A gateway that has reported a push as `visible` lists it as pending again while the push's former owner
restarts.

Steps: with three gateways, the owner and one other are killed while the owner holds part of a push. The third
publishes the push. The other starts again, and both report `visible`. Then the owner starts, while clients
poll `GET /v1/status` on those two.
Expected: they list the push as `visible` in every answer.
Control: the owner is killed after the publication.
"""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_test, wait_until


def poll_for_pending_status(cluster, gateway, transfer_id, duration):
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        code, reply = cluster.call_api(gateway, "GET", "/v1/status")
        for status in reply.get("transfers", []):
            if status["id"] == transfer_id and status["state"] != "visible":
                return f"{gateway} lists a visible push as {status['state']} ({status['reason']}), is_catching_up={reply['is_catching_up']}"


def run_scenario():
    with Cluster(gateway_count=3, use_s3=True) as cluster, ThreadPoolExecutor() as executor:
        cluster.set_link("sat1", "gs1", True)
        cluster.wait_for_state(
            "sat1", cluster.push_file("sat1", "probe", "file", random.randbytes(500_000)), "visible"
        )
        *others, owner = sorted(cluster.gateways, key=lambda name: cluster.get_byte_count("gs1", name))
        for index in range(6):
            transfer_id = cluster.push_file("sat1", "checkpoints", "file", random.randbytes(8_000_000))
            wait_until(
                lambda: cluster.get_transfer(owner, transfer_id).get("custody_bytes", 0) > 1_000_000,
                "the owner has part of the push",
            )
            if IS_CONTROL:
                cluster.wait_for_state(owner, transfer_id, "visible")
                time.sleep(1)
            cluster.kill_node(owner, others[index % 2])
            wait_until(
                lambda: cluster.get_transfer("sat1", transfer_id)["state"] == "visible",
                "the remaining gateway publishes the push",
            )
            cluster.start_node(others[index % 2])
            for gateway in others:
                wait_until(
                    lambda: transfer_id in json.dumps(cluster.call_api(gateway, "GET", "/v1/events")[1]),
                    f"{gateway} has the event",
                )
            polls = [
                executor.submit(poll_for_pending_status, cluster, gateway, transfer_id, 6)
                for gateway in others
            ]
            cluster.start_node(owner)
            if violations := [violation for poll in polls if (violation := poll.result())]:
                return "; ".join(violations)


run_test(run_scenario)
