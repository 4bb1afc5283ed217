"""While the mirror lags for one satellite, another satellite's deleted pushes stay unreleased, and `obt wait`
there does not return.

Steps: the fleet has the rule --keep 2. Each connection to the mirror is limited to 100 kB/s, which scales the
copy time of a large file. sat1 pushes a checkpoint, and retention deletes the oldest one. The mirror stalls
for about 6 s, in which sat2 pushes three small files and retention deletes the first. The mirror resumes, and
sat2 pushes a fourth file, which the mirror gets at once.
Expected: sat2 releases all four within 40 s (docs/backup.md: "A deletion waits for its satellite's earlier
pushes"). The control's checkpoint on sat1 is small.
"""

import random

from harness import IS_CONTROL, MEGABYTE, Fleet, poll_until, run_test, wait_until


def check_release():
    with Fleet(2, 1, 1, use_s3=True, use_mirror="s3") as fleet:
        fleet.open_planned_contacts()
        fleet.wait_for_mirror()
        fleet.require_api("gw1", "POST", "/v1/retention", b"", keep=2)
        for name in "step-0", "step-1":
            fleet.wait_for_state("sat1", fleet.push_file("sat1", "job", name, name.encode()), "visible")
        fleet.mirror_proxy.connection_bytes_per_second = 100_000
        fleet.wait_for_state(
            "gw1",
            fleet.push_file("sat1", "job", "step-2", random.randbytes(1 if IS_CONTROL else 60 * MEGABYTE)),
            "visible",
        )
        wait_until(lambda: len(fleet.list_store("objects/sat1/")) == 2, "retention deletes step-0")
        fleet.mirror_proxy.is_stalled = True
        for name in "abc":
            fleet.wait_for_state("gw1", fleet.push_file("sat2", "logs", name, name.encode()), "visible")
        wait_until(
            lambda: len(fleet.list_store("objects/sat2/")) == 2, "retention deletes the first file of sat2"
        )
        fleet.mirror_proxy.is_stalled = False
        fleet.push_file("sat2", "logs", "d", b"d")
        wait_until(
            lambda: any(key.endswith("/d") for key in fleet.list_mirror("objects/sat2/")),
            "the mirror has the fourth file",
        )

        def list_pending_pushes():
            return fleet.get_status("sat2", state="queued,active,failed", limit=0)["transfers"]

        if not poll_until(lambda: not list_pending_pushes(), 40):
            pushes = [(push["name"], push["state"], push["reason"]) for push in list_pending_pushes()]
            return f"40 s after the mirror got all batches of sat2, sat2 still holds {pushes}"


run_test(check_release)
