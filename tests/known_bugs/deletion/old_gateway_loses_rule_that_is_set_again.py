"""During a rolling upgrade, changing a satellite's rule on the new gateway removes it for a 0.5.0 gateway,
which applies the general rule.

Steps: two 0.5.0 gateways have the rules `--keep 1` and `sat-01/checkpoints --keep 10`, and three files. The
gateway that does not own sat-01 is upgraded. There the operator runs `obt retention set sat-01/checkpoints
--keep 20` (the control omits it). Both gateways keep running. OBT_7E0630B3_BINARY is release 0.5.0. The
argument `s3` uses MinIO.
Expected: all three files stay.
"""

import os
import sys

from harness import S3_STORE, require_condition, run_scenario, wait_until


def check_rule(fleet, has_trigger):
    new_binary, fleet.binary = fleet.binary, os.environ["OBT_7E0630B3_BINARY"]
    fleet.start_fleet(gateway_count=2, store=S3_STORE if "s3" in sys.argv else "primary")
    fleet.run_checked("retention", "set", "sat-01/checkpoints", "--keep", 10, "--node", "archive-1")
    fleet.run_checked("retention", "set", "--keep", 1, "--node", "archive-1")
    for index in range(3):
        fleet.push_file(b"%d" % index)
        fleet.push_file(b"%d" % index, stream="other")
    require_condition(
        wait_until(
            lambda: len(fleet.run_json("ls", "sat-01/other", "--node", "archive-1")["files"]) == 1, 30
        ),
        "no rule ran",
    )
    old_name, new_name = sorted(
        ["archive-1", "archive-2"], key=lambda name: "files_deleted" not in fleet.read_log(name)
    )
    fleet.binary = new_binary
    fleet.stop_nodes(new_name)
    fleet.start_nodes(new_name)
    if has_trigger:
        fleet.run_logged("retention", "set", "sat-01/checkpoints", "--keep", 20, "--node", new_name)

    def count_files():
        return len(fleet.run_json("ls", "sat-01/checkpoints", "--node", new_name)["files"])

    wait_until(lambda: count_files() < 3, 20)
    for name in new_name, old_name:
        fleet.run_logged("retention", "list", "--node", name)
    if count_files() < 3:
        return f"{count_files()} of 3 files remain under a rule that keeps 20"


run_scenario(check_rule)
