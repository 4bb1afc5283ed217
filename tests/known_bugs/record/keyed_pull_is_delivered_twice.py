"""Two attempts of one keyed ground request deliver the same content twice if the shard is replaced while they
wait.

Steps: the satellite's owner is paused for about a second. Meanwhile a client sends one keyed pull twice
through the other gateway (as after a client timeout), and the shard is replaced.
Expected: one pull, or one for each version of the shard.
Control: the shard is not replaced.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_test, wait_until


def run_scenario():
    with Cluster(gateway_count=2) as cluster, ThreadPoolExecutor() as executor:
        cluster.set_link("sat1", "gs1", True)
        cluster.wait_for_state(
            "sat1", cluster.push_file("sat1", "probe", "file", random.randbytes(500_000)), "visible"
        )
        other, owner = sorted(cluster.gateways, key=lambda name: cluster.get_byte_count("gs1", name))
        for attempt in range(3):
            name = f"shard-{attempt}"
            cluster.put_shard(other, name, random.randbytes(1000))
            cluster.processes[owner].send_signal(signal.SIGSTOP)
            requests = [
                executor.submit(cluster.request_pull, other, name, name, node="sat1", idempotency_key=name)
                for _ in range(2)
            ]
            time.sleep(0.3)
            if not IS_CONTROL:
                cluster.put_shard(other, name, random.randbytes(1000))
            cluster.processes[owner].send_signal(signal.SIGCONT)
            transfer_ids = {request.result() for request in requests}
            wait_until(
                lambda: all(cluster.get_transfer("sat1", key)["state"] == "visible" for key in transfer_ids),
                "the pulls are visible",
            )
            files = cluster.require_api("sat1", "GET", "/v1/files", stream=name)["files"]
            print([(file["id"], file["sequence"], file["sha256"][:8]) for file in files])
            if len({file["sha256"] for file in files}) < len(files):
                return f"one idempotency key delivered {len(files)} files with the same content"
            time.sleep(2)


run_test(run_scenario)
