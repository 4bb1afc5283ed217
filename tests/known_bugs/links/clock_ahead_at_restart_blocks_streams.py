"""A satellite that restarts with its clock ahead waits for a dead station because of passes that are still in
the future.

Steps: gs2 is down, and has never met the satellite; its first planned pass is in an hour. The satellite
restarts with its disk intact and its clock a day ahead, which is corrected a second later. It pushes a file
over gs1. `control` restarts it with the right time.
Expected: the push becomes visible, because no planned pass over gs2 has begun, as the archive node's own
clock shows.
"""

import time

from harness import IS_CONTROL, Fleet, poll_until, run_test, wait_until


def check_publication():
    with Fleet(1, 2, 1, plan=[("sat1", "gs1", -5, 1800), ("sat1", "gs2", 3600, 4000)]) as fleet:
        fleet.set_link("sat1", "gs1", is_open=1)
        first_id = fleet.push_file("sat1", "checkpoints", 100_000)["id"]
        wait_until(lambda: fleet.is_visible("sat1", first_id), "the first push is visible")
        fleet.kill_node("gs2")
        time.sleep(5)
        fleet.kill_node("sat1")
        fleet.set_clock_offset("sat1", 0 if IS_CONTROL else 86400)
        fleet.start_node("sat1")
        time.sleep(1)
        fleet.set_clock_offset("sat1", 0)
        transfer_id = fleet.push_file("sat1", "checkpoints", 100_000)["id"]
        if not poll_until(lambda: fleet.is_visible("gw1", transfer_id), 45):
            return f"after 45 s the push is not visible: {fleet.get_transfer('gw1', transfer_id)['reason']}; {fleet.list_problem_kinds('gw1')}"


run_test(check_publication)
