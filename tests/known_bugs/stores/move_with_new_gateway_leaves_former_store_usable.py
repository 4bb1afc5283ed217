"""A move is not logged if the first gateway on the new store has no memory of the former one, so that store
still confirms puts.

Steps: follow "Move to another store" with two gateways. archive-1 moves with the store to a new machine, so
its data directory is empty (not in the control). archive-2 starts with the earlier cluster file. Replace a
shard through it, and get that through archive-1.
Expected: the put fails, or a problem is listed.
"""

import shutil
import signal
import time

from harness import require_condition, run_scenario, wait_until


def check_move(fleet, has_trigger):
    fleet.start_fleet(gateway_count=2)
    fleet.push_file(b"checkpoint")
    fleet.put_shard("corpus/shard", b"old")
    fleet.write_configuration("earlier.toml")
    fleet.stop_nodes("archive-1", "archive-2", signal_number=signal.SIGTERM)
    fleet.run_checked("archive", "copy", "moved")
    fleet.store = "moved"
    fleet.write_configuration()
    if has_trigger:
        shutil.rmtree(fleet.get_data_directory("archive-1"))
    fleet.start_nodes("archive-1")
    fleet.start_process(
        "archive-2", [fleet.binary, "serve", "--node", "archive-2", "--cluster", "earlier.toml"]
    )
    require_condition(
        wait_until(lambda: fleet.run_command("status", "--node", "archive-2").returncode == 0, 20),
        "archive-2 did not start",
    )
    time.sleep(10)
    if (
        fleet.run_logged(
            "put", fleet.write_file("shard", b"new"), "corpus/shard", "--node", "archive-2"
        ).returncode
        != 0
    ):
        return None
    time.sleep(10)
    content = fleet.fetch_content("shards/corpus/shard", "archive-1")
    problem_kinds = {kind for name in ("archive-1", "archive-2") for kind, _ in fleet.list_problems(name)}
    if content == b"new" or problem_kinds - {"disk_replaced"}:
        return None
    return f"put exited with 0 on archive-2, but archive-1 returns {content!r}, and neither lists a problem but the expected disk_replaced"


run_scenario(check_move)
