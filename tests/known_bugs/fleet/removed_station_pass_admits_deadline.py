"""A satellite admits a deadline, and gives an ETA, by the planned pass of a station that was removed.

Steps: 1. Load a plan in which sat-01 meets gs-01 in 5 minutes, and gs-02 in 2 hours. 2. Between two passes,
drain gs-01 and remove it with `obt fleet apply --remove gs-01`. The satellite gets that document from gs-02.
The control's plan has no pass over gs-01. 3. Out of contact, run `push --deadline 20min --if-infeasible
refuse`.
Expected: the push is refused, because `plan show` on the satellite has no pass for 2 hours.
"""

import json
import time

from harness import Fleet, require_value, run_scenario, wait_until


def check_promise(is_control):
    with Fleet(["sat-01", "gs-01", "gs-02", "archive-1"]) as fleet:
        fleet.create_files()
        fleet.start_nodes()
        fleet.apply_fleet()
        now = time.time()
        rows = [("sat-01", "gs-01", now + 300, now + 900), ("sat-01", "gs-02", now + 7200, now + 7800)]
        version = fleet.load_plan(rows[1:] if is_control else rows)
        require_value(
            wait_until(lambda: fleet.get_plan_version("sat-01") == version, 20), "the plan did not arrive"
        )
        fleet.stop_nodes("sat-01")
        fleet.run_checked("gs-01", "drain", "--wait")
        fleet.stop_nodes("gs-01")
        del fleet.nodes["gs-01"]
        fleet.write_cluster()
        fleet.apply_fleet("--remove", "gs-01")
        fleet.start_nodes("sat-01")
        fleet.wait_for_document()
        time.sleep(5)
        fleet.stop_nodes("gs-02")
        time.sleep(4)

        options = ("--stream", "urgent", "--deadline", "20min", "--if-infeasible", "refuse", "--json")
        result = fleet.run_command("sat-01", "push", fleet.create_file(), *options)
        if result.returncode == 3:
            return None
        require_value(result.returncode == 0, result.stderr)
        push = json.loads(result.stdout)
        return f"the push is accepted with eta={push.get('eta')}, in the removed station's pass"


run_scenario(check_promise)
