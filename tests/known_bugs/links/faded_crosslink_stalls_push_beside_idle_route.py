"""Bundles on a route whose crosslink fades stay there, although another route to the same pass is idle.

Steps: three satellites have crosslinks of 30 Mbit/s to each other, and sat2 has a pass of 45 s. sat1 pushes
20 MB. Two seconds into the pass, the crosslink from sat1 to sat2 fades to 0.05 Mbit/s. The route through sat3
is unaffected. `control` cuts that crosslink entirely instead.
Expected: the push, which needs 6 s, is visible before the pass ends.
"""

from harness import IS_CONTROL, Fleet, poll_until, run_test, wait_until

PASSES = [("sat2", "gs1", 2, 47)]


def check_push():
    with Fleet(
        3, 1, 1, plan=PASSES, crosslinks=[("sat1", "sat2"), ("sat1", "sat3"), ("sat2", "sat3")]
    ) as fleet:
        fleet.start_contacts(PASSES)
        transfer_id = fleet.push_file("sat1", "checkpoints", 20_000_000)["id"]
        wait_until(
            lambda: fleet.get_transfer("sat1", transfer_id)["custody_bytes"] > 5_000_000,
            "a quarter of the push is in custody",
        )
        if IS_CONTROL:
            fleet.set_link("sat1", "sat2", is_open=0)
        else:
            fleet.set_direction("sat1", "sat2", mbps=0.05)
        if not poll_until(lambda: fleet.is_visible("gw1", transfer_id), 46 - fleet.get_elapsed_time()):
            status = fleet.get_transfer("sat1", transfer_id)
            return (
                f"the pass ends with custody_bytes={status['custody_bytes']} of 20000000 and the reason '{status['reason']}', after "
                f"{fleet.count_downlink_bytes()} of its 160000000 bytes; problems: {fleet.list_problem_kinds('gw1')}"
            )


run_test(check_push)
