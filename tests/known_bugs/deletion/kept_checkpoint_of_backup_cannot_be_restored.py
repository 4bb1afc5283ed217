"""The last checkpoint that a backup keeps for lack of a successor cannot be read after a restore, and the
only printed remedy deletes it.

Steps: a job saves step 1, which is backed up. It saves step 2, and `prune --keep 1` deletes step 1. A bit of
step 2 flips in the store, so the next copy fails, for which docs/backup.md prescribes `obt rm`. The operator
does that and copies again (the control does neither), then restores the backup.
Expected: the job resumes from step 1, whose intact files the backup has kept, or fails.
"""

from harness import flip_byte, require_condition, run_scenario

JOB = """
    path = obt.restore()
    report_result(path and Path(path).name)
    for step in {steps}:
        with obt.checkpoint(f"step-{{step}}"):
            Path(f"step-{{step}}").mkdir()
            Path(f"step-{{step}}/weights").write_bytes(os.urandom(5000))
"""


def check_restore(fleet, has_trigger):
    gateway = ("--node", "archive-1")
    fleet.start_fleet(satellite_count=2)
    backup = fleet.directory / "backup"
    for step in 1, 2:
        require_condition(fleet.run_job(JOB.format(steps=[step]))[0] == 0, "a job failed")
        fleet.wait_for_pushes()
        if step == 1:
            fleet.run_checked("archive", "copy", backup)
    fleet.run_checked("prune", "--keep", 1, *gateway)
    flip_byte(*fleet.directory.glob("primary/objects/*/*/*/step-2/weights"), 100)
    require_condition(
        fleet.run_logged("archive", "copy", backup).returncode == 1, "the copy did not notice the damage"
    )
    if has_trigger:
        fleet.run_checked("rm", "groups/run/2", *gateway)
        fleet.run_checked("archive", "copy", backup)
    fleet.stop_nodes("archive-1")
    fleet.move_directory("primary", "former")
    fleet.run_logged("archive", "copy", fleet.directory / "primary", "--from", backup)
    require_condition(
        list(fleet.directory.glob("primary/objects/*/*/*/step-1/weights")), "the restored store lacks step 1"
    )
    fleet.start_nodes("archive-1")
    fleet.run_logged("archive", "accept", *gateway)
    fleet.run_logged("verify", *gateway)
    if fleet.run_logged("get", "groups/run/1", "restored", *gateway).returncode == 0:
        return None
    exit_status, results, _ = fleet.run_job(JOB.format(steps=[]), node="sat-02")
    return f"the restored store has step 1, but `get` refuses it, and the job restored {results} with exit_status={exit_status}"


run_scenario(check_restore)
