"""Retention never deletes a job's step if nine restarts, whose steps --keep-latest has superseded, separate
it from the next that arrives.

Steps: a `python -m obt --keep-latest 1` job saves step 1, which arrives. Without a contact it is launched
nine more times (the control: three), and each launch restores and saves one step. The contact returns, and
`obt prune --keep 1` runs.
Expected: only the last step remains.
"""

from harness import require_condition, run_scenario

JOB = """
    obt.restore()
    with obt.checkpoint("step-{step}"):
        Path("step-{step}").mkdir()
        Path("step-{step}/step.txt").write_text("{step}")
"""


def check_retention(fleet, has_trigger):
    fleet.start_fleet()
    for step in range(1, 11 if has_trigger else 5):
        options = ["--keep-latest", 1, *(["--restore-from", "outbox"] if step > 1 else [])]
        require_condition(fleet.run_job(JOB.format(step=step), *options)[0] == 0, "a job failed")
        if step == 1:
            fleet.wait_for_pushes()
            fleet.run_checked("inhibit", "--node", "sat-01")
    fleet.run_checked("inhibit", "--cancel", "--node", "sat-01")
    fleet.wait_for_pushes()
    fleet.run_logged("prune", "--keep", 1, "--node", "archive-1")
    names = [file["name"] for file in fleet.run_json("ls", "--node", "archive-1")["files"]]
    if len(names) != 1:
        return f"--keep 1 leaves {names}"


run_scenario(check_retention)
