"""A loaded plan does not reach the mirror while, and four times as long after, the mirror copies the encoded
payload of a restore.

Steps: a checkpoint of 60 MB is pushed and mirrored, and requested for a satellite that is out of contact.
Each connection to the mirror is then limited to 200 kB/s, which scales the copy time of a large payload to
about 40 s. The gateway is restarted, only so that its periodic copy starts at once. Then `obt plan load`
runs.
Expected: the mirror has the plan within 120 s. The control requests no restore.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    MEGABYTE,
    Fleet,
    SetupError,
    create_checkpoint,
    log_message,
    poll_until,
    run_test,
    wait_until,
)


def check_plan_mirroring():
    with Fleet(2, 1, 1, use_s3=True, use_mirror="s3") as fleet:
        fleet.set_contacts(("sat1", "gs1"))
        fleet.wait_for_mirror()
        fleet.push_file("sat1", "job", "step-1", create_checkpoint(60 * MEGABYTE))
        wait_until(lambda: fleet.list_mirror("objects/"), "the mirror has the checkpoint")
        fleet.mirror_proxy.connection_bytes_per_second = 200_000
        if not IS_CONTROL:
            fleet.request_pull("gw1", "restore", "objects/sat1/job/latest", node="sat2")
            wait_until(lambda: fleet.list_store("shards/checkpoints/"), "the restore is encoded")
        fleet.kill_node("gw1", signal_number=signal.SIGTERM)
        fleet.start_node("gw1")
        time.sleep(6)
        if (result := fleet.run_command("gw1", "plan", "load", fleet.directory / "plan.csv")).returncode:
            raise SetupError(result.stderr)
        start_time = time.monotonic()
        plan_keys = set(wait_until(lambda: fleet.list_store("plans/"), "the primary has the plan"))
        is_mirrored = poll_until(lambda: plan_keys <= set(fleet.list_mirror("plans/")), 120, interval=1)
        log_message(
            f"is_mirrored={is_mirrored} after {time.monotonic() - start_time:.0f} s;",
            fleet.list_mirror("shards/data/"),
            list(fleet.get_problems("gw1")),
        )
        if not is_mirrored:
            return "the mirror lacks the loaded plan after 120 s"


run_test(check_plan_mirroring)
