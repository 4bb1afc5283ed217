"""`obt archive detach`, the listed remedy for a failed mirror, never returns while that mirror's mount does
not respond.

Steps: the mirror's mount stops responding (in the control it is only absent). `mirror_unavailable` advises
`obt archive detach`. Run it, with and without [archive.mirror] in the cluster file.
Expected: one of them ends within 120 s, with success or with an error.
"""

import os

from harness import require_condition, run_scenario, wait_until


def check_detachment(fleet, has_trigger):
    fleet.start_fleet(mirror="mirror")
    fleet.push_file(os.urandom(1000))
    if has_trigger:
        fleet.mount_unresponsive_file_system(fleet.directory / "mirror")
    else:
        fleet.mount_file_system("mirror", "-t", "tmpfs", "tmpfs")
    require_condition(
        wait_until(lambda: "mirror_unavailable" in fleet.list_problems(), 30), "the outage is not listed"
    )
    transfer_id = fleet.push_file(os.urandom(1000), should_wait=False)
    fleet.mirror = None
    fleet.write_configuration("unmirrored.toml")
    processes = [
        fleet.start_process(f"detach-{index}", [fleet.binary, "archive", "detach", "--cluster", file_name])
        for index, file_name in enumerate(("cluster.toml", "unmirrored.toml"))
    ]
    if wait_until(lambda: any(process.poll() is not None for process in processes), 120):
        return None
    return (
        f"both commands still run after 120 s, with the output {fleet.read_log('detach-0') + fleet.read_log('detach-1')!r}; "
        f"a push is {fleet.describe_transfer(transfer_id, 'sat-01')}"
    )


run_scenario(check_detachment)
