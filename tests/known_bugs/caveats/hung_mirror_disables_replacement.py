"""A call that is blocked on a former mirror keeps the gateway from using the next mirror.

Steps: the mirror's mount stops responding (in the control it is only absent). Unmount it lazily, run `obt
archive detach`, attach an empty directory with `obt archive format`, and send SIGHUP, as docs/backup.md says.
Push a file.
Expected: the new mirror gets its first copy, and the push is released; or a problem asks for a restart.
"""

import os
import signal
import time

from harness import require_condition, run_scenario, wait_until


def list_mirror_problems(fleet):
    return {
        kind: text for kind, text in fleet.list_problems().items() if kind.startswith(("mirror", "restart"))
    }


def check_replacement(fleet, has_trigger):
    fleet.start_fleet(mirror="old-mirror")
    fleet.push_file(os.urandom(1000))
    mirror_path = fleet.directory / "old-mirror"
    if has_trigger:
        fleet.mount_unresponsive_file_system(mirror_path)
    else:
        fleet.mount_file_system("old-mirror", "-t", "tmpfs", "tmpfs")
    require_condition(
        wait_until(lambda: "mirror_unavailable" in fleet.list_problems(), 30), "the outage is not listed"
    )
    if has_trigger:
        fleet.unmount_lazily(mirror_path)
        fleet.mount_file_system("old-mirror", "-t", "tmpfs", "tmpfs")
    require_condition(fleet.run_logged("archive", "detach").returncode == 0, "detach failed")
    fleet.mirror = "new-mirror"
    fleet.write_configuration()
    require_condition(fleet.run_logged("archive", "format").returncode == 0, "format failed")
    fleet.signal_nodes(signal.SIGHUP, "archive-1")
    time.sleep(8)
    transfer_id = fleet.push_file(os.urandom(1000), should_wait=False)

    def is_mirrored():
        return len(
            list((fleet.directory / "new-mirror").glob("objects/*/*/*/*"))
        ) == 2 and not list_mirror_problems(fleet)

    if wait_until(is_mirrored, 70, 1) or "restart" in str(problems := list_mirror_problems(fleet)).lower():
        return None
    return (
        f"78 s after its attachment the new mirror has {len(list((fleet.directory / 'new-mirror').glob('objects/*/*/*/*')))} of 2 files; "
        f"the push is {fleet.describe_transfer(transfer_id, 'sat-01')}; problems={problems}"
    )


run_scenario(check_replacement)
