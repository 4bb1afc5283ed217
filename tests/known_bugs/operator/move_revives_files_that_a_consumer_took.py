"""The documented move to another store makes a file appear in objects/ again that a consumer has already
taken.

Steps: push a file, and run the move's first copy. A consumer takes the file, and runs `prune --vanished`, as
documented (the control runs `rm ID` instead). Stop the gateway, copy again, change `store`, and start it.
Expected: the new store lacks the file, like the former one.
"""

import signal
from pathlib import Path

from harness import run_scenario


def check_move(fleet, has_trigger):
    fleet.start_fleet()
    transfer_id = fleet.push_file(b"taken")
    fleet.run_checked("archive", "copy", "new")
    Path(fleet.get_status(transfer_id)["path"]).unlink()
    fleet.run_checked(
        *(("prune", "--vanished") if has_trigger else ("rm", transfer_id)), "--node", "archive-1"
    )
    fleet.stop_nodes("archive-1", signal_number=signal.SIGTERM)
    fleet.run_checked("archive", "copy", "new")
    fleet.store = "new"
    fleet.write_configuration()
    fleet.start_nodes("archive-1")
    keys = [str(path.relative_to(fleet.directory)) for path in fleet.directory.glob("new/objects/*/*/*/*")]
    exit_status = fleet.run_logged("verify", "--node", "archive-1").returncode
    return f"after the move {keys} exists again, and verify exits with {exit_status}" if keys else None


run_scenario(check_move)
