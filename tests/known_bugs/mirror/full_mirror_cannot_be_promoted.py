"""A mirror that pushes have filled cannot be promoted, and no command frees space in it.

Steps: push small files until a 400 KiB mirror is full (the control stops after ten). Lose the primary, and
run `obt archive promote`.
Expected: the promotion succeeds, so that `ls`, `get` and `prune` work, as they do in a full primary, which
has a reserve.
"""

import os
import shutil

from harness import require_condition, run_scenario


def check_promotion(fleet, has_trigger):
    fleet.mount_tmpfs("mirror", 400 * 1024)
    fleet.start_fleet(mirror="mirror")
    for _ in range(200 if has_trigger else 10):
        transfer_id = fleet.push_file(os.urandom(1000), should_wait=False)
        if fleet.run_command("wait", transfer_id, "--timeout", 8, "--node", "sat-01").returncode != 0:
            break
    require_condition(
        ("No space" in str(fleet.list_problems())) == has_trigger,
        f"unexpected problems: {fleet.list_problems()}",
    )
    fleet.stop_nodes("archive-1")
    shutil.rmtree(fleet.directory / "primary")
    fleet.store, fleet.mirror = "mirror", None
    fleet.write_configuration()
    promotion = fleet.run_logged("archive", "promote")
    if promotion.returncode == 0:
        return None
    fleet.start_nodes("archive-1")
    return f"promote: {promotion.stderr}; prune: {fleet.run_command('prune', '--keep', 1, '--node', 'archive-1').stderr}"


run_scenario(check_promotion)
