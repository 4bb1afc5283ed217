"""A pass whose backlog ends after about one second is listed as degraded by a low rate, although it is idle
for the rest.

Steps: twelve passes of 4 s happen as planned, each with a push of 4 MB that needs 1.2 s. `control` pushes 1
MB each time.
Expected: no pass has the cause `low_rate`, because no data waits for the rest of each pass.
"""

from harness import IS_CONTROL, Fleet, run_test, wait_until

PASSES = [("sat1", "gs1", 6 * index, 6 * index + 4) for index in range(1, 13)]


def check_passes():
    with Fleet(1, 1, 1, plan=PASSES + [("sat1", "gs1", 86400, 87000)]) as fleet:
        fleet.start_contacts(PASSES)
        for _, _, start_s, _ in PASSES:
            fleet.sleep_until(start_s - 0.5)
            transfer_id = fleet.push_file("sat1", "checkpoints", 1_000_000 if IS_CONTROL else 4_000_000)["id"]
            wait_until(
                lambda: fleet.is_visible("gw1", transfer_id), "the push is visible early in its pass", 3
            )
        fleet.sleep_until(PASSES[-1][3] + 5)
        if pass_count := fleet.run_command("gw1", "passes").stdout.count("low_rate"):
            return f"{pass_count} of 12 mostly idle passes have the cause low_rate; problems: {fleet.list_problem_kinds('gw1')}"


run_test(check_passes)
