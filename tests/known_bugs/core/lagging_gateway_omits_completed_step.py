"""A gateway that reads a deletion before the step's publication omits `completed_step` from its events.

Steps: gw2 is cut off from the other ground nodes. Two steps of a group complete, and `prune --keep 1` runs on
gw1. A client lists the group on gw2. Repeat that with five groups, and restore the links. Read the events of
gw2.
Expected: each step has one event with `completed_step`, as on gw1.
Control: no prune.
"""

import itertools
import random
import time

from harness import IS_CONTROL, Cluster, open_space_links, run_checked, run_test, wait_until

GROUP_NAMES = ["A", "B", "C", "D", "E"]


def list_completed_steps(cluster, gateway):
    return sorted(
        event["completed_step"]
        for event in cluster.require_api(gateway, "GET", "/v1/events")["events"]
        if "completed_step" in event
    )


def run_scenario():
    with Cluster(orbital_count=2, gateway_count=2) as cluster:
        open_space_links(cluster)
        time.sleep(2)
        for peer in "gs1", "gw1":
            cluster.set_link("gw2", peer, False)
        for group in GROUP_NAMES:  # A periodic scan of gw2 can precede one prune.
            for step, rank in itertools.product(range(1, 3), range(2)):
                node = cluster.satellites[rank]
                transfer_id = cluster.push_file(
                    node,
                    group,
                    "file",
                    random.randbytes(100),
                    group=group,
                    step=step,
                    run_id="r",
                    rank=rank,
                    rank_count=2,
                )
                cluster.wait_for_state(node, transfer_id, "visible")
            if not IS_CONTROL:
                run_checked(cluster, "gw1", "prune", f"groups/{group}", "--keep", 1)
            cluster.call_api("gw2", "GET", "/v1/groups", group=group)
        for peer in "gs1", "gw1":
            cluster.set_link("gw2", peer, True)
        wait_until(
            lambda: len(cluster.require_api("gw2", "GET", "/v1/events")["events"]) == 4 * len(GROUP_NAMES),
            "gw2 has every event",
        )
        if missing_steps := sorted(
            set(list_completed_steps(cluster, "gw1")) - set(list_completed_steps(cluster, "gw2"))
        ):
            return f"the events of gw2 lack completed_step for {missing_steps}"


run_test(run_scenario)
