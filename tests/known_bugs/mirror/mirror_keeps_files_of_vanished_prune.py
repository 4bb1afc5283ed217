"""A mirror never frees the files that a consumer takes and records with `obt prune --vanished`, so it fills
and stops all releases.

Steps: a consumer moves each 4 MiB push out of the primary after `obt wait`, and runs `prune --vanished`, as
docs/archive.md describes (the control runs `obt rm ID`, which that page offers as the equivalent). The
archive never holds more than one file. The mirror has 24 MiB.
Expected: all ten pushes are released.
"""

import os
import shutil

from harness import MEBIBYTE, run_scenario


def check_consumer(fleet, has_trigger):
    mirror_path = fleet.mount_tmpfs("mirror", 24 * MEBIBYTE)
    fleet.start_fleet(mirror="mirror")
    for sequence in range(1, 11):
        transfer_id = fleet.push_file(os.urandom(4 * MEBIBYTE), should_wait=False)
        if fleet.run_command("wait", transfer_id, "--timeout", 20, "--node", "sat-01").returncode != 0:
            return (
                f"push {sequence} is not released; the archive lists {len(fleet.list_files('sat-01'))} file, and the mirror holds "
                f"{len(list(mirror_path.glob('objects/*/*/*/*')))}; problems={[kind for kind, _ in fleet.list_problems()]}"
            )
        shutil.rmtree(fleet.directory / f"primary/objects/sat-01/checkpoints/{sequence:08}")
        fleet.run_checked(
            *(["prune", "--vanished"] if has_trigger else ["rm", transfer_id]), "--node", "archive-1"
        )
    return None


run_scenario(check_consumer)
