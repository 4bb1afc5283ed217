"""After the archive node's clock is set back, a standby does not return to the previous checkpoint when the
newest is deleted.

Steps: the clock of the archive node is 10 minutes ahead while a standby restores checkpoint 1, and is then
corrected. The standby restores checkpoint 2, which the operator deletes as bad. `control` keeps the right
time throughout.
Expected: the standby restores checkpoint 1 again, so that it is the newest file of its inbox.
"""

import time

from harness import IS_CONTROL, Fleet, SetupError, poll_until, run_test, wait_until


def check_standby():
    with Fleet(2, 1, 1, clock_offsets={"gw1": 0 if IS_CONTROL else 600}) as fleet:
        for name in fleet.satellites:
            fleet.set_link(name, "gs1", is_open=1)
        read_newest = lambda: [
            path.read_bytes() for path in sorted((fleet.directory / "data/sat2/inbox/standby").glob("*/file"))
        ][-1:]
        if (
            result := fleet.run_command(
                "gw1", "standby", "set", "sat1/checkpoints", "--to", "sat2", "--stream", "standby"
            )
        ).returncode:
            raise SetupError(result.stderr)
        for content in b"good checkpoint", b"bad checkpoint":
            transfer_id = fleet.push_file("sat1", "checkpoints", content)["id"]
            wait_until(lambda: read_newest() == [content], "the standby has the checkpoint")
            time.sleep(3)
            fleet.set_clock_offset("gw1", 0)
        if (result := fleet.run_command("gw1", "rm", transfer_id)).returncode:
            raise SetupError(result.stderr)
        if not poll_until(lambda: read_newest() == [b"good checkpoint"], 40):
            return f"40 s after its deletion, the standby's newest file is still {read_newest()}; problems: {fleet.list_problem_kinds('gw1')}"


run_test(check_standby)
