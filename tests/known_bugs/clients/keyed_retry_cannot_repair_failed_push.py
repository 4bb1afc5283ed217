#!/usr/bin/env python3
"""Repeating a keyed push does not supply the data of its failed transfer, although status advises "Push the
same file again".

1. Inhibit the satellite, and push a file with --idempotency-key. The control uses no key. 2. Stop the
satellite, delete that payload from its disk, and start it with its transmitter. The push becomes `failed`. 3.
Follow the remedy: run the same push command again.
Expected: the first transfer becomes visible.
"""

import os

from harness import require_condition, run_scenario, wait_until


def check_retry(fleet, has_trigger):
    fleet.start_fleet()
    fleet.publish_file(fleet.write_file("first.bin", b"1"), "run7")
    fleet.run_checked("sat-01", "inhibit")
    content = os.urandom(5_000_000)
    fleet.write_file("model.bin", content)
    arguments = [
        "push",
        "model.bin",
        "--stream",
        "run7",
        *(["--idempotency-key", "step-100"] if has_trigger else []),
    ]
    transfer_id = fleet.run_json("sat-01", *arguments)["id"]
    fleet.kill_process("sat-01")
    payloads = [
        path
        for path in (fleet.directory / "data/sat-01").rglob("*")
        if path.is_file() and path.stat().st_size >= len(content) and content[:4096] in path.read_bytes()
    ]
    for path in require_condition(payloads, "no file has the payload"):
        path.unlink()
    fleet.start_nodes("sat-01")
    fleet.run_checked("sat-01", "inhibit", "--cancel")

    def get_status():
        return fleet.run_json("sat-01", "status", transfer_id)

    require_condition(wait_until(lambda: get_status()["state"] == "failed", 60), get_status())
    result = fleet.run_command("sat-01", *arguments)
    if not wait_until(lambda: get_status()["state"] == "visible", 20):
        return (
            f"the repeated push exited with {result.returncode}, and the transfer is {get_status()['state']}"
        )


run_scenario(check_retry)
