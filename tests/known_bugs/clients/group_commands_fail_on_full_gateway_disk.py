#!/usr/bin/env python3
"""On a gateway with a full disk, no step of a group can be listed, fetched or deleted by its `groups/` path.

1. archive-2 has its data directory on a small tmpfs. Publish step 1 of a group. 2. Fill that file system; the
control does not. Publish step 2 and some logs through archive-1. 3. On archive-2, run `ls groups/run7`, `get
groups/run7/1` and `rm groups/run7/1`.
Expected: they work.
"""

import json
import os
import shutil
import subprocess
import sys
import threading
import time

from harness import require_condition, run_scenario, wait_until

if "unshared" not in sys.argv:  # The mount must end with this script.
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "unshared"])


def check_group_commands(fleet, has_trigger):
    data_directory = fleet.directory / "data/archive-2"
    data_directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", data_directory], check=True)

    def publish_step(step):
        fleet.write_file(f"step-{step}/model.bin", os.urandom(1000))
        fleet.run_checked(
            "sat-01",
            "push",
            f"step-{step}",
            "--stream",
            "run7",
            "--group",
            "run7",
            "--step",
            step,
            "--timeout",
            45,
        )

    def fill_disk():
        with open(data_directory / "filler", "ab", buffering=0) as file:
            while True:
                try:
                    file.write(bytes(65536))
                except OSError:
                    time.sleep(0.01)

    try:
        fleet.start_fleet()
        publish_step(1)
        fleet.run_checked("archive-2", "ls", "groups/run7")
        if has_trigger:
            threading.Thread(target=fill_disk, daemon=True).start()
            require_condition(
                wait_until(lambda: shutil.disk_usage(data_directory).free == 0, 20), "the disk is not full"
            )
        logs = [
            {"direction": "push", "stream": "logs", "name": f"log-{index}", "content": "00"}
            for index in range(3000)
        ]
        _, batch = fleet.call_api("sat-01", "POST", "/v1/batches", json.dumps(logs))
        require_condition(
            fleet.wait_for_publication(batch["transfers"][-1]["id"], 60), "the logs are not visible"
        )
        publish_step(2)
        failures = []
        for arguments in (
            ["ls", "groups/run7"],
            ["get", "groups/run7/1", "download"],
            ["rm", "groups/run7/1"],
        ):
            if (result := fleet.run_command("archive-2", *arguments)).returncode != 0:
                failures.append(f"`{' '.join(arguments)}`: {result.stderr.split(': ')[-1]}")
        return "; ".join(failures)
    finally:
        subprocess.run(["umount", "--lazy", data_directory])


run_scenario(check_group_commands, gateway_count=2)
