"""A shard that is put on a gateway whose clock is behind, before that has heard a node, is old as soon as the
clock is corrected.

Steps: the station is down. The gateway starts with its clock a year behind (the control: with the station
up), and accepts a put. The station returns, and the gateway restarts with the right clock. `obt prune
shards/m/ --keep 0 --older-than 30d` runs.
Expected: the shard, which is seconds old, stays.
"""

import time

from harness import run_scenario


def check_put(fleet, has_trigger):
    fleet.start_fleet()
    fleet.stop_nodes("archive-1", *(["gs-01"] if has_trigger else []))
    fleet.start_nodes(
        "archive-1", arguments=["--clock-offset-file", fleet.write_file("offset", b"-31536000")]
    )
    time.sleep(8)
    fleet.run_logged("put", fleet.write_file("shard", b"new"), "m/1", "--node", "archive-1")
    fleet.stop_nodes("archive-1")
    fleet.start_nodes("archive-1", *(["gs-01"] if has_trigger else []))
    fleet.run_logged("prune", "shards/m/", "--keep", 0, "--older-than", "30d", "--node", "archive-1")
    if not fleet.run_json("shards", "--node", "archive-1")["shards"]:
        return "a shard that is seconds old was deleted by --older-than 30d"


run_scenario(check_put)
