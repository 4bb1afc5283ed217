"""A standby never restores the previous checkpoint if it had skipped that one, and the newest is deleted
before its delivery.

Steps: sat2 is the standby of sat1/checkpoints, and has step 1. While sat2 is out of contact, steps 2 and 3
are published, so the archive replaces the restore of 2 with that of 3. Step 3 is bad. `obt rm` refuses it
("wait for it, or abandon it"), so the operator abandons that restore, and removes step 3 after the next
contact.
Expected: sat2 restores step 2, which is now the newest checkpoint.
Control: sat2 has a contact between steps 2 and 3.
"""

import random

from harness import IS_CONTROL, Cluster, poll_until, run_test, wait_until


def run_scenario():
    with Cluster(orbital_count=2) as cluster:
        list_inbox = lambda: [
            file["name"].rsplit("/")[-1] for file in cluster.require_api("sat2", "GET", "/v1/files")["files"]
        ]
        list_restores = lambda: cluster.require_api(
            "gw1", "GET", "/v1/status", node="sat2", stream="standby"
        )["transfers"]
        cluster.require_api(
            "gw1",
            "POST",
            "/v1/standbys",
            b"",
            node="sat2",
            stream="standby",
            source_node="sat1",
            source_stream="checkpoints",
        )
        cluster.set_link("sat1", "gs1", True)
        for step in 1, 2, 3:
            has_contact = step == 1 or (step == 2 and IS_CONTROL)
            cluster.set_link("sat2", "gs1", has_contact)
            push_id = cluster.push_file("sat1", "checkpoints", f"step-{step}", random.randbytes(100_000))
            wait_until(
                lambda: len(list_restores()) == step, f"the archive requests the restore of step {step}"
            )
            wait_until(
                lambda: not has_contact or list_restores()[-1]["state"] == "visible", f"sat2 has step {step}"
            )
        print(cluster.run_command("gw1", "rm", push_id).stderr.strip())
        restore_id = list_restores()[-1]["id"]
        cluster.require_api("gw1", "POST", f"/v1/transfers/{restore_id}/abandon", b"")
        cluster.set_link("sat2", "gs1", True)
        cluster.wait_for_state("gw1", restore_id, "abandoned")
        wait_until(lambda: cluster.run_command("gw1", "rm", push_id).returncode == 0, "step 3 is removed")
        if not poll_until(lambda: list_inbox()[-1:] == ["step-2"], 40):
            problems = [
                problem["kind"] for problem in cluster.require_api("gw1", "GET", "/v1/status")["problems"]
            ]
            return f"the newest checkpoint is step-2, but after 40 s in contact the standby has {list_inbox()}; problems: {problems}"


run_test(run_scenario)
